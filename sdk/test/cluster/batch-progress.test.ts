import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster, createPayments, waitUntil } from "../support/cluster.js";
import { startMockProducer } from "../support/mock-producer.js";
import { assertPaidTotal, createHookedSigner, listNonces } from "../support/wallets.js";

// Each test has its own account.
void describe("a batch that is slower than timeoutMs", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  /** Its producer answers no status query, and reports a transfer as pending while `isWithheld` accepts its nonce. */
  async function createDelayedWallet(context: TestContext, account: number, isWithheld: (nonce: number) => boolean) {
    const url = await startMockProducer(context, async ({ path, transactions, forward }) => {
      assert.notEqual(path, "/v1/transactions/status");
      const response = await forward<{ results: object[] }>(cluster.listUrls()[0]);
      for (const [index, { nonce, operation }] of transactions.entries()) {
        if (operation.kind === "transfer" && isWithheld(Number(nonce)))
          response.results[index] = { status: "pending", resubmit: true };
      }
      return response;
    });
    // This payment takes nonce 0, and claims the window outside the short timeout.
    await (await cluster.createWallet(account)).payBatch(createPayments(1, 1, "first"));
    return cluster.createWallet(account, cluster.createClient({ urls: [url], timeoutMs: 15_000 }));
  }

  test("resolves each row while outcomes keep arriving", async (context) => {
    let startTimeMs: number | undefined;
    const wallet = await createDelayedWallet(
      context,
      10,
      (nonce) => performance.now() - (startTimeMs ??= performance.now()) < 1000 * nonce,
    );
    assert.equal(new Set(listNonces(await wallet.payBatch(createPayments(18, 1)))).size, 18);
  });

  test("times out without outcomes, and does not call the store outdated for its own payments", async (context) => {
    const wallet = await createDelayedWallet(context, 11, () => true);
    for (const keyPrefix of ["withheld", "next"]) {
      const rows = await wallet.payBatch(createPayments(2, 1, keyPrefix));
      assert.deepEqual(
        rows.map((row) => (row.status === "final" ? row.outcome : row.error.code)),
        ["timeout", "timeout"],
      );
    }
  });

  test("sends no row that times out during the check of the store's anchor", async (context) => {
    let [isBlocked, transferCount] = [false, 0];
    const url = await startMockProducer(context, async ({ transactions, forward }) => {
      transferCount += transactions.filter(({ operation }) => operation.kind === "transfer").length;
      await waitUntil(() => !isBlocked);
      return forward(cluster.listUrls()[0]);
    });
    const signer = await createHookedSigner(cluster, 14, () => {
      isBlocked = true;
      return sleep(1500);
    });
    await (await cluster.createWallet(14)).payBatch(createPayments(1, 1, "first"));
    const wallet = await cluster.createWallet(14, cluster.createClient({ urls: [url], timeoutMs: 5000 }), { signer });
    const [row] = await wallet.payBatch(createPayments(1, 1));
    isBlocked = false;
    await sleep(2000);
    assert.deepEqual([row?.status, transferCount], ["unresolved", 0]);
  });

  async function createQuotaClient(account: number, ...tokenOptions: string[]) {
    const token = await cluster.issueToken(String(account), "--queries-per-second", ...tokenOptions);
    for (const url of cluster.listUrls()) {
      const client = cluster.createClient({ token, urls: [url] });
      await waitUntil(() => client.getAccount(account).then(Boolean, () => false));
    }
    return cluster.createClient({ token, timeoutMs: 60_000 });
  }

  test("is repeated with a read-only token under a query quota", async () => {
    const requests = createPayments(1000, 1);
    const nonces = listNonces(await (await cluster.createWallet(13)).payBatch(requests));
    const wallet = await cluster.createWallet(13, await createQuotaClient(13, "50", "--read-only"));
    assert.deepEqual(listNonces(await wallet.payBatch(requests)), nonces);
  });

  test("is resumed under a quota of 10 queries a second", async () => {
    const requests = createPayments(6100, 1).map((request, index) =>
      index % 100 === 0 ? { ...request, reference: `INV-${index}` } : request,
    );
    const nonces = listNonces(await (await cluster.createWallet(12)).payBatch(requests.slice(0, 6000)));
    const wallet = await cluster.createWallet(12, await createQuotaClient(12, "10"));
    assert.deepEqual(listNonces(await wallet.payBatch(requests)).slice(0, 6000), nonces);
    await assertPaidTotal(wallet, 6100n);
  });
});
