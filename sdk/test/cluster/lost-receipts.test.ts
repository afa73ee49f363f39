import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";

import type { StreamedOutcome } from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import { startMockProducer } from "../support/mock-producer.js";
import { assertPaidTotal, createTransferOperation, MemoryStore } from "../support/wallets.js";

const request = { idempotencyKey: "invoice", recipient: 1, minorUnits: 1n };

// The first test runs while the restored chain is lower than the lost one.
void describe("a payment that a restore of the cluster lost", () => {
  const cluster = new Cluster();
  const { tables } = new MemoryStore();
  /** By account. */
  const lostPayments = new Map<number, { height: number; statusQuery: string; statusResponse: unknown }>();
  let lostPage: unknown;
  let fillerNonce = 0n;

  async function advanceChain(height: number) {
    const client = cluster.createClient();
    while ((await client.getAccount(2)).height <= height)
      await cluster.sendTransactions(2, [{ nonce: fillerNonce++, operation: createTransferOperation("filler") }]);
    await cluster.waitForProducers();
  }

  before(async () => {
    await cluster.start();
    await advanceChain(1);
    await cluster.createBackups();
    await advanceChain((await cluster.createClient().getAccount(2)).height + 30);
    for (const sender of [10, 11, 13]) {
      const wallet = await cluster.createWallet(sender, undefined, { store: new MemoryStore(tables) });
      const { height, transaction } = await wallet.pay(request);
      await cluster.waitForProducers();
      const statusQuery = JSON.stringify({ transactions: [{ sender, nonce: transaction.nonce }] });
      const response = await fetch(`${cluster.listUrls()[0]}/v1/transactions/status`, {
        method: "POST",
        headers: { "content-type": "application/json" },
        body: statusQuery,
      });
      lostPayments.set(sender, { height, statusQuery, statusResponse: await response.json() });
    }
    await cluster.sendTransactions(3, [{ nonce: 0n, operation: createTransferOperation("lost") }]);
    await cluster.waitForProducers();
    lostPage = await (await fetch(`${cluster.listUrls()[0]}/v1/outcomes?account=3&receipts=true&cursor=1-0`)).json();
    await cluster.restoreBackups();
    await cluster.sendTransactions(3, [{ nonce: 0n, operation: createTransferOperation("restored") }]);
    await cluster.waitForProducers();
  });
  after(() => cluster.stop());

  async function assertReplayIsRefused(context: TestContext, account: number, isChainHigher: boolean) {
    const { height, statusQuery, statusResponse } = lostPayments.get(account) ?? assert.fail();
    if (isChainHigher) await advanceChain(height);
    // A client starts at a random URL, so the first one that gets the status query replays the lost receipt.
    let liarUrl: string | undefined;
    const startProducer = (url: string) =>
      startMockProducer(context, ({ body, forward }) =>
        body === statusQuery && (liarUrl ??= url) === url ? statusResponse : forward(url),
      );
    const client = cluster.createClient({ urls: await Promise.all(cluster.listUrls().map(startProducer)) });
    assert.equal((await client.getAccount(account)).height > height, isChainHigher);
    const wallet = await cluster.createWallet(account, client, { store: new MemoryStore(tables) });
    assert.equal((await wallet.getStatus(request.idempotencyKey))?.status, "unknown");
    assert.notEqual(liarUrl, undefined);
    assert.equal((await wallet.pay(request)).outcome, "applied");
    await assertPaidTotal(wallet, 1n);
  }

  test("is not reported from a replayed receipt while the restored chain is lower", (context) =>
    assertReplayIsRefused(context, 10, false));

  test("is not reported from a replayed receipt once the restored chain is higher", (context) =>
    assertReplayIsRefused(context, 11, true));

  /** The first URL that gets a query of `pathPrefix` replays `response`. With `isPruned`, no URL serves a header. */
  async function createReplayClient(context: TestContext, pathPrefix: string, response: unknown, isPruned = false) {
    let liarUrl: string | undefined;
    const startProducer = (url: string) =>
      startMockProducer(context, ({ path, forward }) => {
        if (isPruned && path.startsWith("/v1/blocks/"))
          return { status: 410, code: "pruned", detail: "pruned", retryable: true };
        return path.startsWith(pathPrefix) && (liarUrl ??= url) === url ? response : forward(url);
      });
    return cluster.createClient({ urls: await Promise.all(cluster.listUrls().map(startProducer)) });
  }

  async function fetchReplayedStatus(context: TestContext, isPruned: boolean) {
    const { statusResponse } = lostPayments.get(13) ?? assert.fail();
    const client = await createReplayClient(context, "/v1/transactions/status", statusResponse, isPruned);
    return (await client.getStatus({ sender: 13, nonce: 0n })).status;
  }

  test("is not reported to a client whose first response is the replayed receipt", async (context) => {
    assert.equal(await fetchReplayedStatus(context, false), "unknown");
  });

  test("is not streamed to a client whose first response is the replayed page", async (context) => {
    const client = await createReplayClient(context, "/v1/outcomes", lostPage);
    const outcome = (await client.streamOutcomes({ account: 3, follow: false }).next()).value as StreamedOutcome;
    assert.deepEqual(outcome.operation, createTransferOperation("restored"));
  });

  test("is not reported from a replayed receipt whose height every URL has pruned", async (context) => {
    await advanceChain(lostPayments.get(13)?.height ?? assert.fail());
    const status = await fetchReplayedStatus(context, true);
    expectKnownFailure("without its header, a lost receipt cannot be distinguished from an intact one", () => {
      assert.equal(status, "unknown");
    });
  });

  test("is not reported from a replayed receipt of the only reachable URL", async (context) => {
    const url = await startMockProducer(context, () => lostPayments.get(13)?.statusResponse);
    const { status } = await cluster.createClient({ urls: [url] }).getStatus({ sender: 13, nonce: 0n });
    expectKnownFailure("only another producer can show the recovery", () => {
      assert.equal(status, "unknown");
    });
  });

  test("cannot repeat a second store's payment after a second restore of the same backups", async () => {
    const createWallet = () => cluster.createWallet(12, undefined, { store: new MemoryStore() });
    const wallet = await createWallet();
    await wallet.pay({ ...request, idempotencyKey: "other" });
    const { nonce, operation, expiry_height } = (await wallet.pay(request)).transaction;
    await cluster.restoreBackups();
    assert.equal((await (await createWallet()).pay(request)).outcome, "applied");
    const [status] = await cluster.sendTransactions(12, [
      { nonce: BigInt(nonce), operation, expiryHeight: BigInt(expiry_height) },
    ]);
    assert.equal(status, "conflict");
  });
});
