import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Wallet } from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import { startMockProducer } from "../support/mock-producer.js";
import { MemoryStore } from "../support/wallets.js";

const timeoutMs = 20_000;
const lookupDelayMs = 15_000;
const request = { idempotencyKey: "a", amount: "0.01" };
const calls = {
  pay: (wallet: Wallet) => wallet.pay({ ...request, recipient: 1 }),
  issue: (wallet: Wallet) => wallet.issue({ ...request, account: 1 }),
  payAtomically: (wallet: Wallet) =>
    wallet.payAtomically({ idempotencyKey: "a", legs: [{ sender: 10, recipient: 1, amount: "0.01" }] }),
};

void describe("timeoutMs includes the currency lookup", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  for (const [name, sendRequest] of Object.entries(calls)) {
    test(`of ${name}`, async (context) => {
      let delay: Promise<void> | undefined;
      const url = await startMockProducer(context, async ({ transactions, forward }) => {
        await (delay ??= sleep(lookupDelayMs));
        return transactions.length === 0 ? forward(cluster.listUrls()[0]) : assert.fail("submissions are dropped");
      });
      const client = cluster.createClient({ urls: [url], timeoutMs });
      const wallet = await cluster.createWallet(10, client, { store: new MemoryStore() });
      const startTimeMs = performance.now();
      await assert.rejects(sendRequest(wallet), { name: "UnresolvedError", code: "timeout" });
      const elapsedMs = performance.now() - startTimeMs;
      client.close();
      assert.ok(elapsedMs < timeoutMs + lookupDelayMs, `the call took ${elapsedMs} ms`);
    });
  }
});
