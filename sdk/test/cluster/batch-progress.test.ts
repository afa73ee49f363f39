import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";

import { Cluster, createPayments } from "../support/cluster.js";
import { startMockProducer } from "../support/mock-producer.js";
import { assertPaidTotal, listPositions, listRowCodes } from "../support/wallets.js";

// Each test has its own account.
void describe("a batch that is slower than timeoutMs", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  /** Its producer answers no look-up, and reports a transfer as pending while `isWithheld` accepts its amount. */
  async function createDelayedWallet(context: TestContext, account: number, isWithheld: (amount: number) => boolean) {
    const url = await startMockProducer(context, async ({ path, transactions, forward }) => {
      assert.doesNotMatch(path, /status/);
      const response = await forward<{ results: object[] }>(cluster.listUrls()[0]);
      for (const [index, { operation }] of transactions.entries()) {
        if (operation.kind === "transfer" && isWithheld(Number(operation.amount)))
          response.results[index] = { status: "pending", resubmit: true };
      }
      return response;
    });
    return cluster.createWallet(account, cluster.createClient({ urls: [url], timeoutMs: 15_000 }));
  }

  test("resolves each row while outcomes keep arriving", async (context) => {
    let startTimeMs: number | undefined;
    const isWithheld = (amount: number) => performance.now() - (startTimeMs ??= performance.now()) < 1000 * amount;
    const wallet = await createDelayedWallet(context, 10, isWithheld);
    const requests = createPayments(18, 1).map((request, index) => ({ ...request, minorUnits: BigInt(index + 1) }));
    assert.equal(new Set(listPositions(await wallet.payBatch(requests))).size, 18);
  });

  test("times out without outcomes", async (context) => {
    const wallet = await createDelayedWallet(context, 11, () => true);
    assert.deepEqual(listRowCodes(await wallet.payBatch(createPayments(2, 1))), ["timeout", "timeout"]);
  });

  test("is resumed under a quota of 10 queries a second", async () => {
    const requests = createPayments(6100, 1).map((request, index) =>
      index % 100 === 0 ? { ...request, reference: `INV-${index}` } : request,
    );
    const positions = listPositions(await (await cluster.createWallet(12)).payBatch(requests.slice(0, 6000)));
    const client = await cluster.createScopedClient(12, ["--queries-per-second", "10"], { timeoutMs: 60_000 });
    const wallet = await cluster.createWallet(12, client);
    assert.deepEqual(listPositions(await wallet.payBatch(requests)).slice(0, 6000), positions);
    await assertPaidTotal(wallet, 6100n);
  });
});
