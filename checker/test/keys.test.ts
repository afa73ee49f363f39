// Shows that the checks of payments with keys can fail.
import assert from "node:assert/strict";
import { test } from "node:test";
import { formatReport } from "../src/checker/checker.js";
import type { FinalIdProof, Outcome, Transaction, TransactionResponse } from "../src/format/api.js";
import { createReservedId } from "../src/format/payment-id.js";
import { type Corruption, getElement, KEY_CHECKS, OTHER_HASH, runChecker } from "./corruptions.js";
import { testCorruptions, testPermittedChanges } from "./corruptions.js";
import { createUsdTransfer, deriveId, failedTransfer, Index, KeyHistory, OBLIGATION_REFERENCE } from "./key-history.js";
import { paidTransfer, signDeal, signFormat2, signKeyed, signMaintenance } from "./key-history.js";
import { createTransfer, sign } from "./test-history.js";

function corrupt(change: (history: KeyHistory) => unknown): Corruption {
  return () => {
    const history = new KeyHistory();
    change(history);
    return history;
  };
}

function executeLast(transaction: Transaction, outcome: Outcome = "applied"): Corruption {
  return () => new KeyHistory((_, fifth) => fifth.push({ transaction, outcome }));
}

/** Wallet 1 is `importing` at this index of block 4. */
function executeDuringImport(transaction: Transaction): Corruption {
  return () => new KeyHistory((fourth) => fourth.splice(Index.import, 0, { transaction, outcome: "applied" }));
}

function addLookup(
  key: string,
  createResponse: (history: KeyHistory) => TransactionResponse,
  named?: Transaction,
): Corruption {
  return corrupt((history) => {
    history.addKeyLookup(key, createResponse(history), named);
  });
}

function addRefusal(transaction: Transaction, code: string): Corruption {
  return corrupt((history) => {
    history.addRefusal(transaction, code);
  });
}

function changeIdProof(change: (proof: FinalIdProof["proof"]) => unknown): Corruption {
  return addLookup("key-6", (history) => {
    const response = history.createUnusedResponse("key-6", 5);
    if (response.id_proof) change(response.id_proof.proof);
    return response;
  });
}

const createPaidResponse = (history: KeyHistory) => history.createResponse(4, Index.paid);
const transfer = createUsdTransfer(1);
const format1Transfer = sign(1, 9, createTransfer(2, 1));

test("a correct history with keys passes and exercises their checks", async () => {
  const report = await runChecker(new KeyHistory().addCorrectAnswers());
  assert.ok(report.isSuccess, formatReport(report));
  for (const check of KEY_CHECKS) assert.ok(report.verdicts[check].caseCount > 0, check);
});

testCorruptions({
  evidence: [
    [
      "an id proof that calls an applied id unused",
      /state of attempt 0 .* is applied, expected unused/,
      addLookup("key-1", (history) => history.createUnusedResponse("key-1", 5)),
    ],
    [
      "an id proof of a failure whose successor is applied",
      /state after the last attempt .* is applied/,
      addLookup("key-2", (history) => ({
        ...history.createResponse(4, Index.failed),
        id_proof: history.createIdProof(1, 5, { id: deriveId("key-2"), attempt: 0, state: "failed" }),
      })),
    ],
    [
      "an id proof that hides the slot",
      /hides the slot/,
      changeIdProof((proof) => (proof.id_trie = `01${getElement(proof.sections, 0).hash}`)),
    ],
    ["an id proof with an empty trie", /root of id_trie/, changeIdProof((proof) => (proof.id_trie = "00"))],
    [
      "an id proof without sections or an account",
      /presence of the id proof's account/,
      changeIdProof((proof) => Object.assign(proof, { sections: [], id_trie: "00" })),
    ],
    [
      "an id proof with another base hash",
      /root of the account path/,
      changeIdProof((proof) => (proof.base_hash = OTHER_HASH)),
    ],
    [
      "an id proof of another id",
      /status of .* is missing/,
      changeIdProof((proof) => (getElement(proof.statuses, 0).id = deriveId("key-7"))),
    ],
  ],
  "single-outcome": [
    ["two outcomes of one attempt", /for attempt 1\/.* after applied/, executeLast(signKeyed("key-1", 0, transfer))],
    ["a payment under an imported key", /after applied/, executeLast(signKeyed("key-4", 0, transfer))],
  ],
  "single-payment": [
    ["an attempt after an applied one", /which is applied by/, executeLast(signKeyed("key-1", 1, transfer))],
    ["an attempt after a cancellation", /which is cancelled by/, executeLast(signKeyed("key-3", 1, transfer))],
    ["a cosigner's key in two deals", /which is applied by/, executeLast(signDeal("key-3", "key-5"))],
    ["a key that a wallet has sent and cosigned", /which is applied by/, executeLast(signDeal("key-3", "key-1"))],
    ["an attempt without a predecessor", /follows no failed one/, executeLast(signKeyed("key-6", 1, transfer))],
    ["a cosigner's attempt without a predecessor", /follows no failed one/, executeLast(signDeal("key-3", "key-6", 1))],
  ],
  "key-answers": [
    [
      "an applied key that is reported as unknown",
      /is attempt 0 unused, expected attempt 0 applied/,
      addLookup("key-1", () => ({ status: "unknown", id: deriveId("key-1") })),
    ],
    [
      "a cosigned key that is reported as unused at an old height",
      /unused, expected attempt 0 applied/,
      addLookup("key-5", (history) => history.createUnusedResponse("key-5", 4)),
    ],
    [
      "a cancelled key that is reported as pending",
      /expected attempt 0 cancelled/,
      addLookup("key-3", () => ({ status: "pending", id: deriveId("key-3") })),
    ],
    [
      "a failure that a later attempt has replaced",
      /attempt 0 failed, expected attempt 1 applied/,
      addLookup("key-2", (history) => history.createResponse(4, Index.failed)),
    ],
    [
      "a failure without an id proof",
      /presence of id_proof/,
      corrupt((history) => {
        history.addSubmission("producer-1", 4200, failedTransfer, 200, {
          ...history.createResponse(4, Index.failed),
          id_proof: undefined,
        });
      }),
    ],
    [
      "a cancellation that is reported as applied",
      /is attempt 0 applied, expected attempt 0 cancelled/,
      addLookup("key-3", (history) => ({ ...history.createResponse(4, Index.cancelled), state: "applied" })),
    ],
    [
      "the receipt of another key",
      /applied, expected attempt 0 unused/,
      addLookup("key-6", (history) => ({ ...createPaidResponse(history), id: deriveId("key-6") })),
    ],
    ["another id for the key", /id is /, addLookup("key-6", () => ({ status: "unknown", id: deriveId("key-7") }))],
    [
      "another operation that is reported as paid",
      /conflict is false, expected true/,
      addLookup("key-1", createPaidResponse, signKeyed("key-1", 0, transfer)),
    ],
    [
      "a conflict with the equal operation",
      /conflict is true, expected false/,
      addLookup("key-1", (history) => ({ ...createPaidResponse(history), status: "conflict" }), paidTransfer),
    ],
    [
      "an import with the receipt of another original",
      /original_receipt is 1\/1, expected 1\/0/,
      addLookup("key-4", (history) => ({
        ...history.createImportResponse(),
        original_receipt: history.getBlock(2).createReceipt(1),
      })),
    ],
  ],
  modes: [
    [
      "format 1 directly after begin_import",
      /expected format_not_accepted for account 1/,
      executeDuringImport(format1Transfer),
    ],
    ["format 1 after enable_ids", /expected format_not_accepted for account 1/, executeLast(format1Transfer)],
    [
      "format 1 of a wallet that was opened in format 2",
      /format_not_accepted for account 3/,
      executeLast(sign(3, 0, createTransfer(2, 1))),
    ],
    [
      "a key before enable_ids",
      /expected import_required for account 1/,
      executeDuringImport(signKeyed("key-6", 0, transfer)),
    ],
  ],
  obligations: [
    [
      "an obligation that is paid under two keys",
      /paid 2 times/,
      executeLast(signKeyed("key-6", 0, createUsdTransfer(5, OBLIGATION_REFERENCE))),
    ],
    [
      "an obligation that is never paid",
      /paid 0 times/,
      () => new KeyHistory((fourth) => fourth.splice(Index.paid, 1)),
    ],
  ],
  replay: [
    [
      "an entry count that does not start",
      /expected .*, 1 entries/,
      executeLast(signKeyed("key-6", 0, { kind: "enable_entry_count" })),
    ],
    [
      "a deal that ignores its cosigner's used key",
      /expected cosigner_id_used/,
      executeLast(signDeal("key-3", "key-5")),
    ],
    [
      "a transfer in another currency than the signed one",
      /expected currency_mismatch/,
      executeLast(signKeyed("key-6", 0, { ...transfer, currency: "EUR" })),
    ],
    [
      "an id root that has another state",
      /id root \w+; expected .* id root/,
      executeLast(signKeyed("key-6", 0, { kind: "abort_attempt" }), "cancelled"),
    ],
  ],
  validity: [
    [
      "another generation",
      /skip as wrong_generation/,
      executeLast(signKeyed("key-6", 0, transfer, { generation: "7" })),
    ],
    [
      "a block after the expiry time",
      /skip as expired/,
      executeLast(signKeyed("key-6", 0, transfer, { expiry_time_ms: "4999" })),
    ],
    [
      "a transfer with a reserved id",
      /invalid_fields/,
      executeLast(signFormat2(1, transfer, { payment: { id: createReservedId(3), attempt: 0 } })),
    ],
    [
      "an import after enable_ids",
      /skip as invalid_fields/,
      executeLast(signMaintenance(1, 3, { kind: "import_ids", ids: [{ id: deriveId("key-6") }] })),
    ],
  ],
  "refusal-reasons": ["attempt_not_open", "wrong_generation", "import_required", "format_not_accepted", "expired"].map(
    (code) => [
      `${code} for a valid keyed payment`,
      new RegExp(`refused with ${code}`),
      addRefusal(signKeyed("key-6", 0, transfer), code),
    ],
  ),
  resolution: [
    [
      "a keyed payment without an answer",
      /neither a receipt/,
      corrupt(({ events }) =>
        events.push({ kind: "signing", time_ms: 6000, transaction: signKeyed("key-6", 0, transfer) }),
      ),
    ],
    [
      "a later attempt of an unused key without an answer",
      /neither a receipt/,
      corrupt(({ events }) =>
        events.push({ kind: "signing", time_ms: 6000, transaction: signKeyed("key-6", 2, transfer) }),
      ),
    ],
  ],
});

testPermittedChanges([
  [
    "the receipt of an applied key for its next attempt",
    corrupt((history) => {
      const conflict = { ...history.createResponse(4, Index.paid), status: 409 };
      history.addSubmission("producer-1", 6000, signKeyed("key-1", 1, transfer), 409, conflict);
    }),
  ],
  ["the refusal of format 1 after the import", addRefusal(format1Transfer, "format_not_accepted")],
  [
    "the receipt of a later attempt for a stale worker",
    corrupt((history) => {
      const conflict = { ...history.createResponse(5, Index.retry), status: 409 };
      history.addSubmission("producer-1", 6000, failedTransfer, 409, conflict);
    }),
  ],
]);
