import assert from "node:assert/strict";
import { mkdtempSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test, type TestContext } from "node:test";

import { open } from "lmdb";

import { FileStore, type LedgerError, type UnsignedTransaction } from "../../src/index.js";
import { Cluster, packageDirectory } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import { startIncompleteProducer, startMockProducer } from "../support/mock-producer.js";
import {
  chainIdPlaceholder,
  createFixtureRequests,
  fixtureAccount,
  type StoreFixture,
} from "../support/store-fixture.js";
import { assertPaidTotal, createTransferOperation, listNonces } from "../support/wallets.js";

// Each test has its own accounts.
void describe("a store of an older version", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  /** Replays the fixture's final transactions as `account`. The store lacks the keys that match `omittedKeys`. */
  async function loadFixture(version: string, account: number, omittedKeys?: RegExp) {
    const fixturePath = join(packageDirectory, `test/fixtures/store-${version}.json`);
    const fixture = JSON.parse(readFileSync(fixturePath, "utf8")) as StoreFixture;
    const path = mkdtempSync(join(cluster.rootDirectory, "store-"));
    const database = open<string, string>({ path, encoding: "string" });
    const walletId = `${cluster.createClient().chainId}/${account}`;
    for (const [key, value] of Object.entries(fixture.entries)) {
      if (!omittedKeys?.test(key))
        database.putSync(key.replace(`${chainIdPlaceholder}/${fixtureAccount}`, walletId), value);
    }
    await database.close();
    const sendTransactions = async (transactions: UnsignedTransaction[]) => {
      const rows = transactions.map(({ nonce, operation, expiry_height }) => ({
        nonce: BigInt(nonce),
        operation,
        expiryHeight: BigInt(expiry_height),
      }));
      await cluster.sendTransactions(account, rows);
      await cluster.waitForProducers();
    };
    await sendTransactions(fixture.finalTransactions);
    const store = new FileStore(path);
    const wallet = await cluster.createWallet(account, undefined, { store });
    return { wallet, store, deliverTransactions: () => sendTransactions(fixture.delayedTransactions) };
  }

  async function startPrunedProducer(context: TestContext) {
    const prunedHeight = (await cluster.createClient().getAccount(0)).height;
    return startIncompleteProducer(context, cluster.listUrls()[0], "pruned", (height) => height <= prunedHeight);
  }

  for (const [version, firstAccount] of [
    ["0.1.0", 10],
    ["0.2.0", 20],
  ] as const) {
    for (const isDeliveredFirst of [true, false]) {
      const order = isDeliveredFirst ? "before" : "after";
      test(`${version}: each key is paid once, with delayed transactions that arrive ${order} the retry`, async () => {
        const { wallet, deliverTransactions } = await loadFixture(version, firstAccount + Number(isDeliveredFirst));
        if (isDeliveredFirst) await deliverTransactions();
        const requests = (["paid", "failed", "last", "delayed", "unsent"] as const).flatMap(createFixtureRequests);
        const nonces = listNonces(await wallet.payBatch(requests));
        assert.deepEqual(nonces.slice(0, 6), [0n, 1n, 2n, 3n, 8n, 9n]);
        await deliverTransactions();
        assert.deepEqual(listNonces(await wallet.payBatch(requests)), nonces);
        assert.equal((await wallet.getStatus("paid-custom"))?.status, "final");
        await wallet.pay({ idempotencyKey: "next-month", recipient: 1, minorUnits: 1n, reference: "paid" });
        await assertPaidTotal(wallet, 9n);
      });
    }
  }

  test("0.2.0: a copy whose import passed a gap finds what the original paid in it", async () => {
    const { wallet, deliverTransactions } = await loadFixture("0.2.0", 30, /delayed/);
    await deliverTransactions();
    const rows = await wallet.payBatch(createFixtureRequests("delayed"));
    assert.deepEqual(
      rows.map((row) => (row.status === "final" ? row.transaction.nonce : row.error.code)),
      ["6", "possible_duplicate"],
    );
  });

  const delayedRequest = createFixtureRequests("delayed")[0] ?? assert.fail();

  for (const [description, account, isGapPruned] of [
    ["a payment whose nonce is below pruned ones", 31, false],
    ["a pruned payment in a gap that its import passed", 32, true],
  ] as const) {
    test(`0.2.0: a copy does not repeat ${description}, and finds it at an archive`, async (context) => {
      const { store, deliverTransactions } = await loadFixture("0.2.0", account, /delayed/);
      await cluster.sendTransactions(account, [{ nonce: 2n ** 63n, operation: createTransferOperation("payout") }]);
      await (isGapPruned ? deliverTransactions() : cluster.waitForProducers());
      const prunedUrl = await startPrunedProducer(context);
      await deliverTransactions();
      const sendPayment = async (urls: string[]) =>
        (await cluster.createWallet(account, cluster.createClient({ urls }), { store })).pay(delayedRequest);
      await assert.rejects(sendPayment([prunedUrl]), { name: "UnresolvedError", code: "pruned", message: /archive/ });
      assert.equal((await sendPayment([prunedUrl, cluster.listUrls()[0]])).transaction.nonce, "6");
    });
  }

  const newRequest = { idempotencyKey: "new", recipient: 2, minorUnits: 7n };

  test("0.2.0: pays while a producer is down, if an archive has its pruned history", async (context) => {
    const { store } = await loadFixture("0.2.0", 36);
    await cluster.sendTransactions(36, [{ nonce: 2n ** 63n, operation: createTransferOperation("payout") }]);
    await cluster.waitForProducers();
    const urls = [await startPrunedProducer(context), await startMockProducer(context, () => assert.fail("down"))];
    const wallet = await cluster.createWallet(36, cluster.createClient({ urls, timeoutMs: 5000 }), { store });
    assert.equal((await wallet.payBatch([newRequest]))[0]?.status, "unresolved");
    const client = cluster.createClient({ urls: [...urls, cluster.listUrls()[0]] });
    assert.equal((await (await cluster.createWallet(36, client, { store })).pay(newRequest)).outcome, "applied");
  });

  const cancellation = { kind: "cancel_nonces" as const, last_nonce: String(2n ** 63n + 99n) };

  for (const [description, account, operation, request, isProducerDown] of [
    [
      "a copy finds a payment whose nonce is below pruned ones",
      60,
      createTransferOperation("payout"),
      delayedRequest,
      false,
    ],
    ["pays after a pruned payout while a producer is down", 61, createTransferOperation("payout"), newRequest, true],
    ["pays after a pruned cancellation", 62, cancellation, newRequest, false],
  ] as const) {
    test(`0.2.0, without an archive: ${description}`, async (context) => {
      const isCopy = request === delayedRequest;
      const { store, deliverTransactions } = await loadFixture("0.2.0", account, isCopy ? /delayed/ : undefined);
      await cluster.sendTransactions(account, [{ nonce: 2n ** 63n, operation }]);
      await cluster.waitForProducers();
      const urls = [await startPrunedProducer(context)];
      if (isProducerDown) urls.push(await startMockProducer(context, () => assert.fail("down")));
      if (isCopy) await deliverTransactions();
      const client = cluster.createClient({ urls, ...(isProducerDown && { timeoutMs: 5000 }) });
      const [row] = await (await cluster.createWallet(account, client, { store })).payBatch([request]);
      if (row?.status === "unresolved")
        assert.match(row.error.code, isProducerDown ? /^(store_outdated|timeout)$/ : /^pruned$/);
      if (row?.status === "final") assert.equal(isCopy ? row.transaction.nonce : row.outcome, isCopy ? "6" : "applied");
      expectKnownFailure("an upgraded store pays nothing until it has read each receipt of its wallet", () => {
        assert.equal(row?.status, "final");
      });
      client.close();
    });
  }

  test("0.2.0: does not query each nonce of a pruned cancellation", async (context) => {
    const { store } = await loadFixture("0.2.0", 37);
    const [nonce, nonceCount] = [2n ** 63n, 100];
    const operation = { kind: "cancel_nonces" as const, last_nonce: String(nonce + BigInt(nonceCount - 1)) };
    await cluster.sendTransactions(37, [{ nonce, operation }]);
    await cluster.waitForProducers();
    const prunedUrl = await startPrunedProducer(context);
    let queryCount = 0;
    const url = await startMockProducer(context, ({ path, forward }) => {
      if (path === "/v1/transactions/status") queryCount++;
      return forward(prunedUrl);
    });
    const sendPayment = async (urls: string[]) =>
      (await cluster.createWallet(37, cluster.createClient({ urls }), { store })).pay(newRequest);
    await assert.rejects(sendPayment([url]), { code: "pruned" });
    assert.equal((await sendPayment([url, cluster.listUrls()[0]])).outcome, "applied");
    assert.ok(queryCount < nonceCount, `the producer got ${queryCount} queries`);
  });

  for (const [version, account] of [
    ["0.1.0", 33],
    ["0.2.0", 34],
  ] as const) {
    test(`${version}: another program's transfer below the store's next nonce is a possible duplicate`, async () => {
      const { wallet } = await loadFixture(version, account, /paid-custom/);
      await cluster.sendTransactions(account, [{ nonce: 5n, operation: createTransferOperation("in-gap") }]);
      await cluster.waitForProducers();
      for (const reference of ["paid", "in-gap"]) {
        await assert.rejects(wallet.pay({ idempotencyKey: reference, recipient: 1, minorUnits: 1n, reference }), {
          code: "possible_duplicate",
        });
      }
    });
  }

  test("0.2.0: its workers find a claim for each window in which this version pays", async () => {
    const client = cluster.createClient();
    await (await cluster.createWallet(35, client)).pay(delayedRequest);
    const [claim] = await cluster.store.findReservations(`${client.chainId}/35/claims`, ["1"]);
    // Version 0.2.0 accepts a receipt of window 0 as its key's only if the high 64 bits of this record are not 0.
    assert.equal(claim?.operation, "00000000000000010000000000000000");
  });

  test("FileStore lists each reservation of one wallet once, across pages", async () => {
    const requests = Array.from({ length: 5000 }, (_, index) => ({ idempotencyKey: `ü"\0${index}`, operation: "00" }));
    for (const walletId of ["list/1", "list/1/records", "list/10"])
      await cluster.store.reserveNonces(walletId, requests, 0n);
    const nonces: number[] = [];
    for await (const page of cluster.store.listReservations("list/1"))
      nonces.push(...page.map(({ nonce }) => Number(nonce)));
    assert.deepEqual(
      nonces.sort((left, right) => left - right),
      [...requests.keys()],
    );
  });

  const unsentRequest = createFixtureRequests("unsent")[1] ?? assert.fail();

  test("0.1.0: the transfer command's equal payment with a reserved nonce is not the key's receipt", async () => {
    const { wallet } = await loadFixture("0.1.0", 40);
    await cluster.runCommand("transfer", "--from=40", "--to=1", "--amount=0.01", "--reference=unsent", "--nonce=5");
    await assert.rejects(wallet.pay(unsentRequest), { code: "possible_duplicate" });
  });

  test("0.1.0: allowDuplicate does not repeat a payment by a randomized signer after a change of signer", async () => {
    const { wallet } = await loadFixture("0.1.0", 45);
    // The command's signatures are randomized, so it stands for the store's earlier signer.
    await cluster.runCommand("transfer", "--from=45", "--to=1", "--amount=0.01", "--reference=unsent", "--nonce=5");
    await cluster.waitForProducers();
    const request = { ...unsentRequest, allowDuplicate: true };
    await assert.rejects(wallet.pay(request), { code: "possible_duplicate", message: /use a new key/ });
    await assert.rejects(wallet.getStatus(request.idempotencyKey), { code: "possible_duplicate" });
    await assertPaidTotal(wallet, 5n);
    await wallet.pay({ ...request, idempotencyKey: "second" });
    await assertPaidTotal(wallet, 6n);
  });

  test("0.1.0: a deterministic signer's equal payment with a reserved nonce is not the key's receipt", async () => {
    const { wallet } = await loadFixture("0.1.0", 50);
    await cluster.sendTransactions(50, [{ nonce: 5n, operation: createTransferOperation("unsent") }]);
    await assert.rejects(wallet.pay(unsentRequest), { code: "possible_duplicate" });
  });

  test("0.1.0: nor is it with an expiry height that the SDK could have chosen", async () => {
    const { wallet } = await loadFixture("0.1.0", 51);
    await cluster.sendTransactions(51, [
      { nonce: 5n, operation: createTransferOperation("unsent"), expiryHeight: 12_002 },
    ]);
    const result = await wallet.pay(unsentRequest).then(
      ({ outcome }) => outcome,
      (error: unknown) => (error as LedgerError).code,
    );
    expectKnownFailure("version 0.1.0 did not store what it signed", () => {
      assert.equal(result, "possible_duplicate");
    });
  });
});
