import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { Cluster, createPayments, openingBalance, waitUntil } from "../support/cluster.js";
import {
  assertPaidTotal,
  createHookedSigner,
  getResultCode,
  listPositions,
  listRowCodes,
  readStream,
} from "../support/wallets.js";
import { WorkerGroup } from "../support/workers.js";

const payment = { recipient: 1, minorUnits: 1n };

void describe("crashes and stalls", () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  async function waitUntilPending(sender: number, idempotencyKey: string) {
    for (const url of cluster.listUrls()) {
      const client = cluster.createClient({ urls: [url] });
      await waitUntil(async () => (await client.getStatus({ sender, idempotencyKey })).status === "pending");
    }
  }

  async function runDuringStall<Result>(action: () => Promise<Result>): Promise<Result> {
    cluster.signalNodes("prover", "SIGSTOP");
    try {
      return await action();
    } finally {
      cluster.signalNodes("prover", "SIGCONT");
    }
  }

  test("workers pay each key once while they and the producers are killed", async () => {
    const paymentCount = 1200;
    const workers = new WorkerGroup("payment-worker.js", [
      cluster.directory,
      "1",
      "2",
      String(paymentCount),
      ...cluster.listUrls(),
    ]);
    const killProducers = async () => {
      for (const paidCount of [100, 600]) {
        await waitUntil(() => workers.positions.size >= paidCount);
        const { leader } = await cluster.runCommand("cluster", "status");
        const producers = cluster.listNodes("producer").filter(({ name }) => paidCount === 600 || name === leader);
        for (const { pid } of producers) process.kill(pid, "SIGKILL");
        await Promise.all(producers.map(({ name }) => cluster.runCommand("cluster", "restart", name)));
      }
    };
    await Promise.all([workers.runKilledWorkers(3, [1, 150]), killProducers()]);
    assert.equal(new Set(workers.positions.values()).size, paymentCount);
    const client = cluster.createClient();
    assert.equal((await readStream(client, { account: 1 })).length, paymentCount);
    assert.equal((await client.getAccount(2)).balanceMinorUnits, openingBalance + BigInt(paymentCount));
  });

  test("a new worker does not repeat the pending payment of another", async () => {
    await cluster.waitForProducers();
    const payments = createPayments(2, 21);
    const runs = await runDuringStall(async () => {
      const firstRun = (await cluster.createWallet(20)).payBatch(payments.slice(0, 1));
      await waitUntilPending(20, "payment-0");
      const secondRun = (await cluster.createWallet(20)).payBatch(payments);
      await waitUntilPending(20, "payment-1");
      return [firstRun, secondRun] as const;
    });
    const [firstRows, secondRows] = await Promise.all(runs);
    assert.equal(listPositions(firstRows)[0], listPositions(secondRows)[0]);
    await assertPaidTotal(await cluster.createWallet(20), 2n);
  });

  test("a final key returns its outcome, and new keys are sent, while finality stalls", async () => {
    const wallet = await cluster.createWallet(30);
    const invoice = { ...payment, idempotencyKey: "invoice", reference: "INV-7" };
    await wallet.pay(invoice);
    const results = await runDuringStall(async () => {
      const requests = [
        { ...invoice, idempotencyKey: "new" },
        { ...payment, idempotencyKey: "default-reference" },
      ];
      const pendingResults = requests.map((request) => getResultCode(wallet.pay(request)));
      for (const { idempotencyKey } of requests) await waitUntilPending(30, idempotencyKey);
      assert.equal((await wallet.pay(invoice)).outcome, "applied");
      return pendingResults;
    });
    assert.deepEqual(await Promise.all(results), ["applied", "applied"]);
    await assertPaidTotal(wallet, 3n);
  });

  test("a failed key is not reported while its retry is pending", async () => {
    const request = { idempotencyKey: "invoice", recipient: 1, minorUnits: openingBalance + 1n };
    const wallet = await cluster.createWallet(50);
    await wallet.pay(request);
    await (await cluster.createWallet(51)).pay({ ...payment, idempotencyKey: "funding", recipient: 50 });
    const results = await runDuringStall(async () => {
      const retry = getResultCode(wallet.pay({ ...request, retryFailed: true }));
      await waitUntilPending(50, request.idempotencyKey);
      const otherWallet = await cluster.createWallet(50, cluster.createClient({ timeoutMs: 2000 }));
      assert.equal(await getResultCode(otherWallet.pay(request)), "timeout");
      return [retry, getResultCode(wallet.pay({ ...request, retryFailed: true }))];
    });
    assert.deepEqual(await Promise.all(results), ["applied", "applied"]);
  });

  test("the rows whose signatures failed are paid once in the next run", async () => {
    const payments = createPayments(2200, 41).map((request, index) => ({ ...request, recipient: 42 - (index % 2) }));
    const signer = await createHookedSigner(cluster, 40, ({ operation }) => {
      if (operation.kind === "transfer" && operation.recipient === 42) throw new Error("crash");
    });
    const client = cluster.createClient();
    assert.deepEqual(
      listRowCodes(await (await cluster.createWallet(40, client, { signer })).payBatch(payments)),
      payments.map(({ recipient }) => (recipient === 41 ? "applied" : "signer_failed")),
    );
    assert.equal((await client.getAccount(42)).balanceMinorUnits, openingBalance);
    assert.deepEqual(
      listRowCodes(await (await cluster.createWallet(40)).payBatch(payments)),
      Array(2200).fill("applied"),
    );
    for (const recipient of [41, 42])
      assert.equal((await client.getAccount(recipient)).balanceMinorUnits, openingBalance + 1100n);
  });
});
