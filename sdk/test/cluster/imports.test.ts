import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { enableIdsId } from "../../src/format/payment-id.js";
import { derivePaymentId, deriveReference, type Operation, Verifier } from "../../src/index.js";
import { Cluster, createPayments, openingBalance } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import { startFaultyUrls } from "../support/mock-producer.js";
import {
  assertPaidTotal,
  createTransferOperation,
  getResultCode,
  listRowCodes,
  unknownRecipient,
} from "../support/wallets.js";

const request = { idempotencyKey: "invoice-1", recipient: 1, minorUnits: 1n };
const beginImportId = "00".repeat(28);
const importIdsId = "00".repeat(24) + "02000000";
const expectedRefusal = { name: "LedgerError", code: "import_required", message: /proofledger wallet import/ };

// Each test has its own accounts.
void describe("a wallet of an earlier version", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start("--account-mode", "legacy"));
  after(() => cluster.stop());

  /** Pays one minor unit, as version 0.2.1 did. */
  function sendOldPayment(account: number, nonce: bigint, reference = deriveReference(request.idempotencyKey)) {
    const operation: Operation = { kind: "transfer", recipient: 1, amount: "1", reference };
    return cluster.sendTransactions(account, [{ nonce, operation, isFormat1: true }]);
  }

  const beginImport = (account: number) =>
    cluster.sendTransactions(account, [{ id: beginImportId, operation: { kind: "begin_import" } }]);

  /** `nonces` has the original of each key, or undefined for one that is given up. */
  async function finishImport(account: number, nonces: Record<string, string | undefined>, sender = account) {
    const { chainId } = cluster.createClient();
    const ids = Object.entries(nonces).map(([key, nonce]) => ({
      id: derivePaymentId(chainId, account, key),
      original: nonce === undefined ? undefined : { sender, nonce },
    }));
    await cluster.sendTransactions(account, [{ id: importIdsId, operation: { kind: "import_ids", ids } }]);
    await cluster.sendTransactions(account, [{ id: enableIdsId, operation: { kind: "enable_ids" } }]);
  }

  test("pays no key before its import, and keeps paying with nonces", async () => {
    await sendOldPayment(10, 0n);
    const client = cluster.createClient();
    const wallet = await cluster.createWallet(10, client);
    const calls = [
      wallet.pay(request),
      wallet.payBatch([request]),
      wallet.cancelKey({ idempotencyKey: request.idempotencyKey }),
      wallet.getStatus(request.idempotencyKey),
      client.getStatus({ sender: 10, idempotencyKey: request.idempotencyKey }),
    ];
    await Promise.all(calls.map((call) => assert.rejects(call, expectedRefusal)));
    assert.deepEqual(await sendOldPayment(10, 1n), ["final"]);
    assert.equal(await getResultCode(client.getStatus({ sender: 10, nonce: 1n })), "applied");
    const { mode, balanceMinorUnits } = await wallet.getAccount();
    assert.deepEqual([mode, balanceMinorUnits], ["legacy", openingBalance - 2n]);
  });

  test("recognizes imported keys by their original receipts, also in a running process", async () => {
    await sendOldPayment(20, 0n);
    await sendOldPayment(20, 1n, createTransferOperation("INV-2").reference);
    const wallet = await cluster.createWallet(20, await cluster.createScopedClient(20));
    await assert.rejects(wallet.pay(request), expectedRefusal);
    await beginImport(20);
    await finishImport(20, { "invoice-1": "0", "invoice-2": "1", "invoice-3": undefined });

    const result = await wallet.pay(request);
    assert.deepEqual(
      [result.outcome, result.transaction.nonce, result.transaction.format],
      ["applied", "0", undefined],
    );
    const verifier = new Verifier({ genesis: cluster.readFile("genesis.json") });
    assert.deepEqual((await verifier.verifyReceipt(result.receipt)).transaction, result.transaction);
    assert.equal(await getResultCode(wallet.getStatus("invoice-1")), "applied");
    assert.equal(await getResultCode(wallet.getStatus("invoice-3")), "cancelled");
    const rows = await wallet.payBatch([
      { ...request, minorUnits: 2n },
      { ...request, idempotencyKey: "invoice-2", reference: "INV-2" },
      { ...request, idempotencyKey: "invoice-3", retryFailed: true },
      { ...request, idempotencyKey: "invoice-4" },
    ]);
    assert.deepEqual(listRowCodes(rows), ["idempotency_conflict", "applied", "cancelled", "applied"]);
    await assert.rejects(wallet.pay({ ...request, idempotencyKey: "invoice-2", reference: "INV-3" }), {
      code: "idempotency_conflict",
    });
    await assertPaidTotal(wallet, 3n);
  });

  test("is not told by one producer that an import names another receipt, or is still required", async (context) => {
    await sendOldPayment(30, 0n);
    await sendOldPayment(30, 1n);
    const legacyAccount = await cluster.fetchJson("/v1/accounts/30");
    await beginImport(30);
    await finishImport(30, { "invoice-1": "0", "invoice-2": "1" });
    // The import's receipt is the same for both keys.
    const otherResponse = await cluster.fetchJson("/v1/payments/status", {
      payments: [{ account_id: 30, key: "invoice-2" }],
    });
    const lies = [
      { isAffected: ({ path }: { path: string }) => path === "/v1/accounts/30", respond: () => legacyAccount },
      {
        isAffected: ({ body }: { body: string }) => body !== "",
        respond: () => otherResponse,
      },
    ];
    for (const lie of lies) {
      const urls = await startFaultyUrls(context, cluster.listUrls()[0], lie);
      const wallet = await cluster.createWallet(30, cluster.createClient({ urls }));
      assert.equal((await wallet.pay(request)).transaction.nonce, "0");
    }
  });

  test("does not count an imported original that another wallet signed, or that failed", async () => {
    await sendOldPayment(60, 0n);
    const operation: Operation = {
      kind: "transfer",
      recipient: unknownRecipient,
      amount: "1",
      reference: "00".repeat(16),
    };
    await cluster.sendTransactions(62, [{ nonce: 0n, operation, isFormat1: true }]);
    for (const [account, sender] of [
      [61, 60],
      [62, 62],
    ] as const) {
      await beginImport(account);
      await finishImport(account, { "invoice-1": "0" }, sender);
      const wallet = await cluster.createWallet(account, cluster.createClient({ timeoutMs: 60_000 }));
      await assert.rejects(wallet.getStatus("invoice-1"), { code: "idempotency_conflict" });
      const rows = await wallet.payBatch([request, { ...request, idempotencyKey: "invoice-2" }]);
      assert.deepEqual(listRowCodes(rows), ["idempotency_conflict", "applied"]);
      assert.equal(rows[0]?.status, "refused");
    }
  });

  test("checks a cosigner's key against its unmatched payments", async () => {
    const leg = { sender: 70, recipient: 1, minorUnits: 1n };
    const operation: Operation = {
      kind: "atomic_transfer",
      legs: [{ sender: 70, recipient: 1, amount: "1" }],
      reference: deriveReference("quote-7"),
      cosignatures: [],
    };
    await cluster.sendTransactions(70, [{ nonce: 0n, operation, isFormat1: true }]);
    const wallet = await cluster.createWallet(71, undefined, { earlierKeys: "none" });
    const sendExchange = async (idempotencyKey: string, cosignerKey: string) =>
      wallet.payAtomically({ idempotencyKey, legs: [leg], cosigners: [await cluster.createCosigner(70, cosignerKey)] });
    await assert.rejects(sendExchange("exchange", "quote-7"), expectedRefusal);
    const importArguments = ["wallet", "import", "--wallet", "70"];
    const { unmatched_digest: digest } = await cluster.runCommand(...importArguments, "--dry-run");
    await cluster.runCommand(...importArguments, "--accept-unmatched", String(digest));

    await assert.rejects(sendExchange("exchange", "quote-7"), { name: "LedgerError", code: "possible_duplicate" });
    const { outcome, height } = await sendExchange("exchange", "quote-8");
    assert.deepEqual([outcome, (await sendExchange("exchange", "quote-7")).height], ["applied", height]);
    await assertPaidTotal(await cluster.createWallet(70), 2n);

    const scopedWallet = await cluster.createWallet(71, await cluster.createScopedClient(71));
    const cosigners = [await cluster.createCosigner(70, "quote-7")];
    const legs = [{ ...leg, currency: "USD" }];
    const code = await getResultCode(scopedWallet.payAtomically({ idempotencyKey: "scoped", legs, cosigners }));
    expectKnownFailure("a token that cannot read a cosigner's account cannot check its key", () => {
      assert.notEqual(code, "applied");
    });
  });

  test('switches to ids once with earlierKeys: "none", in racing workers', async () => {
    const createWallet = () => cluster.createWallet(40, undefined, { earlierKeys: "none" });
    assert.equal(await getResultCode((await createWallet()).getStatus("payment-0")), "unknown");
    const batches = [0, 1, 2].map(async () =>
      listRowCodes(await (await createWallet()).payBatch(createPayments(5, 1))),
    );
    assert.deepEqual((await Promise.all(batches)).flat(), Array(15).fill("applied"));
    assert.deepEqual(await sendOldPayment(40, 0n), ["format_not_accepted"]);
    await assertPaidTotal(await cluster.createWallet(40), 5n);
  });

  test('does not cut an import short with earlierKeys: "none"', async () => {
    await beginImport(50);
    const wallet = await cluster.createWallet(50, undefined, { earlierKeys: "none" });
    await assert.rejects(wallet.pay(request), { ...expectedRefusal, message: /import is unfinished/ });
    await assert.rejects(wallet.getStatus(request.idempotencyKey), expectedRefusal);
    assert.equal((await wallet.getAccount()).mode, "importing");
  });
});
