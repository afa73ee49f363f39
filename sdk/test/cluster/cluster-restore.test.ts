import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  type Client,
  deriveReference,
  type LedgerError,
  type StreamedOutcome,
  type Transaction,
  type Wallet,
} from "../../src/index.js";
import { Cluster, createPayments, openingBalance, waitUntil } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import { startIncompleteProducer, startMockProducer } from "../support/mock-producer.js";
import {
  assertPaidTotal,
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
const payoutNonce = 2n ** 63n + 2n ** 32n;

class ListingStore extends MemoryStore {
  *listReservations(walletId: string) {
    yield [...this.tables.reservations].flatMap(([key, value]) => (key.startsWith(`${walletId} `) ? value : []));
  }
}

// Each test has its own account. The first three tests run while the restored chain is lower than the lost one.
void describe("a store that has seen blocks which a restore of the cluster lost", () => {
  const cluster = new Cluster();
  const stores = new Map<number, MemoryStore>();
  let runningWallet: Wallet;
  let lostHeight: number;
  let runningClient: Client;
  let runningStream: AsyncGenerator<StreamedOutcome>;
  let lostCursor: string;
  let unverifiedCursor: string;
  let httpCursor: string;
  let idleStreamOutcome: Promise<IteratorResult<StreamedOutcome>>;
  let isIdleStreamBlocked = false;
  let lowerChainWallet: Wallet;
  let firstWindowTransaction: Transaction;
  let distantTransaction: Transaction;
  const cleanups: (() => void)[] = [];
  let inFlightPayment: Promise<unknown>;
  let isSignerBlocked = true;
  /** By account, the function that unblocks the signer of a batch and returns the nonces of its outcomes. */
  const blockedBatches = new Map<number, () => Promise<bigint[]>>();
  let lostTransaction: Transaction;
  let partialBatch: ReturnType<Wallet["payBatch"]>;
  let isLastRowBlocked = true;

  /** Returns a wallet of a new process with the account's store. */
  function createWallet(account: number, client?: Client) {
    const store = new ListingStore(stores.get(account)?.tables);
    stores.set(account, store);
    return cluster.createWallet(account, client, { store });
  }
  const createOtherWallet = (account: number) => cluster.createWallet(account);
  const fetchHeight = async () => (await cluster.createClient().getAccount(0)).height;

  /** Each transaction takes a block. */
  async function advanceChain(height: number) {
    await waitUntil(async () => {
      const account = await cluster.createClient().getAccount(2);
      await cluster.sendTransactions(2, [{ nonce: account.nextNonce, operation: createTransferOperation("filler") }]);
      return account.height > height;
    });
  }

  async function startBlockedBatch(account: number) {
    let [isSigning, isBlocked] = [false, true];
    const signer = await createHookedSigner(cluster, account, async () => {
      isSigning = true;
      while (isBlocked) await sleep(50, undefined, { ref: false });
    });
    const client = cluster.createClient({ timeoutMs: 600_000 });
    const wallet = await cluster.createWallet(account, client, { store: new ListingStore(), signer });
    const batch = wallet.payBatch([createRequest("other"), createRequest("invoice")]);
    await waitUntil(() => isSigning);
    blockedBatches.set(account, async () => {
      isBlocked = false;
      return listNonces(await batch);
    });
  }

  /** The first 64 rows are one batch of the signer, so they become final while the last row is blocked. */
  async function startPartialBatch(account: number) {
    const signer = await createHookedSigner(cluster, account, async (nonce) => {
      while (nonce === 64n && isLastRowBlocked) await sleep(50, undefined, { ref: false });
    });
    const store = new ListingStore();
    const wallet = await cluster.createWallet(account, cluster.createClient({ timeoutMs: 600_000 }), { store, signer });
    stores.set(account, store);
    partialBatch = wallet.payBatch(createPayments(65, 1));
    await waitUntil(async () => (await cluster.createClient().getAccount(account)).nextNonce === 64n);
  }

  /** Returns once empty pages have taken the stream past the current height, and blocks its further requests. */
  async function startIdleStream(account: number) {
    const height = await fetchHeight();
    let hasPassedHeight = false;
    const url = await startMockProducer({ after: (cleanup) => cleanups.push(cleanup) }, ({ path, forward }) => {
      if (!hasPassedHeight && Number(/cursor=(\d+)/.exec(path)?.[1]) > height)
        [hasPassedHeight, isIdleStreamBlocked] = [true, true];
      if (isIdleStreamBlocked) throw new Error("the link is disconnected");
      return forward(cluster.listUrls()[0]);
    });
    idleStreamOutcome = cluster
      .createClient({ urls: [url], timeoutMs: 600_000 })
      .streamOutcomes({ account })
      .next();
    await waitUntil(() => hasPassedHeight);
  }

  const resendTransaction = async ({ sender, nonce, operation, expiry_height }: Transaction) =>
    (
      await cluster.sendTransactions(sender, [{ nonce: BigInt(nonce), operation, expiryHeight: BigInt(expiry_height) }])
    )[0];

  before(async () => {
    await cluster.start();
    for (const account of [14, 15]) await (await createWallet(account)).pay(createRequest("january", "rent"));
    await cluster.createBackups();

    // The claim of account 20 is the first lost transaction, so the backups have the header that its store saw before.
    await startBlockedBatch(20);
    for (const account of [21, 22]) await (await createWallet(account)).pay(createRequest("lost"));
    await startBlockedBatch(21);
    await startPartialBatch(23);
    lostTransaction = (await (await createWallet(22)).pay(createRequest("invoice"))).transaction;
    firstWindowTransaction = (await (await createWallet(31)).pay(createRequest("invoice"))).transaction;
    const distantWallet = await cluster.createWallet(26, undefined, {
      store: new MemoryStore(),
      firstNonce: 2n ** 40n,
    });
    distantTransaction = (await distantWallet.pay(createRequest("invoice"))).transaction;
    await advanceChain((await fetchHeight()) + 30);
    await startIdleStream(24);
    lowerChainWallet = await createWallet(25, cluster.createClient({ timeoutMs: 60_000 }));
    await lowerChainWallet.pay(createRequest("lost"));
    await (await cluster.createWallet(11, undefined, { store: new MemoryStore() })).pay(createRequest("invoice"));
    await cluster.sendTransactions(12, [{ nonce: payoutNonce, operation: createTransferOperation("INV-0") }]);
    await cluster.waitForProducers();
    await Promise.all(
      [10, 11, 12, 14, 16, 17, 19].map(async (account) => (await createWallet(account)).pay(createRequest("lost"))),
    );
    runningWallet = await createWallet(13);
    await runningWallet.pay(createRequest("lost"));
    let isSigning = false;
    const signer = await createHookedSigner(cluster, 17, async () => {
      isSigning = true;
      while (isSignerBlocked) await sleep(50, undefined, { ref: false });
    });
    const client = cluster.createClient({ timeoutMs: 600_000 });
    const blockedWallet = await cluster.createWallet(17, client, { store: stores.get(17), signer });
    inFlightPayment = blockedWallet.pay(createRequest("in flight"));
    await waitUntil(() => Promise.resolve(isSigning));
    runningStream = cluster.createClient().streamOutcomes({ account: 18 });
    await cluster.sendTransactions(18, [{ nonce: 0n, operation: createTransferOperation("lost") }]);
    lostCursor = ((await runningStream.next()).value as StreamedOutcome).cursor;
    const unverifiedStream = cluster.createClient().streamOutcomes({ account: 18, verify: false });
    unverifiedCursor = ((await unverifiedStream.next()).value as StreamedOutcome).cursor;
    const page = await fetch(`${cluster.listUrls()[0]}/v1/outcomes?account=18`);
    httpCursor = ((await page.json()) as { resume_cursor: string }).resume_cursor;
    runningClient = cluster.createClient({ timeoutMs: 20_000 });
    lostHeight = (await runningClient.getAccount(0)).height;
    await cluster.restoreBackups();
    await cluster.sendTransactions(18, [{ nonce: 0n, operation: createTransferOperation("below the cursor") }]);
    await cluster.sendTransactions(24, [{ nonce: 0n, operation: createTransferOperation("below the position") }]);
  });
  after(() => {
    for (const cleanup of cleanups) cleanup();
    return cluster.stop();
  });

  async function assertInvoiceIsPaidOnce(wallet: Wallet) {
    const { transaction } = await (await createOtherWallet(wallet.accountId)).pay(createRequest("invoice"));
    assert.deepEqual((await wallet.pay(createRequest("invoice"))).transaction, transaction);
    await assertPaidTotal(wallet, 1n);
  }

  test("a running client reads the restored chain while that is lower", async () => {
    assert.ok((await fetchHeight()) < lostHeight);
    const result = await runningClient.getAccount(0).then(
      () => "read",
      (error: unknown) => (error as LedgerError).message,
    );
    assert.match(result, /^read$|did not prove account 0 at height/);
    assert.equal(result, "read");
  });

  test("a running wallet pays its lost key again while the restored chain is lower", async () => {
    const { outcome, height } = await lowerChainWallet.pay(createRequest("lost"));
    assert.deepEqual([outcome, height < lostHeight], ["applied", true]);
  });

  test("finds a key that another store paid with a reused nonce", async () => {
    await assertInvoiceIsPaidOnce(await createWallet(10));
  });

  test("does not report the receipt of a reused nonce for a lost payment", async () => {
    await advanceChain(lostHeight);
    await cluster.sendTransactions(11, [{ nonce: 0n, operation: createTransferOperation("other") }]);
    const wallet = await createWallet(11);
    assert.equal(await wallet.getStatus("invoice"), undefined);
    assert.deepEqual((await wallet.pay(createRequest("invoice"))).transaction.operation, {
      ...createTransferOperation("other"),
      reference: deriveReference("invoice"),
    });
  });

  test("a stream does not continue from a lost block", async () => {
    await cluster.sendTransactions(18, [{ nonce: 1n, operation: createTransferOperation("above the cursor") }]);
    const resumedStream = cluster.createClient().streamOutcomes({ account: 18, cursor: lostCursor });
    for (const stream of [resumedStream, runningStream])
      await assert.rejects(stream.next(), { code: "cursor_invalid" });
  });

  test("a stream without verification does not continue from a lost block", async () => {
    const stream = cluster.createClient().streamOutcomes({ account: 18, cursor: unverifiedCursor, verify: false });
    await assert.rejects(stream.next(), { code: "cursor_invalid" });
  });

  test("the HTTP API does not continue from a lost block", async () => {
    for (const cursor of [httpCursor, lostCursor]) {
      const response = await fetch(`${cluster.listUrls()[0]}/v1/outcomes?account=18&cursor=${cursor}`);
      assert.match(`${response.status} ${await response.text()}`, /^400 .*the chain no longer has block/);
    }
  });

  test("a running stream reads the heights again that only its empty pages had covered", async () => {
    await cluster.sendTransactions(24, [{ nonce: 1n, operation: createTransferOperation("above the position") }]);
    isIdleStreamBlocked = false;
    assert.equal(((await idleStreamOutcome).value as StreamedOutcome).nonce, "0");
  });

  test("a stream does not continue from a lost block with a cursor of version 0.2.0", async () => {
    const cursor = lostCursor.split("-", 2).join("-");
    const stream = cluster.createClient().streamOutcomes({ account: 18, cursor, verify: false });
    const result = await stream.next().then(
      () => "continued",
      (error: unknown) => (error as LedgerError).code,
    );
    expectKnownFailure("a cursor of the form HEIGHT-INDEX names no block", () => {
      assert.equal(result, "cursor_invalid");
    });
  });

  test("finds a payout row with a reused nonce", async () => {
    await cluster.sendTransactions(12, [{ nonce: payoutNonce, operation: createTransferOperation("INV-1") }]);
    await assert.rejects((await createWallet(12)).pay(createRequest("a", "INV-1")), { code: "possible_duplicate" });
  });

  test("detects the restore after the outcome of a payment that was in flight during it", async () => {
    await cluster.sendTransactions(17, [{ nonce: 0n, operation: createTransferOperation("INV-1") }]);
    isSignerBlocked = false;
    await inFlightPayment;
    await assert.rejects((await createWallet(17)).pay(createRequest("a", "INV-1")), { code: "possible_duplicate" });
  });

  for (const [window, account] of [
    ["the first window", 20],
    ["a later window", 21],
  ] as const) {
    test(`does not send a payment in flight after the loss of its claim of ${window}`, async () => {
      await advanceChain(lostHeight);
      const otherWallet = await createOtherWallet(account);
      const { transaction } = await otherWallet.pay(createRequest("invoice"));
      const nonces = await blockedBatches.get(account)?.();
      assert.equal(nonces?.[1], BigInt(transaction.nonce));
      await assertPaidTotal(otherWallet, 2n);
    });
  }

  test("reports the lost rows of a running batch as unresolved, and pays them in the next run", async () => {
    await advanceChain(lostHeight);
    isLastRowBlocked = false;
    const finalRowCount = (await partialBatch).filter(({ status }) => status === "final").length;
    await cluster.waitForProducers();
    const { balanceMinorUnits } = await cluster.createClient().getAccount(23);
    assert.deepEqual([finalRowCount, openingBalance - balanceMinorUnits], [1, 1n]);
    const wallet = await createWallet(23);
    await wallet.payBatch(createPayments(65, 1));
    await assertPaidTotal(wallet, 65n);
  });

  test("does not pay twice if a transaction that was sent before the restore is delivered after it", async () => {
    await (await createOtherWallet(22)).pay(createRequest("invoice"));
    assert.equal(await resendTransaction(lostTransaction), "conflict");
  });

  test("nor if the first store that pays after the restore has a raised firstNonce", async () => {
    const options = { store: new MemoryStore(), firstNonce: 2n ** 40n };
    await (await cluster.createWallet(31, undefined, options)).pay(createRequest("other"));
    await (await createOtherWallet(31)).pay(createRequest("invoice"));
    assert.equal(await resendTransaction(firstWindowTransaction), "conflict");
  });

  test("nor if the window of that transaction is far above the surviving claims", async () => {
    await (await createOtherWallet(26)).pay(createRequest("invoice"));
    const status = await resendTransaction(distantTransaction);
    expectKnownFailure("a store fences only the next 1,024 windows after a recovery", () => {
      assert.equal(status, "conflict");
    });
  });

  test("cancels the unclaimed windows once for each recovery", async () => {
    const nonces = [];
    for (const key of ["first", "second"])
      nonces.push((await (await createWallet(27)).pay(createRequest(key))).transaction.nonce);
    assert.deepEqual(nonces, [1024 * 65_536, 1025 * 65_536].map(String));
  });

  for (const [account, rangeCount] of [
    [29, 1],
    [30, 1100],
  ] as const) {
    test(`cancels no timestamp nonces of another program that has used ${rangeCount}`, async () => {
      const operation = createTransferOperation("other");
      const sendTransfers = (nonces: bigint[]) =>
        cluster.sendTransactions(
          account,
          nonces.map((nonce) => ({ nonce, operation })),
        );
      const timeMs = BigInt(Date.now());
      await sendTransfers(Array.from({ length: rangeCount }, (_, index) => timeMs - 60_000n * BigInt(index + 1)));
      const wallets = await Promise.all([createWallet(account), createWallet(account), createOtherWallet(account)]);
      const outcomes = await Promise.all(wallets.map((wallet) => wallet.pay(createRequest("invoice"))));
      assert.equal(new Set(listNonces(outcomes)).size, 1);
      const statuses = await sendTransfers([timeMs / 1000n, timeMs, timeMs * 1000n, timeMs * 1_000_000n]);
      assert.deepEqual(statuses, ["final", "final", "final", "final"]);
    });
  }

  test("detects the restore once the archive with the replaced header answers again", async (context) => {
    let isArchiveAvailable = false;
    const producerUrl = await startMockProducer(context, ({ path, forward }) =>
      path.startsWith("/v1/blocks/") && Number(path.split("/").at(-1)) <= lostHeight
        ? { status: 410, code: "pruned", detail: "pruned", retryable: true }
        : forward(cluster.listUrls()[0]),
    );
    const archiveUrl = await startMockProducer(context, ({ forward }) =>
      isArchiveAvailable ? forward(cluster.listUrls()[0]) : {},
    );
    const createArchiveWallet = () => createWallet(19, cluster.createClient({ urls: [producerUrl, archiveUrl] }));
    await cluster.sendTransactions(19, [{ nonce: 0n, operation: createTransferOperation("INV-1") }]);
    for (let run = 0; run < 2; run++) {
      assert.equal(await (await createArchiveWallet()).getStatus("unknown"), undefined);
      await advanceChain(await fetchHeight());
    }
    isArchiveAvailable = true;
    await assert.rejects((await createArchiveWallet()).pay(createRequest("a", "INV-1")), {
      code: "possible_duplicate",
    });
  });

  test("detects the restore under a running worker", () => assertInvoiceIsPaidOnce(runningWallet));

  test("keeps its surviving payments, and pays a lost one and the next equal one once", async () => {
    for (let run = 0; run < 2; run++) {
      const wallet = await createWallet(14);
      assert.equal((await wallet.pay(createRequest("january", "rent"))).transaction.nonce, "0");
      await wallet.pay(createRequest("lost"));
      await wallet.pay(createRequest("february", "rent"));
      if (run === 1) await assertPaidTotal(wallet, 3n);
    }
  });

  test("reads no receipt again if it has seen no lost block, although one producer lies", async (context) => {
    for (let liarIndex = 0; liarIndex < 3; liarIndex++) {
      const urls = await Promise.all(
        [0, 1, 2].map((index) =>
          startMockProducer(context, ({ path, body, forward }) => {
            if (path === "/v1/transactions/status" && body.includes('"nonce":"0"'))
              return { status: 410, code: "pruned", detail: "pruned", retryable: true };
            const isForged = index === liarIndex && path.startsWith("/v1/blocks/");
            return isForged ? { header_hash: "00".repeat(32) } : forward(cluster.listUrls()[0]);
          }),
        ),
      );
      await advanceChain(await fetchHeight());
      const wallet = await createWallet(15, cluster.createClient({ urls }));
      assert.equal((await wallet.pay(createRequest(`month-${liarIndex}`, "rent"))).outcome, "applied");
    }
  });

  test("does not pay twice if the replaced header is pruned at every URL", async (context) => {
    const url = await startMockProducer(context, ({ path, forward }) =>
      path.startsWith("/v1/blocks/")
        ? { status: 410, code: "pruned", detail: "pruned", retryable: true }
        : forward(cluster.listUrls()[0]),
    );
    await cluster.sendTransactions(16, [{ nonce: 0n, operation: createTransferOperation("INV-1") }]);
    const wallet = await createWallet(16, cluster.createClient({ urls: [url] }));
    const result = await wallet.pay(createRequest("a", "INV-1")).then(
      ({ outcome }) => outcome,
      (error: unknown) => (error as LedgerError).code,
    );
    assert.equal(result, "possible_duplicate");
  });

  test("needs no archive for a pruned anchor that follows the recovery", async (context) => {
    const { height } = await (await createWallet(28)).pay(createRequest("first"));
    await advanceChain(height);
    const producerUrl = await startIncompleteProducer(
      context,
      cluster.listUrls()[0],
      "pruned",
      (other) => other <= height,
    );
    const url = await startMockProducer(context, ({ path, forward }) =>
      Number(/^\/v1\/blocks\/(\d+)/.exec(path)?.[1]) <= height
        ? { status: 410, code: "pruned", detail: "pruned", retryable: true }
        : forward(producerUrl),
    );
    const wallet = await createWallet(28, cluster.createClient({ urls: [url] }));
    assert.equal((await wallet.pay(createRequest("second"))).outcome, "applied");
  });
});
