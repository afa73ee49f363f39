import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import { createSigner, formatAddress, Verifier } from "../../src/index.js";
import { launchBrowser, openCheckedPage, waitForResult } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { createHookedSigner, getResultCode } from "../support/wallets.js";

const signer = createSigner(Buffer.alloc(32, 1));
const [provider, recipient] = [1000, 1001];
const createCosigners = (idempotencyKey: string) => [{ account: provider, signer, idempotencyKey }];

function createExchange(sender: number, amount: string, currency?: string) {
  const legs = [
    { sender, recipient: 5, amount: "10.00" },
    { sender: provider, recipient, amount, currency },
  ];
  return { idempotencyKey: `exchange-${amount}`, legs, cosigners: createCosigners(`${sender}/exchange-${amount}`) };
}

void describe("a currency that governance added", () => {
  const cluster = new Cluster();

  before(async () => {
    await cluster.start();
    await cluster.runCommand(
      "registry",
      "apply",
      "--add-currency=KWD:3",
      "--add-issuer=KWD:1",
      "--add-compliance-authority=2",
    );
    const registrar = await cluster.createWallet(0);
    for (const idempotencyKey of ["provider", "recipient"]) {
      await registrar.openAccount({ idempotencyKey, ownerKey: signer.publicKey, currency: "KWD" });
    }
    await (await cluster.createWallet(1)).issue({ idempotencyKey: "funding", account: provider, amount: "100.125" });
  });
  after(() => cluster.stop());

  const createScopedWallet = async (account: number, options = {}) =>
    cluster.createWallet(account, await cluster.createScopedClient(account), options);

  test("an exchange pays once, also from another process", async () => {
    const request = createExchange(10, "3.075");
    const paid = await (await cluster.createWallet(10)).payAtomically(request);
    const verifier = new Verifier({ genesis: cluster.readFile("genesis.json") });
    assert.equal((await verifier.verifyReceipt(paid.receipt)).outcome, "applied");
    const wallet = await cluster.createWallet(10);
    assert.deepEqual((await wallet.payAtomically(request)).transaction, paid.transaction);
    assert.equal((await wallet.payAtomically(createExchange(10, "500"))).outcome, "insufficient_funds");
    assert.equal((await wallet.getAccount()).balance, "999990.00");
  });

  test("a scoped token needs the currency of a leg that it cannot read, and the ledger checks that", async () => {
    const wallet = await createScopedWallet(11);
    await assert.rejects(wallet.payAtomically(createExchange(11, "1")), {
      code: "currency_invalid",
      message: /currency is required/,
    });
    await assert.rejects(wallet.payAtomically(createExchange(11, "1", "XXX")), { code: "currency_invalid" });
    await assert.rejects(wallet.payAtomically({ ...createExchange(11, "1", "KWD"), cosigners: [] }), /no signer/);
    assert.equal((await wallet.payAtomically(createExchange(11, "1", "KWD"))).outcome, "applied");
    assert.equal((await wallet.payAtomically(createExchange(11, "1.00", "USD"))).outcome, "currency_mismatch");
    await assert.rejects((await cluster.createWallet(12)).payAtomically(createExchange(12, "1", "USD")), {
      code: "currency_invalid",
    });
  });

  test("the verified supply is issued less redeemed", async () => {
    const client = cluster.createClient();
    const issuer = await cluster.createWallet(1, client);
    for (let count = 0; count < 2; count++) {
      await issuer.issue({ idempotencyKey: "funding", account: provider, amount: "100.125" });
      await issuer.redeem({
        idempotencyKey: "withdrawal",
        account: provider,
        amount: "0.025",
        cosigners: createCosigners("withdrawal"),
      });
    }
    assert.equal((await client.getRegistry()).currencies[1]?.supply, "100.100");
  });

  test("an issuer whose token cannot read the account changes no supply in another currency", async () => {
    await cluster.runCommand("registry", "apply", "--add-issuer=USD:3");
    // The wallet becomes an issuer of the account's currency between the request and the execution.
    let roleGrant: Promise<unknown> | undefined;
    const grantRole = () => (roleGrant ??= cluster.runCommand("registry", "apply", "--add-issuer=KWD:3"));
    const issuer = await createScopedWallet(3, { signer: await createHookedSigner(cluster, 3, grantRole) });
    const request = { account: provider, amount: "5.00", currency: "USD" };
    const redemption = { ...request, idempotencyKey: "redeem", cosigners: createCosigners("scoped") };
    assert.equal(await getResultCode(issuer.issue({ ...request, idempotencyKey: "issue" })), "currency_mismatch");
    assert.equal(await getResultCode(issuer.redeem(redemption)), "currency_mismatch");
    const correction = { ...request, idempotencyKey: "issue", currency: "KWD", replacesAttempt: 0 };
    for (let count = 0; count < 2; count++) assert.equal(await getResultCode(issuer.issue(correction)), "applied");
    // This has the same minor units.
    const otherCurrency = { ...request, idempotencyKey: "issue", amount: "50.00" };
    assert.equal(await getResultCode(issuer.issue(otherCurrency)), "idempotency_conflict");
    assert.equal((await cluster.createClient().getRegistry()).currencies[1]?.supply, "105.100");
  });

  test("the explorer shows each leg in its currency, and a frozen account", async (context) => {
    await (await cluster.createWallet(13)).payAtomically(createExchange(13, "2.5"));
    const client = cluster.createClient();
    const authority = await cluster.createWallet(2, client);
    assert.equal((await authority.freeze({ idempotencyKey: "case-1", account: recipient })).outcome, "applied");
    assert.ok((await client.getAccount(recipient)).isFrozen);
    const browser = await launchBrowser(cluster);
    const routes: [string, RegExp][] = [
      ["payment/13/exchange-2.5", new RegExp(`Atomic transfer.*10\\.00 USD.*${formatAddress(recipient)}.*2\\.500 KWD`)],
      ["payment/1/funding", /Issue.*100\.125 KWD/],
      [`account/${recipient}`, /FrozenYes.*Freeze.*2\.500 KWD/s],
    ];
    for (const [route, expected] of routes) {
      await waitForResult(await openCheckedPage(browser, context, `${cluster.listUrls()[0]}/#/${route}`), expected);
    }
    context.after(() => browser.close());
    assert.equal((await authority.unfreeze({ idempotencyKey: "case-2", account: recipient })).outcome, "applied");
  });
});
