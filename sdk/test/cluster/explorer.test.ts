import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";

import type { Browser, BrowserContextOptions, Page } from "playwright-core";

import { createSigner, formatAddress } from "../../src/index.js";
import { launchBrowser, openCheckedPage, saveScreenshot, submitForm, waitForResult } from "../support/browser.js";
import { Cluster, waitUntil } from "../support/cluster.js";
import { createTransferOperation } from "../support/wallets.js";

const markup = "<img src=x>";
const signer = createSigner(Buffer.alloc(32, 1));
const phone = { viewport: { width: 360, height: 640 }, isMobile: true };

function readColumn(page: Page, title: string) {
  return page.locator(`#result td[data-title="${title}"]`).allTextContents();
}

async function assertFitsPhoneWidth(page: Page, selector: string) {
  const elements = await page.locator(selector).all();
  assert.ok(elements.length > 0);
  for (const element of elements) {
    const { x, width } = (await element.boundingBox()) ?? assert.fail();
    assert.ok(x >= 0 && x + width <= phone.viewport.width, `${selector} spans ${x} to ${x + width}`);
  }
}

void describe("the explorer", () => {
  const cluster = new Cluster();
  let browser: Browser;
  let paymentHeight: number;

  before(async () => {
    await cluster.start("--currencies", "USD:2,JPY:0");
    browser = await launchBrowser(cluster);
    const wallet = await cluster.createWallet(7);
    paymentHeight = (await wallet.pay({ idempotencyKey: "a", recipient: 8, amount: "1234.05", reference: markup }))
      .height;
  });
  after(() => Promise.all([cluster.stop(), browser.close()]));

  const openPage = (context: TestContext, url: string, options?: BrowserContextOptions) =>
    openCheckedPage(browser, context, url, options);
  const waitForBlock = (height: number) =>
    waitUntil(async () => (await fetch(`${cluster.listUrls()[0]}/v1/blocks/${height}/outcomes`)).ok);

  async function openUnusedAccount(currency: string) {
    const registrar = await cluster.createWallet(0);
    const opening = await registrar.openAccount({ idempotencyKey: currency, ownerKey: signer.publicKey, currency });
    return opening.openedAccount ?? assert.fail();
  }

  test("lists the validators with their version and last vote", async (context) => {
    await waitUntil(async () => {
      const response = await fetch(`${cluster.listUrls()[0]}/v1/members`);
      const { validators } = (await response.json()) as { validators: Record<string, unknown>[] };
      return validators.every((validator) => Object.values(validator).every((value) => value !== null));
    });
    const page = await openPage(context, cluster.listUrls()[0]);
    await page.getByRole("link", { name: "Validators" }).click();
    await waitForResult(page, /Release\d+\.\d+.*validator-0/s);
    assert.match((await readColumn(page, "Version"))[0] ?? "", /^\d+\.\d+\.\d+$/);
    assert.match((await readColumn(page, "Last vote"))[0] ?? "", / UTC$/);
    assert.match((await readColumn(page, "Participation"))[0] ?? "", /%$/);
    await saveScreenshot(page, "validators");
  });

  test("looks up a transfer, its block and its sender, and shows a reference as text", async (context) => {
    const page = await openPage(context, cluster.listUrls()[0]);
    await waitForBlock(paymentHeight);
    await submitForm(page, "payment", formatAddress(7), "a");
    await waitForResult(page, /Final.*Applied.*1,234\.05 USD.*<img src=x>/);
    assert.equal(await page.locator("#result img").count(), 0);
    await saveScreenshot(page, "transfer");
    await page
      .locator("#result")
      .getByRole("link", { name: String(paymentHeight), exact: true })
      .click();
    await waitForResult(page, new RegExp(`Block ${paymentHeight}.*${formatAddress(8)}.*1,234.05 USD`));
    await page.getByRole("link", { name: formatAddress(7) }).click();
    await waitForResult(page, /Final balance998,765\.95 USD.*−1,234\.05 USD/s);
    await saveScreenshot(page, "account");
    await page.goBack();
    await waitForResult(page, `Block ${paymentHeight}`);
  });

  test("shows an amount in its sender's currency", async (context) => {
    const account = await openUnusedAccount("JPY");
    const wallet = cluster.createClient().createWallet({ account, signer });
    const { height } = await wallet.pay({ idempotencyKey: "a", recipient: 8, amount: "1250" });
    await waitForBlock(height);
    for (const route of [`payment/${account}/a`, `block/${height}`]) {
      await waitForResult(await openPage(context, `${cluster.listUrls()[0]}/#/${route}`), "1,250 JPY");
    }
  });

  test("pages and filters a payout's statement, whose log entry has no amount", async (context) => {
    // Payouts of version 0.2.1 wrote such entries before and after their rows.
    const operation = { ...createTransferOperation("log"), recipient: 2 ** 32 - 1 };
    await cluster.sendTransactions(20, [{ nonce: 2n ** 63n, operation }]);
    const wallet = await cluster.createWallet(20);
    await wallet.payBatch(
      Array.from({ length: 25 }, (_, index) => ({
        idempotencyKey: `row-${index}`,
        recipient: 100 + index,
        amount: "1.00",
        reference: `Gebühr ${index}`,
      })),
    );
    await cluster.sendTransactions(20, [{ nonce: 2n ** 63n + 1n, operation }]);
    await waitForBlock(
      (await wallet.pay({ idempotencyKey: "a", recipient: 8, amount: "1", reference: "last" })).height,
    );
    const page = await openPage(context, `${cluster.listUrls()[0]}/#/account/20`);
    await waitForResult(page, /after this page999,974\.00 USD.*before this page999,993\.00 USD/);
    assert.equal((await readColumn(page, "Reference"))[0], "last");
    const date =
      /^(\d{4}-\d\d-\d\d) [\d:]{8} UTC$/.exec((await readColumn(page, "Time"))[0] ?? "")?.[1] ?? assert.fail();
    await page.getByRole("link", { name: "Older entries" }).click();
    await waitForResult(page, /after this page999,993\.00 USD.*before this page1,000,000\.00 USD/);
    await saveScreenshot(page, "statement");

    const phonePage = await openPage(context, page.url(), phone);
    await waitForResult(phonePage, "Payout log entry");
    await assertFitsPhoneWidth(phonePage, "#result :is(td, input, button):visible");
    await saveScreenshot(phonePage, "statement-phone");
    await phonePage.locator("tr", { hasText: "Payout log entry" }).first().getByRole("link").click();
    await waitForResult(phonePage, /OutcomeRecorded.*OperationPayout log entry/);
    assert.doesNotMatch(await phonePage.locator("#result").innerText(), /USD|Recipient|Reference/);
    await phonePage.locator("#result a[href*=block]").click();
    await waitForResult(phonePage, /State root.*Payout log entry/);
    assert.doesNotMatch(await phonePage.locator("tr", { hasText: "Payout log entry" }).first().innerText(), /USD/);

    const filters: [string, string, string, string[]][] = [
      [
        "Reference or counterparty",
        "GEBÜHR 2",
        "6 of",
        ["2", "20", "21", "22", "23", "24"].map((row) => `Gebühr ${row}`),
      ],
      ["Reference or counterparty", formatAddress(107), "1 of", ["Gebühr 7"]],
      ["Reference or counterparty", "last", "last", ["last"]],
      ["Through", "2001-01-01", "0 of 0", []],
      ["Through", date, "1 of", ["last"]],
    ];
    for (const [label, value, expectedText, expectedReferences] of filters) {
      await page.getByLabel(label).fill(value);
      await page.getByRole("button", { name: "Filter" }).click();
      await waitForResult(page, expectedText);
      assert.deepEqual((await readColumn(page, "Reference")).sort(), expectedReferences);
    }
  });

  test("is served over HTTPS only to a browser that trusts ca.pem", async (context) => {
    const url = `${cluster.listUrls()[0].replace("http:", "https:")}/#/account/7`;
    for (const host of ["127.0.0.1", "localhost"]) {
      await waitForResult(await openPage(context, url.replace("127.0.0.1", host)), "Final balance");
    }
    const otherBrowser = await launchBrowser();
    context.after(() => otherBrowser.close());
    await assert.rejects((await otherBrowser.newPage()).goto(url), /ERR_CERT_AUTHORITY_INVALID/);
  });

  test("explains bad input from forms and from the URL", async (context) => {
    const [url] = cluster.listUrls();
    const page = await openPage(context, `${url}/#/account/${encodeURIComponent(markup)}`);
    await waitForResult(page, `“${markup}” is not an account id`);
    assert.equal(await page.locator("#result img").count(), 0);
    await saveScreenshot(page, "error");
    const cases: [string, string[], string][] = [
      ["account", ["pl-0000000007-0000"], "valid check digits"],
      ["account", ["999999"], "Not Found"],
      ["block", ["../status"], "is not a block height"],
      ["block", ["99999999"], "is not final"],
      ["transfer", ["7", "123456"], "does not show non-payment"],
    ];
    for (const [formName, values, expectedText] of cases) {
      await submitForm(page, formName, ...values);
      await waitForResult(page, expectedText);
    }
    await page.goto(`${url}/#/constructor/%`);
    await waitForResult(page, "names no block");
  });

  test("follows the pipeline under load, and fits a narrow screen", async (context) => {
    const load = cluster.runCommand("bench", "--rate", "500", "--seconds", "5");
    const page = await openPage(context, cluster.listUrls()[0]);
    const readValues = async () =>
      (await page.locator(".value").allTextContents()).map((text) => parseFloat(text.replaceAll(",", "")));
    await waitUntil(async () => ((await readValues())[4] ?? 0) >= 10);
    const [executed = NaN, available = NaN, proven = NaN, final = NaN, , latency = NaN, backlog = NaN, stake = NaN] =
      await readValues();
    assert.ok(executed >= available && Math.min(available, proven) >= final && final > paymentHeight);
    assert.ok(latency > 0 && backlog >= 0 && stake > 66 && stake <= 100);
    await waitUntil(async () => ((await readValues())[3] ?? 0) > final);
    await saveScreenshot(page, "wide");
    await page.setViewportSize({ width: 360, height: 700 });
    await page.locator("#blocks a").first().click();
    await waitForResult(page, "State root");
    assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 360);
    await saveScreenshot(page, "narrow");
    await load;
  });

  test("asks for a token where the producer requires one, and keeps it out of URLs", async (context) => {
    // The producer exempts only requests that name a loopback host.
    const url = cluster.listUrls()[0].replace("http://127.0.0.1", "https://explorer.localhost");
    const page = await openPage(context, `${url}/#/account/7`, {
      ...phone,
      ignoreHTTPSErrors: true,
      colorScheme: "dark",
    });
    const token = await cluster.issueToken("7");
    const requestedUrls: string[] = [];
    page.on("request", (request) => requestedUrls.push(request.url()));
    await waitForResult(page, "Unauthorized");
    const { y, height } = (await page.getByLabel("API token").boundingBox()) ?? assert.fail();
    assert.ok(y >= 0 && y + height <= phone.viewport.height);
    await assertFitsPhoneWidth(page, "#token :is(input, button)");
    await saveScreenshot(page, "token");
    await page.getByLabel("API token").fill(token);
    await page.getByRole("button", { name: "Use token" }).click();
    await waitForResult(page, "Final balance");
    assert.ok(![page.url(), ...requestedUrls].some((requestedUrl) => requestedUrl.includes(token)));
  });

  test("names the cause of a stall, also at a restarted leader, and updates a pending transfer", async (context) => {
    const { leader } = await cluster.runCommand("cluster", "status");
    const producers = cluster.listNodes("producer");
    const leaderNode = producers.find(({ name }) => name === leader) ?? assert.fail();
    const { url } = producers.find(({ name }) => name !== leader) ?? assert.fail();
    const account = await openUnusedAccount("USD");
    const validators = cluster.listNodes("validator").slice(2);
    const runningValidators = [...validators];
    // The stall begins before the rotation is sent.
    const sign: typeof signer.sign = (message, transaction) => {
      if (transaction.operation.kind === "rotate_key") {
        for (const { pid } of runningValidators.splice(0)) process.kill(pid, "SIGKILL");
      }
      return signer.sign(message, transaction);
    };
    const wallet = cluster.createClient().createWallet({ account, signer: { publicKey: signer.publicKey, sign } });
    const rotation = wallet.rotateKey({ idempotencyKey: "a", newKey: createSigner(Buffer.alloc(32, 2)).publicKey });
    const page = await openPage(context, `${url}/#/payment/${account}/a`);
    await waitForResult(page, "Pending");
    assert.doesNotMatch(await page.locator("#result").innerText(), /Applied/);
    const hasText = /no quorum.*50\.0% of the stake.*validator-2 \(25%\), validator-3 \(25%\)/;
    await page.locator("#diagnosis", { hasText }).waitFor();
    await page.locator("#metrics", { hasText: "Stake online50%" }).waitFor();
    await saveScreenshot(page, "stalled");

    await cluster.runCommand("cluster", "restart", leaderNode.name);
    await waitUntil(() =>
      fetch(leaderNode.url).then(
        ({ ok }) => ok,
        () => false,
      ),
    );
    for (const stalledPage of [page, await openPage(context, leaderNode.url)]) {
      const health = stalledPage.locator("#health", { hasNotText: /Connecting|unreachable/ });
      assert.equal(await health.textContent(), "Finality stalled");
    }
    for (const { name } of validators) await cluster.runCommand("cluster", "restart", name);
    await rotation;
    await waitForResult(page, /Final.*Applied/);
    await page.getByText("Live", { exact: true }).waitFor();
  });

  test("reports an unreachable producer, and recovers", async (context) => {
    const { name, pid, url } = cluster.listNodes("producer")[3] ?? assert.fail();
    const page = await openPage(context, url);
    await page.getByText("Live", { exact: true }).waitFor();
    process.kill(pid, "SIGKILL");
    await page.getByText("Producer unreachable").waitFor();
    await submitForm(page, "account", "7");
    await waitForResult(page, "did not respond");
    await saveScreenshot(page, "unreachable");
    await cluster.runCommand("cluster", "restart", name);
    await page.getByText("Live", { exact: true }).waitFor();
  });
});
