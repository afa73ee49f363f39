// Shows that `replay` and `validity` reject each wrong result of signers and key recovery, because the rules expect another.
import assert from "node:assert/strict";
import { test } from "node:test";
import { maySend } from "../src/checker/control-rules.js";
import { LedgerModel } from "../src/checker/ledger-model.js";
import type { Operation, OutcomeRecord, Transaction } from "../src/format/api.js";

const [AGENT, OWNER] = [1, 2];
const signerPolicy = { keys: ["alice", "bob", "carol"], threshold: 2, hot_key_limit: "10", hot_key_period_ms: "100" };
const request: Operation = { kind: "request_recovery", account_id: OWNER, new_key: "new" };
const completion: Operation = { ...request, kind: "complete_recovery" };
const cancellation: Operation = { kind: "cancel_recovery", account_id: OWNER };

function createTransfer(recipient: number, amount: number): Operation {
  return { kind: "transfer", recipient, amount: String(amount), reference: "", currency: "USD" };
}

/** The first of `keys` signs, and the others approve. */
function sign(sender: number, operation: Operation, ...keys: string[]): Transaction {
  const approvals = keys.slice(1).map((public_key) => ({ account_id: sender, public_key }));
  return { format: 2, sender, nonce: "0", operation, public_key: keys[0], approvals } as Transaction;
}

/** The owner has 100, signers, a hot key and a recovery account. */
function createModel() {
  const model = new LedgerModel({
    sequence: "0",
    currencies: [{ code: "USD", decimal_count: 2, supply: "100" }],
    roles: [],
  });
  const execute = (transaction: Transaction, timestampMs = 0, height = 0, openedId = 0) =>
    model.applyTransaction(
      transaction,
      { outcome: "applied", opened_account: openedId } as OutcomeRecord,
      timestampMs,
      height,
    );
  const opening = { owner_key: "first", currency: "USD" };
  const policy = { recovery_account: AGENT, delay_ms: "500", delay_block_count: 5 };
  execute(sign(0, { kind: "open_account", ...opening }), 0, 0, AGENT);
  execute(sign(0, { kind: "open_recoverable_account", ...opening, policy }), 0, 0, OWNER);
  execute(sign(0, createTransfer(OWNER, 100)));
  execute(sign(OWNER, { kind: "set_signers", policy: signerPolicy, new_key: "hot" }, "first"));
  const isAuthorized = (operation: Operation, ...keys: string[]) =>
    maySend(sign(OWNER, operation, ...keys), model.wallets.get(OWNER) ?? assert.fail());
  return { model, execute, isAuthorized };
}

test("only the threshold of signers, or the hot key with a payment, may send", () => {
  const { isAuthorized } = createModel();
  for (const keys of [["first"], ["alice"], ["alice", "alice"], ["first", "alice", "bob"], ["hot", "alice"]])
    assert.equal(isAuthorized(cancellation, ...keys), false, keys.join());
  assert.ok(isAuthorized(cancellation, "carol", "alice"));
  assert.ok(isAuthorized(createTransfer(AGENT, 1), "hot"));
});

test("the model limits the hot key in each period, also if the time falls", () => {
  const { execute } = createModel();
  const pay = (amount: number, timestampMs: number) =>
    execute(sign(OWNER, createTransfer(AGENT, amount), "hot"), timestampMs);
  assert.deepEqual(
    [pay(10, 100), pay(1, 199), pay(1, 99), pay(10, 200)],
    ["applied", "hot_key_limit_reached", "hot_key_limit_reached", "applied"],
  );
  assert.equal(execute(sign(OWNER, createTransfer(AGENT, 50), "hot", "alice", "bob"), 200), "applied");
});

test("the model completes no recovery early, after a cancellation or in another generation", () => {
  const { execute, isAuthorized } = createModel();
  const complete = (timestampMs: number, height: number) => execute(sign(AGENT, completion), timestampMs, height);
  assert.equal(execute(sign(OWNER, request)), "not_recovery_account");
  execute(sign(AGENT, request));
  assert.equal(execute(sign(OWNER, cancellation, "alice", "bob")), "applied");
  assert.equal(complete(500, 5), "recovery_not_requested");
  execute(sign(AGENT, request));
  assert.equal(execute({ ...sign(AGENT, completion), generation: "7" }, 500, 5), "recovery_not_requested");
  assert.deepEqual(
    [complete(499, 5), complete(500, 4), complete(500, 5)],
    ["recovery_delay_pending", "recovery_delay_pending", "applied"],
  );
  assert.deepEqual([isAuthorized(cancellation, "new"), isAuthorized(cancellation, "alice", "bob")], [true, false]);
});

test("the model counts neither a pause nor the margin toward a recovery's delay", () => {
  const { model } = createModel();
  const execute = (operation: Operation, timestampMs: number, pausedMs: number) =>
    model.applyTransaction(sign(AGENT, operation), { outcome: "applied" } as OutcomeRecord, timestampMs, timestampMs, {
      pausedMs,
      marginMs: 100,
    });
  execute(request, 50, 30);
  assert.deepEqual(
    [execute(completion, 1649, 1030), execute(completion, 1650, 1030)],
    ["recovery_delay_pending", "applied"],
  );
});
