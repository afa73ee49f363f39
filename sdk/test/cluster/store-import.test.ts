import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import type { UnsignedTransaction } from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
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
    const runDefaultImport = (...options: string[]) =>
      cluster.runCommand("wallet", "import", "--wallet", String(account), "--keys", `${path}.csv`, ...options);
    const runImport = (...options: string[]) =>
      runDefaultImport(...(version === "0.1.0" ? ["--accept-untagged"] : []), ...options);
    return { account, fixture, runImport, runDefaultImport, keysPath: `${path}.csv` };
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

  /** Returns the output of a command that must fail. */
  function readFailure(command: Promise<unknown>): Promise<string> {
    return command.then(
      () => assert.fail("the command succeeded"),
      (error: unknown) => (error as { stdout: string }).stdout,
    );
  }

  async function acceptUnmatched(runImport: (...options: string[]) => Promise<unknown>) {
    const output = await readFailure(runImport());
    await runImport("--accept-unmatched", /"unmatched_digest":"(\w+)"/.exec(output)?.[1] ?? assert.fail(output));
  }

  async function removeKeys(keysPath: string, pattern: RegExp) {
    const lines = (await readFile(keysPath, "utf8")).split("\n");
    await writeFile(keysPath, lines.filter((line) => !pattern.test(line)).join("\n"));
  }

  for (const version of ["0.2.0", "0.2.1"]) {
    test(`${version}: a key that only a lost store had is not paid again`, async () => {
      const { account, runImport, keysPath } = await prepareWallet(version);
      await removeKeys(keysPath, /^(paid|failed)/);
      await acceptUnmatched(runImport);
      const wallet = await cluster.createWallet(account);
      const rows = await wallet.payBatch([...createFixtureRequests("paid"), ...createFixtureRequests("failed")]);
      assert.deepEqual(listRowCodes(rows), ["applied", "possible_duplicate", "cancelled", "possible_duplicate"]);
      const [request, idempotencyKey] = [{ recipient: 1, minorUnits: 1n }, "paid-default"];
      for (const result of [
        rows[0],
        await wallet.getStatus(idempotencyKey),
        await wallet.cancelKey({ idempotencyKey }),
      ])
        assert.equal(result?.status === "final" && result.transaction.nonce, "0");
      await assert.rejects(wallet.pay({ ...request, idempotencyKey, minorUnits: 2n }), {
        code: "idempotency_conflict",
      });

      const transfer = ["transfer", "--from", String(account), "--to", "1", "--amount", "0.01", "--idempotency-key"];
      await cluster.runCommand(...transfer, idempotencyKey);
      const output = await readFailure(cluster.runCommand(...transfer, "paid-custom", "--reference", "paid"));
      assert.match(output, /possible_duplicate/);
      assert.match(output, /"status": ?"rejected"/);
      await assertPaidTotal(wallet, 4n);

      await wallet.pay({ ...request, idempotencyKey: "other-obligation", reference: "paid" });
      await assertPaidTotal(wallet, 5n);
    });
  }

  test("no status shows a paid key of a lost store as unused", async () => {
    const { account, runImport, keysPath } = await prepareWallet("0.2.1");
    await removeKeys(keysPath, /^paid/);
    await acceptUnmatched(runImport);
    const [keys, expected] = [
      ["paid-default", "paid-custom", "new-key"],
      ["final", "ambiguous", "unknown"],
    ];
    const listStatuses = (rows: { status: string }[]) => rows.map(({ status }) => status);
    const wallet = await cluster.createWallet(account);
    assert.deepEqual(listStatuses(await Promise.all(keys.map((key) => wallet.getStatus(key)))), expected);
    const clientKeys = keys.map((idempotencyKey) => ({ sender: account, idempotencyKey }));
    assert.deepEqual(listStatuses(await cluster.createClient().getStatuses(clientKeys)), expected);

    await cluster.waitForProducers();
    const fetchStatus = (key: string) =>
      cluster.fetchJson<{ status: string }>(`/v1/accounts/${account}/payment?key=${key}`);
    assert.deepEqual(listStatuses(await Promise.all(keys.map(fetchStatus))), expected);
    const { results } = await cluster.fetchJson<{ results: { status: string; state?: string }[] }>(
      "/v1/payments/status",
      { payments: keys.map((key) => ({ account_id: account, key })) },
    );
    assert.deepEqual(listStatuses(results), expected);
    assert.equal(results[0]?.state, "applied");

    const idempotencyKey = "paid-custom";
    await assert.rejects(wallet.cancelKey({ idempotencyKey }), { code: "possible_duplicate" });
    await assert.rejects(wallet.abortAttempt({ idempotencyKey, attempt: 0 }), { code: "possible_duplicate" });
    for (const command of ["status", "cancel"]) {
      const result = cluster.runCommand(
        "wallet",
        command,
        "--wallet",
        String(account),
        "--idempotency-key",
        idempotencyKey,
      );
      assert.match(await readFailure(result), /possible_duplicate/);
    }

    const planPayout = async (key: string, reference: string) => {
      const path = `${keysPath}.payout.csv`;
      await writeFile(path, `id,recipient,amount,reference\n${key},1,0.01,${reference}\n`);
      const source = ["--from", String(account), "--currency", "USD", "--count", "1", "--total", "0.01"];
      return cluster.runCommand(
        "payout",
        path,
        ...source,
        "--results",
        `${path}.out`,
        "--plain-ids",
        "--resume",
        "--dry-run",
      );
    };
    assert.deepEqual((await planPayout("paid-default", "")).outcomes, { applied: 1 });
    assert.match(await readFailure(planPayout("paid-custom", "paid")), /possible_duplicate/);
  });

  test("0.1.0: an equal transfer of another program at a reserved nonce is not taken for the key's", async () => {
    const { account, runImport, runDefaultImport, keysPath } = await prepareWallet("0.1.0");
    const operation = { ...createTransferOperation("unsent"), currency: undefined };
    await cluster.sendTransactions(account, [{ nonce: 5n, operation, isFormat1: true }]);
    assert.match(await readFailure(runDefaultImport()), /import_ambiguous/);
    assert.match(await readFailure(runDefaultImport("--dry-run")), /unsent-custom.{1,3} reserved nonce 5/);
    await removeKeys(keysPath, /^unsent-custom/);
    await acceptUnmatched(runImport);
    assert.deepEqual(await repeatKeys(account, 1n), ["0", "1", "8", "9"]);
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
      await readFailure(runImport());
      await assert.rejects((await cluster.createWallet(account)).payBatch(requests), { code: "import_required" });
      await acceptUnmatched(runImport);
      assert.deepEqual(await repeatKeys(account, 1n), ["0", "1", "8", "9"]);
    });
  }
});
