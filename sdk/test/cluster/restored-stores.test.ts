import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { createSigner, UnresolvedError, type WalletOptions } from "../../src/index.js";
import { deriveKeyTag, keyTagModulus } from "../../src/wallet/intent.js";
import { Cluster, createPayments, openingBalance } from "../support/cluster.js";
import {
  assertPaidTotal,
  createDefaultStore,
  createHookedSigner,
  createTransferOperation,
  listNonces,
  MemoryStore,
} from "../support/wallets.js";

const createRequest = (idempotencyKey: string, reference?: string) => ({
  idempotencyKey,
  recipient: 1,
  minorUnits: 1n,
  reference,
});

// Each test has its own accounts.
void describe("a key that is repeated with a copied, restored or new store", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  const createWallet = (account: number, store = new MemoryStore(), options: Partial<WalletOptions> = {}) =>
    cluster.createWallet(account, undefined, { store, ...options });

  /** Reserves a nonce for `request`, and never sends it. */
  async function abandonPayment(account: number, store: MemoryStore, request: ReturnType<typeof createRequest>) {
    const signer = await createHookedSigner(cluster, account, () => assert.fail("crash"));
    await assert.rejects((await createWallet(account, store, { signer })).pay(request), UnresolvedError);
  }

  test("a copy finds what the original paid in a gap after the copy's import", async () => {
    const store = new MemoryStore();
    const original = await createWallet(10, store);
    await original.pay(createRequest("first"));
    const copy = await createWallet(10, Object.assign(new MemoryStore(store.createBackup()), { instanceId: "copy" }));
    await abandonPayment(10, store, createRequest("gap"));
    await original.pay(createRequest("last"));
    await cluster.waitForProducers();
    assert.equal(await copy.getStatus("gap"), undefined);
    const { transaction } = await original.pay(createRequest("gap"));
    assert.deepEqual((await copy.pay(createRequest("gap"))).transaction, transaction);
    await assertPaidTotal(copy, 3n);
  });

  test("a snapshot with the original's instanceId fences the original's unsent payments", async () => {
    const store = new MemoryStore();
    await (await createWallet(20, store)).pay(createRequest("first"));
    const snapshot = await createWallet(20, new MemoryStore(store.createBackup()));
    const payments = createPayments(4, 1);
    let completion: Promise<unknown> | undefined;
    const signer = await createHookedSigner(cluster, 20, () => (completion ??= snapshot.payBatch(payments.slice(2))));
    await (await createWallet(20, store, { signer })).payBatch(payments);
    await assertPaidTotal(snapshot, 5n);
  });

  for (const [account, instanceId] of [
    [30, "primary"],
    [31, "restored"],
  ] as const) {
    test(`a running worker detects a restore after which instanceId is "${instanceId}"`, async () => {
      const store = new MemoryStore();
      const wallet = await createWallet(account, store);
      await wallet.pay(createRequest("first"));
      const backup = store.createBackup();
      await abandonPayment(account, store, createRequest("gap"));
      const { transaction } = await wallet.pay(createRequest("paid"));
      store.restoreBackup(backup);
      store.instanceId = instanceId;
      assert.deepEqual((await wallet.pay(createRequest("paid"))).transaction, transaction);
      assert.equal((await wallet.pay(createRequest("gap"))).transaction.nonce, "65536");
      await assertPaidTotal(wallet, 3n);
    });
  }

  test("an idle worker finds what another paid before a restore that it cannot detect", async () => {
    const store = new MemoryStore();
    const [busy, idle] = [await createWallet(35, store), await createWallet(35, new MemoryStore(store.tables))];
    await busy.pay(createRequest("first"));
    await idle.pay(createRequest("second"));
    const backup = store.createBackup();
    await abandonPayment(35, store, createRequest("gap"));
    const { transaction } = await busy.pay(createRequest("paid"));
    await cluster.waitForProducers();
    store.restoreBackup(backup);
    assert.deepEqual((await idle.pay(createRequest("paid"))).transaction, transaction);
  });

  for (const [account, instanceId] of [
    [36, "primary"],
    [37, undefined],
  ] as const) {
    test(`an idle worker fences a payment in flight after a restore that keeps instanceId ${instanceId}`, async () => {
      const { tables } = new MemoryStore();
      const createStore = () => Object.assign(createDefaultStore(tables), { instanceId });
      const store = createStore();
      const idle = await createWallet(account, createStore());
      await (await createWallet(account, store)).pay(createRequest("first"));
      await idle.pay(createRequest("second"));
      const backup = store.createBackup();
      await abandonPayment(account, store, createRequest("gap"));
      await abandonPayment(account, store, createRequest("delayed"));
      const [reservation] = await store.findReservations(`${cluster.createClient().chainId}/${account}`, ["delayed"]);
      store.restoreBackup(backup);
      const { operation } = (await idle.pay(createRequest("delayed"))).transaction;
      const rows = [{ nonce: reservation?.nonce ?? assert.fail(), operation }];
      assert.deepEqual(await cluster.sendTransactions(account, rows), ["conflict"]);
      await assertPaidTotal(idle, 3n);
    });
  }

  test("eight workers that take turns pay their own keys and common ones once", async () => {
    const { tables } = new MemoryStore();
    const workers = await Promise.all(Array.from({ length: 8 }, () => createWallet(38, createDefaultStore(tables))));
    await Promise.all(
      workers.map(async (worker, index) => {
        listNonces(await worker.payBatch([...createPayments(5, 1, `own-${index}`), ...createPayments(5, 1, "common")]));
        await worker.pay(createRequest(`last-${index}`));
      }),
    );
    await assertPaidTotal(workers[0] ?? assert.fail(), 8n * 6n + 5n);
  });

  test("28 workers that take turns claim fewer windows than they make payments", async () => {
    const { tables } = new MemoryStore();
    const workers = await Promise.all(Array.from({ length: 28 }, () => createWallet(39, createDefaultStore(tables))));
    await Promise.all(
      workers.map(async (worker, index) => {
        for (const request of createPayments(2, 1, `worker-${index}`)) await worker.pay(request);
      }),
    );
    const claimCount = [...tables.reservations.keys()].filter((key) => key.includes("/records claim/")).length;
    assert.ok(claimCount < 56, `${claimCount} claims for 56 payments`);
    await assertPaidTotal(workers[0] ?? assert.fail(), 56n);
  });

  test("a wallet pays from firstNonce on, where a second store finds the payment", async () => {
    await cluster.sendTransactions(40, [{ nonce: 0n, operation: createTransferOperation("old") }]);
    for (let count = 0; count < 2; count++) {
      const wallet = await createWallet(40, undefined, { firstNonce: 1000n });
      assert.equal((await wallet.pay(createRequest("a"))).transaction.nonce, "1000");
    }
  });

  test("a row of the payout command is a possible duplicate, for a running store and a new one", async () => {
    const running = await createWallet(50);
    await running.pay({ ...createRequest("first"), recipient: 2 });
    const path = join(cluster.rootDirectory, "payout.csv");
    writeFileSync(path, "recipient,amount,reference\n1,0.01,INV-7\n");
    await cluster.runCommand("payout", path, "--from", "50");
    await cluster.waitForProducers();
    for (const wallet of [running, await createWallet(50)]) {
      await assert.rejects(wallet.pay(createRequest("a", "INV-7")), { code: "possible_duplicate" });
    }
  });

  test("a transfer with an abandoned nonce of the store is a possible duplicate", async () => {
    const store = new MemoryStore();
    await abandonPayment(55, store, createRequest("gap"));
    await cluster.sendTransactions(55, [{ nonce: 0n, operation: createTransferOperation("INV-7") }]);
    await cluster.waitForProducers();
    await assert.rejects((await createWallet(55, store)).pay(createRequest("a", "INV-7")), {
      code: "possible_duplicate",
    });
  });

  test("a failed key does not execute once the wallet is funded", async () => {
    const request = { ...createRequest("a", "INV-7"), minorUnits: openingBalance + 1n };
    assert.equal((await (await createWallet(60)).pay(request)).outcome, "insufficient_funds");
    await (await createWallet(61)).pay({ ...createRequest("funding"), recipient: 60 });
    await assert.rejects((await createWallet(60)).pay(request), { code: "possible_duplicate" });
  });

  test("a repeated rotation does not reinstate a retired key, and a new one does", async () => {
    const store = new MemoryStore();
    const [retired, current] = [createSigner(randomBytes(32)), createSigner(randomBytes(32))];
    const request = { idempotencyKey: "first", newKey: retired.publicKey };
    await (await createWallet(70, store)).rotateKey(request);
    await (
      await createWallet(70, store, { signer: retired })
    ).rotateKey({ idempotencyKey: "second", newKey: current.publicKey });
    const other = await createWallet(70, undefined, { signer: current });
    await assert.rejects(other.rotateKey(request), { code: "possible_duplicate" });
    assert.equal(
      (await (await createWallet(70, new MemoryStore(store.tables))).rotateKey(request)).transaction.nonce,
      "0",
    );
    const restarted = await createWallet(70, new MemoryStore(store.tables), { signer: current });
    await restarted.rotateKey({ ...request, idempotencyKey: "third" });
    assert.equal((await restarted.getAccount()).publicKey, Buffer.from(retired.publicKey).toString("hex"));
  });

  test("another program's equal transfer with the reserved nonce and the key's tag is not the key's receipt", async () => {
    const store = new MemoryStore();
    const request = createRequest("a", "rent");
    await abandonPayment(80, store, request);
    const expiryHeight = 100 * keyTagModulus + deriveKeyTag("a");
    await cluster.sendTransactions(80, [{ nonce: 0n, operation: createTransferOperation("rent"), expiryHeight }]);
    const wallet = await createWallet(80, store);
    await assert.rejects(wallet.pay(request), { code: "possible_duplicate" });
    await wallet.pay({ ...request, allowDuplicate: true });
    await assertPaidTotal(wallet, 2n);
  });

  test("keys that differ in an unpaired surrogate never share a receipt", async () => {
    const requests = ["a\ud800", "a\ud801"].map((key) => createRequest(key));
    assert.deepEqual(listNonces(await (await createWallet(90)).payBatch(requests)), [0n, 1n]);
    const wallet = await createWallet(90);
    for (const key of ["a\ud800", "a\ud802", "a\ufffd"]) {
      await assert.rejects(wallet.pay(createRequest(key)), { code: "possible_duplicate" });
    }
  });

  test("a request object that the caller reuses is read at the call", async () => {
    const wallet = await createWallet(100);
    const request = createRequest("");
    const leg = { sender: 100, recipient: 1, amount: "" };
    const exchange = { idempotencyKey: "", legs: [leg] };
    const calls = [1, 2].flatMap((index) => [
      wallet.pay(Object.assign(request, { idempotencyKey: `single-${index}`, minorUnits: BigInt(index) })),
      wallet.payBatch([Object.assign(request, { idempotencyKey: `row-${index}`, minorUnits: BigInt(10 * index) })]),
      wallet.payAtomically(
        Object.assign(exchange, {
          idempotencyKey: `exchange-${index}`,
          legs: [Object.assign(leg, { amount: String(index) })],
        }),
      ),
    ]);
    await Promise.all(calls);
    await assertPaidTotal(wallet, 333n);
  });

  test("processes that keep starting on one store make equal payments, and none loses a nonce", async () => {
    const { tables } = new MemoryStore();
    const signedNonces = new Set<bigint>();
    const signer = await createHookedSigner(cluster, 110, (nonce) => signedNonces.add(nonce));
    const runProcesses = async (keyPrefix: string) => {
      for (const request of createPayments(4, 1, keyPrefix)) {
        await (await createWallet(110, new MemoryStore(tables), { signer })).pay({ ...request, reference: "rent" });
      }
    };
    await Promise.all(["a", "b", "c", "d", "e"].map(runProcesses));
    assert.equal(signedNonces.size, 20);
    await assertPaidTotal(await createWallet(110, new MemoryStore(tables)), 20n);
  });
});
