import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster, createPayments, waitUntil } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import { startMockProducer } from "../support/mock-producer.js";
import { createDefaultStore, createHookedSigner } from "../support/wallets.js";

test("a payment does not wait for the silent one of two URLs", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start();
  let isSilent = false;
  const urls = await Promise.all(
    [0, 1].map((index) =>
      startMockProducer(context, ({ forward }) =>
        index === 1 && isSilent ? new Promise<never>(() => undefined) : forward(cluster.listUrls()[0]),
      ),
    ),
  );
  const attemptTimeoutMs = 4000;
  const wallet = await cluster.createWallet(10, cluster.createClient({ urls, attemptTimeoutMs }));
  const sendPayment = (idempotencyKey: string) => wallet.pay({ idempotencyKey, recipient: 1, minorUnits: 1n });
  await sendPayment("before the fault");
  isSilent = true;
  await sendPayment("detects the fault");
  const startTimeMs = performance.now();
  assert.equal((await sendPayment("measured")).outcome, "applied");
  const durationMs = performance.now() - startTimeMs;
  expectKnownFailure("each second query waits for the silent URL", () => {
    assert.ok(durationMs < 0.9 * attemptTimeoutMs, `${durationMs} ms`);
  });
});

test("one of two URLs answers no header query", { concurrency: true }, async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start();
  const attemptTimeoutMs = 2000;
  async function createObservedClient() {
    const traffic = { silentQueryCount: 0, finalNonces: new Set<bigint>(), lastReceiptTimeMs: 0 };
    const urls = await Promise.all(
      [0, 1].map((index) =>
        startMockProducer(context, async ({ path, transactions, forward }) => {
          if (index === 1 && path.startsWith("/v1/blocks/")) {
            traffic.silentQueryCount++;
            return new Promise<never>(() => undefined);
          }
          const response = await forward<{ results?: { status: string }[] }>(cluster.listUrls()[0]);
          for (const { nonce } of transactions.filter((_, row) => response.results?.[row]?.status === "final")) {
            traffic.finalNonces.add(BigInt(nonce));
            traffic.lastReceiptTimeMs = performance.now();
          }
          return response;
        }),
      ),
    );
    return { traffic, client: cluster.createClient({ urls, attemptTimeoutMs }) };
  }

  const batchTest = context.test("a batch returns without a timeout for each of its blocks", async () => {
    const { traffic, client } = await createObservedClient();
    // The wallet signs 64 rows at a time, so each such group gets a later block.
    const signer = await createHookedSigner(cluster, 10, (nonce) =>
      waitUntil(() => nonce < 64n || traffic.finalNonces.has(nonce - 64n)),
    );
    const blockCount = 5;
    const wallet = await cluster.createWallet(10, client, { signer });
    const rows = await wallet.payBatch(createPayments(64 * blockCount, 1));
    const delayMs = performance.now() - traffic.lastReceiptTimeMs;
    const heights = rows.map((row) => (row.status === "final" ? row.height : assert.fail(row.error)));
    assert.ok(new Set(heights).size >= blockCount);
    assert.ok(delayMs < (blockCount - 1) * attemptTimeoutMs, `${delayMs} ms`);
  });

  const restartTest = context.test("a restarted wallet anchors its claim and fence without timeouts", async () => {
    const store = createDefaultStore();
    const request = { recipient: 1, minorUnits: 1n };
    const firstWallet = await cluster.createWallet(11, cluster.createClient(), { store });
    await firstWallet.pay({ ...request, idempotencyKey: "first" });
    const { traffic, client } = await createObservedClient();
    const wallet = await cluster.createWallet(11, client, { store: createDefaultStore(store.tables) });
    assert.equal((await wallet.pay({ ...request, idempotencyKey: "second" })).outcome, "applied");
    // The two imports and the receipt need at most one header check each.
    expectKnownFailure("each anchor checks a header at the silent URL", () => {
      assert.ok(traffic.silentQueryCount <= 3, `${traffic.silentQueryCount} queries timed out`);
    });
  });
  await Promise.all([batchTest, restartTest]);
});
