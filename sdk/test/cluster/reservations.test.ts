import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { findReservation, type ReserveRequest } from "../../src/index.js";
import { launchBrowser, openCheckedPage, saveScreenshot, waitForResult } from "../support/browser.js";
import { Cluster, waitUntil } from "../support/cluster.js";
import { getResultCode, readStream } from "../support/wallets.js";

// Each test has its own accounts.
void describe("reservations", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  /** Reserves 100.00 for the next account. */
  async function reserve(payer: number, fields: Partial<Omit<ReserveRequest, "minorUnits">> = {}) {
    const wallet = await cluster.createWallet(payer);
    const request = {
      idempotencyKey: "payout-1",
      recipient: payer + 1,
      amount: "100",
      validForMs: 3_600_000,
      ...fields,
    };
    const result = await wallet.reserve(request);
    assert.equal(result.outcome, "applied");
    return { wallet, request, result, reservation: findReservation(result.transaction) ?? assert.fail() };
  }
  const getState = async (payer: number) => (await cluster.createClient().getReservation(payer, "payout-1"))?.state;

  test("a partial capture with a fee applies once, also for the command line", async () => {
    const { wallet, request, result, reservation } = await reserve(10);
    assert.deepEqual((await wallet.reserve(request)).transaction, result.transaction);
    const { balance, availableBalance, reservationCount } = await wallet.getAccount();
    assert.deepEqual([balance, availableBalance, reservationCount], ["1000000.00", "999900.00", 1]);
    assert.equal(await getState(10), "open");

    const capture = { reservation, amount: "60", legs: [{ sender: 10, recipient: 12, amount: "1.50" }] };
    const captured = await wallet.captureReservation(capture);
    assert.equal(captured.outcome, "applied");
    assert.deepEqual((await wallet.captureReservation(capture)).transaction, captured.transaction);
    assert.equal(await getResultCode(wallet.captureReservation({ reservation })), "idempotency_conflict");
    assert.equal(await getResultCode(wallet.voidReservation({ reservation })), "reservation_captured");
    assert.equal((await wallet.getAccount()).availableBalance, "999938.50");
    assert.equal(await getState(10), "captured");

    const other = await reserve(14);
    const { height } = await other.wallet.captureReservation({ reservation: other.reservation });
    const repeat = await cluster.runCommand("reservation", "capture", "--from=14", "--reservation=payout-1");
    assert.deepEqual([repeat.outcome, repeat.height], ["applied", height]);
  });

  test("a resolver with a scoped token finds it in its stream, and voids it after a failed capture", async () => {
    const { wallet, reservation: terms } = await reserve(20, { resolver: 22 });
    assert.equal(await getResultCode(wallet.voidReservation({ reservation: terms })), "not_resolver");
    const client = await cluster.createScopedClient(22);
    const [entry] = await readStream(client, { account: 22 });
    const reservation = findReservation(entry ?? assert.fail()) ?? assert.fail();
    const resolver = await cluster.createWallet(22, client);
    const legs = [{ sender: 22, recipient: 23, amount: "5000000" }];
    assert.equal(
      await getResultCode(resolver.captureReservation({ reservation, amount: "1", legs })),
      "insufficient_funds",
    );
    assert.equal(await getResultCode(resolver.voidReservation({ reservation })), "applied");
    assert.equal(await getState(20), "voided");
  });

  test("an expiry is an entry of each party's counted statement", async () => {
    const parties = [30, 31, 32];
    for (const account of parties)
      await (await cluster.createWallet(account)).enableEntryCount({ idempotencyKey: "count" });
    const { reservation } = await reserve(30, { resolver: 32, validForMs: 300 });
    await waitUntil(async () => (await getState(30)) === "expired");
    for (const account of parties) {
      const kinds = [];
      for await (const page of cluster.createClient().readStatement(account))
        kinds.push(...page.entries.map(({ entry }) => entry.operation.kind));
      assert.deepEqual(kinds, ["enable_entry_count", "reserve", "expire_reservation"]);
    }
    const resolver = await cluster.createWallet(32);
    assert.equal(await getResultCode(resolver.captureReservation({ reservation })), "reservation_expired");
  });

  test("an invalid request sends nothing", async () => {
    const { wallet, request, reservation } = await reserve(40);
    const results = [
      wallet.reserve({ ...request, idempotencyKey: "other", validForMs: 0 }),
      wallet.reserve({ ...request, validForMs: 5 }),
      wallet.captureReservation({ reservation, amount: "100.01" }),
      wallet.captureReservation({ reservation: { ...reservation, id: "payout-1" } }),
      wallet.captureReservation({ reservation, legs: [{ sender: 41, recipient: 40, amount: "1" }] }),
    ];
    assert.deepEqual(await Promise.all(results.map(getResultCode)), [
      "request_invalid",
      "idempotency_conflict",
      "amount_invalid",
      "request_invalid",
      "request_invalid",
    ]);
    assert.equal(await getState(40), "open");
    assert.equal(await getState(41), undefined);
  });

  test("the explorer shows the available balance, and leads from a capture to its reserve", async (context) => {
    const { wallet, reservation } = await reserve(50, { reference: "INV-7" });
    const browser = await launchBrowser();
    const page = await openCheckedPage(browser, context, `${cluster.listUrls()[0]}/#/account/50`);
    context.after(() => browser.close());
    await waitForResult(page, /Available balance999,900\.00 USD.*Open reservations1, for 100\.00 USD/);
    await wallet.captureReservation({ reservation, amount: "60" });
    await waitForResult(page, /Capture reservation60\.00 USD paid, 40\.00 USD releasedINV-7Applied.60\.00 USD/);
    await saveScreenshot(page, "reservations");
    await page.locator("#result tr", { hasText: "Capture" }).getByRole("link").first().click();
    await waitForResult(page, /Amount60\.00 USDReserved amount100\.00 USD/);
    await page.locator("#result a[href*=payment-id]").first().click();
    await waitForResult(page, /OperationReserve.*Valid for1 h/);
  });
});
