import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";

import type { Browser, BrowserContextOptions, Page } from "playwright-core";

import { derivePaymentId, encodeReference } from "../../src/index.js";
import { launchBrowser, openCheckedPage, saveScreenshot, submitForm, waitForResult } from "../support/browser.js";
import { Cluster, createPayments, waitUntil } from "../support/cluster.js";

void describe("the explorer's payments", () => {
  const cluster = new Cluster();
  let browser: Browser;

  before(async () => {
    await cluster.start("--account-mode", "legacy");
    browser = await launchBrowser();
  });
  after(() => Promise.all([cluster.stop(), browser.close()]));

  const createWallet = (account: number) => cluster.createWallet(account, undefined, { earlierKeys: "none" });
  const openRoute = (context: TestContext, route: string, options?: BrowserContextOptions) =>
    openCheckedPage(browser, context, `${cluster.listUrls()[0]}/#/${route}`, options);
  const followEntry = (page: Page, rowText: string) =>
    page.locator("#result tr", { hasText: rowText }).getByRole("link").first().click();

  test("a key shows its last attempt, to which an earlier entry leads", async (context) => {
    const wallet = await createWallet(30);
    const idempotencyKey = " <b>a/b+ü</b> 100%";
    await wallet.pay({ idempotencyKey, recipient: 8, amount: "2000000" });
    const page = await openRoute(context, "");
    await submitForm(page, "payment", "30", idempotencyKey);
    await waitForResult(page, /<b>a\/b\+ü<\/b> 100%.*Failed so far.*Insufficient funds/);
    await wallet.pay({ idempotencyKey, recipient: 8, amount: "2", replacesAttempt: 0 });
    await waitForResult(page, /StateApplied.*2\.00 USD.*Attempt1/);
    await saveScreenshot(page, "payment");

    await submitForm(page, "account", "30");
    await followEntry(page, "Insufficient funds");
    await waitForResult(page, /a later one may have.*Attempt0/);
    await page.locator("#result a[href*=payment-id]").click();
    await waitForResult(page, /StateApplied.*Attempt1/);

    await wallet.cancelKey({ idempotencyKey: "cancelled" });
    await submitForm(page, "payment", "30", "cancelled");
    await waitForResult(page, /will never pay.*Cancel id/);
  });

  test("an imported key shows its original, and a wallet without ids says so", async (context) => {
    const operation = { kind: "transfer", recipient: 8, amount: "705", reference: encodeReference("old") } as const;
    await cluster.sendTransactions(31, [{ nonce: 0n, operation, isFormat1: true }]);
    const page = await openRoute(context, "payment/31/old");
    await waitForResult(page, /does not show non-payment.*has not imported/);
    const id = derivePaymentId(cluster.createClient().chainId, 31, "old");
    const ids = [{ id, original: { sender: 31, nonce: "0" } }];
    await cluster.sendTransactions(31, [{ id: "00".repeat(28), operation: { kind: "begin_import" } }]);
    await cluster.sendTransactions(31, [{ id: `${"00".repeat(24)}02000000`, operation: { kind: "import_ids", ids } }]);
    await waitForResult(page, /StateApplied.*7\.05 USD.*Import of the key.*Imported ids1/);
  });

  test("a scoped token opens its credit and its cosigned exchange, with every currency", async (context) => {
    await (await createWallet(33)).pay({ idempotencyKey: "a", recipient: 8, amount: "1" });
    const sender = await createWallet(32);
    await sender.pay({ idempotencyKey: "a", recipient: 33, amount: "4", reference: "credit" });
    const legs = [
      { sender: 33, recipient: 32, amount: "5" },
      { sender: 32, recipient: 34, amount: "6" },
    ];
    const cosigners = [await cluster.createCosigner(33, "deal")];
    await sender.payAtomically({ idempotencyKey: "b", legs, cosigners, reference: "exchange" });
    await cluster.createScopedClient(33);
    // With a Via header, a development cluster requires a token.
    const page = await openRoute(context, "account/33", { extraHTTPHeaders: { via: "1.1 proxy" } });
    await page.getByLabel("API token").fill(cluster.readFile("accounts-33.token"));
    await page.getByRole("button", { name: "Use token" }).click();
    await followEntry(page, "credit");
    await waitForResult(page, /Applied.*4\.00 USD/);
    await page.goBack();
    await followEntry(page, "exchange");
    await waitForResult(page, /Atomic transfer.*5\.00 USD.*6\.00 USD/);
    await submitForm(page, "payment", "33", "deal");
    await waitForResult(page, /StateApplied.*Atomic transfer.*6\.00 USD/);
  });

  test("Back returns to the scroll offset in a statement", async (context) => {
    await (await createWallet(35)).payBatch(createPayments(20, 8));
    const page = await openRoute(context, "account/35");
    const link = page.locator("#result tbody tr").nth(19).getByRole("link").first();
    await link.scrollIntoViewIfNeeded();
    const offset = await page.evaluate<number>("scrollY");
    await link.click();
    await waitForResult(page, "Transaction hash");
    await page.goBack();
    await waitForResult(page, "Statement");
    assert.equal(await page.evaluate<number>("scrollY"), offset);
  });

  test("during a stall, a pending payment has its fields and the account says so", async (context) => {
    const wallet = await createWallet(36);
    await wallet.pay({ idempotencyKey: "a", recipient: 8, amount: "1" });
    cluster.signalNodes("prover", "SIGSTOP");
    const payment = wallet.pay({ idempotencyKey: "b", recipient: 9, amount: "12.34" });
    try {
      const page = await openRoute(context, "payment/36/b");
      await waitForResult(page, /Pending.*Recipientpl-0000000009.*12\.34 USD/);
      await waitUntil(async () => (await cluster.fetchJson<{ state: string }>("/v1/diagnosis")).state === "stalled");
      await submitForm(page, "account", "36");
      await waitForResult(page, /Final balance.*Stalled/);
    } finally {
      cluster.signalNodes("prover", "SIGCONT");
    }
    assert.equal((await payment).outcome, "applied");
  });
});
