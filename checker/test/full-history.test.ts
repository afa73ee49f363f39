// Shows that the checks of epochs and of the API can fail, by corrupting a correct history.
import assert from "node:assert/strict";
import { test } from "node:test";
import { formatReport } from "../src/checker/checker.js";
import type { Delta, MembershipChange } from "../src/format/api.js";
import { applyDelta, createDelta, hashMembership } from "../src/format/membership.js";
import { hashTransaction } from "../src/format/transaction.js";
import { type Corruption, type CorruptionTable, type FullHistoryCheck, getElement } from "./corruptions.js";
import { OTHER_HASH, runChecker, testCorruptions, testPermittedChanges } from "./corruptions.js";
import { KEY_CHECKS, RESTORE_CHECKS } from "./corruptions.js";
import { corrupt, FullHistory, membership, signChange, signDelta, stakeDelta } from "./full-history.js";
import { signVote } from "./test-chain.js";
import { expiredPayment, payment } from "./test-history.js";

function applyChange(change: MembershipChange, delta?: Delta): Corruption {
  return () => new FullHistory(change, delta);
}

function proveLastBlock(epoch: string, signers: number[]): Corruption {
  return corrupt((history) => {
    const report = history.getBlock(5).createAccountReport(1);
    const { finality } = report.account_proof;
    finality.certificate = signVote({ ...finality.certificate.vote, epoch }, signers);
    history.addAnswer({ type: "account", account_id: 1 }, report);
  });
}

function stopDuringLastBlock(stopped_nodes: string[]): Corruption {
  return corrupt((history) => {
    history.addFault({ stopped_nodes }, 4500, 5400);
  });
}

/** Adds an open statement from a time to a height, and a block with `timestampMs` after the last one. */
function addOpenStatement(fromMs: number, timestampMs: number): Corruption {
  return corrupt((history) => {
    history.appendBlock({ ...history.getBlock(5).content, timestampMs });
    history.addAnswer({ type: "account", account_id: 1 }, history.getBlock(6).createAccountReport(1));
    const range = { from_time: new Date(fromMs).toISOString(), to_height: 6 };
    const heights = { from_height: fromMs > 5000 ? 6 : 5, to_height: 6 };
    history.addAnswer(
      { type: "statement", account_id: 1, range, earlier_entry_count: 0 },
      { ...history.statement, ...heights, closed: false, opening_balance: "30", entries: [] },
    );
  });
}

function changeRow(list: "batch" | "statuses", index: number, fields: object): Corruption {
  return corrupt((history) => Object.assign(getElement(history[list].results, index), fields));
}

function addProbe(
  isPermitted: boolean,
  status: number,
  createBody: (history: FullHistory) => unknown = () => ({}),
): Corruption {
  return corrupt((history) => {
    history.addProbe(isPermitted, status, createBody(history));
  });
}

/** Replaces the change's receipt by a holder's list of the block's changes. */
function submitChangeElsewhere(history: FullHistory): FullHistory {
  const isChange = (event: unknown) => JSON.stringify(event).includes('"nonce":"3"');
  history.removeEvents(history.events.filter(isChange));
  history.addAnswer({ type: "block_changes", height: 4 }, history.listEntries(4));
  return history;
}

const replayChange = corrupt((history) => {
  const executions = [{ transaction: signChange(signDelta(stakeDelta), 5), outcome: "applied" as const }];
  history.appendBlock({ ...history.getBlock(5).content, timestampMs: 6000, executions });
});
const { signatures } = signDelta(stakeDelta);
const otherDelta = { ...stakeDelta, validators: [{ index: 1 }] };
const HEADER_REQUEST = { type: "header", height: 1 } as const;
const PAYMENT_LOOKUP = { type: "lookup", sender: 1, nonce: "0" } as const;

const CORRUPTIONS: Pick<CorruptionTable, FullHistoryCheck> & Partial<CorruptionTable> = {
  evidence: [
    ["a quorum of the earlier epoch's stakes", /2\/3/, proveLastBlock("1", [1, 2, 3, 4])],
    ["a block that an ended epoch finalizes", /ended at height 4/, proveLastBlock("0", [0, 1, 2, 3, 4])],
    ["an epoch without a hand-over", /begins epoch 2/, proveLastBlock("2", [0, 1, 2, 3, 4])],
    ["a signer whose slot is vacant", /vacant/, applyChange(signDelta(otherDelta))],
    [
      "a delta that the header does not bind",
      /next_membership_hash/,
      corrupt(({ handover }) => (handover.delta = otherDelta)),
    ],
    [
      "a forged hand-over certificate",
      /BLS/,
      corrupt(({ handover }) => (handover.finality.certificate.vote.rank.round = "9")),
    ],
    [
      "a second hand-over",
      /two hand-overs/,
      corrupt((history) =>
        history.addAnswer(
          { type: "handovers", first_epoch: 0 },
          { handovers: [{ ...history.handover, delta: otherDelta }] },
        ),
      ),
    ],
    [
      "a stream entry that differs from its receipt",
      /the entry is/,
      corrupt(({ accountStream }) => (getElement(accountStream.outcomes, 0).index = 1)),
    ],
    [
      "a stream page without its receipts",
      /receipt of outcome 0/,
      corrupt(({ accountStream }) => delete accountStream.receipts),
    ],
    ["a missing batch row", /row count/, corrupt(({ batch }) => batch.results.pop())],
    ["a batch row without a proof", /receipt is missing/, changeRow("batch", 0, { proof_index: undefined })],
    [
      "a batch row that differs from its record",
      /outcome is/,
      changeRow("batch", 0, { outcome: "insufficient_funds" }),
    ],
    ["a conflict that is reported as final", /expected conflict/, changeRow("statuses", 0, { status: "final" })],
  ],
  membership: [
    ["a change below the threshold", /governance signatures/, applyChange(signDelta(stakeDelta, [1]))],
    ["one key that signs twice", /governance signatures/, applyChange(signDelta(stakeDelta, [1, 1]))],
    ["signatures for another chain", /governance signatures/, applyChange(signDelta(stakeDelta, [0, 1], OTHER_HASH))],
    ["signatures of another delta", /governance signatures/, applyChange({ delta: otherDelta, signatures })],
    [
      "a hand-over with another delta than the signed one",
      /does not end its epoch/,
      applyChange(signDelta(otherDelta), stakeDelta),
    ],
    [
      "an unauthorized change that no recorder sent",
      /governance signatures/,
      () => submitChangeElsewhere(new FullHistory(signDelta(stakeDelta, []))),
    ],
    [
      "a signed change that breaks a rule",
      /there is a prover/,
      applyChange(signDelta({ ...stakeDelta, provers: [{ index: 0 }] })),
    ],
    ["a replayed change", /does not end its epoch/, replayChange],
    [
      "a header that names another membership",
      /next membership/,
      corrupt((history) => {
        history.appendBlock({ ...history.getBlock(5).content, headerFields: { next_membership_hash: OTHER_HASH } });
      }),
    ],
  ],
  validity: [
    ["an executed unauthorized change", /not_authorized/, applyChange(signDelta(stakeDelta, []))],
    ["an executed replay", /not_authorized/, replayChange],
  ],
  "refusal-reasons": [
    [
      "the refusal of an authorized change in its epoch",
      /not_authorized/,
      corrupt((history) => {
        history.addSubmission("producer-1", 6500, signChange(signDelta({ ...otherDelta, epoch: "1" }), 6), 422, {
          code: "not_authorized",
        });
      }),
    ],
  ],
  "negative-answers": [
    [
      "a paid row that is reported as expired",
      /expired/,
      changeRow("statuses", 0, { status: "expired", resubmit: true, proof_index: undefined }),
    ],
    [
      "a pruned nonce that is reported as unknown",
      /unknown/,
      corrupt((history) =>
        history.addAnswer(PAYMENT_LOOKUP, { status: "unknown", resubmit: true, finalized_height: 5 }),
      ),
    ],
  ],
  "halt-without-quorum": [
    ["finality without a third of the new stake", /height 5/, stopDuringLastBlock(["validator-0"])],
  ],
  statuses: [
    ["a final row that asks for a resubmission", /resubmit true/, changeRow("batch", 0, { resubmit: true })],
    ["an unknown row that asks for none", /resubmit false/, changeRow("statuses", 2, { resubmit: false })],
    ["a temporary refusal that asks for none", /resubmit false/, changeRow("batch", 1, { code: "overloaded" })],
    ["an early expiry", /before the expiry/, changeRow("statuses", 2, { status: "expired" })],
    [
      "a missed expiry",
      /after the expiry/,
      corrupt((history) =>
        history.addAnswer(
          { type: "statuses", transaction_hashes: [hashTransaction(expiredPayment)] },
          { finalized_height: 5, proofs: [], results: [{ status: "unknown", resubmit: true }] },
        ),
      ),
    ],
  ],
  statements: [
    ["a missing failure", /entry 1/, corrupt(({ statement }) => statement.entries.splice(1, 1))],
    ["a last page that ends early", /entry 2/, corrupt(({ statement }) => statement.entries.pop())],
    [
      "a wrong running balance",
      /entry 0/,
      corrupt(({ statement }) => (getElement(statement.entries, 0).balance = "31")),
    ],
    ["a wrong opening balance", /opening_balance/, corrupt(({ statement }) => (statement.opening_balance = "0"))],
    ["a wrong closing balance", /closing_balance/, corrupt(({ statement }) => (statement.closing_balance = "0"))],
    ["an open range without a timestamp jump", /closed is false/, addOpenStatement(5500, 6000)],
    ["an open range that begins before a timestamp jump", /closed is false/, addOpenStatement(4500, 70_000)],
    ["a shortened range", /to_height/, corrupt(({ statement }) => (statement.to_height = 2))],
    [
      "a page that repeats the one before",
      /entry 0/,
      corrupt((history) =>
        history.addAnswer(
          { type: "statement", account_id: 1, range: { from_height: 2, to_height: 3 }, earlier_entry_count: 1 },
          history.statement,
        ),
      ),
    ],
    [
      "a block before from_time",
      /block 2 reaching from_time/,
      corrupt((history) => {
        const range = { from_time: new Date(2001).toISOString(), to_height: 3 };
        history.addAnswer({ type: "statement", account_id: 1, range, earlier_entry_count: 0 }, history.statement);
      }),
    ],
  ],
  stream: [
    ["a gap", /position is 1-2, expected 1-1/, corrupt(({ wholeStream }) => wholeStream.outcomes.splice(1, 1))],
    [
      "a repeat",
      /position is 1-0/,
      corrupt(({ wholeStream: { outcomes } }) => outcomes.unshift(getElement(outcomes, 0))),
    ],
    [
      "a cursor that skips a block",
      /position is 5-0, expected 4-0/,
      corrupt(({ wholeStream }) => (wholeStream.next_cursor = "5-0")),
    ],
    [
      "a changed outcome",
      /outcome root/,
      corrupt(({ wholeStream }) => (getElement(wholeStream.outcomes, 4).outcome = "applied")),
    ],
    [
      "a changed operation",
      /presence/,
      corrupt(({ wholeStream }) => (getElement(wholeStream.outcomes, 2).operation = payment.operation)),
    ],
    ["a missing credit", /entry 0/, corrupt(({ accountStream }) => accountStream.outcomes.pop())],
    [
      "a failed transfer in its recipient's stream",
      /entry 1/,
      corrupt((history) => (history.accountStream.outcomes = history.listEntries(2).slice(0, 2))),
    ],
    [
      "an early empty page",
      /empty page/,
      corrupt(({ accountStream }) => Object.assign(accountStream, { outcomes: [], next_cursor: "2-0" })),
    ],
  ],
  access: [
    ["an answer outside the scope", /gave 200/, addProbe(false, 200)],
    ["the disclosure that an account does not exist", /gave 404/, addProbe(false, 404)],
    [
      "another account's outcome in a permitted page",
      /gave 200/,
      addProbe(true, 200, (history) => ({ outcomes: history.listEntries(1) })),
    ],
    [
      "another account's record in a permitted proof",
      /gave 200/,
      addProbe(true, 200, ({ batch }) => ({ outcomes: [], receipts: batch })),
    ],
    ["a refusal within the scope", /gave 403/, addProbe(true, 403)],
  ],
  payouts: [
    [
      "a row that is paid twice",
      /has 70, expected 35/,
      corrupt(({ events }) => events.push({ kind: "expected_balance", account_id: 2, balance: 35 })),
    ],
    [
      "a recipient without a proof",
      /no proven balance/,
      corrupt(({ events }) => events.push({ kind: "expected_balance", account_id: 9, balance: 0 })),
    ],
  ],
  retention: [
    [
      "an archive that prunes",
      /archive has pruned/,
      corrupt((history) => history.addAnswer(HEADER_REQUEST, {}, 410, "producer-4")),
    ],
    [
      "an answer that names no archive",
      /names no archive/,
      corrupt((history) => history.addAnswer(PAYMENT_LOOKUP, { detail: "pruned" }, 410)),
    ],
  ],
};

testCorruptions(CORRUPTIONS);

testPermittedChanges([
  [
    "a hand-over that is recorded before the one that precedes it",
    corrupt((history) => {
      const delta = createDelta("1", {});
      const headerFields = {
        next_membership_hash: hashMembership(applyDelta(applyDelta(membership, stakeDelta), delta)),
      };
      const executions = [{ transaction: signChange(signDelta(delta), 5), outcome: "applied" as const }];
      history.appendBlock({ ...history.getBlock(5).content, executions, headerFields });
      const handovers = [{ delta, finality: history.getBlock(6).createReceipt(0).proof.finality }];
      history.addExchange("producer-2", 5990, { type: "handovers", first_epoch: 1 }, 200, { handovers });
    }),
  ],
  [
    "an open statement of a period that the chain has not reached",
    corrupt((history) => {
      const range = { from_time: new Date(9000).toISOString() };
      const fields = { from_height: 6, to_height: 5, closed: false, opening_balance: "30", entries: [] };
      history.addAnswer(
        { type: "statement", account_id: 1, range, earlier_entry_count: 0 },
        { ...history.statement, ...fields },
      );
    }),
  ],
  ["a quorum of the new stakes that would be none of the old", proveLastBlock("1", [0, 1, 2, 3])],
  ["finality without a third of the old stake", stopDuringLastBlock(["validator-4"])],
  ["an authorized change that no recorder sent", () => submitChangeElsewhere(new FullHistory())],
  [
    "a statement page that has a successor",
    corrupt(({ statement }) =>
      Object.assign(statement, { entries: statement.entries.slice(0, 1), next_cursor: "2-1" }),
    ),
  ],
]);

test("a range that begins within a provisional timestamp jump may be open", async () => {
  const report = await runChecker(addOpenStatement(5500, 70_000)());
  assert.doesNotMatch(formatReport(report), /closed is false/);
});

test("the correct history passes every check, and exercises all but those of keys, restores, currencies and shards", async () => {
  const report = await runChecker(new FullHistory());
  assert.ok(report.isSuccess, formatReport(report));
  const unexercised = Object.entries(report.verdicts).flatMap(([check, { caseCount }]) =>
    caseCount > 0 ? [] : [check],
  );
  const keyChecks = KEY_CHECKS.filter((check) => check !== "modes");
  assert.deepEqual(unexercised, [
    ...keyChecks,
    ...RESTORE_CHECKS,
    "supply",
    "cosignatures",
    "freezing",
    "shard-copies",
  ]);
  assert.deepEqual(report.gaps, [{ name: "test fault", durationMs: 500, gapMs: 1000 }]);
});
