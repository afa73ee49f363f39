import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";

import { deriveReference, type LedgerError } from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import { startIncompleteProducer, startMockProducer } from "../support/mock-producer.js";
import { assertPaidTotal, createHookedSigner, createTransferOperation, MemoryStore } from "../support/wallets.js";

const request = { idempotencyKey: "old", recipient: 1, minorUnits: 1n };

// Each test has its own accounts.
void describe("a wallet whose receipts are pruned or lost", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  /** Returns the URLs of two producers that lack every receipt so far. */
  async function startProducers(context: TestContext, code: "pruned" | "unavailable") {
    await cluster.waitForProducers();
    const lastHeight = (await cluster.createClient().getAccount(0)).height;
    const startProducer = () =>
      startIncompleteProducer(context, cluster.listUrls()[0], code, (height) => height <= lastHeight);
    return [await startProducer(), await startProducer()];
  }

  for (const [code, account] of [
    ["pruned", 10],
    ["unavailable", 11],
  ] as const) {
    test(`pays with its own store after a restart, if its last receipt is ${code} and a producer is down`, async (context) => {
      const store = new MemoryStore();
      await (await cluster.createWallet(account, undefined, { store })).pay(request);
      const urls = [
        ...(await startProducers(context, code)),
        await startMockProducer(context, () => assert.fail("down")),
      ];
      const wallet = await cluster.createWallet(account, cluster.createClient({ urls }), {
        store: new MemoryStore(store.tables),
      });
      await wallet.pay({ ...request, idempotencyKey: "new" });

      const client = cluster.createClient({ urls, timeoutMs: 2000 });
      await assert.rejects((await cluster.createWallet(account, client, { store: new MemoryStore() })).pay(request));
      await assertPaidTotal(wallet, 2n);
    });
  }

  test("does not query an unreachable producer for each pruned receipt of its own store", async (context) => {
    const store = new MemoryStore();
    const requests = Array.from({ length: 70 }, (_, index) => ({ ...request, idempotencyKey: `old-${index}` }));
    await (await cluster.createWallet(12, undefined, { store })).payBatch(requests);
    const queriedNonces = new Set<string | undefined>();
    const unreachableUrl = await startMockProducer(context, ({ path, body }) => {
      if (path === "/v1/transactions/status")
        queriedNonces.add((JSON.parse(body) as { transactions: { nonce: string }[] }).transactions[0]?.nonce);
      assert.fail("down");
    });
    const client = cluster.createClient({ urls: [...(await startProducers(context, "pruned")), unreachableUrl] });
    const wallet = await cluster.createWallet(12, client, { store: new MemoryStore(store.tables) });
    await wallet.pay({ ...request, idempotencyKey: "new" });
    assert.ok(queriedNonces.size < 10, `the unreachable producer got queries for ${queriedNonces.size} pages`);
    await assertPaidTotal(wallet, 71n);
  });

  for (const [code, account] of [
    ["pruned", 20],
    ["unavailable", 21],
  ] as const) {
    test(`does not repeat a ${code} transfer that used a nonce which its store had abandoned`, async (context) => {
      const store = new MemoryStore();
      const signer = await createHookedSigner(cluster, account, () => assert.fail("crash"));
      await assert.rejects((await cluster.createWallet(account, undefined, { store, signer })).pay(request), /crash/);
      await cluster.sendTransactions(account, [{ nonce: 0n, operation: createTransferOperation("INV-7") }]);
      const client = cluster.createClient({ urls: await startProducers(context, code), timeoutMs: 10_000 });
      const wallet = await cluster.createWallet(account, client, { store: new MemoryStore(store.tables) });
      const invoice = { ...request, idempotencyKey: "invoice", reference: "INV-7" };
      const [row] = await wallet.payBatch([invoice]);
      assert.equal(row?.status, "unresolved");
      const archiveWallet = await cluster.createWallet(account, undefined, { store: new MemoryStore(store.tables) });
      await assert.rejects(archiveWallet.pay(invoice), { code: "possible_duplicate" });
      await assertPaidTotal(archiveWallet, 1n);
    });
  }

  test("a running worker finds a default reference that another program sent with an abandoned nonce", async () => {
    const signer = await createHookedSigner(cluster, 22, (nonce) => nonce > 0n || assert.fail("crash"));
    const wallet = await cluster.createWallet(22, undefined, { store: new MemoryStore(), signer });
    await assert.rejects(wallet.pay(request), /crash/);
    const operation = { kind: "transfer" as const, recipient: 1, amount: "1", reference: deriveReference("invoice") };
    await cluster.sendTransactions(22, [{ nonce: 0n, operation }]);
    await cluster.waitForProducers();
    assert.equal((await wallet.pay({ ...request, idempotencyKey: "invoice" })).transaction.nonce, "0");
  });

  for (const [account, nonce] of [
    [24, 0n],
    [25, 2n ** 63n],
  ] as const) {
    test(`the error for the pruned nonce ${nonce} recommends only what pays once`, async (context) => {
      await cluster.sendTransactions(account, [{ nonce, operation: createTransferOperation("INV-7") }]);
      const urls = await startProducers(context, "pruned");
      await cluster.sendTransactions(account, [{ nonce: nonce + 1n, operation: createTransferOperation("INV-8") }]);
      const sendPayment = async (urls: string[], reference: string) =>
        (await cluster.createWallet(account, cluster.createClient({ urls }))).pay({
          ...request,
          idempotencyKey: reference,
          reference,
        });
      await assert.rejects(sendPayment(urls, "INV-8"), ({ code, message }: LedgerError) => {
        assert.doesNotMatch(message, /firstNonce|skippedNonces|allowDuplicate/);
        assert.match(message, /archive/);
        return code === "pruned";
      });
      for (const reference of ["INV-7", "INV-8"]) {
        await assert.rejects(sendPayment([...urls, cluster.listUrls()[0]], reference), { code: "possible_duplicate" });
      }
    });
  }

  test("skips a pruned payout only with skippedNonces, and no later one", async (context) => {
    const nonce = 2n ** 63n + 2n ** 32n;
    const invoice = { ...request, reference: "INV-7" };
    const { tables } = new MemoryStore();
    const createWallet = async (options: object) => {
      const client = cluster.createClient({ urls: await startProducers(context, "pruned") });
      return cluster.createWallet(23, client, { store: new MemoryStore(tables), ...options });
    };
    await cluster.sendTransactions(23, [{ nonce, operation: createTransferOperation("INV-7") }]);
    await assert.rejects((await createWallet({ firstNonce: 1n })).pay(invoice), {
      code: "pruned",
      message: new RegExp(`from nonce ${nonce} on.*add a running archive to urls$`),
    });
    const skippedNonces = [{ first: nonce, last: nonce }];
    assert.equal((await (await createWallet({ skippedNonces })).pay(request)).outcome, "applied");
    await cluster.sendTransactions(23, [{ nonce: nonce + 1n, operation: createTransferOperation("INV-8") }]);
    const laterInvoice = { ...request, idempotencyKey: "later", reference: "INV-8" };
    await assert.rejects((await createWallet({ skippedNonces })).pay(laterInvoice), { code: "pruned" });
    for (const invalid of [{}, [null], [{ first: 1, last: 2 }], [{ first: 2n, last: 1n }]]) {
      await assert.rejects(cluster.createWallet(23, undefined, { skippedNonces: invalid as [] }), {
        code: "option_invalid",
      });
    }
  });
});
