// Shows that `replay` rejects each wrong resolution, because the model expects another outcome.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { LedgerModel } from "../src/checker/ledger-model.js";
import type { Account, Operation, OutcomeRecord, Receipt, Reservation, Transaction } from "../src/format/api.js";
import {
  deriveResolutionId,
  findReservation,
  hashReservation,
  summarizeReservations,
} from "../src/format/reservation.js";

const [PAYER, RECIPIENT, RESOLVER] = [1, 2, 3];
const EXPIRY_TIME_MS = 1500;
const fields = { recipient: RECIPIENT, resolver: RESOLVER, amount: "70", reference: "00".repeat(16), currency: "USD" };
const reservation: Reservation = { id: "11".repeat(24) + "07000000", payer: PAYER, ...fields };
const capture: Operation = { kind: "capture_reservation", reservation, amount: "50", legs: [], cosignatures: [] };
const voiding: Operation = { kind: "void_reservation", reservation };
const expiry: Operation = { kind: "expire_reservation", reservation };

/** Returns a function that executes on a model in which the payer has reserved 70 of 100. */
function createExecutor() {
  const model = new LedgerModel({
    sequence: "0",
    currencies: [{ code: "USD", decimal_count: 2, supply: "100" }],
    roles: [],
  });
  const execute = (sender: number, operation: Operation, timestampMs = 1000, openedId = 0) => {
    const id = operation === expiry ? deriveResolutionId(reservation, "expire_reservation") : reservation.id;
    const use = operation === expiry || operation.kind === "reserve" ? { payment: { id, attempt: 0 } } : { nonce: "0" };
    const record = { outcome: "applied", opened_account: openedId } as OutcomeRecord;
    return model.applyTransaction({ format: 2, sender, operation, ...use } as Transaction, record, timestampMs);
  };
  for (const id of [PAYER, RECIPIENT, RESOLVER])
    execute(0, { kind: "open_account", owner_key: "", currency: "USD" }, 0, id);
  execute(0, { kind: "transfer", ...fields, recipient: PAYER, amount: "100" });
  assert.equal(execute(PAYER, { kind: "reserve", ...fields, valid_for_ms: "500" }), "applied");
  return execute;
}

test("the model withholds the amount, and applies only the resolver's first resolution", () => {
  const execute = createExecutor();
  assert.equal(execute(PAYER, { kind: "transfer", ...fields, amount: "31" }), "insufficient_funds");
  assert.equal(execute(PAYER, voiding), "not_resolver");
  assert.equal(execute(RESOLVER, { ...capture, reservation: { ...reservation, amount: "80" } }), "unknown_reservation");
  assert.equal(execute(RESOLVER, capture, EXPIRY_TIME_MS), "applied");
  for (const operation of [capture, voiding]) assert.equal(execute(RESOLVER, operation), "reservation_captured");
  assert.notEqual(execute(PAYER, expiry, EXPIRY_TIME_MS + 1), "applied");
  assert.equal(execute(PAYER, { kind: "transfer", ...fields, amount: "50" }), "applied");
});

test("the model applies no early expiry and no late capture", () => {
  assert.notEqual(createExecutor()(PAYER, expiry, EXPIRY_TIME_MS), "applied");
  const execute = createExecutor();
  assert.equal(execute(RESOLVER, capture, EXPIRY_TIME_MS + 1), "reservation_expired");
  assert.equal(execute(PAYER, expiry, EXPIRY_TIME_MS + 1), "applied");
  assert.equal(execute(RESOLVER, voiding), "reservation_expired");
});

test("the root of the reservations in the test vectors follows from their receipts", () => {
  const vectors = JSON.parse(readFileSync(new URL("../../../docs/test-vectors.json", import.meta.url), "utf8")) as {
    id_receipts: { receipt: Receipt }[];
    id_account_proofs: { account_proof: { proof: { account: Account } } }[];
  };
  const openReceipts = vectors.id_receipts
    .filter(({ receipt }) => receipt.transaction.operation.kind === "reserve")
    .slice(2);
  const entries = openReceipts.map(({ receipt: { transaction, proof } }) => {
    const terms = findReservation(transaction) ?? assert.fail();
    const expiryTimeMs = Number(proof.finality.headers[0]?.timestamp_ms) + 60_000;
    return [hashReservation(terms), { amount: BigInt(terms.amount), expiryTimeMs }] as const;
  });
  const expected = vectors.id_account_proofs[0]?.account_proof.proof.account.reservations ?? assert.fail();
  assert.deepEqual(summarizeReservations(new Map(entries)), expected);
});
