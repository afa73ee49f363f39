import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";

import { readDevelopmentKey } from "../../src/index.js";
import { splitWideRange } from "../../src/wallet/nonce-gaps.js";
import { firstClaimNonce, windowSize } from "../../src/wallet/window-owner.js";
import { Cluster, createPayments, waitUntil } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import { startIncompleteProducer, startMockProducer } from "../support/mock-producer.js";
import {
  assertPaidTotal,
  createHookedSigner,
  createTransferOperation,
  getResultCode,
  listNonces,
  MemoryStore,
} from "../support/wallets.js";

const request = { idempotencyKey: "a", recipient: 1, minorUnits: 1n };
const operation = createTransferOperation("other");

// Each test has its own accounts.
void describe("a wallet makes progress", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  test("after another sender has used 1,100 timestamps as nonces, with or without firstNonce above them", async () => {
    const rows = Array.from({ length: 1100 }, (_, index) => ({
      nonce: 1_800_000_000_000n + 60_000n * BigInt(index),
      operation,
    }));
    await cluster.sendTransactions(10, rows);
    assert.equal((await (await cluster.createWallet(10)).pay(request)).transaction.nonce, "0");
    const wallet = await cluster.createWallet(10, undefined, { firstNonce: 1_900_000_000_000n });
    assert.equal((await wallet.pay({ ...request, idempotencyKey: "b" })).transaction.nonce, "1900000000000");
    const other = await cluster.createWallet(10, undefined, { store: new MemoryStore() });
    assert.equal((await other.pay({ ...request, idempotencyKey: "c" })).outcome, "applied");
    assert.deepEqual(await cluster.sendTransactions(10, [{ nonce: 1_800_000_000_001n, operation }]), ["final"]);
  });

  test("after another sender has used the last nonce of the last window", async () => {
    await cluster.sendTransactions(20, [{ nonce: 2n ** 62n - 1n, operation }]);
    await cluster.waitForProducers();
    assert.equal((await (await cluster.createWallet(20)).pay(request)).transaction.nonce, "0");
  });

  test("after a store whose next nonce is too high was refused without a claim", async () => {
    const [client, store] = [cluster.createClient(), new MemoryStore()];
    await store.reserveNonces(`${client.chainId}/25`, [], 2n ** 62n - 1n);
    await assert.rejects((await cluster.createWallet(25, client, { store })).pay(request), {
      code: "nonces_exhausted",
    });
    assert.equal((await (await cluster.createWallet(25)).pay(request)).transaction.nonce, "0");
  });

  test("while another sender wins every race for the three lowest unused nonces", async () => {
    let nextNonce = 0n;
    const signer = await createHookedSigner(cluster, 30, () => {
      assert.ok(nextNonce < 30n, "the wallet has lost ten races");
      return cluster.sendTransactions(
        30,
        Array.from({ length: 3 }, () => ({ nonce: nextNonce++, operation })),
      );
    });
    const wallet = await cluster.createWallet(30, undefined, { signer });
    assert.equal((await wallet.pay(request)).outcome, "applied");
    await cluster.sendTransactions(30, [{ nonce: nextNonce, operation: createTransferOperation("skipped") }]);
    await cluster.waitForProducers();
    await assert.rejects(wallet.pay({ ...request, idempotencyKey: "b", reference: "skipped" }), {
      code: "possible_duplicate",
    });
  });

  for (const [account, nextNonce] of [
    [70, 0n],
    [71, 2n ** 62n],
  ] as const) {
    test(`after version 0.2.0 has cancelled all its claim nonces, with the store's next nonce at ${nextNonce}`, async () => {
      const createCancellation = (first: bigint, last: bigint) => ({
        nonce: firstClaimNonce + first,
        operation: { kind: "cancel_nonces" as const, last_nonce: String(firstClaimNonce + last) },
        expiryHeight: 2n ** 62n,
      });
      await cluster.sendTransactions(account, [createCancellation(0n, 0n), createCancellation(1n, 2n ** 46n)]);
      await cluster.waitForProducers();
      const [client, store] = [cluster.createClient(), new MemoryStore()];
      await store.reserveNonces(`${client.chainId}/${account}`, [], nextNonce);
      const { transaction } = await (await cluster.createWallet(account, client, { store })).pay(request);
      // A worker of 0.2.0 may still own the first window.
      assert.deepEqual(await cluster.sendTransactions(account, [{ nonce: 5n, operation }]), ["conflict"]);
      const other = await cluster.createWallet(account);
      assert.deepEqual((await other.pay(request)).transaction, transaction);
      await assertPaidTotal(other, 1n);
    });
  }

  test("while the cosigner of five exchanges is silent", async () => {
    const key = await readDevelopmentKey(cluster.walletSeedPath, 41);
    let [callCount, isSilent] = [0, true];
    const sign: typeof key.sign = async (message, transaction) => {
      callCount++;
      await waitUntil(() => !isSilent);
      return key.sign(message, transaction);
    };
    const wallet = await cluster.createWallet(40);
    const exchange = {
      legs: [{ sender: 41, recipient: 40, minorUnits: 1n }],
      cosigners: [{ account: 41, signer: { ...key, sign } }],
    };
    const exchanges = [];
    for (let count = 1; count <= 5; count++) {
      exchanges.push(wallet.payAtomically({ ...exchange, idempotencyKey: `quote-${count}` }));
      await waitUntil(() => callCount === count);
    }
    assert.equal((await wallet.pay(request)).outcome, "applied");
    isSilent = false;
    for (const { outcome } of await Promise.all(exchanges)) assert.equal(outcome, "applied");
  });

  test("while its signer withholds one signature of a batch", async () => {
    let isWithheld = true;
    const signer = await createHookedSigner(cluster, 45, (nonce) => nonce === 0n && waitUntil(() => !isWithheld));
    const wallet = await cluster.createWallet(45, undefined, { signer });
    const [slowPayment, ...payments] = createPayments(21, 1).map((payment) => getResultCode(wallet.pay(payment)));
    const results = await Promise.all(payments);
    isWithheld = false;
    assert.deepEqual([...results, await slowPayment], Array(21).fill("applied"));
  });

  test("with a new store and a query quota below the length of its history", async () => {
    await (await cluster.createWallet(50)).payBatch(createPayments(1100, 1));
    const client = cluster.createClient({ token: await cluster.issueToken("50", "--queries-per-second", "500") });
    await waitUntil(() => client.getAccount(50).then(Boolean, () => false));
    const wallet = await cluster.createWallet(50, client, { store: new MemoryStore() });
    assert.equal((await wallet.pay(request)).outcome, "applied");
  });

  test("in six successive processes, under a quota of 10 queries a second", async () => {
    const token = await cluster.issueToken("55", "--queries-per-second", "10");
    await waitUntil(() =>
      cluster
        .createClient({ token })
        .getAccount(55)
        .then(Boolean, () => false),
    );
    const { tables } = new MemoryStore();
    for (const payment of createPayments(6, 1)) {
      const wallet = await cluster.createWallet(55, cluster.createClient({ token, timeoutMs: 60_000 }), {
        store: new MemoryStore(tables),
      });
      assert.equal((await wallet.pay(payment)).outcome, "applied");
    }
  });

  for (const [description, account, ranges] of [
    ["is split into parts", 56, splitWideRange({ first: 1n, last: windowSize - 1n })],
    ["follows an unused nonce", 57, [{ first: 2n, last: windowSize - 1n }]],
  ] as const) {
    test(`with few queried rows for a fence that ${description}`, async (context) => {
      const cancellations = ranges.map(({ first, last }) => ({
        nonce: first,
        operation: { kind: "cancel_nonces" as const, last_nonce: String(last) },
      }));
      await cluster.sendTransactions(account, [{ nonce: 0n, operation }, ...cancellations]);
      await cluster.waitForProducers();
      let rowCount = 0;
      const url = await startMockProducer(context, async ({ transactions, forward }) => {
        const response = await forward<{ results?: unknown[] }>(cluster.listUrls()[0]);
        if (transactions.length === 0) rowCount += response.results?.length ?? 0;
        return response;
      });
      const wallet = await cluster.createWallet(account, cluster.createClient({ urls: [url] }));
      await assert.rejects(wallet.pay({ ...request, reference: "other" }), { code: "possible_duplicate" });
      assert.ok(rowCount > ranges.length && rowCount < 100, `${rowCount} rows were queried`);
    });
  }

  test("with few requests for a history of 100 short cancellations", async (context) => {
    const rows = Array.from({ length: 100 }, (_, index) => 11n * BigInt(index)).flatMap((nonce) => [
      { nonce, operation },
      { nonce: nonce + 1n, operation: { kind: "cancel_nonces" as const, last_nonce: String(nonce + 10n) } },
    ]);
    await cluster.sendTransactions(58, rows);
    await cluster.waitForProducers();
    let queryCount = 0;
    const url = await startMockProducer(context, async ({ transactions, forward }) => {
      const response = await forward<{ results?: unknown[] }>(cluster.listUrls()[0]);
      if (transactions.length === 0 && response.results !== undefined) queryCount++;
      return response;
    });
    const wallet = await cluster.createWallet(58, cluster.createClient({ urls: [url] }));
    await assert.rejects(wallet.pay({ ...request, reference: "other" }), { code: "possible_duplicate" });
    assert.ok(queryCount > 0 && queryCount < 20, `${queryCount} queries were sent`);
  });

  /** Returns the rows that a new store queries for 100 transfers, each before a cancellation of `nonceCount` nonces. */
  async function countImportedRows(context: TestContext, account: number, nonceCount: bigint): Promise<number> {
    const rows = Array.from({ length: 100 }, (_, index) => (nonceCount + 1n) * BigInt(index)).flatMap((nonce) => [
      { nonce, operation },
      { nonce: nonce + 1n, operation: { kind: "cancel_nonces" as const, last_nonce: String(nonce + nonceCount) } },
    ]);
    await cluster.sendTransactions(account, rows);
    await cluster.waitForProducers();
    let rowCount = 0;
    const url = await startMockProducer(context, async ({ transactions, forward }) => {
      const response = await forward<{ results?: unknown[] }>(cluster.listUrls()[0]);
      if (transactions.length === 0) rowCount += response.results?.length ?? 0;
      return response;
    });
    const wallet = await cluster.createWallet(account, cluster.createClient({ urls: [url] }));
    await assert.rejects(wallet.pay({ ...request, reference: "other" }), { code: "possible_duplicate" });
    assert.ok(rowCount >= rows.length, `${rowCount} rows were queried`);
    return rowCount;
  }

  test("with few queried rows for 100 cancellations of 32 nonces", async (context) => {
    const rowCount = await countImportedRows(context, 48, 32n);
    assert.ok(rowCount < 1000, `${rowCount} rows were queried`);
  });

  test("with few queried rows for 100 cancellations of 10 nonces", async (context) => {
    const rowCount = await countImportedRows(context, 49, 10n);
    expectKnownFailure("the import queries each nonce of a short cancellation", () => {
      assert.ok(rowCount < 1000, `${rowCount} rows were queried`);
    });
  });

  test("with shared registry queries for 100 concurrent legs that its token cannot read", async (context) => {
    let queryCount = 0;
    const url = await startMockProducer(context, ({ path, forward }) => {
      if (path === "/v1/registry") queryCount++;
      return /^\/v1\/accounts\/5[23]\b/.test(path)
        ? { status: 403, code: "forbidden", detail: "the token does not cover the account", retryable: false }
        : forward(cluster.listUrls()[0]);
    });
    const wallet = await cluster.createWallet(51, cluster.createClient({ urls: [url] }));
    const signer = await readDevelopmentKey(cluster.walletSeedPath, 52);
    const exchange = {
      legs: [{ sender: 52, recipient: 53, amount: "0.99", currency: "USD" }],
      cosigners: [{ account: 52, signer }],
    };
    const results = await Promise.all(
      Array.from({ length: 100 }, (_, index) =>
        getResultCode(wallet.payAtomically({ ...exchange, idempotencyKey: `leg-${index}` })),
      ),
    );
    assert.deepEqual(results, Array(100).fill("applied"));
    assert.ok(queryCount > 0 && queryCount < 20, `${queryCount} queries were sent`);
  });

  test("at producers that have pruned its history: after a restart, and with a new store and firstNonce", async (context) => {
    const store = new MemoryStore();
    const { height } = await (await cluster.createWallet(60, undefined, { store })).pay(request);
    const startProducer = () =>
      startIncompleteProducer(context, cluster.listUrls()[0], "pruned", (receiptHeight) => receiptHeight <= height);
    const client = cluster.createClient({ urls: [await startProducer(), await startProducer()] });
    const sendPayment = async (idempotencyKey: string, options: object) =>
      (await cluster.createWallet(60, client, options)).pay({ ...request, idempotencyKey });
    await assert.rejects(client.getStatus({ sender: 60, nonce: 0n }), { code: "pruned" });
    await assert.rejects(sendPayment("b", { store: new MemoryStore() }), {
      code: "pruned",
      message: /from nonce 0 on.*add a running archive to urls$/,
    });
    assert.equal((await sendPayment("b", { store: new MemoryStore(), firstNonce: 1n })).outcome, "applied");
    assert.equal((await sendPayment("c", { store: new MemoryStore(store.tables) })).outcome, "applied");
  });
});

void describe("a chain above twice its nonce_leaf_budget", () => {
  const cluster = new Cluster();
  before(() => cluster.start("--set", "ingress.nonce_leaf_budget=16"));
  after(() => cluster.stop());

  test("a wallet with 64 leaves cancels its gaps", async () => {
    for (let page = 0n; page < 64n; page++) {
      const cancellation = { kind: "cancel_nonces" as const, last_nonce: String(512n * page + 511n) };
      await cluster.sendTransactions(10, [{ nonce: 512n * page + 1n, operation: cancellation }]);
    }
    const wallet = await cluster.createWallet(10);
    assert.deepEqual(listNonces(await wallet.payBatch([request])), [64n * 512n]);
    assert.ok((await wallet.getAccount()).nextNonce > 0n);
  });
});
