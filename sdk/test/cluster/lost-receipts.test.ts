import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";

import { Cluster } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import { startMockProducer } from "../support/mock-producer.js";
import { assertPaidTotal, createTransferOperation, MemoryStore } from "../support/wallets.js";

const request = { idempotencyKey: "invoice", recipient: 1, minorUnits: 1n };

// The first test runs while the restored chain is lower than the lost one.
void describe("a payment that a restore of the cluster lost", () => {
  const cluster = new Cluster();
  const { tables } = new MemoryStore();
  /** By account. */
  const lostPayments = new Map<number, { height: number; statusQuery: string; statusResponse: unknown }>();
  let fillerNonce = 0n;

  async function advanceChain(height: number) {
    const client = cluster.createClient();
    while ((await client.getAccount(2)).height <= height)
      await cluster.sendTransactions(2, [{ nonce: fillerNonce++, operation: createTransferOperation("filler") }]);
    await cluster.waitForProducers();
  }

  before(async () => {
    await cluster.start();
    await advanceChain(1);
    await cluster.createBackups();
    await advanceChain((await cluster.createClient().getAccount(2)).height + 30);
    for (const sender of [10, 11]) {
      const wallet = await cluster.createWallet(sender, undefined, { store: new MemoryStore(tables) });
      const { height, transaction } = await wallet.pay(request);
      await cluster.waitForProducers();
      const statusQuery = JSON.stringify({ transactions: [{ sender, nonce: transaction.nonce }] });
      const response = await fetch(`${cluster.listUrls()[0]}/v1/transactions/status`, {
        method: "POST",
        headers: { "content-type": "application/json" },
        body: statusQuery,
      });
      lostPayments.set(sender, { height, statusQuery, statusResponse: await response.json() });
    }
    await cluster.restoreBackups();
    await cluster.sendTransactions(3, [{ nonce: 0n, operation: createTransferOperation("restored") }]);
    await cluster.waitForProducers();
  });
  after(() => cluster.stop());

  async function assertReplayIsRefused(context: TestContext, account: number, isChainHigher: boolean) {
    const { height, statusQuery, statusResponse } = lostPayments.get(account) ?? assert.fail();
    if (isChainHigher) await advanceChain(height);
    // A client starts at a random URL, so the first one that gets the status query replays the lost receipt.
    let liarUrl: string | undefined;
    const startProducer = (url: string) =>
      startMockProducer(context, ({ body, forward }) =>
        body === statusQuery && (liarUrl ??= url) === url ? statusResponse : forward(url),
      );
    const client = cluster.createClient({ urls: await Promise.all(cluster.listUrls().map(startProducer)) });
    assert.equal((await client.getAccount(account)).height > height, isChainHigher);
    const wallet = await cluster.createWallet(account, client, { store: new MemoryStore(tables) });
    assert.equal((await wallet.getStatus(request.idempotencyKey))?.status, "unknown");
    assert.notEqual(liarUrl, undefined);
    assert.equal((await wallet.pay(request)).outcome, "applied");
    await assertPaidTotal(wallet, 1n);
  }

  test("is not reported from a replayed receipt while the restored chain is lower", (context) =>
    assertReplayIsRefused(context, 10, false));

  test("is not reported from a replayed receipt once the restored chain is higher", (context) =>
    assertReplayIsRefused(context, 11, true));

  test("cannot repeat a second store's payment after a second restore of the same backups", async () => {
    const createWallet = () => cluster.createWallet(12, undefined, { store: new MemoryStore() });
    const wallet = await createWallet();
    await wallet.pay({ ...request, idempotencyKey: "other" });
    const { nonce, operation, expiry_height } = (await wallet.pay(request)).transaction;
    await cluster.restoreBackups();
    assert.equal((await (await createWallet()).pay(request)).outcome, "applied");
    const [status] = await cluster.sendTransactions(12, [
      { nonce: BigInt(nonce), operation, expiryHeight: BigInt(expiry_height) },
    ]);
    expectKnownFailure("the second fence ends below the window that follows the first fence", () => {
      assert.equal(status, "conflict");
    });
  });
});
