import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { type ClientOptions, createSigner, readDevelopmentKey, type Signer } from "../../src/index.js";
import { limitTime } from "../../src/transport/retry.js";
import type { AccountReport } from "../../src/transport/responses.js";
import { Cluster, waitUntil } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import { startMockProducer } from "../support/mock-producer.js";
import { createHookedSigner, createTransferOperation, getResultCode } from "../support/wallets.js";

const payment = { recipient: 1, minorUnits: 1n };
const invoice = { ...payment, idempotencyKey: "invoice", reference: "INV-7" };

void describe("an answer that needs a confirmation", () => {
  const cluster = new Cluster();
  const yenAccount = 1000;
  const issuance = { idempotencyKey: "issuance", account: yenAccount, amount: "100", currency: "KWD" };
  let token: string;

  before(async () => {
    await cluster.start("--currencies", "USD:2,JPY:0,KWD:3");
    const ownerKey = createSigner(Buffer.alloc(32, 1)).publicKey;
    await (await cluster.createWallet(0)).openAccount({ idempotencyKey: "yen", ownerKey, currency: "JPY" });
    token = await cluster.issueToken("10,11,12,13,14,17");
    for (const url of cluster.listUrls()) {
      const client = cluster.createClient({ token, urls: [url] });
      await waitUntil(() => client.getAccount(10).then(Boolean, () => false));
    }
  });
  after(() => cluster.stop());

  function createScopedWallet(account: number, options: Partial<ClientOptions> = {}) {
    return cluster.createWallet(account, cluster.createClient({ token, attemptTimeoutMs: 30_000, ...options }));
  }

  async function addIssuer(currency: string, account: number): Promise<void> {
    await cluster.runCommand("registry", "apply", `--add-issuer=${currency}:${account}`);
    await cluster.waitForProducers();
  }

  async function fetchResponse(path: string): Promise<unknown> {
    let body: unknown;
    await waitUntil(async () => {
      const response = await fetch(cluster.listUrls()[0] + path);
      body = await response.json();
      return response.ok;
    });
    return body;
  }

  test("a replayed account hides no transfer while the other URL refuses the token's quota", async (context) => {
    const [url] = cluster.listUrls();
    const accountPath = "/v1/accounts/10";
    let staleReport: unknown = undefined;
    let refusalCount = 0;
    const urls = [
      await startMockProducer(
        context,
        ({ path, forward }) => (path === accountPath ? staleReport : undefined) ?? forward(url),
      ),
      // The backoff after nine refusals totals at least 1.6 s.
      await startMockProducer(context, ({ path, forward }) =>
        path === accountPath && staleReport !== undefined && refusalCount++ < 9
          ? { status: 429, code: "quota_exceeded", detail: "quota", retryable: true }
          : staleReport === undefined
            ? { status: 503, code: "not_ready", detail: "starting", retryable: true }
            : forward(url),
      ),
    ];
    const wallet = await createScopedWallet(10, { urls });
    await wallet.pay({ ...payment, idempotencyKey: "first" });
    staleReport = await fetchResponse(accountPath);
    await cluster.sendTransactions(10, [{ nonce: 5_000_000n, operation: createTransferOperation("INV-7") }]);
    assert.equal(await getResultCode(wallet.pay(invoice)), "possible_duplicate");
  });

  test("a wallet without an issuer role cannot state the currency of an unreadable account", async () => {
    assert.equal(await getResultCode((await createScopedWallet(11)).issue(issuance)), "currency_invalid");
  });

  test("a replayed registry hides no issuer role", async (context) => {
    await addIssuer("KWD", 12);
    const staleRegistry = await fetchResponse("/v1/registry");
    await addIssuer("JPY", 12);
    // A client starts at a random URL, so the first one that gets the query replays the proof.
    let lyingUrl: string | undefined;
    const startProducer = (url: string) =>
      startMockProducer(context, ({ path, forward }) =>
        path === `/v1/accounts/${yenAccount}`
          ? { status: 403, code: "forbidden", detail: "outside the token's scope", retryable: false }
          : path === "/v1/registry" && (lyingUrl ??= url) === url
            ? staleRegistry
            : forward(url),
      );
    const wallet = await createScopedWallet(12, { urls: await Promise.all(cluster.listUrls().map(startProducer)) });
    assert.equal(await getResultCode(wallet.issue(issuance)), "currency_invalid");
  });

  test("an issuer role of an executed block counts", async (context) => {
    await addIssuer("KWD", 13);
    const accountPath = "/v1/accounts/13";
    const earlierReport = (await fetchResponse(accountPath)) as AccountReport;
    const earlierRegistry = await fetchResponse("/v1/registry");
    await addIssuer("JPY", 13);
    const { pending } = (await fetchResponse(accountPath)) as AccountReport;
    // The grant is pending for the first three queries of the account.
    let queryCount = 0;
    const url = await startMockProducer(context, ({ path, forward }) => {
      if (path === `/v1/accounts/${yenAccount}`)
        return { status: 403, code: "forbidden", detail: "outside the token's scope", retryable: false };
      if (path === accountPath && ++queryCount <= 3) return { ...earlierReport, pending };
      return path === "/v1/registry" && queryCount <= 3 ? earlierRegistry : forward(cluster.listUrls()[0]);
    });
    assert.equal(
      await getResultCode((await createScopedWallet(13, { urls: [url] })).issue(issuance)),
      "currency_invalid",
    );
  });

  test("an issuer role that is granted after the check issues no other currency", async () => {
    await addIssuer("KWD", 17);
    const key = await readDevelopmentKey(cluster.walletSeedPath, 17);
    let roleGrant: Promise<void> | undefined;
    const signer: Signer = {
      publicKey: key.publicKey,
      async sign(message, transaction) {
        if (transaction.operation.kind === "issue") await (roleGrant ??= addIssuer("JPY", 17));
        return key.sign(message, transaction);
      },
    };
    const wallet = await cluster.createWallet(17, cluster.createClient({ token, attemptTimeoutMs: 30_000 }), {
      signer,
    });
    const result = await getResultCode(wallet.issue(issuance));
    assert.ok(roleGrant);
    assert.match(result, /^(applied|currency_invalid|not_issuer)$/);
    expectKnownFailure("an issuance names no currency, so 100 KWD are issued as 100,000 JPY", () => {
      assert.notEqual(result, "applied");
    });
  });

  test("a repeated issuance returns its outcome after the issuer gains a currency", async () => {
    await addIssuer("JPY", 14);
    const wallet = await createScopedWallet(14);
    const request = { ...issuance, currency: "JPY" };
    const { outcome, transaction } = await wallet.issue(request);
    assert.equal(outcome, "applied");
    await addIssuer("KWD", 14);
    assert.deepEqual((await wallet.issue(request)).transaction, transaction);
    assert.equal(await getResultCode(wallet.issue(issuance)), "idempotency_conflict");
  });

  test("a final key returns its outcome while finality stalls", async () => {
    const signalProvers = (signal: string) => {
      for (const { pid } of cluster.listNodes("prover")) process.kill(pid, signal);
    };
    const signedNonces = new Set<bigint>();
    const signer = await createHookedSigner(cluster, 15, (signedNonce) => signedNonces.add(signedNonce));
    const wallet = await cluster.createWallet(15, undefined, { signer });
    const nonce = BigInt((await wallet.pay(invoice)).transaction.nonce) + 1n;
    const repeatInvoice = (timeoutMs: number) =>
      limitTime(getResultCode(wallet.pay(invoice)), timeoutMs, () => new Error("timeout")).catch(() => "timeout");
    signalProvers("SIGSTOP");
    const payments = [getResultCode(wallet.pay({ ...payment, idempotencyKey: "pending" }))];
    try {
      for (const url of cluster.listUrls()) {
        const client = cluster.createClient({ urls: [url] });
        await waitUntil(async () => (await client.getStatus({ sender: 15, nonce })).status === "pending");
      }
      assert.equal(await repeatInvoice(60_000), "applied");
      payments.push(getResultCode(wallet.pay({ ...payment, idempotencyKey: "new", reference: "INV-8" })));
      payments.push(getResultCode(wallet.pay({ ...payment, idempotencyKey: "default-reference" })));
      const result = await repeatInvoice(2000);
      assert.match(result, /^(applied|timeout)$/);
      expectKnownFailure("a new key with a reference blocks the only batch of reservations", () => {
        assert.equal(result, "applied");
      });
      expectKnownFailure("a new key with the default reference waits behind one with a reference", () => {
        assert.ok(signedNonces.size > 2);
      });
    } finally {
      signalProvers("SIGCONT");
      await Promise.all([...payments, wallet.pay(invoice)]);
    }
  });

  test("a lost chain does not win a dispute while the other URL's proof is missing", async (context) => {
    const sendTransfer = (sender: number, nonce: bigint) =>
      cluster.sendTransactions(sender, [{ nonce, operation: createTransferOperation("other") }]);
    await cluster.createBackups();
    await sendTransfer(16, 0n);
    const lost = await cluster.createClient().streamOutcomes({ account: 16, follow: false }).next();
    const { cursor, height } = lost.done ? assert.fail("account 16 has no outcome") : lost.value;
    const responses = new Map([["/v1/registry", await fetchResponse("/v1/registry")]]);
    const fetchHeight = async () =>
      (await cluster.createClient({ urls: [cluster.listUrls()[0]] }).getAccount(16)).height;
    const lostHeight = await fetchHeight();
    for (let blockHeight = height; blockHeight <= lostHeight; blockHeight++)
      responses.set(`/v1/blocks/${blockHeight}`, await fetchResponse(`/v1/blocks/${blockHeight}`));
    await cluster.restoreBackups();
    let nonce = 1n;
    do await sendTransfer(16, nonce++);
    while ((await fetchHeight()) <= lostHeight);
    await sendTransfer(16, nonce);

    const [url] = cluster.listUrls();
    let resetCount = 0;
    const urls = [
      await startMockProducer(context, ({ path, forward }) => responses.get(path) ?? forward(url)),
      await startMockProducer(context, ({ path, forward }) => {
        if (path === "/v1/registry" && resetCount++ < 5) throw new Error("reset the connection");
        return forward(url);
      }),
    ];
    const stream = cluster
      .createClient({ urls, attemptTimeoutMs: 30_000 })
      .streamOutcomes({ account: 16, cursor, follow: false });
    await assert.rejects(stream.next(), { code: "cursor_invalid" });
  });
});
