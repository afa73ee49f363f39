// Shows that the checks of generations can fail. A restore loses block 4, which has opened account 3.
import assert from "node:assert/strict";
import { test } from "node:test";
import { formatReport } from "../src/checker/checker.js";
import type { Generation, RegistryDelta, Transaction } from "../src/format/api.js";
import { hashHeader } from "../src/format/chain.js";
import { computeRegistryMessage, createInitialRegistry, PAYMENT_SUSPENSION } from "../src/format/registry.js";
import { approveTransaction, hashTransaction, signMessage, signTransaction } from "../src/format/transaction.js";
import { createRange } from "../src/support/collections.js";
import {
  type Corruption,
  OTHER_HASH,
  RESTORE_CHECKS,
  runChecker,
  testCorruptions,
  testPermittedChanges,
} from "./corruptions.js";
import { createUsdTransfer, signFormat2 } from "./key-history.js";
import { chain, type Execution, GOVERNANCE_KEYS } from "./test-chain.js";
import {
  createAccount,
  createOpening,
  createTransfer,
  createUnknownResponse,
  getKey,
  sign,
  TestHistory,
} from "./test-history.js";

const LOST_CURSOR = "5-0";
const KEPT_CURSOR = "4-0";
const lostOpening = createOpening(3, 3);
const lostTransfer = signFormat2(2, createUsdTransfer(1), { nonce: "5" });

interface RestoreOptions {
  backupStartMs?: number;
  /** `null` declares no generation. */
  generation?: Partial<Generation> | null;
  /** Those of the first block after the restore. The second starts the generation. */
  firstExecutions?: Execution[];
  /** Those of the third block. By default the lost opening executes again, and gets the id 5. */
  lastExecutions?: Execution[];
  accountCount?: number;
  suspendsPayments?: boolean;
}

class RestoreHistory extends TestHistory {
  constructor(options: RestoreOptions = {}) {
    super();
    const { backupStartMs = 4050, firstExecutions = [], accountCount = 6 } = options;
    const { lastExecutions = [{ ...lostOpening, openedAccount: 5 }] } = options;
    const { accounts } = this.getBlock(3).content;
    this.appendBlock({
      timestampMs: 4000,
      executions: [lostOpening, { transaction: lostTransfer, outcome: "applied" }],
      accounts,
    });
    for (const next_cursor of [KEPT_CURSOR, LOST_CURSOR]) {
      const page = { outcomes: [], next_cursor, finalized_height: parseInt(next_cursor) - 1 };
      const request = { type: "stream" as const, cursor: next_cursor, is_new: true, account_id: 1 };
      this.addExchange("producer-1", next_cursor === LOST_CURSOR ? 4200 : 4060, request, 200, page);
    }
    this.events.push({ kind: "cluster_restore", backup_start_ms: backupStartMs, time_ms: 4500 });
    this.blocks.pop();
    this.delayMs = 1000;

    const lock = {
      number: "9",
      lock_height: "3",
      lock_header_hash: hashHeader(this.getBlock(3).header),
      first_retired_account: 0,
      retired_account_count: 0,
      suspends_openings: false,
      keeps_certificates: false,
    };
    const generations = options.generation === null ? [] : [{ ...lock, ...options.generation }];
    const roles = options.suspendsPayments ? [PAYMENT_SUSPENSION] : [];
    const registry = {
      ...createInitialRegistry(chain.genesis),
      roles,
      sequence: String(generations.length),
      generations,
    };
    const allAccounts = createRange(accountCount).map((id) => accounts[id] ?? createAccount(id, 0, 0));
    this.appendBlock({ timestampMs: 5000, executions: firstExecutions, accounts });
    this.appendBlock({ timestampMs: 6000, executions: [], accounts: allAccounts, registry });
    this.appendBlock({ timestampMs: 7000, executions: lastExecutions, accounts: allAccounts, registry });
    for (const { number } of generations)
      this.addExchange("producer-0", 8000, { type: "generation_block", height: 5 }, 200, {
        started_generation: number,
        suspends_payments: options.suspendsPayments,
      });
    this.addExchange("producer-0", 8000, { type: "registry" }, 200, this.getBlock(6).createRegistryProof());
    this.addExchange(
      "producer-0",
      8000,
      { type: "account", account_id: 2 },
      200,
      this.getBlock(6).createAccountReport(2),
    );
    this.addSubmission("producer-0", 8000, lostTransfer, 422, { code: "wrong_generation" });
    this.addCursorAnswer(KEPT_CURSOR, 200);
    this.addCursorAnswer(LOST_CURSOR, 400, 3);
  }

  addCursorAnswer(cursor: string, status: number, last_common_height?: number): void {
    const page = { outcomes: [], next_cursor: "7-0-0123456789abcdef-g9", finalized_height: 6 };
    const body = status === 200 ? page : { code: "parameter_invalid", last_common_height };
    this.addExchange("producer-1", 8000, { type: "stream", cursor, account_id: 1 }, status, body);
  }
}

function restore(options: RestoreOptions, change?: (history: RestoreHistory) => unknown): Corruption {
  return () => {
    const history = new RestoreHistory(options);
    change?.(history);
    return history;
  };
}

function addCursorAnswer(status: number, commonHeight?: number): Corruption {
  return restore({}, (history) => {
    history.addCursorAnswer(LOST_CURSOR, status, commonHeight);
  });
}

/** The backups begin at 4,050 ms, and the restore is at 4,500 ms. */
function addPayoutRecheck(start_ms: number, end_ms: number, is_already_paid: boolean): Corruption {
  return restore({}, ({ events }) =>
    events.push({ kind: "payout_recheck", file: "payout-0", start_ms, end_ms, is_already_paid }),
  );
}

const applyTransfer = (recipient: number): Execution[] => [
  { transaction: sign(2, 7, createTransfer(recipient, 1)), outcome: "applied" },
];

/** A kept block of an abandoned fork gives the lost id 3 to another owner, so the generation retires it. */
function retireLostAddress(laterExecutions: Execution[]): Corruption {
  const keptOpening = { ...createOpening(4, 4), openedAccount: 3 };
  const options = {
    generation: { first_retired_account: 3, retired_account_count: 1 },
    firstExecutions: [keptOpening],
    lastExecutions: [{ ...lostOpening, openedAccount: 5 }, ...laterExecutions],
  };
  return restore(options, ({ events }) => {
    // The fork was built before the restore.
    for (const event of events)
      if (event.kind === "signing" && event.transaction === keptOpening.transaction) event.time_ms = 3900;
  });
}

function createRegistryChange(fields: Partial<RegistryDelta>, generation: string) {
  const delta = { epoch: "0", sequence: "1", currencies: [], grants: [], revocations: [], ...fields };
  const message = computeRegistryMessage(chain.chainId, delta, generation);
  const signatures = GOVERNANCE_KEYS.map((key, key_index) => ({ key_index, signature: signMessage(key, message) }));
  return { kind: "change_registry" as const, delta, signatures };
}

/** It has format 1, and names the sequence that the generation leaves. */
const lostChange = sign(
  0,
  20,
  createRegistryChange({ grants: [{ role: "compliance_authority", account_id: 1 }] }, "0"),
);
const resumption = signFormat2(0, createRegistryChange({ revocations: [PAYMENT_SUSPENSION] }, "9"), {
  nonce: "21",
  generation: "9",
});

/** The generation starts in a block of 6,000 ms. */
function refuseLostChange(timeMs: number): Corruption {
  return restore({}, (history) => {
    history.addSubmission("producer-0", timeMs, lostChange, 422, { code: "not_authorized" });
  });
}

/** Signs the removal of the registrar's recovery account, with the approvals of `approverCount` governance keys. */
function signApprovedChange(approverCount: number): Transaction {
  const fields = {
    format: 2 as const,
    generation: "9",
    expiry_height: "100",
    expiry_time_ms: "0",
    sender: 0,
    nonce: "22",
  };
  const operation = { kind: "set_recovery" as const };
  const approvers = GOVERNANCE_KEYS.slice(0, approverCount);
  return signTransaction(chain, getKey(0), approveTransaction(chain, { ...fields, operation }, approvers));
}

function executeAfterStart(suspendsPayments: boolean, ...transactions: Transaction[]): Corruption {
  const executions = transactions.map((transaction): Execution => ({ transaction, outcome: "applied" }));
  return restore({ suspendsPayments, lastExecutions: [{ ...lostOpening, openedAccount: 5 }, ...executions] });
}

test("a look-up may refuse the resubmission only of a change that is not ordered later", async () => {
  const listViolations = async (transaction: Transaction) => {
    const history = executeAfterStart(true, resumption)();
    history.addSubmission("producer-0", 5000, transaction, 503, { code: "not_ready" });
    history.addExchange(
      "producer-0",
      5100,
      { type: "statuses", transaction_hashes: [hashTransaction(transaction)] },
      200,
      { finalized_height: 3, proofs: [], results: [{ status: "unknown", resubmit: false }] },
    );
    return (await runChecker(history)).verdicts.statuses.violations;
  };
  assert.deepEqual(await listViolations(lostChange), []);
  assert.match(String(await listViolations(resumption)), /with resubmit false/);
});

test("a transaction after the resumption needs no approval", async () => {
  const report = await runChecker(executeAfterStart(true, resumption, signApprovedChange(0))());
  assert.deepEqual(report.verdicts.validity.violations, []);
  assert.deepEqual(report.verdicts.replay.violations, []);
});

test("a correct history with a lossy restore passes and exercises its checks", async () => {
  const report = await runChecker(new RestoreHistory());
  assert.ok(report.isSuccess, formatReport(report));
  for (const check of RESTORE_CHECKS) assert.ok(report.verdicts[check].caseCount > 0, check);
});

testCorruptions({
  generations: [
    ["a loss without a generation", /no generation .* below the lost block 4/, restore({ generation: null })],
    [
      "a lock at a lost block",
      /no generation .* below the lost block 4/,
      restore({ generation: { lock_height: "4" } }),
    ],
    [
      "a lock that is not on the chain",
      /is no earlier header/,
      restore({ generation: { lock_header_hash: OTHER_HASH } }),
    ],
    ["a new transaction before the start", /precedes its generation/, restore({ firstExecutions: applyTransfer(1) })],
    [
      "a generation without a starting block",
      /the generation is 9, expected 0/,
      restore({}, (history) => {
        history.removeEvents(history.listExchanges("generation_block"));
      }),
    ],
  ],
  addresses: [
    [
      "a lost address that is opened again",
      /account 3, which has a new owner/,
      restore({ lastExecutions: [{ ...createOpening(4, 4), openedAccount: 3 }] }),
    ],
    [
      "a lost address that has an account proof",
      /account 3, which has a new owner/,
      restore({}, (history) =>
        history.addExchange(
          "producer-0",
          8000,
          { type: "account", account_id: 3 },
          200,
          history.getBlock(6).createAccountReport(3),
        ),
      ),
    ],
    [
      "a lost address without a placeholder",
      /which the next 1 openings reach/,
      restore({ lastExecutions: [], accountCount: 3 }),
    ],
    [
      "a retired wallet that was opened at or below the lock",
      /retires account 2, opened at height \d, with lock_height 3/,
      restore({ generation: { first_retired_account: 2, retired_account_count: 1 } }),
    ],
    [
      "a retired genesis wallet",
      /retires the genesis account 0/,
      restore({ generation: { first_retired_account: 0, retired_account_count: 1 } }),
    ],
  ],
  cursors: [
    ["a page for a cursor above a lost block", /gave a page/, addCursorAnswer(200)],
    ["a last common height that is lost", /last_common_height 4/, addCursorAnswer(400, 4)],
    ["a failure without a last common height", /last_common_height Infinity/, addCursorAnswer(400)],
  ],
  payouts: [
    [
      "an unpaid row of a file that finished before the backups",
      /payout-0 .* unpaid row/,
      addPayoutRecheck(3000, 4049, false),
    ],
    [
      "an unpaid row of a file that started after the restore",
      /payout-0 .* unpaid row/,
      addPayoutRecheck(4501, 6000, false),
    ],
  ],
  agreement: [
    ["the loss of a block that was final before the backups", /height 4 is/, restore({ backupStartMs: 4300 })],
  ],
  replay: [
    [
      "a payment to a lost address",
      /expected unknown_recipient/,
      restore({ lastExecutions: [{ ...lostOpening, openedAccount: 5 }, ...applyTransfer(3)] }),
    ],
    ["a payment to a retired wallet", /expected unknown_recipient/, retireLostAddress(applyTransfer(3))],
    [
      "an opening while openings are suspended",
      /expected account_limit_reached/,
      restore({ generation: { suspends_openings: true } }),
    ],
  ],
  "refusal-reasons": [
    ["a valid change that is refused before the generation", /refused with not_authorized/, refuseLostChange(5500)],
  ],
  resolution: [
    ["a lost change whose only refusal precedes the generation", /neither a receipt/, refuseLostChange(5500)],
    [
      "a lost change without a refusal",
      /neither a receipt/,
      restore({}, (history) => {
        history.addSubmission("producer-0", 8000, lostChange, 503, { code: "not_ready" });
      }),
    ],
  ],
  roles: [
    [
      "a suspension that the registry lacks",
      /expected sequence 1 with the roles .compliance_authority 4294967295/,
      restore({}, (history) => {
        for (const { body } of history.listExchanges("generation_block"))
          Object.assign(body as object, { suspends_payments: true });
      }),
    ],
  ],
  validity: [
    ["a change of format 1 after a generation", /skip as not_authorized/, executeAfterStart(false, lostChange)],
    ["too few approvals in a suspension", /skip as payments_suspended/, executeAfterStart(true, signApprovedChange(1))],
    [
      "a transaction before the resumption in its block",
      /skip as payments_suspended/,
      executeAfterStart(true, signApprovedChange(0), resumption),
    ],
    [
      "a transaction of the earlier generation",
      /skip as wrong_generation/,
      restore({ lastExecutions: [{ transaction: lostTransfer, outcome: "applied" }] }),
    ],
  ],
  "negative-answers": [
    [
      "a wrong answer about a block that was lost later",
      /before the restore at 4500: .* despite applied/,
      restore({}, (history) =>
        history.addExchange(
          "producer-2",
          4400,
          { type: "lookup", sender: 0, nonce: "3" },
          200,
          createUnknownResponse(4),
        ),
      ),
    ],
  ],
});

testPermittedChanges([
  ["a lost change of format 1 that is refused after the generation", refuseLostChange(8000)],
  ["an approved transaction in a suspension", executeAfterStart(true, signApprovedChange(2))],
  ["a new owner of a lost address that is retired", retireLostAddress([])],
  ["a paid file that finished before the backups", addPayoutRecheck(3000, 4049, true)],
  ["an unpaid row of a file that finished during the backups", addPayoutRecheck(3000, 4050, false)],
  [
    "the refusal of a lost wallet's payment",
    restore({}, (history) => {
      history.addSubmission("producer-0", 8000, sign(3, 0, createTransfer(1, 1)), 422, {
        code: "unknown_sender",
        retryable: true,
      });
    }),
  ],
]);
