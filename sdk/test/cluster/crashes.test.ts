import assert from "node:assert/strict";
import { mkdtempSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { FileStore, readDevelopmentKey, type Signer } from "../../src/index.js";
import { Cluster, createPayments, openingBalance, waitUntil } from "../support/cluster.js";
import { WorkerGroup } from "../support/workers.js";

void describe("crashes", () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  const rangeSize = 2048n;
  const rangeCount = 65_536 / 4;

  /** Cancels ranges that each leave a gap and take 4 leaves, so that the last one fills the tree. */
  async function fillNonceTree(sender: number): Promise<void> {
    const rows = Array.from({ length: rangeCount }, (_, index) => ({
      nonce: BigInt(index) * rangeSize + 1n,
      operation: { kind: "cancel_nonces" as const, last_nonce: String(BigInt(index + 1) * rangeSize - 2n) },
    }));
    while (rows.length > 0)
      assert.ok(!(await cluster.sendTransactions(sender, rows.splice(0, 4096))).includes("conflict"));
  }

  test("workers pay each key once while they and the producers are killed", async () => {
    const paymentCount = 1200;
    const workerArguments = [
      cluster.directory,
      cluster.storeDirectory,
      "1",
      "2",
      String(paymentCount),
      ...cluster.listUrls(),
    ];
    const workers = new WorkerGroup("payment-worker.js", workerArguments);
    const killProducers = async () => {
      for (const paidCount of [100, 600]) {
        await waitUntil(() => workers.nonces.size >= paidCount);
        const { leader } = await cluster.runCommand("cluster", "status");
        const producers = cluster.listNodes("producer").filter(({ name }) => paidCount === 600 || name === leader);
        for (const { pid } of producers) process.kill(pid, "SIGKILL");
        await Promise.all(producers.map(({ name }) => cluster.runCommand("cluster", "restart", name)));
      }
    };
    await Promise.all([workers.runKilledWorkers(3, [1, 150]), killProducers()]);
    assert.equal(new Set(workers.nonces.values()).size, paymentCount);
    const client = cluster.createClient();
    await waitUntil(async () => (await client.getAccount(1)).nextNonce >= paymentCount);
    assert.equal((await client.getAccount(2)).balanceMinorUnits, openingBalance + BigInt(paymentCount));
  });

  test("a new store waits for the pending payments of a lost one", async () => {
    const createWallet = (timeoutMs?: number, options: { signer?: Signer } = {}) =>
      cluster.createWallet(20, cluster.createClient(timeoutMs === undefined ? {} : { timeoutMs }), {
        store: new FileStore(mkdtempSync(join(cluster.rootDirectory, "store-"))),
        ...options,
      });
    const signalProvers = (signal: string) => {
      for (const { pid } of cluster.listNodes("prover")) process.kill(pid, signal);
    };
    const payments = createPayments(2, 21);
    const isPending = async (url: string) =>
      (await cluster.createClient({ urls: [url] }).getStatus({ sender: 20, nonce: 0n })).status === "pending";
    const key = await readDevelopmentKey(cluster.walletSeedPath, 20);
    // The provers stop after the store's claim is final, and before its transfer is sent.
    let areProversStopped = false;
    const sign: Signer["sign"] = (message, transaction) => {
      if (transaction.operation.kind === "transfer" && !areProversStopped) {
        areProversStopped = true;
        signalProvers("SIGSTOP");
      }
      return key.sign(message, transaction);
    };
    const firstRun = (await createWallet(undefined, { signer: { publicKey: key.publicKey, sign } })).payBatch(
      payments.slice(0, 1),
    );
    try {
      await waitUntil(async () => (await Promise.all(cluster.listUrls().map(isPending))).every(Boolean));
      await (await createWallet(2000)).payBatch([...payments].reverse()).catch(() => undefined);
    } finally {
      signalProvers("SIGCONT");
    }
    await firstRun;
    const wallet = await createWallet();
    await wallet.payBatch([...payments, ...createPayments(1, 21, "later")]);
    assert.equal((await wallet.getAccount()).balanceMinorUnits, openingBalance - 3n);
  });

  test("more gaps than an account can hold are cancelled, and their payments can still be made once", async () => {
    const key = await readDevelopmentKey(cluster.walletSeedPath, 10);
    const signer: Signer = {
      publicKey: key.publicKey,
      sign(message, transaction) {
        // Like a worker that dies between storing a nonce and sending it.
        if (transaction.operation.kind === "transfer" && transaction.operation.recipient === 12)
          throw new Error("crash");
        return key.sign(message, transaction);
      },
    };
    await fillNonceTree(10);
    const payments = createPayments(2200, 11).map((payment, index) => ({ ...payment, recipient: 12 - (index % 2) }));
    const client = cluster.createClient();
    // A new store makes one request for each cancellation from firstNonce on.
    const firstNonce = BigInt(rangeCount - 64) * rangeSize;
    const results = await (await cluster.createWallet(10, client, { signer, firstNonce })).payBatch(payments);
    assert.deepEqual(
      results.map(({ status }) => status),
      payments.map(({ recipient }) => (recipient === 11 ? "final" : "unresolved")),
    );
    assert.ok((await client.getAccount(10)).nextNonce >= rangeSize - 1n);
    assert.equal((await client.getAccount(12)).balanceMinorUnits, openingBalance);

    const retried = await (await cluster.createWallet(10, client)).payBatch(payments);
    assert.ok(retried.every((row) => row.status === "final" && row.outcome === "applied"));
    for (const recipient of [11, 12])
      assert.equal((await client.getAccount(recipient)).balanceMinorUnits, openingBalance + 1100n);
  });
});
