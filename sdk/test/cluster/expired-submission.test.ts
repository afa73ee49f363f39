import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { type LedgerError, readDevelopmentKey, type Signer } from "../../src/index.js";
import { Cluster, testTimeoutMs, waitUntil } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import { startMockProducer } from "../support/mock-producer.js";
import { assertPaidTotal } from "../support/wallets.js";

function mockClocks(context: TestContext, getOffsetMs: () => number) {
  for (const clock of [performance, Date] as { now(): number }[]) {
    const getTimeMs = clock.now.bind(clock);
    context.mock.method(clock, "now", () => getTimeMs() + getOffsetMs());
  }
}

void test("a call that times out during the anchor check does not delay the others of its batch", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start();
  let [offsetMs, signingCount, checkCount, isChecking] = [0, 0, 0, false];
  mockClocks(context, () => offsetMs);
  const url = await startMockProducer(context, ({ path, transactions, forward }) => {
    if (transactions.length > 0) isChecking = false;
    if (isChecking && path.startsWith("/v1/accounts/") && checkCount++ === 0) offsetMs += 0.6 * testTimeoutMs;
    return forward(cluster.listUrls()[0]);
  });
  const events = new EventEmitter();
  const key = await readDevelopmentKey(cluster.walletSeedPath, 10);
  const signer: Signer = {
    publicKey: key.publicKey,
    // Both signatures return in one turn of the event loop, so they share a submission batch.
    async sign(message, transaction) {
      const signature = await key.sign(message, transaction);
      if (transaction.operation.kind === "transfer" && signingCount++ < 2) await once(events, "sign");
      return signature;
    },
  };
  const wallet = await cluster.createWallet(10, cluster.createClient({ urls: [url], attemptTimeoutMs: 30_000 }), {
    signer,
  });
  const sendPayment = (idempotencyKey: string) => wallet.pay({ idempotencyKey, recipient: 1, minorUnits: 1n });
  const expiredPayment = assert.rejects(sendPayment("expired"), { code: "timeout" });
  await waitUntil(() => signingCount === 1);
  offsetMs += 0.6 * testTimeoutMs;
  const activePayment = sendPayment("active");
  await waitUntil(() => signingCount === 2);
  // An anchor check is valid for 1000 ms.
  offsetMs += 2000;
  isChecking = true;
  events.emit("sign");
  await Promise.all([expiredPayment, activePayment]);
  assert.equal(checkCount, 1);
  await assertPaidTotal(wallet, 1n);
});

void test("a deal is sent although its search has exhausted the query quota", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start();
  let offsetMs = 0;
  mockClocks(context, () => offsetMs);
  const url = await startMockProducer(context, ({ transactions, forward }) => {
    if (offsetMs === 0 || transactions.length > 0) return forward(cluster.listUrls()[0]);
    offsetMs += testTimeoutMs;
    return { status: 429, code: "quota_exceeded", detail: "the query quota is exhausted", retryable: true };
  });
  const key = await readDevelopmentKey(cluster.walletSeedPath, 11);
  const signer: Signer = {
    publicKey: key.publicKey,
    sign(message, transaction) {
      offsetMs += 2000;
      return key.sign(message, transaction);
    },
  };
  const wallet = await cluster.createWallet(10, cluster.createClient({ urls: [url] }));
  const legs = [10, 11].map((sender) => ({ sender, recipient: 1, amount: "0.01", currency: "USD" }));
  const result = await wallet
    .payAtomically({ idempotencyKey: "deal", reference: "quote", legs, cosigners: [{ account: 11, signer }] })
    .then(
      ({ outcome }) => outcome,
      (error: unknown) => (error as LedgerError).code,
    );
  assert.match(result, /^(applied|timeout)$/);
  assert.ok(offsetMs > 0);
  expectKnownFailure("the anchor check before a submission needs query quota", () => {
    assert.equal(result, "applied");
  });
});

void test("a deal is sent within the default timeout under a quota of one query a second", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start();
  const token = await cluster.issueToken("10", "--queries-per-second", "1");
  const client = cluster.createClient({ token, urls: cluster.listUrls().slice(0, 1), timeoutMs: 60_000 });
  await waitUntil(() => client.getAccount(10).then(Boolean, () => false));
  // This claims the window without the quota.
  await assertPaidTotal(await cluster.createWallet(10), 0n);
  const key = await readDevelopmentKey(cluster.walletSeedPath, 11);
  const signer: Signer = {
    publicKey: key.publicKey,
    // The anchor check expires meanwhile, so the submission needs quota too.
    sign: (message, transaction) => sleep(2000).then(() => key.sign(message, transaction)),
  };
  const wallet = await cluster.createWallet(10, client);
  const legs = [10, 11].map((sender) => ({ sender, recipient: 1, minorUnits: 1n }));
  const request = { idempotencyKey: "deal", reference: "quote", legs, cosigners: [{ account: 11, signer }] };
  assert.equal((await wallet.payAtomically(request)).outcome, "applied");
});
