import assert from "node:assert/strict";
import { readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, describe, test } from "node:test";

import { encodeValue } from "../src/format/codec.js";
import { format1OperationCodec, type Operation } from "../src/format/operation.js";
import { createTemporaryDirectory } from "./support/cluster.js";
import { fixtureAccount, fixtureVersions, readFixture, runExporter, writeStore } from "./support/store-fixture.js";

const header = "key,key_hex,nonce,operation,key_tag";
const [chainId, otherChainId] = ["ab".repeat(32), "cd".repeat(32)];
const reference = "00".repeat(16);
const transfer: Operation = { kind: "transfer", recipient: 1, amount: "1", reference };

function encodeOperation(operation: Operation): string {
  return encodeValue(format1OperationCodec, operation).toString("hex");
}

function createRecord(idempotencyKey: string, fields: object = {}) {
  return {
    walletId: `${chainId}/${fixtureAccount}`,
    idempotencyKey,
    operation: encodeOperation(transfer),
    nonce: "5",
    ...fields,
  };
}

void describe("the export of an old store", () => {
  const directory = createTemporaryDirectory();
  after(() => {
    rmSync(directory, { recursive: true });
  });
  let pathCount = 0;
  const createPath = (suffix = "") => join(directory, `${pathCount++}${suffix}`);

  /** A failure must leave no file. */
  async function exportRows(...options: string[]): Promise<string[][]> {
    const outputPath = createPath(".csv");
    const names = readdirSync(directory);
    await runExporter("--wallet", String(fixtureAccount), "--output", outputPath, ...options).catch(
      (error: unknown) => {
        assert.deepEqual(readdirSync(directory), names);
        throw error;
      },
    );
    const [firstLine, ...lines] = readFileSync(outputPath, "utf8").trimEnd().split("\n");
    assert.equal(firstLine, header);
    return lines.map((line) => line.split(","));
  }

  function exportRecords(records: unknown[], ...options: string[]): Promise<string[][]> {
    const path = createPath();
    writeFileSync(path, records.map((record) => `${JSON.stringify(record)}\r\n`).join(""));
    return exportRows("--records", path, ...options);
  }

  for (const version of fixtureVersions) {
    test(`of version ${version} has each key, with what the SDK signed for it`, async () => {
      const [fixture, path] = [readFixture(version), createPath()];
      await writeStore(path, fixture);
      const content = readFileSync(join(path, "data.mdb"));
      const rows = await exportRows("--store", path);
      const names = ["delayed", "failed", "last", "paid", "unsent"];
      assert.deepEqual(
        rows.map(([key]) => key),
        names.flatMap((name) => [`${name}-custom`, `${name}-default`]),
      );
      for (const [key = "", , nonce, operation, tag] of rows.filter(([key]) => !key?.startsWith("unsent"))) {
        const signed =
          [...fixture.finalTransactions, ...fixture.delayedTransactions].find(
            (transaction) => transaction.nonce === nonce,
          ) ?? assert.fail(key);
        const expectedTag =
          version !== "0.1.0" && key.endsWith("custom") ? String(BigInt(signed.expiry_height) % 65_536n) : "";
        assert.deepEqual([operation, tag], [encodeOperation(signed.operation), expectedTag], key);
      }
      assert.ok(content.equals(readFileSync(join(path, "data.mdb"))));
    });
  }

  test("separates the tag of each kind of operation", async () => {
    const key = "11".repeat(32);
    const leg = { sender: 1, recipient: 2, amount: "3" };
    const operations: Operation[] = [
      transfer,
      { kind: "open_account", owner_key: key, currency: "USD" },
      { kind: "rotate_key", new_key: key },
      { kind: "atomic_transfer", legs: [leg, leg, leg], reference, cosignatures: [] },
      { kind: "issue", recipient: 1, amount: "1", reference },
      { kind: "redeem", account_id: 1, amount: "1", reference, cosignatures: [] },
      { kind: "set_frozen", account_id: 1, is_frozen: true, reference },
    ];
    const encodings = operations.map(encodeOperation);
    const rows = await exportRecords(
      encodings.flatMap((operation) => ["", "0102"].map((tag) => createRecord("a", { operation: operation + tag }))),
    );
    assert.deepEqual(
      rows.map((row) => row.slice(3)),
      encodings.flatMap((operation) => [
        [operation, ""],
        [operation, "258"],
      ]),
    );
  });

  test("keeps each key's exact text, and omits one that can no longer be paid", async () => {
    const keys = [" padded ", "a,b", 'a/"b', "a\nb", "=1+1", "007", "Müller"];
    const entries = [...keys, "\ud800"].map(
      (key) => [`CHAIN_ID/${fixtureAccount}/${JSON.stringify(key)}`, `5 ${encodeOperation(transfer)}`] as const,
    );
    const path = createPath();
    await writeStore(path, { entries: { format_version: "1", ...Object.fromEntries(entries) } });
    const rows = await exportRows("--store", path);
    assert.deepEqual(
      rows.map(([key, hex = ""]) => `${key}|${Buffer.from(hex, "hex").toString()}`).sort(),
      keys.map((key) => `|${key}`).sort(),
    );
  });

  test("has only the selected wallet and chain", async () => {
    const records = [
      createRecord("selected", { nonce: "18446744073709551614" }),
      createRecord("other", { walletId: `${chainId}/${fixtureAccount}0` }),
      createRecord("internal", { walletId: `${chainId}/${fixtureAccount}/records`, operation: "00" }),
      createRecord("staging", { walletId: `${otherChainId}/${fixtureAccount}` }),
    ];
    await assert.rejects(exportRecords(records), {
      code: 1,
      stderr: new RegExp(`on 2 matching chains.*${otherChainId}`),
    });
    await assert.rejects(exportRecords(records.slice(1, 3)), { code: 1, stderr: /on 0 matching chains/ });
    assert.deepEqual(
      (await exportRecords(records, "--chain-id", chainId)).map((row) => row.slice(0, 3)),
      [["selected", "", "18446744073709551614"]],
    );
  });

  test("refuses a store that has lost or changed a record", async () => {
    const fixture = readFixture("0.2.1");
    const paidKey = `CHAIN_ID/${fixtureAccount}/"paid-default"`;
    const otherEntries = Object.fromEntries(Object.entries(fixture.entries).filter(([key]) => key !== paidKey));
    for (const entries of [otherEntries, { ...otherEntries, [paidKey]: `9${fixture.entries[paidKey]}` }, {}]) {
      const path = createPath();
      await writeStore(path, { ...fixture, entries });
      await assert.rejects(exportRows("--store", path), { code: 1, stderr: /is damaged or empty/ });
    }
  });

  test("refuses bad input, and keeps an existing file", async () => {
    await assert.rejects(exportRows("--store", createPath()), { code: 1, stderr: /ENOENT/ });
    await assert.rejects(exportRows(), { code: 2, stderr: /exactly one of --store and --records\nusage/ });
    for (const [record, stderr] of [
      [createRecord("a", { nonce: 5 }), /line 2 .*nonce is not a string/],
      [null, /line 2 .*walletId is not a string/],
      [createRecord("a", { nonce: "-1" }), /the nonce of key "a" is invalid/],
      [createRecord("a", { operation: `${encodeOperation(transfer)}00` }), /the operation of key "a" is invalid/],
      [createRecord("a", { operation: `${encodeOperation(transfer)},=1` }), /the operation of key "a" is invalid/],
    ] as const) {
      await assert.rejects(exportRecords([createRecord("valid"), record]), { code: 1, stderr });
    }
    const existingPath = createPath();
    writeFileSync(existingPath, "other keys");
    await assert.rejects(exportRecords([createRecord("a")], "--output", existingPath), { code: 1, stderr: /EEXIST/ });
    assert.equal(readFileSync(existingPath, "utf8"), "other keys");
  });
});
