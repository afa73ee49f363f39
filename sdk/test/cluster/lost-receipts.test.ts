import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { FinalOutcome } from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import {
  createProblem,
  createResets,
  type Fault,
  type MockRequest,
  startFaultyUrls,
  startMockProducer,
  withholdResponse,
} from "../support/mock-producer.js";
import { assertPaidTotal, createTransferOperation, getResultCode, readStream } from "../support/wallets.js";

const request = { idempotencyKey: "invoice", recipient: 1, minorUnits: 1n };
const payingAccounts = [20, 21, 22, 23];

// The first test runs while the restored chain is lower than the lost one.
void describe("a payment that a restore of the cluster lost, and that a URL replays", () => {
  const cluster = new Cluster();
  /** By `getReplayKey`. */
  const lostResponses = new Map<string, unknown>();
  let lostPayment: FinalOutcome;
  let lostCursor: string;
  let lostHeight: number;

  /** A submission gets the response to the look-up of its id. */
  function getReplayKey({ path, body }: Pick<MockRequest, "path" | "body">): string {
    return (
      /"id":"\w+"/.exec(body)?.[0] ?? path.replace(/[?&](known_block|to_height)=[^&]*|(?<=challenge)=\w+/g, "") + body
    );
  }

  before(async () => {
    await cluster.start();
    await (await cluster.createWallet(16)).pay(request);
    await cluster.sendTransactions(17, [{ nonce: 0n, operation: createTransferOperation("intact") }]);
    await cluster.createBackups();
    await cluster.advanceChain((await cluster.createClient().getRegistry()).height + 30);
    for (const account of [10, ...payingAccounts])
      lostPayment = await (await cluster.createWallet(account)).pay(request);
    await cluster.sendTransactions(3, [{ nonce: 0n, operation: createTransferOperation("lost") }]);

    const cleanups: (() => void)[] = [];
    const recordingUrl = await startMockProducer(
      { after: (cleanup) => cleanups.push(cleanup) },
      async (mockRequest) => {
        const response = await mockRequest.forward(cluster.listUrls()[0]);
        lostResponses.set(getReplayKey(mockRequest), response);
        return response;
      },
    );
    const client = cluster.createClient({ urls: [recordingUrl] });
    lostCursor = (await readStream(client, { account: 3 }))[0]?.cursor ?? assert.fail();
    await readStream(client, { account: 3, cursor: lostCursor });
    await client.confirmReceipt(lostPayment.receipt);
    // The registry is the oldest of the recorded states, so that they are consistent for a new client.
    const registry = await cluster.fetchJson("/v1/registry");
    const certifiedRegistry = await cluster.fetchJson(`/v1/registry?challenge=${"00".repeat(32)}`);
    await client.getStatus({ sender: 3, nonce: 0n });
    for (const sender of [10, ...payingAccounts]) await client.getAccount(sender);
    for (const sender of [10, ...payingAccounts])
      await client.getStatus({ sender, idempotencyKey: request.idempotencyKey });
    lostHeight = (await client.getRegistry()).height;
    // The client asks for no header whose hash it knows.
    for (let height = lostPayment.height; height <= lostHeight; height++) {
      const path = `/v1/headers?from_height=${height}`;
      lostResponses.set(path, await cluster.fetchJson(path));
    }
    lostResponses.set("/v1/registry", registry);
    lostResponses.set("/v1/registry&challenge", certifiedRegistry);
    for (const cleanup of cleanups) cleanup();

    await cluster.restoreBackups();
    await cluster.sendTransactions(3, [{ nonce: 1n, operation: createTransferOperation("restored") }]);
  });
  after(() => cluster.stop());

  /** Returns a client with one URL that replays the lost responses, and how often that has happened. */
  async function createDeceivedClient(context: TestContext, fault: Partial<Fault> = {}, attemptTimeoutMs = 20_000) {
    const [realUrl] = cluster.listUrls();
    const replays = { count: 0 };
    const respond = (mockRequest: MockRequest) => {
      const response = lostResponses.get(getReplayKey(mockRequest));
      if (response !== undefined) replays.count++;
      return response ?? mockRequest.forward(realUrl);
    };
    const urls = await startFaultyUrls(context, realUrl, { respond, ...fault });
    return { client: cluster.createClient({ urls, attemptTimeoutMs }), replays };
  }

  const hasBody = ({ body }: MockRequest) => body !== "";

  async function fetchReplayedStatuses(context: TestContext, fault: Partial<Fault> = {}) {
    const fetchStatus = async (key: { sender: number; nonce: bigint } | { sender: number; idempotencyKey: string }) => {
      const { client, replays } = await createDeceivedClient(context, fault);
      const result = await getResultCode(client.getStatus(key));
      assert.ok(replays.count > 0);
      return result;
    };
    return [
      await fetchStatus({ sender: 10, idempotencyKey: request.idempotencyKey }),
      await fetchStatus({ sender: 3, nonce: 0n }),
    ];
  }

  /** The first account's liar replays the whole lost chain, and the second's only the receipt. */
  async function assertReplayIsRefused(context: TestContext, accounts: number[]) {
    for (const [index, account] of accounts.entries()) {
      const fault = index === 0 ? {} : { isAffected: hasBody };
      assert.deepEqual(await fetchReplayedStatuses(context, fault), ["unknown", "unknown"]);
      const { client, replays } = await createDeceivedClient(context, fault);
      const wallet = await cluster.createWallet(account, client);
      assert.equal((await wallet.pay(request)).outcome, "applied");
      assert.ok(replays.count > 0);
      await assertPaidTotal(await cluster.createWallet(account), 1n);
    }
  }

  test("is not reported while the restored chain is lower", async (context) => {
    assert.ok((await cluster.createClient().getRegistry()).height < lostPayment.height);
    await assertReplayIsRefused(context, payingAccounts.slice(0, 2));
  });

  test("is not reported once the restored chain is higher", async (context) => {
    await cluster.advanceChain(lostHeight);
    await assertReplayIsRefused(context, payingAccounts.slice(2));
  });

  test("is not reported as the second answer to a status", async (context) => {
    let queryCount = 0;
    const { client, replays } = await createDeceivedClient(context, {
      urlCount: 3,
      isAffected: (mockRequest) => hasBody(mockRequest) && ++queryCount === 2,
    });
    assert.equal(await getResultCode(client.getStatus({ sender: 3, nonce: 0n })), "unknown");
    assert.equal(replays.count, 1);
  });

  test("is not streamed, and confirms neither its cursor nor its saved receipt", async (context) => {
    const createClient = async (pathPrefix: string) =>
      (await createDeceivedClient(context, { isAffected: ({ path }) => path.startsWith(pathPrefix) })).client;
    for (const pathPrefix of ["/", "/v1/outcomes", "/v1/headers"]) {
      const outcomes = await readStream(await createClient(pathPrefix), { account: 3 });
      assert.deepEqual(
        outcomes.map(({ operation }) => operation),
        [createTransferOperation("restored")],
      );
      await assert.rejects(readStream(await createClient(pathPrefix), { account: 3, cursor: lostCursor }), {
        code: "cursor_invalid",
      });
      await assert.rejects((await createClient(pathPrefix)).confirmReceipt(lostPayment.receipt), {
        code: "receipt_lost",
      });
    }
  });

  const honestFaults: Record<string, () => Fault["beforeHonestRequest"]> = {
    "resets three connections": () => createResets(3),
    "resets seven connections": () => createResets(7),
    "is slow": () => () => sleep(1100),
    "serves no header":
      () =>
      ({ path }) => {
        assert.doesNotMatch(path, /^\/v1\/(headers|blocks)/);
      },
  };
  for (const [description, createHook] of Object.entries(honestFaults)) {
    test(`is not reported if the only honest URL ${description}`, async (context) => {
      assert.deepEqual(await fetchReplayedStatuses(context, { beforeHonestRequest: createHook() }), [
        "unknown",
        "unknown",
      ]);
    });
  }

  test("is not reported if every URL has pruned its height, and old and new keys need no header", async (context) => {
    const startPrunedUrl = (url: string) =>
      startMockProducer(context, ({ path, forward }) =>
        /^\/v1\/(headers|blocks)/.test(path) ? createProblem("pruned") : forward(url),
      );
    const respond = (mockRequest: MockRequest) =>
      lostResponses.get(getReplayKey(mockRequest)) ?? mockRequest.forward(cluster.listUrls()[0]);
    const urls = await startFaultyUrls(context, cluster.listUrls()[0], { isAffected: hasBody, respond });
    const client = cluster.createClient({
      urls: [...(await Promise.all(urls.map(startPrunedUrl))), await startMockProducer(context, withholdResponse)],
    });
    assert.equal(await getResultCode(client.getStatus({ sender: 3, nonce: 0n })), "unknown");
    const wallet = await cluster.createWallet(16, client);
    assert.equal((await wallet.pay(request)).transaction.generation, "0");
    await assertPaidTotal(wallet, 1n);
  });

  test("does not make an intact payment unknown if one of two URLs denies it and resets header queries", async (context) => {
    const [realUrl] = cluster.listUrls();
    const denial = await cluster.fetchJson("/v1/transactions/status", { transactions: [{ sender: 17, nonce: "1" }] });
    const respond = (mockRequest: MockRequest) => {
      assert.doesNotMatch(mockRequest.path, /^\/v1\/(headers|blocks)/);
      return hasBody(mockRequest) ? denial : mockRequest.forward(realUrl);
    };
    const client = cluster.createClient({ urls: await startFaultyUrls(context, realUrl, { respond }) });
    assert.equal((await client.getStatus({ sender: 17, nonce: 0n })).status, "final");
  });

  test("is not reported while the honest URLs are not ready for longer than attemptTimeoutMs", async (context) => {
    const readyTimeMs = performance.now() + 6000;
    const startHonestUrl = () =>
      startMockProducer(context, ({ forward }) =>
        performance.now() < readyTimeMs ? createProblem("not_ready") : forward(cluster.listUrls()[0]),
      );
    const lyingUrl = await startMockProducer(context, (mockRequest) => lostResponses.get(getReplayKey(mockRequest)));
    const client = cluster.createClient({ urls: [lyingUrl, await startHonestUrl(), await startHonestUrl()] });
    assert.equal(await getResultCode(client.getStatus({ sender: 3, nonce: 0n })), "unknown");
  });

  test("is not reported while two of three URLs are unreachable for longer than attemptTimeoutMs", async (context) => {
    const endTimeMs = performance.now() + 6000;
    const beforeHonestRequest = () => {
      assert.ok(performance.now() > endTimeMs);
    };
    const { client } = await createDeceivedClient(context, { urlCount: 3, beforeHonestRequest }, 4000);
    assert.equal(await getResultCode(client.getStatus({ sender: 3, nonce: 0n })), "unknown");
  });

  const outages: Record<string, (mockRequest: MockRequest) => unknown> = {
    "resets each connection": () => assert.fail("connection reset"),
    "is silent": withholdResponse,
    "is not ready": () => createProblem("not_ready"),
    "has no quota": () => createProblem("quota_exceeded"),
  };
  const replayResponse = (mockRequest: MockRequest) =>
    lostResponses.get(getReplayKey(mockRequest)) ?? mockRequest.forward(cluster.listUrls()[0]);

  for (const [description, respond] of Object.entries(outages)) {
    test(`is not reported by one of two URLs while the other ${description}, and the client continues afterwards`, async (context) => {
      let isHonestUrlDown = true;
      const honestUrl = await startMockProducer(context, (mockRequest) =>
        isHonestUrlDown ? respond(mockRequest) : mockRequest.forward(cluster.listUrls()[0]),
      );
      const urls = [await startMockProducer(context, replayResponse), honestUrl];
      const client = cluster.createClient({ urls, timeoutMs: 6000 });
      const fetchStatuses = () =>
        [
          { sender: 3, nonce: 0n },
          { sender: 10, idempotencyKey: request.idempotencyKey },
        ].map((key) => getResultCode(client.getStatus(key)));
      const expected = { code: "answer_unconfirmed" };
      const [statuses] = await Promise.all([
        Promise.all(fetchStatuses()),
        assert.rejects(client.getAccount(10), expected),
        assert.rejects(client.confirmReceipt(lostPayment.receipt), expected),
        assert.rejects(readStream(client, { account: 3 }), expected),
      ]);
      assert.deepEqual(statuses, [expected.code, expected.code]);
      isHonestUrlDown = false;
      assert.deepEqual(await Promise.all(fetchStatuses()), ["unknown", "unknown"]);
    });
  }

  test("is not the result of a payment by a new client whose second URL is down", async (context) => {
    const urls = [await startMockProducer(context, replayResponse), await startMockProducer(context, withholdResponse)];
    const wallet = await cluster.createWallet(10, cluster.createClient({ urls, timeoutMs: 15_000 }));
    await assert.rejects(wallet.pay(request), { code: "answer_unconfirmed" });
  });

  test("is not confirmed by another spelling of that URL", async (context) => {
    const url = await startMockProducer(context, replayResponse);
    const honestUrl = await startMockProducer(context, ({ forward }) =>
      sleep(500).then(() => forward(cluster.listUrls()[0])),
    );
    const client = cluster.createClient({ urls: [url, `${url}/`, honestUrl] });
    assert.equal(await getResultCode(client.getStatus({ sender: 3, nonce: 0n })), "unknown");
  });

  /** Each liar gives the honest response to the requests that it does not replay. */
  const soleLiars: Record<string, (mockRequest: MockRequest) => unknown> = {
    "replays an earlier read certificate": replayResponse,
    "replays everything but the head": (mockRequest) =>
      mockRequest.path.startsWith("/v1/registry")
        ? mockRequest.forward(cluster.listUrls()[0])
        : replayResponse(mockRequest),
    "joins a current read certificate to the lost head": async (mockRequest) => {
      if (!mockRequest.path.startsWith("/v1/registry")) return replayResponse(mockRequest);
      return {
        ...(await mockRequest.forward<object>(cluster.listUrls()[0])),
        registry: lostResponses.get("/v1/registry"),
      };
    },
  };
  for (const [description, respond] of Object.entries(soleLiars)) {
    test(`is not reported by the only configured URL if that ${description}`, async (context) => {
      let isLying = true;
      const url = await startMockProducer(context, (mockRequest) =>
        isLying ? respond(mockRequest) : mockRequest.forward(cluster.listUrls()[0]),
      );
      const client = cluster.createClient({ urls: [url], timeoutMs: 3000 });
      const expected = { code: "timeout", message: /the read certificate|a restore has lost/ };
      await Promise.all([
        assert.rejects(client.getStatus({ sender: 3, nonce: 0n }), expected),
        assert.rejects(client.getStatus({ sender: 10, idempotencyKey: request.idempotencyKey }), expected),
        assert.rejects(client.getAccount(10), expected),
        assert.rejects(client.confirmReceipt(lostPayment.receipt), expected),
      ]);
      isLying = false;
      const laterClient = cluster.createClient({ urls: [url] });
      assert.equal(await getResultCode(laterClient.getStatus({ sender: 3, nonce: 0n })), "unknown");
    });
  }
});
