import assert from "node:assert/strict";
import { dirname, join } from "node:path";
import { after, before, describe, test, type TestContext } from "node:test";

import type { Browser, BrowserContextOptions } from "playwright-core";

import { findReservation } from "../../src/index.js";
import { launchBrowser, openCheckedPage, saveScreenshot, submitForm, waitForResult } from "../support/browser.js";
import { Cluster, proofledgerPath, waitUntil } from "../support/cluster.js";
import { createTransferOperation } from "../support/wallets.js";

let browser: Browser;
before(async () => (browser = await launchBrowser()));
after(() => browser.close());

void describe("the states in the explorer", () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  const openRoute = (context: TestContext, route: string, options?: BrowserContextOptions) =>
    openCheckedPage(browser, context, `${cluster.listUrls()[0]}/#/${route}`, options);

  async function reserve(payer: number, idempotencyKey: string, validForMs = 90_060_000) {
    const wallet = await cluster.createWallet(payer);
    const request = { idempotencyKey, recipient: payer + 1, resolver: payer + 2, amount: "100", validForMs };
    return findReservation((await wallet.reserve(request)).transaction) ?? assert.fail();
  }

  test("a reserve shows what became of it, and each row of the statement its amount", async (context) => {
    const resolver = await cluster.createWallet(12);
    const [captured, voided] = [await reserve(10, "payout-1"), await reserve(10, "payout-2")];
    await reserve(10, "payout-3", 1000);
    const page = await openRoute(context, "payment/10/payout-1");
    await waitForResult(page, "Reserved amount");
    assert.match(await page.locator("#result").innerText(), /Open at height \d+: nothing is paid yet.*1 d 1 h 1 min/s);
    await resolver.captureReservation({ reservation: captured, amount: "60" });
    await waitForResult(page, "Captured: 60.00 USD paid, 40.00 USD released");
    await saveScreenshot(page, "reservation-captured");
    await resolver.voidReservation({ reservation: voided });
    for (const [key, state] of Object.entries({ "payout-3": "Expired", "payout-2": "Voided" })) {
      await submitForm(page, "payment", "10", key);
      await waitForResult(page, `${state}: 100.00 USD released`);
      assert.doesNotMatch(await page.locator("#result").innerText(), /Applied|Amount/);
    }
    await page.getByRole("link", { name: "Voided" }).click();
    await waitForResult(page, /Effect100\.00 USD released.*Void reservation/);

    await submitForm(page, "account", "10");
    await waitForResult(page, "Statement");
    assert.deepEqual((await page.locator("#result td[data-title=Operation]").allTextContents()).sort(), [
      "Capture reservation60.00 USD paid, 40.00 USD released",
      "Expire reservation100.00 USD released",
      ...Array<string>(3).fill("Reserve100.00 USD reserved"),
      "Void reservation100.00 USD released",
    ]);
    await saveScreenshot(page, "reservation-statement");
    const hiddenWidth = "((table) => table.scrollWidth - table.clientWidth)(document.querySelector('#result .table'))";
    assert.equal(await page.evaluate(hiddenWidth), 0);
  });

  test("a token that cannot read the payer shows a reserve's state as unknown", async (context) => {
    await reserve(20, "payout-1");
    await cluster.createScopedClient(21);
    // With a Via header, a development cluster requires a token.
    const page = await openRoute(context, "account/21", { extraHTTPHeaders: { via: "1.1 proxy" } });
    await page.getByLabel("API token").fill(cluster.readFile("accounts-21.token"));
    await page.getByRole("button", { name: "Use token" }).click();
    await page.locator("#result tr", { hasText: "Reserve" }).getByRole("link").first().click();
    await waitForResult(page, "Reserved amount");
    assert.match(await page.locator("#result").innerText(), /Reservation state\s+Unknown/);
  });

  test("an account id matches no digits of a hash, and keys keep their form", async (context) => {
    const wallet = await cluster.createWallet(30);
    await wallet.pay({ idempotencyKey: "two  spaces", recipient: 207, amount: "1", reference: "a  b" });
    const operation = { ...createTransferOperation(""), reference: `ff207f${"e".repeat(26)}` };
    await cluster.sendTransactions(30, [{ idempotencyKey: "hashed", operation }]);
    await cluster.waitForProducers();
    const page = await openRoute(context, "account/30///207");
    await waitForResult(page, "of 2 entries match");
    assert.deepEqual(await page.locator("#result td[data-title=Reference]").allInnerTexts(), ["a  b"]);
    const { public_key: key } = await cluster.runCommand("wallet", "balance", "--wallet", "30");
    assert.equal(await page.locator("#result dl code").innerText(), key);
    await submitForm(page, "payment", "30", "two  spaces");
    await waitForResult(page, "Transaction hash");
    assert.match(await page.locator("#result h2").innerText(), /two {2}spaces/);
  });

  test("the validators follow a halt, and both tables are marked while the producer is down", async (context) => {
    const [validatorsPage, blocksPage] = [await openRoute(context, "validators"), await openRoute(context, "")];
    const readStatuses = async () =>
      (await validatorsPage.locator("#result td:is([data-title=Name], [data-title=Status])").allTextContents()).join();
    await waitUntil(async () => (await readStatuses()).match(/Online/g)?.length === 4);
    await blocksPage.getByText("Latest final blocks").waitFor();
    for (const { pid } of cluster.listNodes("validator").slice(2)) process.kill(pid, "SIGKILL");
    await waitUntil(async () => /^validator-[23],Offline,validator-[23],Offline,.*Online/.test(await readStatuses()));
    await saveScreenshot(validatorsPage, "validators-halted");

    for (const { name } of cluster.listNodes("validator").slice(2))
      await cluster.runCommand("cluster", "restart", name);
    await blocksPage.locator("#blocks:not(.stale)").waitFor();
    const { name, pid } = cluster.listNodes("producer")[0] ?? assert.fail();
    process.kill(pid, "SIGKILL");
    await validatorsPage.locator("#result.stale", { hasText: "Not up to date" }).waitFor();
    await blocksPage.locator("#blocks.stale", { hasText: "not up to date" }).waitFor();
    await saveScreenshot(validatorsPage, "validators-stale");
    await saveScreenshot(blocksPage, "blocks-stale");
    await cluster.runCommand("cluster", "restart", name);
    await validatorsPage.locator("#result:not(.stale)").waitFor();
    await blocksPage.locator("#blocks:not(.stale)", { hasText: "Latest final blocks" }).waitFor();
  });
});

test("a statement divides its entries at midnight in UTC, in any time zone", async (context) => {
  const dayMs = 86_400_000;
  const midnightMs = Math.floor(Date.now() / dayMs) * dayMs;
  const [firstDate, secondDate] = [midnightMs - 1, midnightMs].map((timeMs) => new Date(timeMs).toJSON().slice(0, 10));
  const cluster = new Cluster();
  /** The nodes inherit the clock of the command that starts them. */
  async function startNodesAt(timeMs: number, start: () => Promise<unknown>) {
    process.env.LD_PRELOAD = join(dirname(proofledgerPath), "../tests/faults/libsystem_faults.so");
    process.env.PROOFLEDGER_CLOCK_OFFSET_SECONDS = String(Math.ceil((timeMs - Date.now()) / 1000));
    await start().finally(() => delete process.env.LD_PRELOAD);
  }
  const sendTransfer = (reference: string) =>
    cluster.runCommand("transfer", "--from", "7", "--to", "8", "--amount", "1", "--reference", reference);
  context.after(() => cluster.stop());
  await startNodesAt(midnightMs - 1_200_000, () => cluster.start());
  await sendTransfer("evening");
  await cluster.runCommand("cluster", "down");
  await startNodesAt(midnightMs, () => cluster.runCommand("cluster", "up"));
  await sendTransfer("morning");
  await cluster.waitForProducers();

  const periods = {
    [`${firstDate}/${firstDate}`]: [0],
    [`${secondDate}/${secondDate}`]: [1],
    [`${firstDate}/${secondDate}`]: [1, 0],
  };
  const rows = [`${firstDate} 23,evening,999,999.00 USD`, `${secondDate} 00,morning,999,998.00 USD`];
  for (const timezoneId of ["Pacific/Auckland", "America/Los_Angeles"]) {
    for (const [period, rowIndexes] of Object.entries(periods)) {
      const page = await openCheckedPage(browser, context, `${cluster.listUrls()[0]}/#/account/7/${period}`, {
        timezoneId,
      });
      await waitForResult(page, "Balance after this page");
      const cells = await page
        .locator("#result td:is([data-title=Time], [data-title=Reference], [data-title=Balance])")
        .allTextContents();
      assert.equal(cells.join().replaceAll(/:\d\d:\d\d UTC/g, ""), rowIndexes.map((index) => rows[index]).join());
    }
  }
});
