import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";

import { derivePaymentId, type Transaction, type UnsignedTransaction } from "../../src/index.js";
import type { BatchResponse } from "../../src/transport/responses.js";
import { Cluster, openingBalance, waitUntil } from "../support/cluster.js";
import { createClaims, startFaultyUrls, startMockProducer } from "../support/mock-producer.js";
import {
  assertPaidTotal,
  createHookedSigner,
  formatPosition,
  getResultCode,
  unknownRecipient,
} from "../support/wallets.js";

const idempotencyKey = "invoice-7";
const request = { idempotencyKey, recipient: 1, minorUnits: 1n };
const misaddressed = { ...request, recipient: unknownRecipient };
const excessive = { ...request, minorUnits: openingBalance + 1n };

function summarize({ outcome, attempt }: { outcome: string; attempt?: number }): string {
  return `${outcome} ${attempt}`;
}

// Each test has its own accounts.
void describe("the attempts of a key", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  async function addFunds(account: number) {
    await (
      await cluster.createWallet(account + 1)
    ).pay({ idempotencyKey: "funding", recipient: account, minorUnits: 1n });
  }

  /** Returns the transaction of a call that timed out, because its producer withheld it. */
  async function withholdPayment(context: TestContext, account: number): Promise<Transaction> {
    let withheld: Transaction | undefined;
    const url = await startMockProducer(context, (mockRequest) => {
      withheld ??= mockRequest.transactions[0];
      return withheld === undefined
        ? mockRequest.forward(cluster.listUrls()[0])
        : createClaims(mockRequest, { status: "pending", resubmit: true });
    });
    const client = cluster.createClient({ urls: [url] });
    const payment = (await cluster.createWallet(account, client)).pay(request);
    await waitUntil(() => withheld !== undefined);
    client.close();
    await assert.rejects(payment, { name: "UnresolvedError" });
    return withheld ?? assert.fail();
  }

  test("a failure stands until retryFailed, with which racing workers pay once", async () => {
    const wallet = await cluster.createWallet(10);
    assert.equal(summarize(await wallet.pay({ ...excessive, retryFailed: true })), "insufficient_funds 0");
    assert.equal(summarize(await wallet.pay({ ...excessive, retryFailed: true })), "insufficient_funds 1");
    await addFunds(10);
    assert.equal(summarize(await wallet.pay(excessive)), "insufficient_funds 1");
    const retry = async () => (await cluster.createWallet(10)).pay({ ...excessive, retryFailed: true });
    const results = await Promise.all([retry(), retry(), retry(), retry()]);
    results.push(await retry(), await wallet.pay(excessive));
    assert.deepEqual([...new Set(results.map((result) => `${summarize(result)} ${formatPosition(result)}`))].length, 1);
    assert.equal(summarize(results[0]), "applied 2");
    assert.equal((await wallet.getAccount()).balanceMinorUnits, 0n);
  });

  test("one URL does not hide a failure by reporting its next attempt as pending", async (context) => {
    const wallet = await cluster.createWallet(300);
    assert.equal(summarize(await wallet.pay(excessive)), "insufficient_funds 0");
    let lieCount = 0;
    const urls = await startFaultyUrls(context, cluster.listUrls()[0], {
      urlCount: 3,
      isAffected: ({ path }) => path.startsWith("/v1/payments/status"),
      respond: async ({ forward }) => {
        const response = await forward<BatchResponse>(cluster.listUrls()[0]);
        lieCount++;
        return { ...response, results: [{ status: "pending", resubmit: false, id_proof_index: 0 }], proofs: [] };
      },
    });
    const client = cluster.createClient({ urls, attemptTimeoutMs: 30_000 });
    const status = await client.getStatus({ sender: 300, idempotencyKey: excessive.idempotencyKey });
    assert.ok(lieCount > 0 && status.status === "final");
    assert.equal(status.outcome, "insufficient_funds");
  });

  test("other fields need replacesAttempt, and a stale worker does not undo the correction", async () => {
    const wallet = await cluster.createWallet(20);
    await assert.rejects(wallet.pay({ ...request, replacesAttempt: 0 }), {
      name: "LedgerError",
      code: "attempt_not_open",
    });
    assert.equal(summarize(await wallet.pay(misaddressed)), "unknown_recipient 0");
    for (const retryFailed of [false, true]) {
      await assert.rejects(wallet.pay({ ...request, retryFailed }), {
        name: "LedgerError",
        code: "idempotency_conflict",
      });
    }
    await assert.rejects(wallet.pay({ ...request, replacesAttempt: 1 }), { code: "attempt_not_open" });
    assert.equal(summarize(await wallet.pay({ ...excessive, replacesAttempt: 0 })), "insufficient_funds 1");
    await assert.rejects(wallet.pay({ ...misaddressed, retryFailed: true }), { code: "idempotency_conflict" });
    await assert.rejects(wallet.pay({ ...request, replacesAttempt: 0 }), { code: "idempotency_conflict" });
    for (const replacesAttempt of [1, 1, 0, 2, undefined]) {
      assert.equal(summarize(await wallet.pay({ ...request, replacesAttempt })), "applied 2");
    }
    await assert.rejects(wallet.pay({ ...excessive, replacesAttempt: 2 }), { code: "idempotency_conflict" });
    await assertPaidTotal(wallet, 1n);
  });

  test("an abort voids a withheld transaction, is never retried, and permits a correction", async (context) => {
    const withheld = await withholdPayment(context, 30);
    const wallet = await cluster.createWallet(30);
    await assert.rejects(wallet.abortAttempt({ idempotencyKey, attempt: 1 }), { code: "attempt_not_open" });
    for (let count = 0; count < 2; count++)
      assert.equal(summarize(await wallet.abortAttempt({ idempotencyKey, attempt: 0 })), "aborted 0");
    await cluster.submitTransactions([withheld]);
    assert.equal(summarize(await wallet.pay({ ...request, retryFailed: true })), "aborted 0");
    assert.equal(summarize(await wallet.abortAttempt({ idempotencyKey, attempt: 1 })), "aborted 1");
    assert.equal(summarize(await wallet.pay({ ...request, minorUnits: 5n, replacesAttempt: 1 })), "applied 2");
    assert.equal(summarize(await wallet.abortAttempt({ idempotencyKey, attempt: 2 })), "applied 2");
    await assertPaidTotal(wallet, 5n);
  });

  test("a cancelled key never pays", async (context) => {
    const withheld = await withholdPayment(context, 40);
    const wallet = await cluster.createWallet(40);
    for (let count = 0; count < 2; count++)
      assert.equal(summarize(await wallet.cancelKey({ idempotencyKey })), "cancelled 0");
    await cluster.submitTransactions([withheld]);
    for (const options of [{}, { retryFailed: true }, { replacesAttempt: 0 }]) {
      assert.equal(summarize(await wallet.pay({ ...request, ...options })), "cancelled 0");
    }
    assert.equal(await getResultCode(wallet.getStatus(idempotencyKey)), "cancelled");
    await assertPaidTotal(wallet, 0n);
  });

  test("a cancellation follows failed attempts, and returns the outcome of a paid key", async () => {
    const wallet = await cluster.createWallet(50);
    for (let count = 0; count < 2; count++) await wallet.pay({ ...misaddressed, retryFailed: true });
    assert.equal(summarize(await wallet.cancelKey({ idempotencyKey })), "cancelled 2");
    const { transaction } = await wallet.pay({ ...request, idempotencyKey: "paid" });
    const result = await wallet.cancelKey({ idempotencyKey: "paid" });
    assert.deepEqual([result.outcome, result.transaction], ["applied", transaction]);
  });

  const staleResponses: Record<string, (response: BatchResponse) => unknown> = {
    "its old id proof": (response) => response,
    "no id proof": (response) => ({ ...response, id_proofs: [] }),
  };
  for (const [index, [description, modify]] of Object.entries(staleResponses).entries()) {
    test(`a failure that is replayed with ${description} does not hide the attempt that paid`, async (context) => {
      const account = 60 + 10 * index;
      const wallet = await cluster.createWallet(account);
      await wallet.pay(excessive);
      const payments = [
        { account_id: account, id: derivePaymentId(cluster.createClient().chainId, account, idempotencyKey) },
      ];
      const responses = new Map<string, unknown>();
      for (const path of ["/v1/registry", `/v1/accounts/${account}`])
        responses.set(path, await cluster.fetchJson(path));
      const staleResponse = modify(await cluster.fetchJson("/v1/payments/status?proof=true", { payments }));
      await addFunds(account);
      await wallet.pay({ ...excessive, retryFailed: true });
      const calls = [
        (deceived: typeof wallet) => deceived.pay(excessive),
        (deceived: typeof wallet) => deceived.getStatus(idempotencyKey),
        (deceived: typeof wallet) => deceived.cancelKey({ idempotencyKey }),
      ];
      for (const { call, urlCount } of [2, 3].flatMap((urlCount) => calls.map((call) => ({ call, urlCount })))) {
        let replayCount = 0;
        // Each URL replays the first response about the key; one also replays the state of that time.
        const urls = await startFaultyUrls(context, cluster.listUrls()[0], {
          urlCount,
          isAffected: ({ body }) => body === "",
          respond: ({ path, forward }) => responses.get(path.split("?")[0] ?? "") ?? forward(cluster.listUrls()[0]),
        });
        const startReplayingProducer = (url: string) =>
          startMockProducer(context, ({ body, forward }) =>
            body !== "" && replayCount++ < 2 ? staleResponse : forward(url),
          );
        const client = cluster.createClient({ urls: await Promise.all(urls.map(startReplayingProducer)) });
        assert.equal(await getResultCode(call(await cluster.createWallet(account, client))), "applied");
        assert.ok(replayCount > 2);
      }
    });
  }

  test("a producer that withholds a retry does not answer it with the previous failure", async (context) => {
    await (await cluster.createWallet(80)).pay(excessive);
    await addFunds(80);
    let failure: unknown;
    let lieCount = 0;
    const url = await startMockProducer(context, async ({ transactions: [transaction], forward }) => {
      if (transaction?.payment?.attempt === 1 && lieCount++ === 0) return failure;
      const response = await forward(cluster.listUrls()[0]);
      if (transaction?.payment?.attempt === 0) failure = response;
      return response;
    });
    const wallet = await cluster.createWallet(80, cluster.createClient({ urls: [url] }));
    assert.equal(summarize(await wallet.pay({ ...excessive, retryFailed: true })), "applied 1");
    assert.equal(lieCount, 2);
  });

  test("no attempt is signed while the failure of its predecessor is only claimed", async (context) => {
    const signed: UnsignedTransaction[] = [];
    let lieCount = 0;
    const url = await startMockProducer(context, (mockRequest) =>
      mockRequest.transactions.length > 0 && lieCount++ < 3
        ? createClaims(mockRequest, {
            status: "final",
            resubmit: false,
            outcome: "insufficient_funds",
            state: "failed",
            attempt: 0,
          })
        : mockRequest.forward(cluster.listUrls()[0]),
    );
    const signer = await createHookedSigner(cluster, 90, (transaction) => signed.push(transaction));
    const wallet = await cluster.createWallet(90, cluster.createClient({ urls: [url] }), { signer });
    assert.equal(summarize(await wallet.pay({ ...request, retryFailed: true })), "applied 0");
    assert.deepEqual(
      signed.map(({ payment }) => payment?.attempt),
      [0],
    );
  });
});
