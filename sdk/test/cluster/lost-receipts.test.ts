import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Client, LedgerError, StreamedOutcome } from "../../src/index.js";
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
  /** By path. */
  const lostBlocks = new Map<string, unknown>();
  let lostPage: unknown;
  let lostCursor: string;
  let fillerNonce = 0n;

  async function advanceChain(height: number) {
    const client = cluster.createClient();
    while ((await client.getAccount(2)).height <= height)
      await cluster.sendTransactions(2, [{ nonce: fillerNonce++, operation: createTransferOperation("filler") }]);
    await cluster.waitForProducers();
  }

  before(async () => {
    await cluster.start();
    for (const sender of [16, 17]) await payOtherRequest(sender);
    await advanceChain(1);
    await cluster.createBackups();
    await advanceChain((await cluster.createClient().getAccount(2)).height + 30);
    for (const sender of [10, 11, 13, 14, 15, 19]) {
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
    const outcomes = cluster.createClient().streamOutcomes({ account: 3, follow: false });
    const lastOutcome = (await outcomes.next()).value as StreamedOutcome;
    lostCursor = lastOutcome.cursor;
    for (let height = 1; height <= lastOutcome.height; height++) {
      const path = `/v1/blocks/${height}`;
      lostBlocks.set(path, await (await fetch(`${cluster.listUrls()[0]}${path}`)).json());
    }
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

  test("is not reported to a client whose second response is the replayed receipt", async (context) => {
    const { statusQuery, statusResponse } = lostPayments.get(13) ?? assert.fail();
    let queryCount = 0;
    const startProducer = (url: string) =>
      startMockProducer(context, ({ body, forward }) =>
        body === statusQuery && ++queryCount === 2 ? statusResponse : forward(url),
      );
    const client = cluster.createClient({ urls: await Promise.all(cluster.listUrls().map(startProducer)) });
    assert.equal((await client.getStatus({ sender: 13, nonce: 0n })).status, "unknown");
    assert.ok(queryCount > 2, `${queryCount} status queries`);
  });

  test("is not reported to the wallet of a new client whose submission gets the replayed receipt", async (context) => {
    const { statusResponse } = lostPayments.get(19) ?? assert.fail();
    let liarUrl: string | undefined;
    const startProducer = (url: string) =>
      startMockProducer(context, ({ path, transactions, forward }) =>
        path.startsWith("/v1/transactions/batch") && transactions[0]?.nonce === "0" && (liarUrl ??= url) === url
          ? statusResponse
          : forward(url),
      );
    const client = cluster.createClient({ urls: await Promise.all(cluster.listUrls().map(startProducer)) });
    const wallet = await cluster.createWallet(19, client, { store: new MemoryStore(tables) });
    assert.equal((await wallet.pay(request)).outcome, "applied");
    assert.notEqual(liarUrl, undefined);
    await assertPaidTotal(wallet, 1n);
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

  /**
   * The first URL that gets a header query or `account`'s status query replays its responses from before the restore, or
   * with `fault.deniesHeaders` calls all headers pruned. The others then reset each request that satisfies `fault.isReset`.
   */
  async function createResetClient(
    context: TestContext,
    account: number,
    fault: { deniesHeaders?: boolean; isReset: (path: string) => boolean },
    options: { timeoutMs?: number } = {},
  ) {
    const { statusQuery, statusResponse } = lostPayments.get(account) ?? assert.fail();
    await advanceChain(lostBlocks.size);
    let liarUrl: string | undefined;
    const startProducer = (url: string) =>
      startMockProducer(context, ({ path, body, forward }) => {
        if ((body === statusQuery || lostBlocks.has(path)) && (liarUrl ??= url) === url) {
          if (body === statusQuery) return statusResponse;
          return fault.deniesHeaders
            ? { status: 410, code: "pruned", detail: "pruned", retryable: true }
            : lostBlocks.get(path);
        }
        if (liarUrl !== undefined && url !== liarUrl && fault.isReset(path)) throw new Error("connection reset");
        return forward(url);
      });
    const client = cluster.createClient({
      ...options,
      urls: await Promise.all(cluster.listUrls().slice(0, 2).map(startProducer)),
    });
    await client.getAccount(account);
    return client;
  }

  function createHeaderResets(count: number, deniesHeaders = false) {
    const requestCounts = new Map<string, number>();
    const isReset = (path: string) => {
      const requestCount = (requestCounts.get(path) ?? 0) + 1;
      requestCounts.set(path, requestCount);
      return lostBlocks.has(path) && requestCount <= count;
    };
    return { deniesHeaders, isReset };
  }

  for (const [count, deniesHeaders] of [
    [1, false],
    [7, true],
  ] as const) {
    const condition = `after ${count} header query resets, if the liar ${deniesHeaders ? "denies" : "replays"} the header`;
    test(`is not reported ${condition}`, async (context) => {
      const client = await createResetClient(context, 13, createHeaderResets(count, deniesHeaders));
      assert.equal((await client.getStatus({ sender: 13, nonce: 0n })).status, "unknown");
    });

    test(`invalidates its cursor ${condition}`, async (context) => {
      const client = await createResetClient(context, 13, createHeaderResets(count, deniesHeaders));
      await assert.rejects(client.streamOutcomes({ account: 2, cursor: lostCursor, follow: false }).next(), {
        code: "cursor_invalid",
      });
    });
  }

  test("is not reported while the honest URL resets every header query", async (context) => {
    const client = await createResetClient(context, 13, createHeaderResets(Infinity), { timeoutMs: 5000 });
    await assert.rejects(client.getStatus({ sender: 13, nonce: 0n }), { code: "timeout" });
  });

  test("is not reported after an outage of the honest URL has ended", async (context) => {
    const fault = { isReset: () => true };
    const client = await createResetClient(context, 13, fault);
    await client.getStatus({ sender: 13, nonce: 0n });
    fault.isReset = () => false;
    const deadlineMs = Date.now() + 30_000;
    while ((await client.getStatus({ sender: 13, nonce: 0n })).status !== "unknown") {
      assert.ok(Date.now() < deadlineMs, "the client still reports the lost receipt");
      await sleep(100);
    }
  });

  async function payOtherRequest(account: number, client?: Client) {
    const wallet = await cluster.createWallet(account, client, { store: new MemoryStore(tables) });
    const idempotencyKey = client === undefined ? "direct" : "proxied";
    assert.equal((await wallet.pay({ ...request, idempotencyKey })).outcome, "applied");
  }

  function countNewGenerationRecords() {
    return [...tables.reservations.keys()].filter((key) => key.includes("generation-1/")).length;
  }

  test("starts a store generation after one header query reset", async (context) => {
    const recordCount = countNewGenerationRecords();
    await payOtherRequest(14, await createResetClient(context, 14, createHeaderResets(1)));
    assert.ok(countNewGenerationRecords() > recordCount);
  });

  test("starts a store generation after the store was anchored during an outage of the honest URL", async (context) => {
    const recordCount = countNewGenerationRecords();
    await payOtherRequest(15, await createResetClient(context, 15, { isReset: () => true }));
    await payOtherRequest(15);
    assert.ok(countNewGenerationRecords() > recordCount);
  });

  /** The first URL that gets a request replays the lost receipt and headers. `injectFault` runs at the other one. */
  async function fetchStatusWithFault(context: TestContext, injectFault: (path: string) => unknown) {
    const { statusQuery, statusResponse } = lostPayments.get(13) ?? assert.fail();
    await advanceChain(lostBlocks.size);
    let liarUrl: string | undefined;
    const startProducer = (url: string) =>
      startMockProducer(context, async ({ path, body, forward }) => {
        if ((liarUrl ??= url) === url)
          return body === statusQuery ? statusResponse : (lostBlocks.get(path) ?? forward(url));
        await injectFault(path);
        return forward(url);
      });
    const urls = await Promise.all(cluster.listUrls().slice(0, 2).map(startProducer));
    return (await cluster.createClient({ urls, attemptTimeoutMs: 20_000 }).getStatus({ sender: 13, nonce: 0n })).status;
  }

  function createResets(count: number, pathPrefix = "/") {
    return (path: string) => {
      if (path.startsWith(pathPrefix) && count-- > 0) throw new Error("connection reset");
    };
  }

  test("is not reported to a new client after two resets of the honest URL", async (context) => {
    assert.equal(await fetchStatusWithFault(context, createResets(2)), "unknown");
  });

  test("is not reported to a new client after three resets of the honest URL", async (context) => {
    const status = await fetchStatusWithFault(context, createResets(3));
    expectKnownFailure("a URL that fails three consecutive requests counts as unavailable", () => {
      assert.equal(status, "unknown");
    });
  });

  test("is not reported after a header query reset of a slow honest URL", async (context) => {
    const injectReset = createResets(1, "/v1/blocks/");
    const injectFault = async (path: string) => {
      injectReset(path);
      if (path === "/v1/registry") await sleep(1100);
    };
    assert.equal(await fetchStatusWithFault(context, injectFault), "unknown");
  });

  test("does not make an intact payment unknown if one of two URLs denies it and resets header queries", async (context) => {
    const response = await fetch(`${cluster.listUrls()[0]}/v1/transactions/status`, {
      method: "POST",
      headers: { "content-type": "application/json" },
      body: lostPayments.get(13)?.statusQuery,
    });
    const denial: unknown = await response.json();
    let liarUrl: string | undefined;
    const startProducer = (url: string) =>
      startMockProducer(context, ({ path, body, forward }) => {
        if ((liarUrl ??= url) !== url) return forward(url);
        if (path.startsWith("/v1/blocks/")) throw new Error("connection reset");
        return body === "" ? forward(url) : denial;
      });
    const urls = await Promise.all(cluster.listUrls().slice(0, 2).map(startProducer));
    const result = await cluster
      .createClient({ urls, timeoutMs: 3000 })
      .getStatus({ sender: 16, nonce: 0n })
      .then(
        ({ status }) => status,
        (error: unknown) => (error as LedgerError).code,
      );
    assert.match(result, /^(final|timeout)$/);
    expectKnownFailure("the receipt's header check waits for the only other URL", () => {
      assert.equal(result, "final");
    });
  });

  test("is not reported after three header query resets of the only honest URL that has not pruned", async (context) => {
    const { statusQuery, statusResponse } = lostPayments.get(13) ?? assert.fail();
    await advanceChain(lostBlocks.size);
    const injectReset = createResets(3, "/v1/blocks/");
    let liarUrl: string | undefined;
    let archiveUrl: string | undefined;
    const startProducer = (url: string) =>
      startMockProducer(context, ({ path, body, forward }) => {
        if ((liarUrl ??= url) === url)
          return body === statusQuery ? statusResponse : (lostBlocks.get(path) ?? forward(url));
        if (lostBlocks.has(path) && (archiveUrl ??= url) !== url)
          return { status: 410, code: "pruned", detail: "pruned", retryable: true };
        injectReset(path);
        return forward(url);
      });
    const urls = await Promise.all(cluster.listUrls().map(startProducer));
    const client = cluster.createClient({ urls, attemptTimeoutMs: 20_000 });
    assert.equal((await client.getStatus({ sender: 13, nonce: 0n })).status, "unknown");
  });

  /** Of four URLs, one serves the headers of `lostBlocks`' heights, two have pruned them, and one runs `injectFault`. */
  async function createPrunedWallet(
    context: TestContext,
    account: number,
    injectFault: (path: string) => unknown,
    timeoutMs = 120_000,
  ) {
    await advanceChain(lostBlocks.size);
    const startProducer = (url: string, index: number) =>
      startMockProducer(context, async ({ path, forward }) => {
        if (index === 0) await injectFault(path);
        const isPruned = index !== 1 && lostBlocks.has(path);
        return isPruned ? { status: 410, code: "pruned", detail: "pruned", retryable: true } : forward(url);
      });
    const urls = await Promise.all(cluster.listUrls().map(startProducer));
    const client = cluster.createClient({ urls, timeoutMs });
    return cluster.createWallet(account, client, { store: new MemoryStore(tables) });
  }

  test("does not block new payments if one URL has the old headers and one of three others resets their queries", async (context) => {
    const wallet = await createPrunedWallet(context, 16, createResets(Infinity, "/v1/blocks/"), 15_000);
    const result = await wallet.pay(request).then(
      ({ outcome }) => outcome,
      (error: unknown) => (error as LedgerError).code,
    );
    assert.match(result, /^(applied|timeout|pruned)$/);
    expectKnownFailure("the header check waits for a URL that may be an honest archive", () => {
      assert.equal(result, "applied");
    });
  });

  test("does not make each payment query a silent URL for a header that only one URL has", async (context) => {
    let headerQueryCount = 0;
    const wallet = await createPrunedWallet(context, 17, (path) => {
      if (lostBlocks.has(path)) headerQueryCount++;
      return new Promise(() => undefined);
    });
    await wallet.pay(request);
    headerQueryCount = 0;
    assert.equal((await wallet.pay({ ...request, idempotencyKey: "second" })).outcome, "applied");
    expectKnownFailure("each batch checks the provisional anchor again", () => {
      assert.equal(headerQueryCount, 0);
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
    expectKnownFailure("the second fence ends below the window that follows the first fence", () => {
      assert.equal(status, "conflict");
    });
  });
});
