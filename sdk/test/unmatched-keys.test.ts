import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { decideUnmatchedKey, type KeyRecords } from "../src/wallet/unmatched-payments.js";
import { packageDirectory } from "./support/cluster.js";

test("the key of each signer is decided as in the shared vectors", () => {
  const path = join(packageDirectory, "../tests/vectors/unmatched_key_decisions.json");
  const rows = JSON.parse(readFileSync(path, "utf8")) as {
    role: KeyRecords["role"];
    is_id_used: boolean;
    reference_record: KeyRecords["referenceRecord"];
    has_tagged_record: boolean;
    expected: string;
  }[];
  assert.equal(rows.length, 32);
  for (const row of rows) {
    const { role, is_id_used: isIdUsed, reference_record: referenceRecord, has_tagged_record: hasTaggedRecord } = row;
    assert.equal(
      decideUnmatchedKey({ role, isIdUsed, referenceRecord, hasTaggedRecord }),
      row.expected,
      JSON.stringify(row),
    );
  }
});
