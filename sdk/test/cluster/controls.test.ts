import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { dirname, join } from "node:path";
import { after, before, describe, test } from "node:test";

import { hashHeader } from "../../src/format/chain.js";
import { type ClientOptions, createSigner, getApprovalMessage, type Signer } from "../../src/index.js";
import { launchBrowser, openCheckedPage, saveScreenshot, waitForResult } from "../support/browser.js";
import { Cluster, proofledgerPath, waitUntil } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import { createProblem, startMockProducer, withholdResponse } from "../support/mock-producer.js";
import { getResultCode, readStream } from "../support/wallets.js";

const createKey = () => createSigner(randomBytes(32));

// Each test has its own accounts.
void describe("signers and key recovery", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  const createWallet = (account: number, signer: Signer, ...approvers: Signer[]) =>
    cluster.createClient().createWallet({ account, signer, approvers });

  /** Two of three signers, and a hot key with a limit of 100.00. */
  async function setSigners(account: number) {
    const [alice, bob, carol, hotKey] = [createKey(), createKey(), createKey(), createKey()];
    const result = await (
      await cluster.createWallet(account)
    ).setSigners({
      idempotencyKey: "signers-1",
      signers: [alice, bob, carol].map(({ publicKey }) => publicKey),
      threshold: 2,
      hotKey: { publicKey: hotKey.publicKey, limit: "100", periodMs: 366 * 86_400_000 },
    });
    assert.equal(result.outcome, "applied");
    return { alice, bob, carol, hotKey };
  }

  test("two signers pay any amount, and the hot key up to its limit", async () => {
    const { alice, bob, carol, hotKey } = await setSigners(10);
    const payment = { idempotencyKey: "invoice-1", recipient: 11, amount: "5000" };
    assert.equal(await getResultCode(createWallet(10, alice).pay(payment)), "wrong_key");
    const hotWallet = createWallet(10, hotKey);
    assert.equal((await hotWallet.pay(payment)).outcome, "hot_key_limit_reached");
    assert.equal((await hotWallet.pay({ ...payment, idempotencyKey: "invoice-2", amount: "60" })).outcome, "applied");
    const paid = await createWallet(10, carol, bob).pay({ ...payment, retryFailed: true });
    assert.deepEqual([paid.outcome, paid.transaction.approvals?.length], ["applied", 1]);
    assert.equal((await hotWallet.getAccount()).signers?.spent_amount, "6000");
    const credits = await readStream(await cluster.createScopedClient(11), { account: 11 });
    assert.equal(credits.length, 2);

    const newKey = createKey();
    const removal = { idempotencyKey: "signers-2", newKey: newKey.publicKey };
    assert.equal(await getResultCode(hotWallet.removeSigners(removal)), "wrong_key");
    assert.equal((await createWallet(10, hotKey, alice, bob).removeSigners(removal)).outcome, "applied");
    assert.equal((await createWallet(10, newKey).pay({ ...payment, idempotencyKey: "invoice-3" })).outcome, "applied");
  });

  test("a cosigner's approver can recompute its message", async () => {
    const { alice, bob } = await setSigners(21);
    const { chainId } = cluster.createClient();
    const approver: Signer = {
      publicKey: bob.publicKey,
      sign: (_, transaction) => bob.sign(getApprovalMessage(chainId, transaction, 21), transaction),
    };
    const result = await (
      await cluster.createWallet(20)
    ).payAtomically({
      idempotencyKey: "deal-1",
      legs: [{ sender: 21, recipient: 20, amount: "5000" }],
      cosigners: [{ account: 21, signer: alice, approvers: [approver], idempotencyKey: "purchase-1" }],
    });
    assert.equal(result.outcome, "applied");
  });

  test("the owner finds a request in its stream and cancels it, and a second one completes", async () => {
    const [oldKey, newKey] = [createKey(), createKey()];
    const { openedAccount: account = assert.fail() } = await (
      await cluster.createWallet(0)
    ).openAccount({
      idempotencyKey: "customer-1",
      ownerKey: oldKey.publicKey,
      currency: "USD",
      recovery: { account: 30, delayMs: 1000 },
    });
    const [owner, agent] = [createWallet(account, oldKey), await cluster.createWallet(30)];
    const step = { account, newKey: newKey.publicKey };
    await agent.requestRecovery({ idempotencyKey: "request-1", ...step });
    const entries = await readStream(cluster.createClient(), { account });
    assert.deepEqual(
      entries.map(({ operation }) => operation.kind),
      ["open_recoverable_account", "request_recovery"],
    );
    assert.equal((await owner.getAccount()).recovery?.request?.new_key, Buffer.from(newKey.publicKey).toString("hex"));
    assert.equal((await owner.cancelRecovery({ idempotencyKey: "cancel-1" })).outcome, "applied");
    const complete = async () =>
      (await agent.completeRecovery({ idempotencyKey: "complete-1", retryFailed: true, ...step })).outcome;
    assert.equal(await complete(), "recovery_not_requested");

    await agent.requestRecovery({ idempotencyKey: "request-2", ...step });
    await waitUntil(async () => (await complete()) === "applied");
    const removal = { idempotencyKey: "recovery-1", recovery: null };
    assert.equal(await getResultCode(owner.setRecovery(removal)), "wrong_key");
    assert.equal((await createWallet(account, newKey).setRecovery(removal)).outcome, "applied");
    assert.equal((await owner.getAccount()).recovery, undefined);
  });

  test("an invalid request sends nothing", async () => {
    const wallet = await cluster.createWallet(40);
    const [idempotencyKey, key] = ["invalid", createKey()];
    const signers = [key.publicKey];
    const results = [
      wallet.setSigners({ idempotencyKey, signers, threshold: 2 }),
      wallet.setSigners({ idempotencyKey, signers: [...signers, ...signers], threshold: 2 }),
      wallet.setSigners({
        idempotencyKey,
        signers,
        threshold: 1,
        hotKey: { publicKey: key.publicKey, limit: "1", periodMs: 1 },
      }),
      wallet.setRecovery({ idempotencyKey, recovery: { account: 40, delayMs: 1000 } }),
      wallet.setRecovery({ idempotencyKey, recovery: { account: 41, delayMs: 0.5 } }),
      wallet.setRecovery({ idempotencyKey } as never),
    ];
    assert.deepEqual(
      await Promise.all(results.map(getResultCode)),
      results.map(() => "request_invalid"),
    );
    assert.throws(() => createWallet(40, key, key, key), { code: "option_invalid" });
    assert.equal((await wallet.getStatus(idempotencyKey)).status, "unknown");
  });

  test("the explorer shows the signers, the hot key's payments and a request", async (context) => {
    await (
      await cluster.createWallet(50)
    ).setRecovery({ idempotencyKey: "recovery-1", recovery: { account: 51, delayMs: 60_000 } });
    const { hotKey } = await setSigners(50);
    await createWallet(50, hotKey).pay({ idempotencyKey: "invoice-1", recipient: 51, amount: "60" });
    await (
      await cluster.createWallet(51)
    ).requestRecovery({ idempotencyKey: "request-1", account: 50, newKey: createKey().publicKey });
    const browser = await launchBrowser();
    const page = await openCheckedPage(browser, context, `${cluster.listUrls()[0]}/#/account/50`);
    context.after(() => browser.close());
    await waitForResult(
      page,
      /Signers2 of 3.*limit100\.00 USD.*payments60\.00 USD.*1 min and 12 blocks.*unless the owner cancels/,
    );
    await saveScreenshot(page, "controls");
    await page.locator("#result tr", { hasText: "Set signers" }).getByRole("link").first().click();
    await waitForResult(page, /OperationSet signers.*Signers2 of 3.*limit100\.00 USD/);
  });
});

test("a key recovery's due time includes a pause before the request, and the margin", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  // The restart ends the clock offset, which pauses the chain for a day.
  const faultLibraryPath = join(dirname(proofledgerPath), "../tests/faults/libsystem_faults.so");
  process.env.LD_PRELOAD = faultLibraryPath;
  process.env.PROOFLEDGER_CLOCK_OFFSET_SECONDS = "-86400";
  await cluster.start().finally(() => delete process.env.LD_PRELOAD);
  await cluster.runCommand("cluster", "down");
  await cluster.runCommand("cluster", "up");
  const delayMs = 3_600_000;
  const [owner, agent] = [await cluster.createWallet(20), await cluster.createWallet(21)];
  await owner.setRecovery({ idempotencyKey: "recovery-1", recovery: { account: 21, delayMs } });
  const { receipt } = await agent.requestRecovery({
    idempotencyKey: "request-1",
    account: 20,
    newKey: createKey().publicKey,
  });
  // That of the proof profile `dev`.
  const marginMs = 10_008;
  const expectedMs = Number(receipt.proof.finality.headers[0]?.timestamp_ms) + delayMs + marginMs;
  const [firstUrl, secondUrl] = cluster.listUrls() as [string, string];
  const soleClient = cluster.createClient({ urls: [firstUrl] });
  const soleWallet = await cluster.createWallet(20, soleClient);
  for (const { recovery, proof } of [await soleWallet.getAccount(), await soleClient.getAccount(20)]) {
    assert.equal(Number(recovery?.request?.due_time_ms), expectedMs);
    assert.ok(Number(proof.proof.account.controls?.recovery?.request?.due_time_ms) < expectedMs - 86_000_000);
  }

  await context.test("and with two URLs is the later of that date and the one of their lower offset", async () => {
    const { recovery, proof } = await owner.getAccount();
    assert.ok(Number(recovery?.request?.due_time_ms) >= expectedMs);
    const provenOffsetMs = expectedMs - Number(proof.proof.account.controls?.recovery?.request?.due_time_ms);
    const startOffsetUrl = (offsetMs: number) =>
      startMockProducer(context, ({ path, forward }) =>
        path === "/v1/status" ? { recovery_time_offset_ms: offsetMs } : forward(firstUrl),
      );
    for (const excessMs of [-1, 0, 1]) {
      const urls = await Promise.all([excessMs, 1000].map((addedMs) => startOffsetUrl(provenOffsetMs + addedMs)));
      const account = await cluster.createClient({ urls, attemptTimeoutMs: 30_000 }).getAccount(20);
      assert.equal(Number(account.recovery?.request?.due_time_ms), expectedMs + Math.max(excessMs, 0));
    }
  });

  let checkpoint: string | undefined;
  await context.test("and is a lower bound if the request's header is pruned or precedes the checkpoint", async () => {
    await cluster.runCommand("cluster", "add", "validator");
    const { handovers } = (await owner.pay({ idempotencyKey: "invoice-1", recipient: 21, amount: "1" })).receipt;
    checkpoint = `1:${hashHeader(handovers?.[0]?.finality.headers[0] ?? assert.fail())}`;
    const requestHeight = receipt.proof.finality.headers[0]?.height ?? assert.fail();
    const startPrunedUrl = (url: string) =>
      startMockProducer(context, ({ path, forward }) =>
        path.includes(`from_height=${requestHeight}&`) || path === "/v1/status"
          ? createProblem("pruned")
          : forward(url),
      );
    const prunedUrls = [await startPrunedUrl(firstUrl), await startPrunedUrl(secondUrl)] as const;
    const silentUrl = await startMockProducer(context, withholdResponse);
    for (const options of [
      { checkpoint, urls: [firstUrl] },
      { urls: [prunedUrls[0]] },
      { urls: [...prunedUrls, silentUrl] },
    ]) {
      const { recovery, proof } = await cluster.createClient(options).getAccount(20);
      const activeDueTimeMs = Number(proof.proof.account.controls?.recovery?.request?.due_time_ms);
      assert.equal(Number(recovery?.request?.due_time_ms), activeDueTimeMs + marginMs);
    }
    const { recovery } = await cluster.createClient({ urls: [prunedUrls[0], secondUrl] }).getAccount(20);
    assert.equal(Number(recovery?.request?.due_time_ms), expectedMs);
  });

  await cluster.runCommand("cluster", "down");
  process.env.LD_PRELOAD = faultLibraryPath;
  process.env.PROOFLEDGER_CLOCK_OFFSET_SECONDS = "86400";
  await cluster.runCommand("cluster", "up").finally(() => delete process.env.LD_PRELOAD);
  const fetchDelayDays = async (options: Partial<ClientOptions>) => {
    const { recovery } = await cluster.createClient(options).getAccount(20);
    return Math.round((Number(recovery?.request?.due_time_ms) - expectedMs) / 86_400_000);
  };
  const readOffsetMs = async (url: string) =>
    ((await (await fetch(`${url}/v1/status`)).json()) as { recovery_time_offset_ms?: number }).recovery_time_offset_ms;
  for (const url of cluster.listUrls())
    await waitUntil(async () => ((await readOffsetMs(url)) ?? 0) > 1.5 * 86_400_000);

  await context.test("and includes a pause after the request, which one of two URLs cannot overstate", async () => {
    const lyingUrl = await startMockProducer(context, ({ path, forward }) =>
      path === "/v1/status" ? { recovery_time_offset_ms: 10 ** 12 } : forward(firstUrl),
    );
    const attemptTimeoutMs = 30_000;
    for (const options of [{}, { checkpoint }, { urls: [lyingUrl, secondUrl] }])
      assert.equal(await fetchDelayDays({ ...options, attemptTimeoutMs }), 1);
    assert.equal(await fetchDelayDays({ urls: [lyingUrl] }), 0);
  });

  await context.test("and includes a pause after the request with one URL", async () => {
    const delayDays = await fetchDelayDays({ urls: [firstUrl] });
    expectKnownFailure("no header proves the pauses", () => {
      assert.equal(delayDays, 1);
    });
  });
});
