import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { type LedgerError, readDevelopmentKey, type Transaction } from "../../src/index.js";
import { firstClaimNonce } from "../../src/wallet/window-owner.js";
import { Cluster, createPayments, openingBalance, waitUntil } from "../support/cluster.js";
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
async function startPartialBatch(
  cluster: Cluster,
  account: number,
  { stallsAnchors, urls = cluster.listUrls() }: { stallsAnchors: boolean; urls?: string[] },
) {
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
  const client = cluster.createClient({ timeoutMs, urls });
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

/** Refuses each transfer until `isAllowed`, and each request after a conflict receipt until `isReconnected`. */
async function startDisconnectingWorker(context: TestContext, cluster: Cluster, account: number, store: MemoryStore) {
  const link = { isRequested: false, isAllowed: false, isAnswered: false, isReconnected: false };
  const url = await startMockProducer(context, async ({ transactions, forward }) => {
    const hasTransfer = transactions.some(({ operation }) => operation.kind === "transfer");
    link.isRequested ||= hasTransfer;
    if (!link.isReconnected && (link.isAnswered || (hasTransfer && !link.isAllowed)))
      throw new Error("the link is disconnected");
    const response = await forward<{ results?: { status: string }[] }>(cluster.listUrls()[0]);
    link.isAnswered ||= hasTransfer && response.results?.[0]?.status === "conflict";
    return response;
  });
  const client = cluster.createClient({ urls: [url], timeoutMs, attemptTimeoutMs: 30_000 });
  const wallet = await cluster.createWallet(account, client, { store });
  const payment = wallet.pay(createRequest("invoice"));
  await waitUntil(() => link.isRequested);
  return { link, payment, wallet };
}

/** Refuses each statement query until `isAllowed`, and each other request after one until `isReconnected`. */
async function startDisconnectingDeal(context: TestContext, cluster: Cluster, parties: [number, number]) {
  const link = { isRequested: false, isAllowed: false, isAnswered: false, isReconnected: false };
  let hasStatement = false;
  const url = await startMockProducer(context, ({ path, forward }) => {
    const isStatement = path.startsWith("/v1/outcomes");
    link.isRequested ||= isStatement;
    hasStatement ||= isStatement && link.isAllowed;
    link.isAnswered ||= hasStatement && !isStatement;
    if (!link.isReconnected && (isStatement ? !link.isAllowed : hasStatement))
      throw new Error("the link is disconnected");
    return forward(cluster.listUrls()[0]);
  });
  const client = cluster.createClient({ urls: [url], timeoutMs, attemptTimeoutMs: 30_000 });
  const wallet = await cluster.createWallet(parties[0], client);
  const cosigners = await Promise.all(
    parties.map(async (account) => ({ account, signer: await readDevelopmentKey(cluster.walletSeedPath, account) })),
  );
  const legs = parties.map((sender) => ({ sender, recipient: 1, amount: "0.01", currency: "USD" }));
  const sendDeal = (reference: string, senderWallet = wallet) =>
    senderWallet.payAtomically({ idempotencyKey: reference, reference, legs, cosigners }).then(
      ({ outcome }) => outcome,
      (error: unknown) => (error as LedgerError).code,
    );
  const firstResult = sendDeal("first quote");
  await waitUntil(() => link.isRequested);
  return { link, firstResult, sendDeal };
}

/** Pays nonce 0, and returns once a proxy has the submission of nonce 1, which it delays until `finishPayment`. */
async function startDelayedPayment(context: TestContext, cluster: Cluster, account: number) {
  let [isRequested, isBlocked] = [false, true];
  const url = await startMockProducer(context, async ({ transactions, forward }) => {
    if (transactions.some(({ nonce }) => BigInt(nonce) === 1n)) {
      isRequested = true;
      await waitWhile(() => isBlocked);
    }
    return forward(cluster.listUrls()[0]);
  });
  // This is the highest `attemptTimeoutMs`. A second attempt detects the restore before the receipt does.
  const client = cluster.createClient({ urls: [url], timeoutMs, attemptTimeoutMs: 30_000 });
  const wallet = await cluster.createWallet(account, client, { store: new MemoryStore() });
  await wallet.pay(createRequest("lost"));
  const payment = wallet.pay(createRequest("delayed"));
  await waitUntil(() => isRequested);
  function finishPayment() {
    isBlocked = false;
    return payment;
  }
  return { wallet, finishPayment };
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
  let isDisconnected = false;
  const url = await startMockProducer(context, ({ forward }) =>
    isDisconnected ? assert.fail("the link is disconnected") : forward(cluster.listUrls()[0]),
  );
  const disconnectedBatch = await startPartialBatch(cluster, 20, { stallsAnchors: false, urls: [url] });
  const lostDeal = await startDisconnectingDeal(context, cluster, [18, 19]);
  const store = new MemoryStore();
  const lostConflict = await startDisconnectingWorker(context, cluster, 14, store);
  const secondWorker = await startDisconnectingWorker(context, cluster, 14, new MemoryStore(store.tables));
  const lostCursor = await startDisconnectingDeal(context, cluster, [15, 16]);
  await cluster.createBackups();

  // The fence of this second store cancels the nonce of `lostConflict`. Its payments advance the cursor of `lostCursor`.
  const fencingWallet = await cluster.createWallet(14);
  for (const request of createPayments(8, 15)) await fencingWallet.pay(request);
  const delayedPayment = await startDelayedPayment(context, cluster, 17);
  assert.equal(await lostDeal.sendDeal("lost quote", await cluster.createWallet(19)), "applied");
  const links = [lostClaim, lostFence, lostConflict, lostCursor, lostDeal].map(({ link }) => link);
  for (const link of links) link.isAllowed = true;
  await waitUntil(() => links.every(({ isAnswered }) => isAnswered));
  await Promise.all([unanchoredBatch.sendRows(), expiredBatch.sendRows(), disconnectedBatch.sendRows()]);
  isDisconnected = true;
  await cluster.waitForProducers();
  const lostHeight = (await cluster.createClient().getAccount(0)).height;
  await cluster.restoreBackups();
  assert.equal(await lostCursor.sendDeal("second quote", await cluster.createWallet(16)), "applied");
  const fillerWallet = await cluster.createWallet(2);
  let fillerCount = 0;
  await waitUntil(async () => (await fillerWallet.pay(createRequest(`filler-${fillerCount++}`))).height > lostHeight);

  await context.test("pays once if a receipt is the first response of the restored chain", async () => {
    const { transaction } = await (await cluster.createWallet(17)).pay(createRequest("invoice"));
    assert.equal((await delayedPayment.finishPayment()).outcome, "applied");
    assert.equal((await delayedPayment.wallet.pay(createRequest("invoice"))).transaction.nonce, transaction.nonce);
    await assertPaidTotal(delayedPayment.wallet, 2n);
  });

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

  await context.test("pays once after the loss of a conflict receipt", async () => {
    secondWorker.link.isReconnected = true;
    const { transaction } = await secondWorker.payment;
    lostConflict.link.isReconnected = true;
    assert.equal((await lostConflict.payment).transaction.nonce, transaction.nonce);
    await assertPaidTotal(lostConflict.wallet, 1n);
  });

  await context.test("refuses a deal that was applied below a lost statement cursor", async () => {
    lostCursor.link.isReconnected = true;
    assert.equal(await lostCursor.firstResult, "applied");
    assert.equal(await lostCursor.sendDeal("second quote"), "possible_duplicate");
  });

  await context.test("sends a deal whose first execution its search has read and the restore has lost", async () => {
    lostDeal.link.isReconnected = true;
    assert.equal(await lostDeal.firstResult, "applied");
    assert.equal(await lostDeal.sendDeal("lost quote"), "applied");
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
    assert.equal(finalRowCount, paidRowCount);

    const disconnected = await disconnectedBatch.finishBatch();
    assert.deepEqual([disconnected.finalRowCount, disconnected.paidRowCount], [0, 0]);
    assert.ok(disconnected.rows.some((row) => row.status === "unresolved" && row.error.code === "answer_unconfirmed"));
  });
});
