// Shows that each check can fail, by corrupting a correct history.
import assert from "node:assert/strict";
import { test } from "node:test";
import { findInvalidCertificates } from "../src/checker/signatures.js";
import type { Receipt, Transaction } from "../src/format/api.js";
import { ZERO_HASH } from "../src/format/encoding.js";
import { hashTransaction } from "../src/format/transaction.js";
import type { Exchange, Fault } from "../src/history.js";
import { createRange } from "../src/support/collections.js";
import {
  type Corruption,
  type CorruptionTable,
  type CurrencyCheck,
  type FullHistoryCheck,
  getElement,
  type KeyOrRestoreCheck,
} from "./corruptions.js";
import { OTHER_HASH, type RealTimeCheck, runChecker, testCorruptions, testPermittedChanges } from "./corruptions.js";
import { type BlockContent, chain, signVote } from "./test-chain.js";
import { conflictingPayment, createTransfer, expiredPayment, forgedPayment, payment } from "./test-history.js";
import { createUnknownResponse, sign, TestHistory, wrongKeyPayment } from "./test-history.js";

function corruptEvents(change: (history: TestHistory) => void): Corruption {
  return () => {
    const history = new TestHistory();
    change(history);
    return history;
  };
}

/** The validators sign the changed block, so all proofs are valid. */
function corruptBlock(changedHeight: number, change: (content: BlockContent) => void): Corruption {
  return () =>
    new TestHistory((content, height) => {
      if (height === changedHeight) change(content);
    });
}

function corruptReceipt(change: (receipt: Receipt) => void): Corruption {
  return corruptEvents((history) => {
    const receipt = history.getBlock(2).createReceipt(0);
    change(receipt);
    history.addLookup(receipt);
  });
}

function changeSigners(signers: number[]): Corruption {
  return corruptReceipt(
    ({ proof: { finality } }) => (finality.certificate = signVote(finality.certificate.vote, signers)),
  );
}

function changeViews(view: string, justifyView: string): Corruption {
  return corruptReceipt(({ proof: { finality } }) => {
    const ranks = { rank: { view, round: "2" }, justify_rank: { view: justifyView, round: "1" } };
    finality.certificate = signVote({ ...finality.certificate.vote, ...ranks });
  });
}

function executeInLastBlock(transaction: Transaction): Corruption {
  return corruptBlock(3, ({ executions }) => executions.push({ transaction, outcome: "applied" }));
}

function changeFinalAccount(id: number, fields: object): Corruption {
  return corruptBlock(3, ({ accounts }) => Object.assign(getElement(accounts, id), fields));
}

function changeProvenAccount(fields: object): Corruption {
  return corruptEvents((history) => {
    const report = history.getBlock(3).createAccountReport(1);
    Object.assign(report.account_proof.proof.account, fields);
    history.addExchange("producer-0", 3500, { type: "account", account_id: 1 }, 200, report);
  });
}

function addResponse(node: string, request: Exchange["request"], status: number, body: unknown): Corruption {
  return corruptEvents((history) => history.addExchange(node, 3500, request, status, body));
}

function addResubmission(transaction: Transaction, status: number, body: object): Corruption {
  return corruptEvents((history) => {
    history.addSubmission("producer-0", 3500, transaction, status, body);
  });
}

function addStatus(node: string, timeMs: number, height: number): Corruption {
  return corruptEvents((history) => {
    history.addStatus(node, timeMs, height);
  });
}

function addChangedHeader(height: number, fields: object): Corruption {
  return corruptEvents((history) =>
    history.addHeader("validator-1", 3500, { header: { ...history.getBlock(3).header, height, ...fields } }),
  );
}

function serveLastHeader(node: string, addLaterEvents: (history: TestHistory) => void): Corruption {
  return corruptEvents((history) => {
    history.addHeader(node, 3400, history.getBlock(3));
    addLaterEvents(history);
  });
}

/** Block 2 is ordered and finalized during the fault. */
function addFault(fields: Partial<Fault>): Corruption {
  return corruptEvents((history) => {
    history.addFault(fields, 1500, 2250);
  });
}

function changeBlockRead(change: (read: Exchange) => void): Corruption {
  return corruptEvents((history) => {
    change(getElement(history.listExchanges("block_data"), 2));
  });
}

function addFailedAssertion(check: "recovery" | "tools"): Corruption {
  return corruptEvents(({ events }) =>
    events.push({ kind: "assertion", check, is_satisfied: false, description: "failed" }),
  );
}

const removeAccountProofs = corruptEvents((history) => {
  history.removeEvents(history.listExchanges("account"));
});
const PAYMENT_LOOKUP = { type: "lookup", sender: 1, nonce: "0" } as const;
const PRODUCERS_AND_PROVER = [...createRange(5).map((index) => `producer-${index}`), "prover-0"];

const CORRUPTIONS: Omit<
  CorruptionTable,
  FullHistoryCheck | RealTimeCheck | CurrencyCheck | KeyOrRestoreCheck | "shard-copies"
> = {
  evidence: [
    [
      "a changed outcome",
      /outcome path/,
      corruptReceipt(({ proof }) => (getElement(proof.records, 0).outcome = "insufficient_funds")),
    ],
    [
      "another transaction",
      /transaction hash/,
      corruptReceipt((receipt) => (receipt.transaction = conflictingPayment)),
    ],
    ["a changed sibling", /outcome path/, corruptReceipt(({ proof }) => (proof.siblings[0] = OTHER_HASH))],
    ["an unused sibling", /unused/, corruptReceipt(({ proof }) => proof.siblings.push(OTHER_HASH))],
    [
      "a changed header",
      /hash of header/,
      corruptReceipt(({ proof }) => (getElement(proof.finality.headers, 0).state_root = OTHER_HASH)),
    ],
    ["a changed vote", /BLS/, corruptReceipt(({ proof }) => (proof.finality.certificate.vote.rank.round = "3"))],
    [
      "a wrong signer set",
      /BLS/,
      corruptReceipt(({ proof }) => (proof.finality.certificate.aggregate.signers.bits = "1e")),
    ],
    ["four of five signers with exactly two-thirds of the stake", /2\/3/, changeSigners([0, 1, 2, 3])],
    ["a signer who is no validator", /beyond/, changeSigners([0, 1, 2, 3, 4, 5])],
    ["a certificate across views", /justify's view/, changeViews("2", "1")],
    ["a certificate of view 0", /view is 0/, changeViews("0", "0")],
    ["a final response without a receipt", /receipt is missing/, addResubmission(payment, 200, { status: "final" })],
    [
      "the receipt of another nonce",
      /receipt is for/,
      corruptEvents((history) => {
        history.addLookup(history.getBlock(2).createReceipt(0), { nonce: "9" });
      }),
    ],
    [
      "a summary that differs from its receipt",
      /outcome is/,
      corruptEvents((history) => {
        history.addLookup(history.getBlock(2).createReceipt(1), { outcome: "applied" });
      }),
    ],
    [
      "a conflict reported for the same payment",
      /HTTP status/,
      corruptEvents((history) => {
        history.addSubmission("producer-0", 3500, payment, 409, { receipt: history.getBlock(2).createReceipt(0) });
      }),
    ],
    ["a changed salt", /account path/, changeProvenAccount({ salt: "1" })],
    [
      "omitted nonces without a tree",
      /omitted_nonces/,
      changeProvenAccount({ omitted_nonces: [{ first: "9", last: "9" }] }),
    ],
    [
      "used nonces that the tree does not show",
      /differ from nonce_tree/,
      changeProvenAccount({ nonce_tree: `010000000009${"00".repeat(8)}` }),
    ],
    ["a changed balance", /account path/, changeProvenAccount({ balance: "31" })],
  ],
  "single-outcome": [
    ["a payment that executes twice", /at 3\.0 .* at 2\.0/, executeInLastBlock(payment)],
    ["two transactions with one nonce", /1\/0 at 3\.0/, executeInLastBlock(conflictingPayment)],
    ["a payment with a cancelled nonce", /1\/5 .* 1\/4/, executeInLastBlock(sign(1, 5, createTransfer(2, 1)))],
  ],
  "negative-answers": [
    [
      "an unknown nonce at its receipt's height",
      /at height 2/,
      addResponse("producer-2", PAYMENT_LOOKUP, 200, createUnknownResponse(2)),
    ],
    [
      "a pending look-up of a final nonce",
      /pending/,
      addResponse("producer-2", PAYMENT_LOOKUP, 200, { status: "pending", finalized_height: 3 }),
    ],
    ["an expiry that hides a receipt", /expired/, addResubmission(payment, 422, { code: "expired" })],
    [
      "a pending resubmission of a final payment",
      /pending/,
      addResubmission(payment, 202, { status: "pending", height: 4 }),
    ],
    [
      "an unknown sender that exists",
      /unknown_sender/,
      addResubmission(expiredPayment, 422, { code: "unknown_sender" }),
    ],
    [
      "an unknown account that exists",
      /account_id/,
      addResponse("producer-0", { type: "account", account_id: 1 }, 404, {}),
    ],
  ],
  "refusal-reasons": [
    [
      "a valid signature called invalid",
      /signature_invalid/,
      addResubmission(expiredPayment, 422, { code: "signature_invalid" }),
    ],
    ["the right key called wrong", /wrong_key/, addResubmission(expiredPayment, 422, { code: "wrong_key" })],
    [
      "a distant expiry called expired",
      /expired/,
      addResubmission(sign(2, 0, createTransfer(1, 1), 1e9), 422, { code: "expired" }),
    ],
  ],
  freshness: [
    ["a holder's state that reverts", /height 1, below 2/, addStatus("producer-0", 3500, 1)],
    [
      "a holder without the header of its own receipt",
      /404/,
      addResponse("producer-0", { type: "header", height: 2 }, 404, {}),
    ],
    [
      "a holder that loses a header",
      /404/,
      serveLastHeader("producer-4", (history) =>
        history.addExchange("producer-4", 3500, { type: "header", height: 3 }, 404, {}),
      ),
    ],
    [
      "a validator whose status is below its headers",
      /height 2, below 3/,
      serveLastHeader("validator-1", (history) => {
        history.addStatus("validator-1", 3500, 2);
      }),
    ],
    ["a finalized height that decreases", /height 2, below 3/, addStatus("validator-0", 3500, 2)],
    ["a restarted node that is ready too early", /height 1, below 2/, addStatus("producer-3", 2870, 1)],
    ["a header that is no longer final", /404/, addResponse("validator-0", { type: "header", height: 3 }, 404, {})],
    [
      "a look-up from an old state",
      /height 1, below 2/,
      addResponse("producer-3", PAYMENT_LOOKUP, 200, createUnknownResponse(1)),
    ],
    [
      "a balance from an old state",
      /height 1, below 2/,
      corruptEvents((history) =>
        history.addExchange(
          "producer-3",
          2870,
          { type: "account", account_id: 1 },
          200,
          history.getBlock(1).createAccountReport(1),
        ),
      ),
    ],
  ],
  replay: [
    [
      "an overdraft",
      /expected insufficient_funds/,
      corruptBlock(2, ({ executions }) => (getElement(executions, 1).outcome = "applied")),
    ],
    ["outcomes that need another order", /expected applied/, corruptBlock(2, ({ executions }) => executions.reverse())],
    ["a payment to nobody", /expected unknown_recipient/, executeInLastBlock(sign(1, 2, createTransfer(9, 1)))],
    ["a wrong balance", /balance 29/, changeFinalAccount(1, { balance: "29" })],
    ["a nonce that is free again", /used nonces \[0-1\]/, changeFinalAccount(1, { used_nonces: [] })],
    [
      "a nonce used without a receipt",
      /used nonces \[1-1\]/,
      changeFinalAccount(2, { used_nonces: [{ first: "1", last: "1" }] }),
    ],
  ],
  conservation: [
    ["money lost by the wallets", /hold 99, expected 100/, changeFinalAccount(1, { balance: "29" })],
    ["money created in another account", /holds 1001 USD/, changeFinalAccount(0, { balance: "901" })],
  ],
  agreement: [
    ["two state roots at one height", /height 3 is/, addChangedHeader(3, { state_root: OTHER_HASH })],
    ["a header that does not extend the chain", /height 3 is/, addChangedHeader(4, { parent_hash: OTHER_HASH })],
    ["another genesis header", /the genesis/, addChangedHeader(0, {})],
  ],
  validity: [
    ["an expired payment", /expired/, executeInLastBlock(expiredPayment)],
    ["an invalid signature", /signature_invalid/, executeInLastBlock(forgedPayment)],
    ["a wrong key", /wrong_key/, executeInLastBlock(wrongKeyPayment)],
    ["an amount of 0", /invalid_fields/, executeInLastBlock(sign(1, 2, createTransfer(2, 0)))],
    [
      "a pending invalid signature",
      /signature_invalid/,
      addResubmission(forgedPayment, 202, { status: "pending", outcome: "applied", height: 4 }),
    ],
    [
      "a payment that no client signed",
      /no client/,
      corruptEvents((history) => {
        const hash = hashTransaction(getElement(history.getBlock(2).content.executions, 1).transaction);
        history.removeEvents(
          history.events.filter((event) => event.kind === "signing" && hashTransaction(event.transaction) === hash),
        );
        history.removeEvents(
          history.listExchanges("submit").filter(({ request }) => JSON.stringify(request).includes(hash)),
        );
        history.addLookup(history.getBlock(2).createReceipt(1));
      }),
    ],
  ],
  "halt-without-quorum": [
    ["finality with a third of the stake stopped", /height 2/, addFault({ stopped_nodes: ["validator-4"] })],
    [
      "an empty block finalized without a quorum",
      /height 3/,
      corruptEvents((history) => {
        history.addFault({ stopped_nodes: ["validator-4"] }, 2900, 3300);
      }),
    ],
    [
      "a new payment in a backdated block",
      /height 2/,
      () => {
        const history = corruptBlock(2, (content) => (content.timestampMs = 1400))();
        history.addFault({ stopped_nodes: ["validator-4"] }, 1500, 2250);
        return history;
      },
    ],
    [
      "finality under two overlapping faults",
      /test fault \+ test fault/,
      corruptEvents((history) => {
        history.addFault({ stopped_nodes: ["validator-1"] }, 1400, 2250);
        history.addFault({ stopped_nodes: ["validator-2"] }, 1500, 2280);
      }),
    ],
    [
      "finality on the minority side of a partition",
      /validator-0/,
      addFault({
        sides: [["validator-0"], ["validator-1", "validator-2", "validator-3", "validator-4", ...PRODUCERS_AND_PROVER]],
      }),
    ],
  ],
  "halt-without-custody": [
    ["finality with two holders", /height 2/, addFault({ stopped_nodes: ["producer-2", "producer-3", "producer-4"] })],
    ["finality with two failure domains", /height 2/, addFault({ stopped_nodes: ["producer-2", "producer-3"] })],
  ],
  "halt-without-proof": [
    ["finality without provers", /height 2/, addFault({ stopped_nodes: ["prover-0"] })],
    ["finality while all producers forge", /height 2/, addFault({ prevents_finality: true })],
  ],
  "pending-results": [["a pending result that pays twice", /at 2\.0 .* and .* at 3\.0/, executeInLastBlock(payment)]],
  resolution: [
    ["a payment without an outcome", /"nonce":"9"/, addResubmission(sign(1, 9, createTransfer(2, 1)), 0, {})],
    ["an expiry without a proof", /"expiry_height":"1"/, removeAccountProofs],
    [
      "an expiry above the proven height",
      /"expiry_height":"4"/,
      addResubmission(sign(1, 9, createTransfer(2, 1), 4), 422, { code: "expired" }),
    ],
  ],
  availability: [
    ["a block with two holders", /2 failure domains/, changeBlockRead((read) => (read.status = 0))],
    ["a block in two failure domains", /2 failure domains/, changeBlockRead((read) => (read.node = "producer-4"))],
    [
      "changed block data",
      /matches no/,
      changeBlockRead((read) => Object.assign(read.body as object, { computed_data_root: OTHER_HASH })),
    ],
    [
      "the data of another block",
      /matches no/,
      changeBlockRead((read) => Object.assign(read.body as object, { ordering_id: ZERO_HASH })),
    ],
  ],
  recovery: [
    ["a stall after a fault", /failed/, addFailedAssertion("recovery")],
    [
      "a node that does not answer the sweep",
      /producer-2 .* failed 1 times/,
      changeBlockRead((read) => (read.status = 503)),
    ],
    [
      "a history without a sweep",
      /no final sweep/,
      corruptEvents((history) => {
        history.removeEvents([...history.listExchanges("account"), ...history.listExchanges("block_data")]);
      }),
    ],
  ],
  tools: [["a failed audit", /failed/, addFailedAssertion("tools")]],
};

testCorruptions(CORRUPTIONS);

const PERMITTED_CHANGES: [string, Corruption][] = [
  [
    "a holder whose state lags behind its headers",
    serveLastHeader("producer-4", (history) => {
      history.addStatus("producer-4", 3500, 2);
    }),
  ],
  ["a quorum of stake that is not all validators", changeSigners([0, 1, 2, 4])],
  ["finality with under a third of the stake stopped", addFault({ stopped_nodes: ["validator-1"] })],
  ["a partition that other nodes bridge", addFault({ sides: [["validator-0"], ["validator-1"]] })],
  [
    "an earlier block that finalizes during a fault",
    corruptEvents((history) => {
      history.addFault({ stopped_nodes: ["validator-4"] }, 2010, 2250);
    }),
  ],
  [
    "a wrong answer from a node that is known to be faulty",
    corruptEvents((history) => {
      history.addStatus("validator-0", 3500, 2);
      history.addFault({ faulty_nodes: ["validator-0"] }, 3400, 3600);
    }),
  ],
];

testPermittedChanges(PERMITTED_CHANGES);

test("events closer than clockSkewMs are concurrent", async () => {
  const history = addStatus("validator-0", 3150, 2)();
  assert.equal((await runChecker(history, 0)).isSuccess, false);
  assert.equal((await runChecker(history, 100)).isSuccess, true);
});

test("worker threads find the invalid certificate among many", async () => {
  const { certificate } = new TestHistory().getBlock(1).createReceipt(0).proof.finality;
  const invalid = { ...certificate, vote: { ...certificate.vote, challenge_root: OTHER_HASH } };
  const certificates = createRange(52).map((index) => (index === 51 ? invalid : certificate));
  assert.deepEqual(await findInvalidCertificates({ chain, memberships: [chain.genesis.membership], certificates }, 2), [
    invalid,
  ]);
});
