import assert from "node:assert/strict";
import { test } from "node:test";

import { Cluster } from "../support/cluster.js";
import { startMockProducer, withholdResponse } from "../support/mock-producer.js";

test("a payment does not wait for the silent one of two URLs", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start();
  let isSilent = false;
  const startProducer = (index: number) =>
    startMockProducer(context, ({ forward }) =>
      index === 1 && isSilent ? withholdResponse() : forward(cluster.listUrls()[0]),
    );
  const urls = await Promise.all([0, 1].map(startProducer));
  const attemptTimeoutMs = 4000;
  const wallet = await cluster.createWallet(10, cluster.createClient({ urls, attemptTimeoutMs }));
  const sendPayment = (idempotencyKey: string) => wallet.pay({ idempotencyKey, recipient: 1, minorUnits: 1n });
  await sendPayment("before the fault");
  isSilent = true;
  await sendPayment("detects the fault");
  const startTimeMs = performance.now();
  assert.equal((await sendPayment("measured")).outcome, "applied");
  const durationMs = performance.now() - startTimeMs;
  assert.ok(durationMs < 0.9 * attemptTimeoutMs, `${durationMs} ms`);
});
