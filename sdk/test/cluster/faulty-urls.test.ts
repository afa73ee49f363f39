import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Wallet } from "../../src/index.js";
import { Cluster, createPayments, waitUntil } from "../support/cluster.js";
import {
  createProblem,
  forwardAvailableReceipts,
  type MockRequest,
  startFaultyUrls,
  startMockProducer,
  withholdResponse,
} from "../support/mock-producer.js";
import {
  assertPaidTotal,
  createHookedSigner,
  getErrorCode,
  getResultCode,
  listPositions,
  listRowCodes,
  readStream,
  unknownRecipient,
} from "../support/wallets.js";

const request = { idempotencyKey: "invoice", recipient: 1, minorUnits: 1n };
const createRefusal = (code: string) => () => ({ status: 409, code, detail: code, retryable: false });
const faults: Record<string, () => unknown> = {
  "is silent": withholdResponse,
  "resets each connection": () => assert.fail("connection reset"),
  "reports an exhausted quota": () => createProblem("quota_exceeded"),
  "has pruned everything": () => createProblem("pruned"),
  "forbids everything": createRefusal("forbidden"),
  "claims another chain": createRefusal("chain_mismatch"),
  "claims that an import is required": createRefusal("import_required"),
};

// Each test has its own accounts.
void describe("faulty URLs", () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  async function createSignerGate(context: TestContext, account: number) {
    const gate = { isClosed: true, signatureCount: 0, submissionCount: 0 };
    const url = await startMockProducer(context, ({ transactions, forward }) => {
      gate.submissionCount += transactions.length;
      return forward(cluster.listUrls()[0]);
    });
    const signer = await createHookedSigner(
      cluster,
      account,
      () => gate.signatureCount++ === 0 && waitUntil(() => !gate.isClosed),
    );
    return { gate, url, signer };
  }

  void describe("with long timeouts", { concurrency: true }, () => {
    for (const [faultIndex, [description, respond]] of Object.entries(faults).entries()) {
      const failing = { ...request, idempotencyKey: "failing", recipient: unknownRecipient };

      /** Pays two new keys from a new client, and returns the results of the calls that need a current head. */
      async function payAndRead(context: TestContext, urlCount: number, timeoutMs: number) {
        const account = 100 + 10 * faultIndex + urlCount;
        const urls = await startFaultyUrls(context, cluster.listUrls()[0], { urlCount, respond });
        // The mocks do not check the token. With one, a report of an exhausted quota can be true.
        const client = cluster.createClient({ urls, token: "token", timeoutMs });
        const wallet = await cluster.createWallet(account, client);
        assert.deepEqual(listRowCodes(await wallet.payBatch([request, failing])), ["applied", "unknown_recipient"]);
        return Promise.all([
          getResultCode(wallet.pay(request)),
          getResultCode(wallet.getStatus(failing.idempotencyKey)),
          getResultCode(client.getStatus({ sender: account, nonce: 0n })),
          readStream(client, { account }).then(({ length }) => length, getErrorCode),
          client
            .readStatement(account)
            .next()
            .then((page) => (page.done ? 0 : page.value.entries.length), getErrorCode),
          client.getAccount(5000).catch(getErrorCode),
        ]);
      }

      test(`no call is blocked if one of 3 ${description}`, async (context) => {
        const expected = ["applied", "unknown_recipient", "unknown", 2, 2, "unknown_account"];
        assert.deepEqual(await payAndRead(context, 3, 60_000), expected);
      });

      test(`keys are paid and proven, and no claim of one URL is returned, if one of 2 ${description}`, async (context) => {
        const expected = [
          "applied",
          "unknown_recipient",
          ...Array<string>(3).fill("answer_unconfirmed"),
          "unknown_account",
        ];
        assert.deepEqual(await payAndRead(context, 2, 30_000), expected);
      });
    }

    test("a deal is sent if one of two URLs forbids a party's account, and the other has no quota for it", async (context) => {
      const startProducer = (refusal: object) =>
        startMockProducer(context, ({ path, forward }) =>
          /^\/v1\/accounts\/(1|91)$/.test(path) ? refusal : forward(cluster.listUrls()[0]),
        );
      const urls = await Promise.all(
        [createRefusal("forbidden")(), createProblem("quota_exceeded")].map(startProducer),
      );
      const client = cluster.createClient({ urls });
      context.after(() => {
        client.close();
      });
      const legs = [{ sender: 91, recipient: 1, amount: "0.01", currency: "USD" }];
      const deal = { idempotencyKey: "deal", legs, cosigners: [await cluster.createCosigner(91, "deal")] };
      assert.equal((await (await cluster.createWallet(90, client)).payAtomically(deal)).outcome, "applied");
    });

    for (const [index, [description, respond]] of Object.entries(faults).slice(0, 3).entries()) {
      test(`a running wallet pays new keys with submissions alone, while each URL ${description} for queries`, async (context) => {
        let [isFaulty, queryCount] = [false, 0];
        const startProducer = () =>
          startMockProducer(context, ({ transactions, forward }) =>
            isFaulty && transactions.length === 0 ? (queryCount++, respond()) : forward(cluster.listUrls()[0]),
          );
        const client = cluster.createClient({ urls: [await startProducer(), await startProducer()] });
        const wallet = await cluster.createWallet(10 + index, client);
        const createDeal = async (idempotencyKey: string) => ({
          idempotencyKey,
          reference: "quote",
          legs: [{ sender: 20 + index, recipient: 1, minorUnits: 1n }],
          cosigners: [await cluster.createCosigner(20 + index, idempotencyKey)],
        });
        await wallet.payAtomically(await createDeal("before the fault"));
        // A hedged query can still be in flight.
        await sleep(500);
        isFaulty = true;
        const results = [
          wallet.pay(request),
          wallet.pay({ ...request, idempotencyKey: "failing", recipient: unknownRecipient }),
          wallet.payAtomically(await createDeal("deal")),
        ];
        assert.deepEqual(await Promise.all(results.map(getResultCode)), ["applied", "unknown_recipient", "applied"]);
        assert.equal(queryCount, 0);
      });
    }

    test("a pruned receipt delays no new key, and its key is not paid again", async (context) => {
      const [url] = cluster.listUrls();
      const { height, transaction } = await (await cluster.createWallet(40)).pay(request);
      const respondPruned = (mockRequest: MockRequest) =>
        forwardAvailableReceipts(mockRequest, url, (receiptHeight) => receiptHeight <= height);
      const prunedUrls = [
        await startMockProducer(context, respondPruned),
        await startMockProducer(context, respondPruned),
      ];
      const wallet = await cluster.createWallet(40, cluster.createClient({ urls: prunedUrls }));
      await assert.rejects(wallet.pay(request), { name: "UnresolvedError", code: "pruned" });
      await assertPaidTotal(wallet, 1n);

      let resetCount = 0;
      const archiveUrl = await startMockProducer(context, ({ body, forward }) =>
        body !== "" && resetCount++ < 3 ? assert.fail("reset") : forward(url),
      );
      const urls = [...prunedUrls, await startMockProducer(context, withholdResponse), archiveUrl];
      assert.deepEqual(
        (await (await cluster.createWallet(40, cluster.createClient({ urls }))).pay(request)).transaction,
        transaction,
      );
    });

    const calls = {
      pay: (wallet: Wallet) => wallet.pay(request),
      issue: (wallet: Wallet) => wallet.issue({ idempotencyKey: "a", amount: "0.01", account: 1 }),
      payAtomically: (wallet: Wallet) =>
        wallet.payAtomically({ idempotencyKey: "a", legs: [{ sender: 50, recipient: 1, amount: "0.01" }] }),
    };
    for (const [name, sendRequest] of Object.entries(calls)) {
      test(`timeoutMs includes the currency lookup of ${name}`, async (context) => {
        const [timeoutMs, lookupDelayMs] = [20_000, 15_000];
        let delay: Promise<void> | undefined;
        const url = await startMockProducer(context, async ({ transactions, forward }) => {
          await (delay ??= sleep(lookupDelayMs));
          return transactions.length === 0 ? forward(cluster.listUrls()[0]) : assert.fail("submissions are dropped");
        });
        const client = cluster.createClient({ urls: [url], timeoutMs });
        const wallet = await cluster.createWallet(50, client);
        const startTimeMs = performance.now();
        await assert.rejects(sendRequest(wallet), { name: "UnresolvedError", code: "timeout" });
        const elapsedMs = performance.now() - startTimeMs;
        client.close();
        assert.ok(elapsedMs < timeoutMs + lookupDelayMs, `the call took ${elapsedMs} ms`);
      });
    }

    test("a withheld signature does not delay the wallet's other payments", async (context) => {
      const { gate, signer } = await createSignerGate(context, 60);
      const wallet = await cluster.createWallet(60, undefined, { signer });
      const [slowPayment, ...payments] = createPayments(21, 1).map((payment) => getResultCode(wallet.pay(payment)));
      const results = await Promise.all(payments);
      gate.isClosed = false;
      assert.deepEqual([...results, await slowPayment], Array(21).fill("applied"));
    });

    test("a batch is repeated with a read-only token under a query quota", async () => {
      const requests = createPayments(1000, 1);
      const positions = listPositions(await (await cluster.createWallet(80)).payBatch(requests));
      const client = await cluster.createScopedClient(80, ["--queries-per-second", "50", "--read-only"], {
        timeoutMs: 60_000,
      });
      assert.deepEqual(listPositions(await (await cluster.createWallet(80, client)).payBatch(requests)), positions);
    });
  });

  // Apart: all clients verify on one thread, and the CPU time of the tests above would count against these timeouts.
  void describe("with a timeout of 10 s", { concurrency: true }, () => {
    test("a slow URL that had a timeout still exposes the other URL's old proofs", async (context) => {
      const [url] = cluster.listUrls();
      const replayedResponses = new Map<string, unknown>();
      let isSilent = false;
      const urls = [
        await startMockProducer(
          context,
          ({ path, forward }) => replayedResponses.get(path.split("?")[0] ?? "") ?? forward(url),
        ),
        await startMockProducer(context, async ({ forward }) => {
          await (isSilent ? withholdResponse() : sleep(500));
          return forward(url);
        }),
      ];
      const client = cluster.createClient({ urls, attemptTimeoutMs: 8000, timeoutMs: 10_000 });
      const wallet = await cluster.createWallet(30, client);
      isSilent = true;
      assert.equal(await getResultCode(wallet.getStatus(request.idempotencyKey)), "unknown");
      // An unused nonce needs both URLs, so this call outlasts an attempt at the silent one.
      await assert.rejects(client.getStatus({ sender: 30, nonce: 0n }), {
        code: "answer_unconfirmed",
        message: /no response within 8000 ms/,
      });
      isSilent = false;
      const payments = [{ account_id: 30, key: request.idempotencyKey }];
      replayedResponses.set("/v1/registry", await cluster.fetchJson("/v1/registry"));
      replayedResponses.set(
        "/v1/payments/status",
        await cluster.fetchJson("/v1/payments/status?proof=true", { payments }),
      );
      await (await cluster.createWallet(30)).pay(request);
      assert.equal(await getResultCode(wallet.getStatus(request.idempotencyKey)), "applied");
    });

    test("a call that times out before its signature sends nothing", async (context) => {
      const { gate, url, signer } = await createSignerGate(context, 70);
      const wallet = await cluster.createWallet(70, cluster.createClient({ urls: [url], timeoutMs: 10_000 }), {
        signer,
      });
      const [row] = await wallet.payBatch([request]);
      gate.isClosed = false;
      await sleep(2000);
      assert.deepEqual([row?.status, gate.signatureCount, gate.submissionCount], ["unresolved", 1, 0]);
    });
  });
});
