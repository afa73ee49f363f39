import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { formatAddress } from "../../src/index.js";
import { launchBrowser, openCheckedPage, submitForm, waitForResult } from "../support/browser.js";
import { Cluster, createPayments } from "../support/cluster.js";

void describe("replicas", () => {
  const cluster = new Cluster();
  const listUrls = () => cluster.listNodes("replica").map(({ url }) => url) as [string, ...string[]];

  before(() => cluster.start("--replicas", "3"));
  after(() => cluster.stop());

  test("serve the explorer", async (context) => {
    const wallet = await cluster.createWallet(7, cluster.createClient({ urls: listUrls() }));
    await wallet.pay({ idempotencyKey: "a", recipient: 8, amount: "12.05" });
    const browser = await launchBrowser(cluster);
    context.after(() => browser.close());
    const page = await openCheckedPage(browser, context, listUrls()[0]);
    await page.locator("#health", { hasText: "Current" }).waitFor();
    assert.doesNotMatch(await page.locator("#dashboard").innerText(), /NaN|undefined/);
    await submitForm(page, "payment", formatAddress(7), "a");
    await waitForResult(page, /Final.*Applied.*12\.05 USD/);
  });

  test("pay once for a client that knows no producer, while one of them is killed", async () => {
    const client = cluster.createClient({ urls: listUrls() });
    const wallet = await cluster.createWallet(10, client);
    const payments = createPayments(50, 11);
    const results = Promise.all(payments.map((payment) => wallet.pay(payment)));
    process.kill(cluster.listNodes("replica")[0]?.pid ?? assert.fail(), "SIGKILL");
    const heights = (await results).map(({ height }) => height);
    const repeated = await Promise.all(payments.map((payment) => wallet.pay(payment)));
    assert.deepEqual(
      repeated.map(({ outcome, height }) => [outcome, height]),
      heights.map((height) => ["applied", height]),
    );
  });
});
