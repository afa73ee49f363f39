import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import type { Transaction } from "../../src/index.js";
import { Cluster, openingBalance } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import { createTransferOperation, MemoryStore } from "../support/wallets.js";

const invoiceMinorUnits = 100n;
const raisedFirstNonce = 2n ** 40n;

/** Pays `keys` in order from a new store, and returns the transaction of the last. */
async function payKeys(cluster: Cluster, account: number, keys: string[], firstNonce?: bigint): Promise<Transaction> {
  const wallet = await cluster.createWallet(account, undefined, { store: new MemoryStore(), firstNonce });
  let transaction: Transaction | undefined;
  for (const idempotencyKey of keys) {
    const minorUnits = idempotencyKey === "invoice" ? invoiceMinorUnits : 1n;
    const result = await wallet.pay({ idempotencyKey, recipient: 1, minorUnits });
    assert.equal(result.outcome, "applied");
    transaction = result.transaction;
  }
  return transaction ?? assert.fail("keys is empty");
}

void describe("a lost transaction that is sent again after a second store has paid its key", () => {
  const cluster = new Cluster();
  let lostTransactions: Transaction[];

  before(async () => {
    await cluster.start();
    for (const account of [10, 12])
      await cluster.sendTransactions(account, [
        { nonce: 0n, operation: { kind: "cancel_nonces", last_nonce: "100000000" } },
      ]);
    await cluster.createBackups();
    lostTransactions = await Promise.all([
      payKeys(cluster, 10, ["invoice"]),
      payKeys(cluster, 11, ["invoice"], raisedFirstNonce),
      payKeys(cluster, 12, ["earlier", "invoice"]),
      payKeys(cluster, 13, ["earlier", "invoice"], raisedFirstNonce),
    ]);
    await cluster.restoreBackups();
  });
  after(() => cluster.stop());

  /** Pays the invoice from a new store, sends its lost transaction, and returns how often the invoice is paid. */
  async function countInvoicePayments(account: number, firstNonce?: bigint): Promise<bigint> {
    await payKeys(cluster, account, ["invoice"], firstNonce);
    const { nonce, operation, expiry_height } =
      lostTransactions.find(({ sender }) => sender === account) ?? assert.fail();
    await cluster.sendTransactions(account, [{ nonce: BigInt(nonce), operation, expiryHeight: BigInt(expiry_height) }]);
    await cluster.waitForProducers();
    return (openingBalance - (await cluster.createClient().getAccount(account)).balanceMinorUnits) / invoiceMinorUnits;
  }

  test("does not execute if the wallet's next nonce was above 2^26 before the lost claim", async () => {
    assert.equal(await countInvoicePayments(10), 1n);
  });

  test("does not execute if both stores have one firstNonce, and a store without it pays first", async () => {
    await payKeys(cluster, 11, ["other"]);
    assert.equal(await countInvoicePayments(11, raisedFirstNonce), 1n);
  });

  test("does not execute with the second nonce of a lost window above 2^26", async () => {
    const paymentCount = await countInvoicePayments(12);
    expectKnownFailure("used windows count towards the 1,024 windows of the fence", () => {
      assert.equal(paymentCount, 1n);
    });
  });

  test("does not execute with the second nonce from firstNonce, if a store without it pays first", async () => {
    await payKeys(cluster, 13, ["other"]);
    const paymentCount = await countInvoicePayments(13, raisedFirstNonce);
    expectKnownFailure("only the first store that claims after a recovery fences from its firstNonce", () => {
      assert.equal(paymentCount, 1n);
    });
  });
});

// The second test exhausts the budget.
void describe("the fence after a recovery, with a nonce_leaf_budget of 1,000", () => {
  const cluster = new Cluster();

  before(async () => {
    await cluster.start("--set", "ingress.nonce_leaf_budget=1000");
    await cluster.runCommand("cluster", "recover", "--accept", "not_halted", "--accept", "witnesses_missing");
  });
  after(() => cluster.stop());

  async function fetchLeafCount(): Promise<number> {
    await cluster.waitForProducers();
    const response = await fetch(`${cluster.listUrls()[0]}/v1/status`);
    return Number(((await response.json()) as { ingress_nonce_leaves: unknown }).ingress_nonce_leaves);
  }

  test("does not exhaust the budget with 20 wallets", async () => {
    for (let firstAccount = 10; firstAccount < 30; firstAccount += 5)
      await Promise.all(Array.from({ length: 5 }, (_, index) => payKeys(cluster, firstAccount + index, ["invoice"])));
    const leafCount = await fetchLeafCount();
    assert.ok(leafCount < 1000, `20 wallets have ${leafCount} leaves`);
  });

  test("lets a wallet pay while other wallets hold twice the budget", async () => {
    const operation = createTransferOperation("sparse");
    // Each transfer adds a leaf, and a sender under 64 leaves is admitted at any total.
    const transfers = Array.from({ length: 50 }, (_, index) => ({ nonce: 1000n * BigInt(index + 1), operation }));
    await Promise.all(Array.from({ length: 40 }, (_, index) => cluster.sendTransactions(50 + index, transfers)));
    const leafCount = await fetchLeafCount();
    assert.ok(leafCount >= 2000, `the wallets have only ${leafCount} leaves`);
    await payKeys(cluster, 40, ["invoice"]);
  });
});
