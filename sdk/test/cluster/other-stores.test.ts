import assert from "node:assert/strict";
import { mkdtempSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import {
  encodeReference,
  FileStore,
  type PaymentStore,
  readDevelopmentKey,
  type WalletOptions,
} from "../../src/index.js";
import { Cluster, createPayments, openingBalance, waitUntil } from "../support/cluster.js";
import { assertPaidTotal } from "../support/wallets.js";

// Each test has its own accounts.
void describe("a wallet that has paid without its store", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  const createStore = () => new FileStore(mkdtempSync(join(cluster.rootDirectory, "store-")));
  const createWallet = (account: number, options: Partial<WalletOptions> = {}) =>
    cluster.createWallet(account, undefined, { store: createStore(), ...options });

  /** Has the contract of version 0.1.0. */
  function createCustomStore(): PaymentStore {
    const store = createStore();
    return {
      reserveNonces: async (walletId, requests, nonceMin) =>
        requests.length === 0 ? [] : store.reserveNonces(walletId, requests, nonceMin),
      findReservations: (walletId, keys) => store.findReservations(walletId, keys),
    };
  }

  test("a key that another store has paid is refused with a reference or another operation", async () => {
    const payment = { idempotencyKey: "invoice", recipient: 1, minorUnits: 1n };
    const { transaction } = await (await cluster.createWallet(900)).pay(payment);
    const wallet = await createWallet(900);
    const conflict = { code: "idempotency_conflict" };
    await cluster.waitForProducers();
    for (const allowDuplicate of [false, true])
      await assert.rejects(wallet.pay({ ...payment, reference: "INV-1", allowDuplicate }), conflict);
    await assert.rejects(
      wallet.rotateKey({ idempotencyKey: "invoice", newKey: Buffer.from(transaction.public_key, "hex") }),
      conflict,
    );
    assert.deepEqual((await wallet.pay(payment)).transaction, transaction);
    await assertPaidTotal(wallet, 1n);
  });

  test("a new store returns the original outcomes, in any order and over several pages", async () => {
    const payments = [...createPayments(2500, 11), { idempotencyKey: "failed", recipient: 11, minorUnits: 2n ** 60n }];
    const originals = await (await createWallet(10)).payBatch(payments);
    const wallet = await createWallet(10);
    const repeats = await wallet.payBatch([...payments, ...createPayments(3000, 11, "new")].reverse());
    const summarize = (rows: typeof repeats) =>
      rows.map((row) => row.status === "final" && [row.outcome, row.transaction]);
    assert.deepEqual(summarize(repeats.slice(3000).reverse()), summarize(originals));
    assert.equal((await wallet.getAccount()).balanceMinorUnits, openingBalance - 5500n);
    const changed = { idempotencyKey: "payment-7", recipient: 11, minorUnits: 2n };
    await assert.rejects(wallet.pay(changed), { code: "idempotency_conflict" });
    assert.equal((await (await createWallet(10)).getStatus("payment-7"))?.status, "final");
  });

  test("a new store finds payments among more gaps than one account proof shows", async () => {
    const key = await readDevelopmentKey(cluster.walletSeedPath, 70);
    const sign: typeof key.sign = (message, transaction) =>
      transaction.operation.kind === "transfer" && Number(transaction.nonce) % 2 === 0
        ? assert.fail("crash")
        : key.sign(message, transaction);
    const payments = createPayments(3400, 71);
    const store = createStore();
    await (await createWallet(70, { store, signer: { publicKey: key.publicKey, sign } })).payBatch(payments);
    const wallet = await createWallet(70);
    await waitUntil(async () => (await wallet.getAccount()).balanceMinorUnits === openingBalance - 1700n);
    assert.ok((await wallet.getAccount()).omittedNonces.length > 0);
    const results = await wallet.payBatch(payments.slice(-10));
    assert.ok(results.every(({ status }) => status === "final"));
    assert.equal((await wallet.getAccount()).balanceMinorUnits, openingBalance - 1705n);
    const repeats = await (await createWallet(70, { store })).payBatch(payments.slice(-10));
    const listNonces = (rows: typeof results) => rows.map((row) => row.status === "final" && row.transaction.nonce);
    assert.deepEqual(listNonces(repeats), listNonces(results));
  });

  test("two running workers with separate stores do not repeat each other's finished keys", async () => {
    const wallets = [await createWallet(20), await createWallet(20)];
    for (const [index, wallet] of [...wallets, ...wallets, ...wallets].entries()) {
      const paymentCount = (index + 1) ** 2;
      await wallet.payBatch(createPayments(paymentCount, 21).reverse());
      assert.equal((await wallet.getAccount()).balanceMinorUnits, openingBalance - BigInt(paymentCount));
    }
  });

  test("a running worker finds a payment above a nonce that another store reserved and never sent", async () => {
    const wallet = await createWallet(80);
    await wallet.payBatch(createPayments(1, 81, "first"));
    const key = await readDevelopmentKey(cluster.walletSeedPath, 80);
    const sign: typeof key.sign = (message, transaction) =>
      transaction.nonce === "65536" ? assert.fail("crash") : key.sign(message, transaction);
    const payments = createPayments(2, 81);
    await (await createWallet(80, { signer: { publicKey: key.publicKey, sign } })).payBatch(payments);
    await waitUntil(async () => (await wallet.getAccount()).balanceMinorUnits === openingBalance - 2n);
    await wallet.payBatch(payments.slice(1));
    assert.equal((await wallet.getAccount()).balanceMinorUnits, openingBalance - 2n);
  });

  test("custom stores without getNextNonce do not repeat each other's keys", async () => {
    const createCustomWallet = () => createWallet(90, { store: createCustomStore() });
    const wallets = [await createCustomWallet(), await createCustomWallet()];
    for (const [index, wallet] of [...wallets, ...wallets, await createCustomWallet()].entries()) {
      const paymentCount = (index + 1) ** 2;
      await wallet.payBatch(createPayments(paymentCount, 91).reverse());
      assert.equal((await wallet.getAccount()).balanceMinorUnits, openingBalance - BigInt(paymentCount));
    }
  });

  test("workers that share a store without getNextNonce make equal payments with consecutive nonces", async () => {
    const store = createCustomStore();
    const runWorker = async (keyPrefix: string) => {
      const wallet = await createWallet(100, { store });
      const nonces: number[] = [];
      for (const request of createPayments(4, 101, keyPrefix)) {
        nonces.push(Number((await wallet.pay({ ...request, reference: "rent" })).transaction.nonce));
      }
      return nonces;
    };
    const nonces = (await Promise.all(["a", "b", "c"].map(runWorker))).flat();
    assert.deepEqual(new Set(nonces), new Set(Array(12).keys()));
  });

  test("an equal payment with the caller's reference is refused until the caller allows it", async () => {
    const request = { idempotencyKey: "january", recipient: 31, minorUnits: 1n, reference: "rent", currency: "USD" };
    const firstWallet = await createWallet(30);
    const original = await firstWallet.pay(request);
    await firstWallet.pay({ ...request, idempotencyKey: "february" });
    const wallet = await createWallet(30);
    await assert.rejects(wallet.pay(request), { name: "LedgerError", code: "possible_duplicate" });
    for (const allowDuplicate of [true, true, false]) {
      assert.equal(
        (await wallet.pay({ ...request, idempotencyKey: "march", allowDuplicate })).transaction.nonce,
        "65536",
      );
    }
    assert.deepEqual((await firstWallet.pay(request)).transaction, original.transaction);
    const laterWallet = await createWallet(30, { firstNonce: 65_537n });
    assert.equal((await laterWallet.pay({ ...request, idempotencyKey: "april" })).transaction.nonce, "131072");
  });

  test("of concurrent equal payments with one nonce, only the one that moved money reports success", async () => {
    const key = await readDevelopmentKey(cluster.walletSeedPath, 40);
    const workerCount = 8;
    let signatureCount = 0;
    const sign: typeof key.sign = async (message, transaction) => {
      signatureCount++;
      await waitUntil(() => signatureCount >= workerCount);
      return key.sign(message, transaction);
    };
    const results = await Promise.all(
      createPayments(workerCount, 41).map(async (request) => {
        const wallet = await createWallet(40, { signer: { publicKey: key.publicKey, sign } });
        return wallet.pay({ ...request, reference: "R" }).then(
          ({ outcome }) => outcome,
          (error: unknown) => (error as { code: string }).code,
        );
      }),
    );
    assert.deepEqual(results.sort(), ["applied", ...Array<string>(workerCount - 1).fill("possible_duplicate")]);
  });

  test("references have the same bytes as those of the payout command", async () => {
    const references = ["INV 7", "Überweisung für Januar 2027", "123e4567-e89b-12d3-a456-426614174000"];
    const path = join(cluster.rootDirectory, "payout.csv");
    writeFileSync(path, ["recipient,amount,reference", ...references.map((text) => `61,1.00,${text}`), ""].join("\n"));
    await cluster.runCommand("payout", path, "--from", "60");
    const found: unknown[] = [];
    for await (const { operation } of cluster.createClient().streamOutcomes({ account: 61 })) {
      if (found.push(operation.kind === "transfer" && operation.reference) === references.length) break;
    }
    assert.deepEqual(found.sort(), references.map(encodeReference).sort());
  });
});
