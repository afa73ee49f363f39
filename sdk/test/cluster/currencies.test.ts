import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { createSigner, FileStore, formatAddress, getCosigningMessage, type Signer, Verifier } from "../../src/index.js";
import { launchBrowser, openCheckedPage, waitForResult } from "../support/browser.js";
import { Cluster, waitUntil } from "../support/cluster.js";

const signer = createSigner(Buffer.alloc(32, 1));
const [provider, recipient] = [1000, 1001];
const cosigners = [{ account: provider, signer }];

function createExchange(sender: number, amount: string, currency?: string) {
  const legs = [
    { sender, recipient: 5, amount: "10.00" },
    { sender: provider, recipient, amount, currency },
  ];
  return { idempotencyKey: `exchange-${amount}`, legs, cosigners };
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

  test("an exchange pays once, also from another store, and its cosigner can check what it signs", async (context) => {
    const client = cluster.createClient();
    const checkingSigner: Signer = {
      publicKey: signer.publicKey,
      sign(message, transaction) {
        assert.deepEqual(message, getCosigningMessage(client.chainId, transaction, provider));
        return signer.sign(message, transaction);
      },
    };
    const request = { ...createExchange(10, "3.075"), cosigners: [{ account: provider, signer: checkingSigner }] };
    const paid = await (await cluster.createWallet(10)).payAtomically(request);
    assert.equal(
      (await new Verifier({ genesis: cluster.readFile("genesis.json") }).verifyReceipt(paid.receipt)).outcome,
      "applied",
    );
    const store = new FileStore(join(cluster.rootDirectory, "other-store"));
    context.after(() => store.close());
    const wallet = await cluster.createWallet(10, client, { store });
    assert.deepEqual((await wallet.payAtomically(request)).transaction, paid.transaction);
    assert.equal((await wallet.payAtomically(createExchange(10, "500"))).outcome, "insufficient_funds");
    assert.equal((await wallet.getAccount()).balance, "999990.00");
  });

  test("a scoped token needs the minor units of a leg that it cannot read", async () => {
    const wallet = await cluster.createWallet(11, cluster.createClient({ token: await cluster.issueToken("11") }));
    await assert.rejects(wallet.payAtomically(createExchange(11, "1")), { code: "currency_invalid" });
    await assert.rejects(wallet.payAtomically({ ...createExchange(11, "1", "KWD"), cosigners: [] }), /no signer/);
    const request = createExchange(11, "1", "KWD");
    await assert.rejects(wallet.payAtomically(request), { code: "currency_invalid", message: /minorUnits/ });
    const legs = [...request.legs.slice(0, 1), { sender: provider, recipient, minorUnits: 1000n }];
    assert.equal((await wallet.payAtomically({ ...request, legs })).outcome, "applied");
    await assert.rejects((await cluster.createWallet(12)).payAtomically(createExchange(12, "1", "USD")), {
      code: "currency_invalid",
    });
  });

  test("the verified supply is issued less redeemed", async () => {
    const client = cluster.createClient();
    const issuer = await cluster.createWallet(1, client);
    for (let count = 0; count < 2; count++) {
      await issuer.issue({ idempotencyKey: "funding", account: provider, amount: "100.125" });
      await issuer.redeem({ idempotencyKey: "withdrawal", account: provider, amount: "0.025", cosigners });
    }
    assert.equal((await client.getRegistry()).currencies[1]?.supply, "100.100");
  });

  const createScopedWallet = async (account: number) => {
    const token = await cluster.issueToken(String(account));
    for (const url of cluster.listUrls()) {
      const client = cluster.createClient({ token, urls: [url] });
      await waitUntil(() => client.getAccount(account).then(Boolean, () => false));
    }
    return cluster.createWallet(account, cluster.createClient({ token }));
  };

  test("an issuer whose token cannot read the account changes no supply in another currency", async () => {
    await cluster.runCommand("registry", "apply", "--add-issuer=KWD:3", "--add-issuer=USD:3");
    await cluster.waitForProducers();
    const request = { idempotencyKey: "scoped", account: provider, amount: "5.00", currency: "USD", cosigners };
    const issuer = await createScopedWallet(1);
    for (const wallet of [issuer, await createScopedWallet(3)]) {
      await assert.rejects(wallet.issue(request), { code: "currency_invalid" });
      await assert.rejects(wallet.redeem(request), { code: "currency_invalid" });
    }
    assert.equal((await issuer.issue({ ...request, currency: "KWD" })).outcome, "applied");
  });

  test("a leg whose accounts the token cannot read is refused with a wrong currency", async () => {
    const wallet = await createScopedWallet(14);
    await assert.rejects(wallet.payAtomically(createExchange(14, "1.00", "USD")), { code: "currency_invalid" });
  });

  test("a key that the store has gets its outcome although the token cannot read a leg", async () => {
    const request = createExchange(15, "1", "KWD");
    const { transaction } = await (await cluster.createWallet(15)).payAtomically(request);
    assert.deepEqual((await (await createScopedWallet(15)).payAtomically(request)).transaction, transaction);
  });

  test("the explorer shows each leg in its currency, and a frozen account", async (context) => {
    const { transaction } = await (await cluster.createWallet(13)).payAtomically(createExchange(13, "2.5"));
    const client = cluster.createClient();
    const authority = await cluster.createWallet(2, client);
    assert.equal((await authority.freeze({ idempotencyKey: "case-1", account: recipient })).outcome, "applied");
    assert.ok((await client.getAccount(recipient)).isFrozen);
    const browser = await launchBrowser(cluster);
    const routes: [string, RegExp][] = [
      [
        `transfer/13/${transaction.nonce}`,
        new RegExp(`Atomic transfer.*10\\.00 USD.*${formatAddress(recipient)}.*2\\.500 KWD`),
      ],
      ["transfer/1/0", /Issue.*100\.125 KWD/],
      [`account/${recipient}`, /FrozenYes.*Freeze.*2\.500 KWD/s],
    ];
    for (const [route, expected] of routes) {
      await waitForResult(await openCheckedPage(browser, context, `${cluster.listUrls()[0]}/#/${route}`), expected);
    }
    context.after(() => browser.close());
    assert.equal((await authority.unfreeze({ idempotencyKey: "case-2", account: recipient })).outcome, "applied");
  });
});
