import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";

import type { Browser } from "playwright-core";

import { Verifier } from "../../src/index.js";
import { launchBrowser, openCheckedPage, waitForResult } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";

const cancelledNonce = "5";

void describe("the outcome of a cancelled nonce", () => {
  const cluster = new Cluster();
  let browser: Browser;

  before(async () => {
    await cluster.start();
    await cluster.runCommand("transfer", "--from", "10", "--to", "8", "--amount", "1", "--nonce", "0");
    await cluster.runCommand("wallet", "cancel-nonces", "--wallet", "10", "--first", "1", "--last", "9");
    browser = await launchBrowser();
  });
  after(() => Promise.all([cluster.stop(), browser.close()]));

  async function readExplorerOutcome(context: TestContext, nonce: string) {
    const page = await openCheckedPage(browser, context, `${cluster.listUrls()[0]}/#/transfer/10/${nonce}`);
    await waitForResult(page, "Transaction hash");
    return /Outcome\s+(\w+)/.exec(await page.locator("#result").innerText())?.[1];
  }

  test("is cancelled in the wallet status command", async () => {
    const { outcome } = await cluster.runCommand("wallet", "status", "--wallet", "10", "--nonce", cancelledNonce);
    assert.equal(outcome, "cancelled");
  });

  test("differs from that of a payment in the explorer", async (context) => {
    assert.equal(await readExplorerOutcome(context, "0"), "Applied");
    const outcome = await readExplorerOutcome(context, cancelledNonce);
    assert.equal(outcome, "Cancelled");
  });

  test("differs from that of a payment in client.getStatus and verifyReceipt", async () => {
    const status = await cluster.createClient().getStatus({ sender: 10, nonce: cancelledNonce });
    assert.equal(status.status, "final");
    assert.equal(status.outcome, "cancelled");
    const verifier = new Verifier({ genesis: cluster.readFile("genesis.json") });
    assert.equal((await verifier.verifyReceipt(status.receipt)).outcome, "cancelled");
  });
});
