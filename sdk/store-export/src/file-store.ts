// Reads the LMDB database of a `FileStore`. Its entries are `format_version`; `WALLET`, with the next nonce; and
// `WALLET/"KEY"`, with the nonce, a space and the operation.

import { createHash } from "node:crypto";
import { statSync } from "node:fs";
import { join } from "node:path";

import { open } from "lmdb";

import type { Reservation } from "./reservation.js";

const formatKey = "format_version";

/** Throws at the end if the store is damaged, since that can hide a paid key. */
export async function* readFileStore(path: string): AsyncGenerator<Reservation> {
  // LMDB would create a missing directory, and aborts on an empty file.
  if (statSync(join(path, "data.mdb")).size === 0) throw new Error(`data.mdb in ${path} is empty`);
  const database = open<string, string>({ path, noSubdir: false, encoding: "string", readOnly: true });
  try {
    let remainingCount = (database.getStats() as { entryCount: number }).entryCount;
    let digest = 0n;
    for (const { key, value } of database.getRange()) {
      if (remainingCount-- === 0) break;
      if (key === formatKey) continue;
      digest ^= createHash("sha256").update(`${key}\n${value}`).digest().readBigUInt64LE();
      const keyOffset = key.indexOf('/"');
      if (keyOffset < 0) continue;
      const [nonce = "", operation = ""] = value.split(" ");
      const idempotencyKey = JSON.parse(key.slice(keyOffset + 1)) as string;
      yield { walletId: key.slice(0, keyOffset), idempotencyKey, operation, nonce };
    }
    // Versions 0.1.0 and 0.2.0 stored no digest.
    if (remainingCount !== 0 || !["1", `2 ${digest.toString(16)}`].includes(database.get(formatKey) ?? "")) {
      throw new Error(`${path} is damaged or empty. Use the original, or a copy that was made while no worker ran`);
    }
  } finally {
    await database.close();
  }
}
