import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";

import { Cluster } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import { startIncompleteProducer, startMockProducer } from "../support/mock-producer.js";
import { assertPaidTotal, createHookedSigner, createTransferOperation, MemoryStore } from "../support/wallets.js";

const request = { idempotencyKey: "old", recipient: 1, minorUnits: 1n };

// Each test has its own accounts.
void describe("a wallet whose receipts are pruned or lost", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  /** Returns the URLs of two producers that lack every receipt so far. */
  async function startProducers(context: TestContext, code: "pruned" | "unavailable") {
    await cluster.waitForProducers();
    const lastHeight = (await cluster.createClient().getAccount(0)).height;
    const startProducer = () =>
      startIncompleteProducer(context, cluster.listUrls()[0], code, (height) => height <= lastHeight);
    return [await startProducer(), await startProducer()];
  }

  for (const [code, account] of [
    ["pruned", 10],
    ["unavailable", 11],
  ] as const) {
    test(`pays with its own store after a restart, if its last receipt is ${code} and a producer is down`, async (context) => {
      const store = new MemoryStore();
      await (await cluster.createWallet(account, undefined, { store })).pay(request);
      const urls = [
        ...(await startProducers(context, code)),
        await startMockProducer(context, () => assert.fail("down")),
      ];
      const wallet = await cluster.createWallet(account, cluster.createClient({ urls }), {
        store: new MemoryStore(store.tables),
      });
      await wallet.pay({ ...request, idempotencyKey: "new" });

      const client = cluster.createClient({ urls, timeoutMs: 2000 });
      await assert.rejects((await cluster.createWallet(account, client, { store: new MemoryStore() })).pay(request));
      await assertPaidTotal(wallet, 2n);
    });
  }

  test("does not query an unreachable producer for each pruned receipt of its own store", async (context) => {
    const store = new MemoryStore();
    const requests = Array.from({ length: 70 }, (_, index) => ({ ...request, idempotencyKey: `old-${index}` }));
    await (await cluster.createWallet(12, undefined, { store })).payBatch(requests);
    const queriedNonces = new Set<string | undefined>();
    const unreachableUrl = await startMockProducer(context, ({ path, body }) => {
      if (path === "/v1/transactions/status")
        queriedNonces.add((JSON.parse(body) as { transactions: { nonce: string }[] }).transactions[0]?.nonce);
      assert.fail("down");
    });
    const client = cluster.createClient({ urls: [...(await startProducers(context, "pruned")), unreachableUrl] });
    const wallet = await cluster.createWallet(12, client, { store: new MemoryStore(store.tables) });
    await wallet.pay({ ...request, idempotencyKey: "new" });
    expectKnownFailure("an import waits for a silent producer once for every 64 pruned nonces", () => {
      assert.ok(queriedNonces.size < 10, `the unreachable producer got queries for ${queriedNonces.size} pages`);
    });
    await assertPaidTotal(wallet, 71n);
  });

  test("does not repeat a pruned transfer that used a nonce which its store had abandoned", async (context) => {
    const store = new MemoryStore();
    const signer = await createHookedSigner(cluster, 20, () => assert.fail("crash"));
    await assert.rejects((await cluster.createWallet(20, undefined, { store, signer })).pay(request), /crash/);
    await cluster.sendTransactions(20, [{ nonce: 0n, operation: createTransferOperation("INV-7") }]);
    const client = cluster.createClient({ urls: await startProducers(context, "pruned") });
    const wallet = await cluster.createWallet(20, client, { store: new MemoryStore(store.tables) });
    const [row] = await wallet.payBatch([{ ...request, idempotencyKey: "invoice", reference: "INV-7" }]);
    expectKnownFailure("a reserved nonce without a receipt counts as the store's own", () => {
      assert.equal(row?.status, "unresolved");
    });
  });
});
