import assert from "node:assert/strict";
import { copyFileSync, mkdtempSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { encodeOperation } from "../../src/format/transaction.js";
import { FileStore, readDevelopmentKey, type Signer, type WalletOptions } from "../../src/index.js";
import { deriveKeyTag } from "../../src/wallet/intent.js";
import { createTransfer } from "../../src/wallet/requests.js";
import { windowSize } from "../../src/wallet/window-owner.js";
import { Cluster, createPayments } from "../support/cluster.js";
import { assertPaidTotal, createHookedSigner, listNonces } from "../support/wallets.js";

function findKeysWithEqualTag(): [string, string] {
  const keysByTag = new Map<number, string>();
  for (let index = 0; ; index++) {
    const key = `key-${index}`;
    const earlierKey = keysByTag.get(deriveKeyTag(key));
    if (earlierKey !== undefined) return [earlierKey, key];
    keysByTag.set(deriveKeyTag(key), key);
  }
}

// Each test has its own accounts.
void describe("several stores of one wallet", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  const createDirectory = () => mkdtempSync(join(cluster.rootDirectory, "store-"));
  const createStore = () => new FileStore(createDirectory());
  const createWallet = (account: number, options: Partial<WalletOptions> = {}) =>
    cluster.createWallet(account, undefined, { store: createStore(), ...options });
  const runTransfer = (account: number, ...options: string[]) =>
    cluster.runCommand("transfer", "--from", String(account), "--to", "1", "--amount", "0.01", ...options);

  /** Runs `action` after the wallet has reserved its nonces, and before it sends a transfer. */
  function createDelayedSigner(account: number, action: () => Promise<unknown>): Promise<Signer> {
    let completion: Promise<unknown> | undefined;
    return createHookedSigner(cluster, account, () => (completion ??= action()));
  }

  test("two new stores that race one batch in opposite order pay each key once", async () => {
    const payments = createPayments(3000, 1);
    const [first, second] = [await createWallet(10), await createWallet(10)];
    const [forward, reversed] = await Promise.all([first.payBatch(payments), second.payBatch([...payments].reverse())]);
    assert.deepEqual(listNonces(reversed).reverse(), listNonces(forward));
    await assertPaidTotal(first, 3000n);
  });

  test("transfers that are sent after another store has paid their keys do not execute", async () => {
    const payments = createPayments(20, 1);
    const other = await createWallet(20);
    const signer = await createDelayedSigner(20, () => other.payBatch(payments.slice(10)));
    const wallet = await createWallet(20, { signer });
    assert.deepEqual(listNonces(await wallet.payBatch(payments)), listNonces(await other.payBatch(payments)));
    await assertPaidTotal(wallet, 20n);
  });

  test("an interrupted store resumes after another has paid some of its keys", async () => {
    const payments = createPayments(20, 1);
    const store = createStore();
    const signer = await createHookedSigner(cluster, 30, (nonce) => nonce < 5n || assert.fail("crash"));
    await (await createWallet(30, { store, signer })).payBatch(payments);
    const otherNonces = listNonces(await (await createWallet(30)).payBatch(payments.slice(15)));
    const resumed = await createWallet(30, { store });
    assert.deepEqual(listNonces(await resumed.payBatch(payments.slice(15))), otherNonces);
    assert.deepEqual(listNonces(await resumed.payBatch(payments)).slice(0, 5), [0n, 1n, 2n, 3n, 4n]);
    await assertPaidTotal(resumed, 20n);
  });

  test("a copy of a store's directory fences the original", async () => {
    const [directory, copyDirectory] = [createDirectory(), createDirectory()];
    const store = new FileStore(directory);
    const earlier = { idempotencyKey: "earlier", recipient: 1, minorUnits: 1n, reference: "rent" };
    const { transaction } = await (await createWallet(40, { store })).pay(earlier);
    copyFileSync(join(directory, "data.mdb"), join(copyDirectory, "data.mdb"));
    const copy = await createWallet(40, { store: new FileStore(copyDirectory) });
    const payments = createPayments(20, 1);
    const signer = await createDelayedSigner(40, () => copy.payBatch(payments.slice(10)));
    const original = await createWallet(40, { store, signer });
    assert.deepEqual(listNonces(await original.payBatch(payments)), listNonces(await copy.payBatch(payments)));
    assert.deepEqual((await copy.pay(earlier)).transaction, transaction);
    await assertPaidTotal(copy, 21n);
  });

  test("two keys with one tag do not report one payment", async () => {
    const [key, otherKey] = findKeysWithEqualTag();
    const request = { idempotencyKey: key, recipient: 1, minorUnits: 1n, reference: "rent" };
    const other = await createWallet(50);
    const signer = await createDelayedSigner(50, () => other.pay({ ...request, idempotencyKey: otherKey }));
    const wallet = await createWallet(50, { signer });
    await assert.rejects(wallet.pay(request), { code: "possible_duplicate" });
    await wallet.pay({ ...request, allowDuplicate: true });
    await assertPaidTotal(wallet, 2n);
  });

  test("a reservation in a window that another store claims does not take that store's receipt", async () => {
    const [key, otherKey] = findKeysWithEqualTag();
    const request = { idempotencyKey: key, recipient: 1, minorUnits: 1n, reference: "rent" };
    await runTransfer(60, "--nonce", String(windowSize - 3n));
    const store = createStore();
    await (await createWallet(60, { store })).payBatch(createPayments(1, 1));
    const { publicKey } = await readDevelopmentKey(cluster.walletSeedPath, 60);
    const failing = await createWallet(60, { store, signer: { publicKey, sign: () => assert.fail("crash") } });
    await failing.payBatch([...createPayments(1, 1, "unsent"), request]);
    const [reservation] = await store.findReservations(`${cluster.createClient().chainId}/60`, [key]);
    const { transaction } = await (await createWallet(60)).pay({ ...request, idempotencyKey: otherKey });
    assert.deepEqual([reservation?.nonce, BigInt(transaction.nonce)], [windowSize, windowSize]);
    await assert.rejects((await createWallet(60, { store })).pay(request), { code: "possible_duplicate" });
  });

  test("workers of one store cross into the next window without a gap", async () => {
    const firstNonce = windowSize - 100n;
    await runTransfer(70, "--nonce", String(firstNonce - 1n));
    const store = createStore();
    const runWorker = async (keyPrefix: string) =>
      listNonces(await (await createWallet(70, { store })).payBatch(createPayments(80, 1, keyPrefix)));
    const nonces = (await Promise.all(["a", "b", "c"].map(runWorker))).flat();
    assert.deepEqual(new Set(nonces.map((nonce) => Number(nonce - firstNonce))), new Set(Array(240).keys()));
  });

  test("commands and explicit nonces outside fenced windows work between takeovers", async () => {
    const [first, second] = [await createWallet(80), await createWallet(80)];
    await first.payBatch(createPayments(1, 1));
    await runTransfer(80, "--nonce", "1800000000000");
    await first.payBatch(createPayments(2, 1));
    await runTransfer(80, "--nonce", "7");
    await second.payBatch(createPayments(3, 1));
    await runTransfer(80, "--nonce", "1000000");
    await runTransfer(80);
    const path = join(cluster.rootDirectory, "payout.csv");
    writeFileSync(path, "recipient,amount\n2,1.00\n");
    await cluster.runCommand("payout", path, "--from", "80");
    await first.payBatch(createPayments(4, 1));
    await assertPaidTotal(first, 108n);
  });

  test("a store of version 0.1.0 keeps its unsent nonces, unless another store has claimed them", async () => {
    const payments = createPayments(3, 1);
    const requests = payments.map((payment) => ({
      idempotencyKey: payment.idempotencyKey,
      operation: encodeOperation(createTransfer(payment, { code: "USD", decimalCount: 2 }).operation),
    }));
    const store = createStore();
    for (const account of [90, 91])
      await store.reserveNonces(`${cluster.createClient().chainId}/${account}`, requests, 0n);
    assert.deepEqual(listNonces(await (await createWallet(90, { store })).payBatch(payments)), [0n, 1n, 2n]);
    await (await createWallet(91)).payBatch(payments.slice(2));
    const wallet = await createWallet(91, { store });
    assert.equal(listNonces(await wallet.payBatch(payments))[2], 0n);
    await assertPaidTotal(wallet, 3n);
  });
});
