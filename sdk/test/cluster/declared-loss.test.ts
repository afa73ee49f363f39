import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import type { LedgerError } from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import { getResultCode, readStream } from "../support/wallets.js";

const account = 5;
const cluster = new Cluster();
before(() => cluster.start());
after(() => cluster.stop());

void test("blocks that survive a declared loss stay readable", async () => {
  const payment = { idempotencyKey: "invoice-1", recipient: 6, minorUnits: 1n };
  const { receipt, height } = await (await cluster.createWallet(account)).pay(payment);
  await cluster.advanceChain(height);
  await cluster.runCommand("cluster", "recover", "--declare-loss");
  await cluster.waitForProducers();

  const client = cluster.createClient({ timeoutMs: 10_000 });
  const results = await Promise.all([
    getResultCode((await cluster.createWallet(account, client)).pay(payment)),
    getResultCode(client.confirmReceipt(receipt)),
    readStream(client, { account }).then(
      (outcomes) => outcomes[0]?.outcome,
      (error: unknown) => (error as LedgerError).code,
    ),
  ]);
  assert.deepEqual(results, ["applied", "applied", "applied"]);
});
