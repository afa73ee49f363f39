import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import type { BatchRow, Client, FinalOutcome, LedgerError, StreamedOutcome, Wallet } from "../../src/index.js";
import { Cluster, createPayments, waitUntil } from "../support/cluster.js";
import { startMockProducer } from "../support/mock-producer.js";
import { assertPaidTotal, createHookedSigner, getResultCode, listRowCodes, readStream } from "../support/wallets.js";

const createRequest = (idempotencyKey: string) => ({ idempotencyKey, recipient: 1, minorUnits: 1n });

// The first test runs while the restored chain is lower than the lost one.
void describe("after a restore of the cluster has lost blocks", () => {
  const cluster = new Cluster();
  /** Those of account 10. */
  let survivingPayment: FinalOutcome, lostPayment: FinalOutcome;
  let survivingCursor: string, lostCursor: string, unverifiedCursor: string, httpCursor: string;
  let lostHeight: number, lockHeight: number;
  let idleWallet: Wallet;
  /** They have seen lost blocks. */
  const staleClients: Client[] = [];
  let runningStream: AsyncGenerator<StreamedOutcome>;
  let isSignerBlocked = true;
  let inFlightPayment: Promise<string>;
  let partialBatch: Promise<BatchRow[]>;
  let idleStreamResult: Promise<string>;
  let isIdleStreamBlocked = false;

  const fetchHeight = async () => (await cluster.createClient().getRegistry()).height;
  const readLastCursor = async (verify = true) =>
    (await readStream(cluster.createClient(), { account: 10, verify })).at(-1)?.cursor ?? assert.fail();

  /** Returns once empty pages have taken the stream of `account` to the current height, and blocks its requests. */
  async function startIdleStream(account: number) {
    const height = await fetchHeight();
    let hasReachedHeight = false;
    const url = await startMockProducer({ after: (cleanup) => cleanups.push(cleanup) }, ({ path, forward }) => {
      if (!hasReachedHeight && Number(/(?:cursor|from_height)=(\d+)/.exec(path)?.[1]) >= height)
        [hasReachedHeight, isIdleStreamBlocked] = [true, true];
      if (isIdleStreamBlocked) throw new Error("the link is disconnected");
      return forward(cluster.listUrls()[0]);
    });
    idleStreamResult = cluster
      .createClient({ urls: [url], timeoutMs: 600_000 })
      .streamOutcomes({ account })
      .next()
      .then(
        (result) => JSON.stringify(result),
        (error: unknown) => (error as LedgerError).code,
      );
    await waitUntil(() => hasReachedHeight);
  }

  before(async () => {
    await cluster.start();
    survivingPayment = await (await cluster.createWallet(10)).pay(createRequest("surviving"));
    survivingCursor = await readLastCursor();
    idleWallet = await cluster.createWallet(11);
    await idleWallet.pay(createRequest("surviving"));
    const blockedSigner = await createHookedSigner(cluster, 12, () => waitUntil(() => !isSignerBlocked));
    inFlightPayment = getResultCode(
      (await cluster.createWallet(12, undefined, { signer: blockedSigner })).pay(createRequest("invoice")),
    );
    await cluster.createBackups();

    await cluster.advanceChain((await fetchHeight()) + 30);
    await startIdleStream(14);
    lostPayment = await (await cluster.createWallet(10)).pay(createRequest("lost"));
    [lostCursor, unverifiedCursor] = [await readLastCursor(), await readLastCursor(false)];
    ({ resume_cursor: httpCursor } = await cluster.fetchJson<{ resume_cursor: string }>("/v1/outcomes?account=10"));
    runningStream = cluster.createClient().streamOutcomes({ account: 10, cursor: survivingCursor });
    await runningStream.next();
    let [signatureCount, finalRowCount] = [0, 0];
    const signer = await createHookedSigner(
      cluster,
      13,
      () => signatureCount++ === 0 && waitUntil(() => !isSignerBlocked),
    );
    const url = await startMockProducer(
      { after: (cleanup) => cleanups.push(cleanup) },
      async ({ transactions, forward }) => {
        const response = await forward<{ results?: { status: string }[] }>(cluster.listUrls()[0]);
        if (transactions.length > 0)
          finalRowCount += response.results?.filter(({ status }) => status === "final").length ?? 0;
        return response;
      },
    );
    partialBatch = (await cluster.createWallet(13, cluster.createClient({ urls: [url] }), { signer })).payBatch(
      createPayments(3, 1),
    );
    await waitUntil(() => finalRowCount >= 2);
    for (let count = 0; count < 4; count++) {
      const client = cluster.createClient();
      await (await cluster.createWallet(20 + count, client)).pay(createRequest("lost"));
      staleClients.push(client);
    }
    lostHeight = await fetchHeight();
    await cluster.restoreBackups();
    lockHeight = Number((await cluster.createClient().getRegistry()).generations[0]?.lock_height);
    await (await cluster.createWallet(14)).pay(createRequest("below the position"));
  });
  const cleanups: (() => void)[] = [];
  after(async () => {
    for (const cleanup of cleanups) cleanup();
    await cluster.stop();
  });

  /** The client at `firstIndex` first reads, and the next one first pays. */
  async function assertClientsStop(firstIndex: number) {
    const expected = { code: "chain_mismatch", lastCommonHeight: lockHeight };
    await assert.rejects(staleClients[firstIndex]?.getAccount(0) ?? assert.fail(), expected);
    for (const index of [firstIndex, firstIndex + 1]) {
      const wallet = await cluster.createWallet(20 + index, staleClients[index]);
      for (const idempotencyKey of ["new", "lost"]) {
        const error = await wallet.pay(createRequest(idempotencyKey)).then(
          () => assert.fail("paid"),
          (thrown: unknown) => thrown as LedgerError,
        );
        assert.deepEqual(
          [error.name, error.code, (error.cause as typeof expected).lastCommonHeight],
          ["UnresolvedError", expected.code, lockHeight],
        );
      }
      await assertPaidTotal(await cluster.createWallet(20 + index), 0n);
    }
  }

  test("a client that has seen one stops, with the last common height, while the restored chain is lower", async () => {
    assert.ok(survivingPayment.height <= lockHeight && (await fetchHeight()) < lostPayment.height);
    await assertClientsStop(0);
    await assert.rejects(cluster.createClient().confirmReceipt(lostPayment.receipt), {
      code: "receipt_lost",
      lastCommonHeight: lockHeight,
    });
    await assert.rejects(readStream(cluster.createClient(), { cursor: lostCursor }), {
      code: "cursor_invalid",
      lastCommonHeight: lockHeight,
    });
  });

  test("and once it is higher", async () => {
    await cluster.advanceChain(lostHeight);
    await assertClientsStop(2);
  });

  test("a client that has seen none signs again for the new generation", async () => {
    assert.notEqual((await idleWallet.pay(createRequest("new"))).transaction.generation, "0");
    assert.equal((await idleWallet.pay(createRequest("surviving"))).transaction.generation, "0");
    await assertPaidTotal(idleWallet, 2n);
  });

  test("a saved receipt is confirmed only if its block has survived", async () => {
    const client = cluster.createClient();
    assert.deepEqual(await client.confirmReceipt(JSON.stringify(survivingPayment.receipt)), survivingPayment);
    await assert.rejects(client.confirmReceipt(lostPayment.receipt), {
      code: "receipt_lost",
      lastCommonHeight: lockHeight,
    });
  });

  test("a new client keeps the surviving payments, and pays a lost one once, also if its transaction arrives late", async () => {
    const wallet = await cluster.createWallet(10);
    assert.equal(await getResultCode(wallet.getStatus("lost")), "unknown");
    assert.deepEqual(await cluster.submitTransactions([lostPayment.transaction]), ["wrong_generation"]);
    assert.deepEqual((await wallet.pay(createRequest("surviving"))).transaction, survivingPayment.transaction);
    assert.equal((await wallet.pay(createRequest("lost"))).outcome, "applied");
    await cluster.submitTransactions([lostPayment.transaction]);
    await assertPaidTotal(wallet, 2n);
  });

  test("a stream does not continue from a lost block, with any form of cursor", async () => {
    const bareCursor = lostCursor.split("-", 2).join("-");
    for (const cursor of [lostCursor, unverifiedCursor, httpCursor, bareCursor]) {
      for (const verify of [true, false]) {
        const stream = readStream(cluster.createClient(), { account: 10, cursor, verify });
        await assert.rejects(stream, { code: "cursor_invalid", lastCommonHeight: lockHeight }, cursor);
      }
    }
    await assert.rejects(runningStream.next(), { code: "chain_mismatch", lastCommonHeight: lockHeight });
    for (const cursor of [httpCursor, bareCursor]) {
      assert.equal((await fetch(`${cluster.listUrls()[0]}/v1/outcomes?account=10&cursor=${cursor}`)).status, 400);
    }
  });

  test("a running stream does not skip the heights that only its empty pages had covered", async () => {
    await (await cluster.createWallet(14)).pay(createRequest("above the position"));
    isIdleStreamBlocked = false;
    assert.equal(await idleStreamResult, "chain_mismatch");
  });

  test("a stream continues from a surviving block, and from a cursor of the new generation", async () => {
    const client = cluster.createClient();
    const outcomes = await readStream(client, { account: 10, cursor: survivingCursor });
    assert.equal(outcomes.length, 2);
    assert.deepEqual(await readStream(client, { account: 10, fromHeight: lockHeight + 1 }), outcomes);
    assert.deepEqual(
      await readStream(cluster.createClient(), { account: 10, cursor: outcomes[0]?.cursor }),
      outcomes.slice(1),
    );
  });

  test("a payment that was in flight pays once, and a running batch reports its lost rows as unresolved", async () => {
    const otherWallet = await cluster.createWallet(12);
    await otherWallet.pay(createRequest("invoice"));
    isSignerBlocked = false;
    assert.equal(await inFlightPayment, "applied");
    await assertPaidTotal(otherWallet, 1n);
    assert.deepEqual(listRowCodes(await partialBatch), Array(3).fill("chain_mismatch"));
    const wallet = await cluster.createWallet(13);
    await assertPaidTotal(wallet, 0n);
    await wallet.payBatch(createPayments(3, 1));
    await assertPaidTotal(wallet, 3n);
  });

  test("a transaction from between two restores of the same backups does not repeat a payment", async () => {
    const client = cluster.createClient();
    const { transaction } = await (await cluster.createWallet(30, client)).pay(createRequest("invoice"));
    await cluster.restoreBackups();
    await assert.rejects(client.getAccount(30), { code: "chain_mismatch", lastCommonHeight: lockHeight });
    assert.deepEqual(await cluster.submitTransactions([transaction]), ["wrong_generation"]);
    const wallet = await cluster.createWallet(30);
    assert.equal((await wallet.pay(createRequest("invoice"))).outcome, "applied");
    await cluster.submitTransactions([transaction]);
    await assertPaidTotal(wallet, 1n);
  });
});
