import assert from "node:assert/strict";
import { mkdtempSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { open } from "lmdb";

import { FileStore, type LedgerError, type UnsignedTransaction } from "../../src/index.js";
import { Cluster, packageDirectory } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import {
  chainIdPlaceholder,
  createFixtureRequests,
  fixtureAccount,
  type StoreFixture,
} from "../support/store-fixture.js";
import { assertPaidTotal, createTransferOperation, listNonces } from "../support/wallets.js";

// Each test has its own accounts.
void describe("a store of an older version", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start());
  after(() => cluster.stop());

  /** Replays the fixture's final transactions as `account`. The store lacks the keys that match `omittedKeys`. */
  async function loadFixture(version: string, account: number, omittedKeys?: RegExp) {
    const fixturePath = join(packageDirectory, `test/fixtures/store-${version}.json`);
    const fixture = JSON.parse(readFileSync(fixturePath, "utf8")) as StoreFixture;
    const path = mkdtempSync(join(cluster.rootDirectory, "store-"));
    const database = open<string, string>({ path, encoding: "string" });
    const walletId = `${cluster.createClient().chainId}/${account}`;
    for (const [key, value] of Object.entries(fixture.entries)) {
      if (!omittedKeys?.test(key))
        database.putSync(key.replace(`${chainIdPlaceholder}/${fixtureAccount}`, walletId), value);
    }
    await database.close();
    const sendTransactions = async (transactions: UnsignedTransaction[]) => {
      const rows = transactions.map(({ nonce, operation, expiry_height }) => ({
        nonce: BigInt(nonce),
        operation,
        expiryHeight: BigInt(expiry_height),
      }));
      await cluster.sendTransactions(account, rows);
      await cluster.waitForProducers();
    };
    await sendTransactions(fixture.finalTransactions);
    const wallet = await cluster.createWallet(account, undefined, { store: new FileStore(path) });
    return { wallet, deliverTransactions: () => sendTransactions(fixture.delayedTransactions) };
  }

  for (const [version, firstAccount] of [
    ["0.1.0", 10],
    ["0.2.0", 20],
  ] as const) {
    for (const isDeliveredFirst of [true, false]) {
      const order = isDeliveredFirst ? "before" : "after";
      test(`${version}: each key is paid once, with delayed transactions that arrive ${order} the retry`, async () => {
        const { wallet, deliverTransactions } = await loadFixture(version, firstAccount + Number(isDeliveredFirst));
        if (isDeliveredFirst) await deliverTransactions();
        const requests = (["paid", "failed", "last", "delayed", "unsent"] as const).flatMap(createFixtureRequests);
        const nonces = listNonces(await wallet.payBatch(requests));
        assert.deepEqual(nonces.slice(0, 6), [0n, 1n, 2n, 3n, 8n, 9n]);
        await deliverTransactions();
        assert.deepEqual(listNonces(await wallet.payBatch(requests)), nonces);
        assert.equal((await wallet.getStatus("paid-custom"))?.status, "final");
        await wallet.pay({ idempotencyKey: "next-month", recipient: 1, minorUnits: 1n, reference: "paid" });
        await assertPaidTotal(wallet, 9n);
      });
    }
  }

  test("0.2.0: a copy whose import passed a gap finds what the original paid in it", async () => {
    const { wallet, deliverTransactions } = await loadFixture("0.2.0", 30, /delayed/);
    await deliverTransactions();
    const rows = await wallet.payBatch(createFixtureRequests("delayed"));
    assert.deepEqual(
      rows.map((row) => (row.status === "final" ? row.transaction.nonce : row.error.code)),
      ["6", "possible_duplicate"],
    );
  });

  const unsentRequest = createFixtureRequests("unsent")[1] ?? assert.fail();

  test("0.1.0: the transfer command's equal payment with a reserved nonce is not the key's receipt", async () => {
    const { wallet } = await loadFixture("0.1.0", 40);
    await cluster.runCommand("transfer", "--from=40", "--to=1", "--amount=0.01", "--reference=unsent", "--nonce=5");
    await assert.rejects(wallet.pay(unsentRequest), { code: "possible_duplicate" });
  });

  test("0.1.0: a deterministic signer's equal payment with a reserved nonce is not the key's receipt", async () => {
    const { wallet } = await loadFixture("0.1.0", 50);
    await cluster.sendTransactions(50, [{ nonce: 5n, operation: createTransferOperation("unsent") }]);
    const result = await wallet.pay(unsentRequest).then(
      ({ outcome }) => outcome,
      (error: unknown) => (error as LedgerError).code,
    );
    expectKnownFailure("version 0.1.0 did not store what it signed", () => {
      assert.equal(result, "possible_duplicate");
    });
  });
});
