import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Browser, BrowserContextOptions, Page } from "playwright-core";

import { createSigner, formatAddress } from "../../src/index.js";
import { launchBrowser, openCheckedPage, submitForm, waitForResult } from "../support/browser.js";
import { Cluster, waitUntil } from "../support/cluster.js";
import { getResultCode } from "../support/wallets.js";

const temporaryErrorPattern = /Service Unavailable|did not respond|is not final/;

async function fetchStatusNumber(url: string, name: string) {
  const status = (await (await fetch(`${url}/v1/status`)).json()) as Record<string, number>;
  return status[name] ?? assert.fail(`the status has no ${name}`);
}

async function readResult(page: Page, heading: string) {
  await waitForResult(page, heading);
  return page.locator("#result").innerText();
}

async function readFinalHeight(page: Page) {
  return Number((await page.locator("#pipeline .value").nth(3).innerText()).replaceAll(",", ""));
}

/** Waits until the dashboard has shown three successive final heights above `height`. */
async function waitForUpdatesAbove(page: Page, height: number) {
  for (let count = 0; count < 3; count++) {
    await waitUntil(async () => (await readFinalHeight(page)) > height);
    height = await readFinalHeight(page);
  }
}

/** Reloads the page while the look-up ends with a temporary error of a busy producer. */
async function readSettledResult(page: Page, heading: string) {
  await waitUntil(async () => {
    if (!temporaryErrorPattern.test(await readResult(page, heading))) return true;
    await page.reload();
    return false;
  });
  return readResult(page, heading);
}

void describe("the explorer's answers", () => {
  const cluster = new Cluster();
  let browser: Browser;

  before(async () => {
    await cluster.start("--account-mode", "legacy", "--set", "producer.idle_block_interval_ms=500");
    browser = await launchBrowser();
  });
  after(() => Promise.all([cluster.stop(), browser.close()]));

  const openRoute = (context: TestContext, route: string, options?: BrowserContextOptions) =>
    openCheckedPage(browser, context, `${cluster.listUrls()[0]}/#/${route}`, options);
  const createWallet = (account: number) => cluster.createWallet(account, undefined, { earlierKeys: "none" });
  const sendTransfer = (sender: number, ...options: string[]) =>
    cluster.runCommand("transfer", "--from", String(sender), "--to", "8", "--amount", "1", ...options);

  test("an open account page follows a payment", async (context) => {
    const page = await openRoute(context, "account/10");
    assert.match(await readSettledResult(page, "Account"), /1,000,000\.00 USD/);
    const filterInput = page.locator("#result input[name=text]");
    await filterInput.fill("unsent");
    await sendTransfer(10, "--reference", "followed");
    await waitForResult(page, /Final balance999,999\.00 USD.*followed/s);
    assert.equal(await filterInput.inputValue(), "unsent");
  });

  test("a leg between two currencies is shown in its sender's, although the recipient's is read first", async (context) => {
    await cluster.runCommand("registry", "apply", "--add-currency=KWD:3");
    const opening = {
      idempotencyKey: "dinars",
      ownerKey: createSigner(Buffer.alloc(32, 1)).publicKey,
      currency: "KWD",
    };
    const recipient = (await (await createWallet(0)).openAccount(opening)).openedAccount ?? assert.fail();
    // Format 1 signs no currency.
    const legs = [{ sender: 77, recipient, amount: "1250" }];
    const operation = { kind: "atomic_transfer" as const, legs, reference: "00".repeat(16), cosignatures: [] };
    await cluster.sendTransactions(77, [{ nonce: 0n, operation, isFormat1: true }]);
    assert.equal(await getResultCode(cluster.createClient().getStatus({ sender: 77, nonce: 0n })), "currency_mismatch");
    await cluster.waitForProducers();
    const isSenderQuery = ({ pathname }: URL) => pathname === "/v1/accounts/77";
    const page = await openRoute(context, "");
    await page.route(isSenderQuery, async (route) => {
      await sleep(1000);
      await route.continue();
    });
    await page.goto(`${cluster.listUrls()[0]}/#/transfer/77/0`);
    await waitForResult(page, /USD|KWD/);
    assert.match(await page.locator("#result").innerText(), /12\.50 USD/);

    // The recipient's currency does not replace that of an unreadable sender.
    const restrictedPage = await openRoute(context, "");
    await restrictedPage.route(isSenderQuery, (route) => route.abort());
    await restrictedPage.goto(page.url());
    await waitForResult(restrictedPage, /USD|KWD|minor units/);
    assert.match(await restrictedPage.locator("#result").innerText(), /1250 minor units/);
  });

  test("the latest blocks advance while the pointer rests on one", async (context) => {
    const page = await openRoute(context, "");
    const newestBlock = page.locator("#blocks a").first();
    await waitUntil(async () => {
      await newestBlock.hover();
      return (await page.locator("#blocks a:hover").count()) === 1;
    });
    const initialHeight = await newestBlock.innerText();
    await waitForUpdatesAbove(page, await readFinalHeight(page));
    const height = await newestBlock.innerText();
    assert.notEqual(height, initialHeight);
  });

  test("a block lists a failed issuance to a missing account", async (context) => {
    await cluster.runCommand("registry", "apply", "--add-issuer=USD:1");
    const issuer = await createWallet(1);
    const { height, outcome } = await issuer.issue({
      idempotencyKey: "a",
      account: 999_999,
      minorUnits: 1n,
      currency: "USD",
    });
    assert.equal(outcome, "unknown_recipient");
    const text = await readSettledResult(await openRoute(context, `block/${height}`), "Block");
    assert.match(text, /Unknown recipient/);
  });

  test("the filter matches a hexadecimal reference, and refuses a mistyped address", async (context) => {
    await sendTransfer(11, "--reference", "invoice");
    const readMatches = async (text: string) =>
      readSettledResult(await openRoute(context, `account/11///${text}`), "Account");
    assert.match(await readMatches("invoice"), /1 of 1 entries match/);
    const referenceResult = await readMatches(Buffer.from("invoice").toString("hex").padEnd(32, "0"));
    assert.match(referenceResult, /1 of 1 entries match/);
    const addressResult = await readMatches(formatAddress(8).replace(/\d{4}$/, "0000"));
    assert.match(addressResult, /check digits/);
  });

  test("the filter matches a long reference by its hash, and says that a part cannot match", async (context) => {
    const references = ["Invoice 2027-000123", `Überweisung ${"x".repeat(150)}`];
    for (const reference of references) await sendTransfer(13, "--reference", reference);
    const readMatches = async (text: string) =>
      readSettledResult(await openRoute(context, `account/13///${encodeURIComponent(text)}`), "Account");
    for (const reference of references) assert.match(await readMatches(reference), /1 of 2 entries match/);
    assert.match(await readMatches("000123"), /0 of 2 entries match.*2 of the other entries.*only its whole text/s);
  });

  test("reversed dates and cut links are explained", async (context) => {
    const cases: [string, RegExp][] = [
      ["account/13/2027-02-01/2027-01-01", /begins on 2027-02-01, after its last day/],
      ["account/13////12-", /link to older entries is incomplete/],
      ["account/13///%C3", /link is incomplete/],
      ["payment-id/13/00ff", /is not a payment id/],
      [`transfer/${formatAddress(13).toUpperCase()}/'999`, /does not show non-payment/],
    ];
    for (const [route, expectedText] of cases) await waitForResult(await openRoute(context, route), expectedText);
  });

  test("a failed look-up is repeated, and a refresh keeps the selection", async (context) => {
    const page = await openRoute(context, "");
    await page.route("**/v1/accounts/14?", (route) => route.abort(), { times: 1 });
    await submitForm(page, "account", "14");
    await waitForResult(page, "did not respond");
    await waitForResult(page, "Final balance");
    await page.locator("#result dl code").selectText();
    const selection = await page.evaluate<string>("String(getSelection())");
    assert.match(selection, /^plpub-[0-9a-f]{64}-[0-9a-f]{8}$/);
    const balanceText = await page.locator("#result dd").first().innerText();
    await waitUntil(async () => (await page.locator("#result dd").first().innerText()) !== balanceText);
    assert.equal(await page.evaluate<string>("String(getSelection())"), selection);
  });

  test("the filter reads several pages under a query quota", async (context) => {
    const payments = Array.from({ length: 700 }, (_, index) => ({
      idempotencyKey: `key-${index}`,
      recipient: 3,
      minorUnits: 1n,
      reference: `INV-${index}-X`,
    }));
    await (await createWallet(80)).payBatch(payments);
    await cluster.waitForProducers();
    // A page costs 21 units, so the next one is refused for over a second.
    const token = await cluster.issueToken("80", "--queries-per-second", "10");
    // With a Via header, a development cluster requires a token.
    const headers = { via: "1.1 proxy" };
    const authorizedHeaders = { ...headers, authorization: `Bearer ${token}` };
    await waitUntil(
      async () => (await fetch(`${cluster.listUrls()[0]}/v1/registry`, { headers: authorizedHeaders })).ok,
    );
    const page = await openRoute(context, "account/80///INV-5-X", { extraHTTPHeaders: headers });
    await page.getByLabel("API token").fill(token);
    await page.getByRole("button", { name: "Use token" }).click();
    await waitForResult(page, "entries match");
    assert.match(await page.locator("#result").innerText(), /1 of 701 entries match/);
  });

  test("an account opens at its current balance on a phone", async (context) => {
    for (let count = 0; count < 8; count++) await sendTransfer(12);
    const viewport = { width: 390, height: 664 };
    let page: Page;
    do {
      page = await openRoute(context, "", { viewport, isMobile: true });
      await page.locator("#blocks a").first().waitFor();
      await submitForm(page, "account", "12");
    } while (temporaryErrorPattern.test(await readResult(page, "Account")));
    const { y } = (await page.getByText("Final balance").boundingBox()) ?? assert.fail();
    assert.ok(y >= 0 && y < viewport.height, `the balance is at y = ${y}`);
  });

  test("a restarted producer reports no false cause", async () => {
    const { name, url } = cluster.listNodes("producer")[3] ?? assert.fail();
    // In Node.js 20, the first fetch of a process never settles if the server closes its connection at once.
    await fetchStatusNumber(url, "finalized_height");
    const diagnoses: string[] = [];
    const findFalseCause = () => diagnoses.find((text) => /_down|stake_low|no_quorum/.test(text));
    // The false causes last only until the producer's links are up, so one restart may not show them.
    const deadlineMs = performance.now() + 25_000;
    for (let attempt = 0; attempt < 30 && findFalseCause() === undefined; attempt++) {
      if (attempt >= 5 && performance.now() > deadlineMs) break;
      const restart = { isComplete: false };
      const pollDiagnosis = async () => {
        while (!restart.isComplete) {
          diagnoses.push(
            await fetch(`${url}/v1/diagnosis`)
              .then((response) => response.text())
              .catch(() => ""),
          );
        }
      };
      await Promise.all([
        pollDiagnosis(),
        cluster.runCommand("cluster", "restart", name).finally(() => (restart.isComplete = true)),
      ]);
      await waitUntil(() =>
        fetch(`${url}/readyz`).then(
          ({ ok }) => ok,
          () => false,
        ),
      );
    }
    assert.equal(findFalseCause(), undefined);
  });
});

test("the explorer of a pruning producer shows its own entries, and names the archives", async (context) => {
  const cluster = new Cluster();
  // Under load, short block intervals fill a segment of 1,024 blocks in seconds.
  const settings = [
    "retention_block_count=16",
    "snapshot_interval_transactions=2000",
    "block_interval_ms=2",
    "batch_interval_ms=2",
  ];
  await cluster.start("--archives", "4", ...settings.map((setting) => `--set=producer.${setting}`));
  context.after(() => cluster.stop());
  const [url] = cluster.listUrls();
  await waitUntil(async () => {
    await cluster.runCommand("bench", "--rate", "500", "--seconds", "3", "--wallets", "100");
    return (await fetchStatusNumber(url, "pruned_height")) > 0;
  });
  await cluster.runCommand("transfer", "--from", "500", "--to", "8", "--amount", "1", "--reference", "recent");
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const text = await readSettledResult(await openCheckedPage(browser, context, `${url}/#/account/500`), "Account");
  assert.match(text, /999,999\.00 USD/);
  assert.match(text, /recent/);
  const archiveNames = cluster.listNodes("archive").map(({ name }) => name);
  assert.equal(archiveNames.length, 4);
  assert.ok(text.includes(`an archive (${archiveNames.join(", ")})`), text);
  assert.doesNotMatch(text, /127\.0\.0\.1/);
});
