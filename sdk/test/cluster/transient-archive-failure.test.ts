import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";

import { firstClaimNonce, windowSize } from "../../src/wallet/window-owner.js";
import { Cluster } from "../support/cluster.js";
import { startIncompleteProducer, startMockProducer } from "../support/mock-producer.js";
import { createHookedSigner, createTransferOperation, MemoryStore } from "../support/wallets.js";

const request = { idempotencyKey: "invoice", recipient: 1, minorUnits: 1n, reference: "INV-7" };

void describe("a wallet whose archive resets one connection", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  /** Returns a client of a producer that has pruned every receipt, and of an archive that resets one query for `nonce`. */
  async function createClient(context: TestContext, nonce: bigint) {
    await cluster.waitForProducers();
    const [url] = cluster.listUrls();
    const lastHeight = (await cluster.createClient().getAccount(0)).height;
    const prunedUrl = await startIncompleteProducer(context, url, "pruned", (height) => height <= lastHeight);
    let remainingResetCount = 1;
    const archiveUrl = await startMockProducer(context, ({ path, body, forward }) => {
      if (path === "/v1/transactions/status" && body.includes(`"${nonce}"`) && remainingResetCount > 0) {
        remainingResetCount--;
        assert.fail("reset");
      }
      return forward(url);
    });
    return {
      client: cluster.createClient({ urls: [prunedUrl, archiveUrl] }),
      isReset: () => remainingResetCount === 0,
    };
  }

  const payoutNonce = 2n ** 63n + 2n ** 32n + 1n;
  for (const [description, account, nonce, firstNonce, rowCount] of [
    ["transfer that used an abandoned nonce", 20, 0n, 0n, 2],
    ["payout row", 21, payoutNonce, 1n, 2],
    ["single transfer that used an abandoned nonce", 22, 0n, 0n, 1],
    ["single payout row", 23, payoutNonce, 1n, 1],
  ] as const) {
    test(`does not repeat a pruned ${description}`, async (context) => {
      const store = new MemoryStore();
      if (firstNonce === 0n) {
        const signer = await createHookedSigner(cluster, account, () => assert.fail("crash"));
        const crashingWallet = await cluster.createWallet(account, undefined, { store, signer });
        const requests = ["a", "b"].map((idempotencyKey) => ({ idempotencyKey, recipient: 2, minorUnits: 2n }));
        await Promise.allSettled([crashingWallet.payBatch(requests)]);
      }
      const rows = [
        { nonce, operation: createTransferOperation("INV-7") },
        { nonce: nonce + 1n, operation: createTransferOperation("INV-8") },
      ];
      await cluster.sendTransactions(account, rows.slice(0, rowCount));
      const { client, isReset } = await createClient(context, nonce);
      const wallet = await cluster.createWallet(account, client, { store: new MemoryStore(store.tables), firstNonce });
      await assert.rejects(wallet.pay(request), { code: "possible_duplicate" });
      assert.ok(isReset());
    });
  }

  test("does not cancel the nonces of windows that a pruned claim has skipped", async (context) => {
    await (
      await cluster.createWallet(30, undefined, { store: new MemoryStore(), firstNonce: 3n * windowSize })
    ).pay(request);
    const { client, isReset } = await createClient(context, firstClaimNonce);
    const wallet = await cluster.createWallet(30, client, { store: new MemoryStore() });
    await wallet.pay({ ...request, idempotencyKey: "next", reference: "INV-8" });
    assert.ok(isReset());
    const row = { nonce: windowSize, operation: createTransferOperation("other") };
    assert.deepEqual(await cluster.sendTransactions(30, [row]), ["final"]);
  });
});
