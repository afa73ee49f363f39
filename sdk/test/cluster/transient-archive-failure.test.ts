import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { Cluster } from "../support/cluster.js";
import { startIncompleteProducer, startMockProducer } from "../support/mock-producer.js";
import { createHookedSigner, createTransferOperation, MemoryStore } from "../support/wallets.js";

const request = { idempotencyKey: "invoice", recipient: 1, minorUnits: 1n, reference: "INV-7" };

void describe("a wallet whose archive resets one connection", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  for (const [description, account, nonce, firstNonce] of [
    ["transfer that used an abandoned nonce", 20, 0n, 0n],
    ["payout row", 21, 2n ** 63n + 2n ** 32n + 1n, 1n],
  ] as const) {
    test(`does not repeat a pruned ${description}`, async (context) => {
      const store = new MemoryStore();
      if (firstNonce === 0n) {
        const signer = await createHookedSigner(cluster, account, () => assert.fail("crash"));
        const crashingWallet = await cluster.createWallet(account, undefined, { store, signer });
        const requests = ["a", "b"].map((idempotencyKey) => ({ idempotencyKey, recipient: 2, minorUnits: 2n }));
        await Promise.allSettled([crashingWallet.payBatch(requests)]);
      }
      await cluster.sendTransactions(account, [
        { nonce, operation: createTransferOperation("INV-7") },
        { nonce: nonce + 1n, operation: createTransferOperation("INV-8") },
      ]);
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
      const client = cluster.createClient({ urls: [prunedUrl, archiveUrl] });
      const wallet = await cluster.createWallet(account, client, { store: new MemoryStore(store.tables), firstNonce });
      const [row] = await wallet.payBatch([request]);
      assert.equal(remainingResetCount, 0);
      assert.equal(row?.status, "unresolved");
    });
  }
});
