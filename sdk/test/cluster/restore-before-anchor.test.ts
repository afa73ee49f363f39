import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Transaction } from "../../src/index.js";
import { firstClaimNonce } from "../../src/wallet/window-owner.js";
import { Cluster, createPayments, openingBalance, waitUntil } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import { startMockProducer } from "../support/mock-producer.js";
import { assertPaidTotal, createHookedSigner, listNonces, MemoryStore } from "../support/wallets.js";

const timeoutMs = 600_000;
const createRequest = (idempotencyKey: string) => ({ idempotencyKey, recipient: 1, minorUnits: 1n });

async function waitWhile(isBlocked: () => boolean) {
  while (isBlocked()) await sleep(50, undefined, { ref: false });
}

/**
 * Refuses the submission of `nonce` until `isAllowed`, and each request after its confirmation until `isReconnected`.
 * The wallet confirms a claim by its receipt, and a fence by the next account proof.
 */
async function startDisconnectingBatch(context: TestContext, cluster: Cluster, account: number, nonce: bigint) {
  const link = { isRequested: false, isAllowed: false, isAnswered: false, isReconnected: false };
  const hasNonce = (transaction: Transaction) => BigInt(transaction.nonce) === nonce;
  let isFinal = false;
  const url = await startMockProducer(context, async ({ path, transactions, forward }) => {
    if (link.isAnswered && !link.isReconnected) throw new Error("the link is disconnected");
    link.isAnswered ||= isFinal && path.startsWith("/v1/accounts/");
    if (!transactions.some(hasNonce)) return forward(cluster.listUrls()[0]);
    link.isRequested = true;
    if (!link.isAllowed) throw new Error(`nonce ${nonce} is not allowed yet`);
    const response = await forward<{ results?: { status: string }[] }>(cluster.listUrls()[0]);
    isFinal ||= response.results?.[0]?.status === "final";
    link.isAnswered ||= isFinal && nonce === firstClaimNonce;
    return response;
  });
  const client = cluster.createClient({ urls: [url], timeoutMs, attemptTimeoutMs: 30_000 });
  const wallet = await cluster.createWallet(account, client, { store: new MemoryStore() });
  const rows = wallet.payBatch([createRequest("other"), createRequest("invoice")]);
  await waitUntil(() => link.isRequested);
  return { link, rows, wallet };
}

/**
 * Returns after the claim. `sendRows` unblocks the signer for 64 rows, and returns when the wallet writes an anchor for
 * their receipts. With `stallsAnchors`, no such write completes. `finishBatch` unblocks the last row.
 */
async function startPartialBatch(cluster: Cluster, account: number, { stallsAnchors }: { stallsAnchors: boolean }) {
  let [isSigning, isSending, hasReceipts, isBlocked] = [false, false, false, true];
  class StallingStore extends MemoryStore {
    override async reserveNonces(...parameters: Parameters<MemoryStore["reserveNonces"]>) {
      if (isSigning && isBlocked && parameters[0].endsWith("/anchors")) {
        hasReceipts = true;
        if (stallsAnchors) await new Promise(() => undefined);
      }
      return super.reserveNonces(...parameters);
    }
  }
  const signer = await createHookedSigner(cluster, account, (nonce) => {
    isSigning = true;
    return waitWhile(() => (nonce === 64n ? isBlocked : !isSending));
  });
  const client = cluster.createClient({ timeoutMs });
  const wallet = await cluster.createWallet(account, client, { store: new StallingStore(), signer });
  const batch = wallet.payBatch(createPayments(65, 1));
  await waitUntil(() => isSigning);
  async function sendRows() {
    isSending = true;
    await waitUntil(() => hasReceipts);
  }
  async function finishBatch() {
    isBlocked = false;
    const rows = await batch;
    await cluster.waitForProducers();
    const { balanceMinorUnits } = await cluster.createClient().getAccount(account);
    const finalRowCount = rows.filter(({ status }) => status === "final").length;
    return { rows, finalRowCount, paidRowCount: Number(openingBalance - balanceMinorUnits) };
  }
  return { sendRows, finishBatch };
}

void test("a restore of the cluster between a receipt and the wallet's next read", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start();

  let [isSigning, isSignerBlocked] = [false, true];
  const signer = await createHookedSigner(cluster, 11, () => {
    isSigning = true;
    return waitWhile(() => isSignerBlocked);
  });
  const fencedWallet = await cluster.createWallet(11, cluster.createClient({ timeoutMs }), { signer });
  const fencedPayment = fencedWallet.pay(createRequest("invoice"));
  await waitUntil(() => isSigning);
  await cluster.waitForProducers();
  const lostClaim = await startDisconnectingBatch(context, cluster, 10, firstClaimNonce);
  const lostFence = await startDisconnectingBatch(context, cluster, 11, 0n);
  const unanchoredBatch = await startPartialBatch(cluster, 12, { stallsAnchors: true });
  const expiredBatch = await startPartialBatch(cluster, 13, { stallsAnchors: false });
  await cluster.createBackups();

  for (const { link } of [lostClaim, lostFence]) link.isAllowed = true;
  await waitUntil(() => lostClaim.link.isAnswered && lostFence.link.isAnswered);
  await Promise.all([unanchoredBatch.sendRows(), expiredBatch.sendRows()]);
  await cluster.waitForProducers();
  const lostHeight = (await cluster.createClient().getAccount(0)).height;
  await cluster.restoreBackups();
  const fillerWallet = await cluster.createWallet(2);
  let fillerCount = 0;
  await waitUntil(async () => (await fillerWallet.pay(createRequest(`filler-${fillerCount++}`))).height > lostHeight);

  await context.test("pays once after the loss of a claim", async () => {
    const { transaction } = await (await cluster.createWallet(10)).pay(createRequest("invoice"));
    lostClaim.link.isReconnected = true;
    assert.equal(listNonces(await lostClaim.rows)[1], BigInt(transaction.nonce));
    await assertPaidTotal(lostClaim.wallet, 2n);
  });

  await context.test("pays once after the loss of a fence", async () => {
    lostFence.link.isReconnected = true;
    const nonces = listNonces(await lostFence.rows);
    isSignerBlocked = false;
    assert.equal(BigInt((await fencedPayment).transaction.nonce), nonces[1]);
    await assertPaidTotal(lostFence.wallet, 2n);
  });

  await context.test("reports lost rows that no anchor covers as unresolved", async () => {
    const { finalRowCount, paidRowCount } = await unanchoredBatch.finishBatch();
    assert.ok(0 < paidRowCount && paidRowCount < 65);
    assert.equal(finalRowCount, paidRowCount);
  });

  await context.test("reports lost rows as unresolved if the batch times out first", async ({ mock }) => {
    const getTimeMs = performance.now.bind(performance);
    mock.method(performance, "now", () => getTimeMs() + timeoutMs);
    const { rows, finalRowCount, paidRowCount } = await expiredBatch.finishBatch();
    const lastRow = rows.at(-1);
    assert.ok(lastRow?.status === "unresolved");
    assert.equal(lastRow.error.code, "timeout");
    expectKnownFailure("a batch that has not read the restored chain returns its lost receipts", () => {
      assert.equal(finalRowCount, paidRowCount);
    });
  });
});
