// Shows that the checks against real time, later history and the disks can fail, by corrupting a correct history.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createKeyPair, signTransaction } from "../src/format/transaction.js";
import type { Request } from "../src/history.js";
import { parseBlockRecords } from "../src/recorder/disk-scanner.js";
import { createRange } from "../src/support/collections.js";
import { type Corruption, type CorruptionTable, getElement, type RealTimeCheck } from "./corruptions.js";
import { testCorruptions, testPermittedChanges } from "./corruptions.js";
import { corrupt, type FullHistory, signChange, signDelta, stakeDelta } from "./full-history.js";
import { signFormat2 } from "./key-history.js";
import { chain } from "./test-chain.js";
import { createTransfer, createUnknownResponse, payment, sign } from "./test-history.js";

const YEAR_MS = 365 * 86_400_000;
const ACCOUNT_REQUEST = { type: "account", account_id: 1 } as const;
const newKey = createKeyPair(Buffer.alloc(32, 9));
const newKeyPayment = signTransaction(chain, newKey, sign(2, 8, createTransfer(2, 1)));

/** Three of the five holders report height 5 by 5,300 ms. */
function addAfterMajority(addAnswer: (history: FullHistory) => unknown): Corruption {
  return corrupt((history) => {
    for (const index of [0, 1, 2]) history.addStatus(`producer-${index}`, 5300, 5);
    addAnswer(history);
  });
}

const addOldBalance = (history: FullHistory) =>
  history.addExchange("producer-4", 5400, ACCOUNT_REQUEST, 200, history.getBlock(1).createAccountReport(1));

/** The first receipt of block 2 arrives at 2,100 ms, and the look-up begins 10 ms before `endMs`. */
function addOldLookup(endMs: number): Corruption {
  return corrupt((history) =>
    history.addExchange("producer-4", endMs, { type: "lookup", sender: 1, nonce: "0" }, 200, createUnknownResponse(1)),
  );
}

function addOldStatus(timeMs: number): Corruption {
  return addAfterMajority((history) => {
    history.addStatus("producer-4", timeMs, 1);
  });
}

/** Account 2 gets `newKey` in block 6, and block 7 executes `transaction`. */
function rotateKey(history: FullHistory, transaction = newKeyPayment): void {
  for (const each of [sign(2, 7, { kind: "rotate_key", new_key: newKey.publicKey }), transaction])
    history.appendBlock({ ...history.getBlock(5).content, executions: [{ transaction: each, outcome: "applied" }] });
}

function refuseNewKey(timeMs: number, retryable: boolean): Corruption {
  return corrupt((history) => {
    rotateKey(history);
    for (const index of [1, 2]) history.addStatus(`producer-${index}`, 6200, 6);
    history.addSubmission("producer-4", timeMs, newKeyPayment, 422, { code: "wrong_key", retryable });
  });
}

function addSubmission(...parameters: Parameters<FullHistory["addSubmission"]>): Corruption {
  return corrupt((history) => {
    history.addSubmission(...parameters);
  });
}

const KEY_REQUEST = { type: "payment", proof: false, account_id: 1, key: "key-1" } as const;

function createKeyBatch(...accountIds: number[]): Request {
  return { type: "payments", proof: false, rows: accountIds.map((account_id) => ({ account_id, key: "key-1" })) };
}

function addUnknownAccount(node: string, timeMs: number, request: Request, retryable = true): Corruption {
  return corrupt((history) => history.addExchange(node, timeMs, request, 404, { code: "unknown_account", retryable }));
}

/** Block 4 has the timestamp 4,000 ms, and block 5 has 5,000 ms. */
function refuseAsExpired(timeMs: number, expiryTimeMs: number, expiryHeight = 100, hasWrongClock = false): Corruption {
  const fields = { nonce: "9", expiry_height: String(expiryHeight), expiry_time_ms: String(expiryTimeMs) };
  const transaction = signFormat2(1, { kind: "cancel_nonces", last_nonce: "9" }, fields);
  return corrupt((history) => {
    if (hasWrongClock) history.addFault({ has_wrong_clock: true }, 4200, 4400);
    history.addSubmission("producer-4", timeMs, transaction, 422, { code: "expired" });
  });
}

function addPendingChange(nonce: number, height: number): Corruption {
  const body = { status: "pending", resubmit: false, outcome: "applied", height };
  return addSubmission("producer-4", 3900, signChange(signDelta(stakeDelta, [0, 1]), nonce), 202, body);
}

/** Each of `losses` is a holder's index, with the start and end of its loss. Block 5 is gone from its disk at 7,000 ms. */
function loseLastBlock(...losses: [number, number, number?][]): Corruption {
  return corrupt((history) => {
    for (const [index, start_ms, end_ms] of losses)
      history.events.push({ kind: "data_loss", node: `producer-${index}`, start_ms, end_ms });
    const removed = [history.getBlockKey(5)];
    const changes = losses.map(([index]) => ({ node: `producer-${index}`, added: [], removed }));
    history.events.push({ kind: "disk_scan", time_ms: 7000, changes });
  });
}

/** All holders have deleted block 5, and holder 0 has become ready after a loss. `storeCount` stores have the block. */
function offloadLastBlock(storeCount: number): Corruption {
  return corrupt((history) => {
    history.events.push({ kind: "data_loss", node: "producer-0", start_ms: 6800, end_ms: 6900 });
    const keys = [history.getBlockKey(5)];
    const changes = [
      ...createRange(5).map((index) => ({ node: `producer-${index}`, added: [], removed: keys })),
      ...createRange(storeCount).map((index) => ({ node: `store${index}`, added: keys, removed: [] })),
    ];
    history.events.push({ kind: "disk_scan", time_ms: 7000, changes });
  });
}

/** Reads the balance of block 1 after block 5 is final. */
function readOldBalance(type: "account" | "stale_account", isMarked: boolean): Corruption {
  return addAfterMajority((history) => {
    const body = { ...history.getBlock(1).createAccountReport(1), ...(isMarked && { possibly_stale: true }) };
    history.addExchange("producer-4", 5400, { type, account_id: 1 }, 200, body);
  });
}

function changeDates(timeMs: number, ...indexes: number[]): Corruption {
  return corrupt(({ wholeStream }) => {
    for (const index of indexes) getElement(wholeStream.outcomes, index).time_ms = timeMs;
  });
}

const CORRUPTIONS: Pick<CorruptionTable, RealTimeCheck> & Partial<CorruptionTable> = {
  staleness: [
    ["a look-up that misses the receipt of a single other holder", /height 1, below 2/, addOldLookup(2111)],
    [
      "an open statement that ends below a receipt",
      /height 3, below 4/,
      corrupt((history) =>
        history.addExchange(
          "producer-4",
          4200,
          { type: "statement", account_id: 1, range: { from_height: 2 }, earlier_entry_count: 0 },
          200,
          { ...history.statement, closed: false },
        ),
      ),
    ],
    ["an old balance from a paused holder", /height 1, below 5/, addAfterMajority(addOldBalance)],
    ["an isolated holder that stays ready", /height 1, below 5/, addOldStatus(9400)],
    [
      "an unknown account that is final",
      /unknown_account of height 0/,
      addAfterMajority((history) =>
        history.addAnswer(ACCOUNT_REQUEST, { code: "unknown_account", retryable: true }, 404, "producer-4"),
      ),
    ],
    [
      "an unknown sender that is final",
      /unknown_sender of height 0/,
      addAfterMajority((history) => {
        history.addSubmission("producer-4", 5400, payment, 422, { code: "unknown_sender", retryable: true });
      }),
    ],
    [
      "a 404 to a key look-up of a final wallet",
      /unknown_account of height 0/,
      addUnknownAccount("producer-4", 1200, KEY_REQUEST),
    ],
    ["the refusal of a key whose rotation is final", /wrong_key of height 5, below 6/, refuseNewKey(6300, true)],
  ],
  "permanent-answers": [
    ["a permanent refusal of bytes that pay later", /as wrong_key, but has applied/, refuseNewKey(5900, false)],
    [
      "an expiry that rests on a dropped tail",
      /block 5 was ordered later/,
      addSubmission("producer-4", 4500, sign(1, 9, createTransfer(2, 1), 5), 422, { code: "expired" }),
    ],
    [
      "a permanent 404 for an account that is opened later",
      /permanent 404/,
      corrupt((history) => history.addExchange("producer-4", 500, ACCOUNT_REQUEST, 404, { retryable: false })),
    ],
    [
      "a permanent 404 to a key look-up of a wallet that is opened later",
      /permanent 404/,
      addUnknownAccount("producer-4", 500, KEY_REQUEST, false),
    ],
    ["an expiry before the expiry time", /above expiry_time_ms 4800/, refuseAsExpired(4500, 4800)],
    ["an expiry by the wall clock, before a later block", /above expiry_time_ms 4200/, refuseAsExpired(4500, 4200)],
    ["an expiry at the last block's timestamp", /above expiry_time_ms 4000/, refuseAsExpired(4500, 4000)],
  ],
  "negative-answers": [
    [
      "a 404 to a key look-up of an existing wallet",
      /exists from height 1/,
      addUnknownAccount("producer-0", 4500, KEY_REQUEST),
    ],
    [
      "a 404 to a batch of existing wallets",
      /exists from height 1/,
      addUnknownAccount("producer-0", 4500, createKeyBatch(1, 2)),
    ],
    [
      "a 404 for a genesis account",
      /exists from height 0/,
      addUnknownAccount("producer-4", 500, { type: "account", account_id: 0 }),
    ],
    [
      "a timed-out submission whose height covers its receipt",
      /at height 2 gave .*unknown/,
      addSubmission("producer-4", 2050, payment, 202, createUnknownResponse(2)),
    ],
  ],
  validity: [
    ["a pending superseded change that is not above its epoch's base", /not_authorized/, addPendingChange(9, 0)],
    ["a pending superseded change whose nonce has an outcome", /not_authorized/, addPendingChange(3, 4)],
    [
      "a payment with a retired key",
      /executed at 7, but: wrong_key/,
      corrupt((history) => {
        rotateKey(history, sign(2, 8, createTransfer(2, 1)));
      }),
    ],
  ],
  copies: [
    ["a missing copy once its holder is ready", /block 5 is on 2 disks .* expected 3/, loseLastBlock([0, 6800, 6900])],
    ["an erasure after a false readiness", /on 1 disks .* expected 2/, loseLastBlock([0, 6700, 6800], [1, 6900])],
    ["finality with two signers that were long gone", /on 1 disks .* expected 2/, loseLastBlock([0, 100], [1, 100])],
  ],
  readiness: [
    ["a holder that is ready without a block", /without 1 blocks, from 5/, loseLastBlock([0, 6800, 6900])],
    ["a holder that relies on two stores", /without 1 blocks, from 5/, offloadLastBlock(2)],
  ],
  evidence: [
    ["a stale read without its mark", /possibly_stale/, readOldBalance("stale_account", false)],
    ["a stale answer to a current read", /possibly_stale/, readOldBalance("account", true)],
  ],
  dates: [
    ["a date a year ahead", /block 1 at 31536000000, but/, changeDates(YEAR_MS, 0, 1, 2)],
    ["a date in the past", /block 2 at -100000, but/, changeDates(-100_000, 3, 4, 5)],
    ["a date that decreases", /decreases from 2500 to 2000/, changeDates(2500, 0, 1, 2)],
    ["two dates for one block", /earlier answer at 2000/, changeDates(2001, 3, 4, 5)],
    [
      "a period without a statement",
      /time_ambiguous/,
      corrupt((history) =>
        history.addAnswer(
          { type: "statement", account_id: 1, range: { from_time: "1970-01-01" }, earlier_entry_count: 0 },
          { code: "time_ambiguous", retryable: false },
          409,
        ),
      ),
    ],
  ],
  "reported-gap": [
    [
      "a halt that bench does not report",
      /reported 325 ms, and the recorders saw 36000 ms/,
      corrupt((history) => {
        history.addStatus("validator-0", 41_100, 6);
        history.events.push({ kind: "reported_gap", start_ms: 0, end_ms: 50_000, gap_ms: 325 });
      }),
    ],
  ],
};

testCorruptions(CORRUPTIONS);

testPermittedChanges([
  ["a marked stale read of an old balance", readOldBalance("stale_account", true)],
  ["a block that only three stores have", offloadLastBlock(3)],
  ["a retryable 404 to a key look-up before the opening", addUnknownAccount("producer-4", 500, KEY_REQUEST)],
  ["a 404 to a batch with one unknown wallet", addUnknownAccount("producer-0", 4500, createKeyBatch(1, 9))],
  ["an expiry after a block with a later timestamp", refuseAsExpired(4500, 3999)],
  ["an expiry by height before the expiry time", refuseAsExpired(4500, 4800, 4)],
  ["an expiry by time during a clock fault", refuseAsExpired(4500, 4800, 100, true)],
  ["a look-up that is concurrent with the first receipt", addOldLookup(2109)],
  ["a ready status within the confirmation's lifetime", addOldStatus(5400)],
  ["a retryable refusal of a key before its rotation", refuseNewKey(5900, true)],
  [
    "an expiry before a timestamp that a wrong clock has advanced",
    corrupt((history) => {
      history.addFault({ has_wrong_clock: true }, 4200, 4400);
      history.addSubmission("producer-4", 4500, sign(1, 9, createTransfer(2, 1), 5), 422, { code: "expired" });
    }),
  ],
  ["a pending change that then loses its epoch", addPendingChange(9, 4)],
  ["missing copies while their signers are under repair", loseLastBlock([0, 6800], [1, 6900])],
]);

test("the disk scanner counts only complete records", () => {
  const createRecord = (height: number, payloadSize: number, frameCount: number) => {
    const record = Buffer.alloc(128 * frameCount);
    record.writeUInt8(0xa5);
    record.writeUInt32LE(payloadSize, 9);
    record.writeUInt32LE(height, 13);
    return record;
  };
  const records = [Buffer.alloc(128), createRecord(1, 115, 1), createRecord(2, 242, 2), createRecord(3, 243, 2)];
  assert.deepEqual(parseBlockRecords(Buffer.concat(records)), {
    blockKeys: ["1/0000000000000000", "2/0000000000000000"],
    endOffset: 512,
  });
});
