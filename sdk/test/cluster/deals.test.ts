import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { type LedgerError, readDevelopmentKey } from "../../src/index.js";
import { Cluster, waitUntil } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import { assertPaidTotal } from "../support/wallets.js";

// Each test has its own accounts.
void describe("a deal that the command has applied", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  /** The command sends it from `firstAccount`, and the next account cosigns. Returns it as a request. */
  async function applyDeal(firstAccount: number) {
    const accounts = [firstAccount, firstAccount + 1];
    const legs = accounts.map((sender) => ({ sender, recipient: 1, amount: "0.01" }));
    const path = join(cluster.rootDirectory, `legs-${firstAccount}.csv`);
    writeFileSync(path, ["sender,recipient,amount", ...legs.map((leg) => Object.values(leg).join(","))].join("\n"));
    await cluster.runCommand("transfer", "--legs", path, "--reference", "quote-7");
    await cluster.waitForProducers();
    const cosigners = await Promise.all(
      accounts.map(async (account) => ({ account, signer: await readDevelopmentKey(cluster.walletSeedPath, account) })),
    );
    return {
      idempotencyKey: "quote-7",
      reference: "quote-7",
      legs: legs.map((leg) => ({ ...leg, currency: "USD" })),
      cosigners,
    };
  }

  async function createScopedClient(account: number) {
    const token = await cluster.issueToken(String(account));
    for (const url of cluster.listUrls()) {
      const client = cluster.createClient({ token, urls: [url] });
      await waitUntil(() => client.getAccount(account).then(Boolean, () => false));
    }
    return cluster.createClient({ token });
  }

  test("is refused with its legs in another order", async () => {
    const request = await applyDeal(10);
    const wallet = await cluster.createWallet(10);
    await assert.rejects(wallet.payAtomically({ ...request, legs: request.legs.reverse() }), {
      code: "possible_duplicate",
    });
    await assertPaidTotal(wallet, 1n);
  });

  test("is refused from the other party's wallet, unless it has another reference or allowDuplicate", async () => {
    const request = await applyDeal(20);
    const wallet = await cluster.createWallet(21, await createScopedClient(21));
    for (let run = 0; run < 2; run++)
      await assert.rejects(wallet.payAtomically(request), { code: "possible_duplicate" });
    await wallet.payAtomically({ ...request, idempotencyKey: "quote-8", reference: "quote-8" });
    const { transaction } = await wallet.payAtomically({ ...request, allowDuplicate: true });
    assert.deepEqual((await wallet.payAtomically(request)).transaction, transaction);
    await assertPaidTotal(wallet, 3n);
  });

  test("is refused from a wallet that is no party", async () => {
    const request = await applyDeal(30);
    await assert.rejects((await cluster.createWallet(32)).payAtomically(request), { code: "possible_duplicate" });
  });

  test("is refused from a wallet whose token covers no party", async () => {
    const request = await applyDeal(40);
    const wallet = await cluster.createWallet(42, await createScopedClient(42));
    const result = await wallet.payAtomically(request).then(
      ({ outcome }) => outcome,
      (error: unknown) => (error as LedgerError).code,
    );
    assert.match(result, /^(applied|possible_duplicate)$/);
    expectKnownFailure("the SDK finds another wallet's deal only on a statement that it can read", () => {
      assert.equal(result, "possible_duplicate");
    });
  });
});
