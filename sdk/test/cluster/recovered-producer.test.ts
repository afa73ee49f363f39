import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "../support/cluster.js";
import { startMockProducer } from "../support/mock-producer.js";
import { createTransferOperation, getResultCode } from "../support/wallets.js";

test("a slow URL that had a timeout still exposes the other URL's old account proof", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start();
  const [url] = cluster.listUrls();
  const accountPath = "/v1/accounts/10";
  const replayedResponses = new Map<string, unknown>();
  let isSilent = false;
  const urls = [
    await startMockProducer(context, ({ path, forward }) => replayedResponses.get(path) ?? forward(url)),
    await startMockProducer(context, async ({ forward }) => {
      await (isSilent ? new Promise<never>(() => undefined) : sleep(500));
      return forward(url);
    }),
  ];
  const wallet = await cluster.createWallet(10, cluster.createClient({ urls, attemptTimeoutMs: 8000 }));
  const request = { recipient: 1, minorUnits: 1n };
  await wallet.pay({ ...request, idempotencyKey: "before the fault" });
  isSilent = true;
  await wallet.pay({ ...request, idempotencyKey: "during the fault" });
  isSilent = false;
  replayedResponses.set(accountPath, await (await fetch(url + accountPath)).json());
  await cluster.sendTransactions(10, [{ nonce: 5_000_000n, operation: createTransferOperation("INV-7") }]);
  const payment = wallet.pay({ ...request, idempotencyKey: "invoice", reference: "INV-7" });
  assert.equal(await getResultCode(payment), "possible_duplicate");
});
