import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import type { UnsignedTransaction } from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import { expectKnownFailure } from "../support/known-failure.js";
import {
  createFixtureRequests,
  fixtureAccount,
  fixtureVersions,
  readFixture,
  runExporter,
  writeStore,
} from "../support/store-fixture.js";
import { assertPaidTotal, createTransferOperation, listRowCodes } from "../support/wallets.js";

const requests = (["paid", "failed", "unsent", "delayed", "last"] as const).flatMap(createFixtureRequests);

// Each test has its own account.
void describe("the import of a store that an earlier SDK wrote", { concurrency: true }, () => {
  const cluster = new Cluster();
  let nextAccount = 10;
  before(() => cluster.start("--account-mode", "legacy"));
  after(() => cluster.stop());

  /** Signs recorded transactions again, for another account and chain. */
  function replayTransactions(account: number, transactions: UnsignedTransaction[]) {
    const rows = transactions.map(({ nonce, operation, expiry_height }) => ({
      nonce: BigInt(nonce ?? ""),
      operation,
      expiryHeight: expiry_height,
      isFormat1: true,
    }));
    return cluster.sendTransactions(account, rows);
  }

  /** Returns a new account with the fixture's final transactions, and a function that imports its store. */
  async function prepareWallet(version: string) {
    const [account, fixture] = [nextAccount++, readFixture(version)];
    const path = join(cluster.rootDirectory, `store-${account}`);
    await writeStore(path, fixture);
    await runExporter("--store", path, "--wallet", String(fixtureAccount), "--output", `${path}.csv`);
    await replayTransactions(account, fixture.finalTransactions);
    const runImport = (...options: string[]) =>
      cluster.runCommand("wallet", "import", "--wallet", String(account), "--keys", `${path}.csv`, ...options);
    return { account, fixture, runImport, keysPath: `${path}.csv` };
  }

  /** The keys of the fixture pay 8 minor units in all. Returns the nonce of each that an old transaction has paid. */
  async function repeatKeys(account: number, otherMinorUnits = 0n) {
    const wallet = await cluster.createWallet(account);
    const rows = await wallet.payBatch(requests.map((request) => ({ ...request, retryFailed: true })));
    assert.deepEqual(
      listRowCodes(rows),
      requests.map(({ idempotencyKey }) => (idempotencyKey.startsWith("failed") ? "cancelled" : "applied")),
    );
    await assertPaidTotal(wallet, 8n + otherMinorUnits);
    return rows.flatMap((row) => (row.status === "final" ? (row.transaction.nonce ?? []) : []));
  }

  test("a key that only a lost store had is not paid again", async () => {
    const { account, runImport, keysPath } = await prepareWallet("0.2.1");
    const lines = (await readFile(keysPath, "utf8")).split("\n");
    await writeFile(keysPath, lines.filter((line) => !line.startsWith("paid")).join("\n"));
    const { stdout } = await runImport().then(
      () => assert.fail("the payments of the missing keys were not listed"),
      (error: unknown) => error as { stdout: string },
    );
    await runImport("--accept-unmatched", /"unmatched_digest":"(\w+)"/.exec(stdout)?.[1] ?? assert.fail(stdout));
    const rows = await (await cluster.createWallet(account)).payBatch(createFixtureRequests("paid"));
    const nonces = rows.map((row) => (row.status === "final" ? row.transaction.nonce : assert.fail(row.status)));
    expectKnownFailure("the import knows only the keys that it is given", () => {
      assert.deepEqual(nonces, ["0", "1"]);
    });
  });

  for (const version of fixtureVersions) {
    test(`${version}: each key is paid once, with delayed transactions that arrive before the import`, async () => {
      const { account, fixture, runImport } = await prepareWallet(version);
      await replayTransactions(account, fixture.delayedTransactions);
      await runImport();
      assert.deepEqual(await repeatKeys(account), ["0", "1", "6", "7", "8", "9"]);
    });

    test(`${version}: each key is paid once, with delayed transactions that arrive after it`, async () => {
      const { account, fixture, runImport } = await prepareWallet(version);
      await runImport();
      assert.deepEqual(
        await replayTransactions(account, fixture.delayedTransactions),
        Array(2).fill("format_not_accepted"),
      );
      await runImport();
      assert.deepEqual(await repeatKeys(account), ["0", "1", "8", "9"]);
    });

    test(`${version}: a reserved nonce that was cancelled, or that another program used, is not the key's payment`, async () => {
      const { account, runImport } = await prepareWallet(version);
      // Nonce 5 is that of "unsent-custom". Only the tag, which version 0.1.0 lacks, shows that an equal transfer is not its own.
      const operation = { ...createTransferOperation(version === "0.1.0" ? "other" : "unsent"), currency: undefined };
      await cluster.sendTransactions(account, [
        { nonce: 4n, operation: { kind: "cancel_nonces", last_nonce: "4" }, isFormat1: true },
        { nonce: 5n, operation, isFormat1: true },
      ]);
      const { stdout } = await runImport().then(
        () => assert.fail("the other payment was not listed"),
        (error: unknown) => error as { stdout: string },
      );
      await assert.rejects((await cluster.createWallet(account)).payBatch(requests), { code: "import_required" });
      await runImport("--accept-unmatched", /"unmatched_digest":"(\w+)"/.exec(stdout)?.[1] ?? assert.fail(stdout));
      assert.deepEqual(await repeatKeys(account, 1n), ["0", "1", "8", "9"]);
    });
  }
});
