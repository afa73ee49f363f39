import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { join } from "node:path";

import type { UnsignedTransaction } from "../../src/index.js";
import { packageDirectory, runProgram } from "./cluster.js";

/** A store and its wallet's transactions, without the chain id and the signatures, so that it fits any cluster. */
export interface StoreFixture {
  /** Of the recorded cluster. The digest of a store of version 0.2.1 covers it. */
  chainId?: string;
  /** The LMDB entries, with `chainIdPlaceholder` in their keys. */
  entries: Record<string, string>;
  finalTransactions: UnsignedTransaction[];
  /** Sent, but not delivered. */
  delayedTransactions: UnsignedTransaction[];
}

interface Database {
  getKeys(): Iterable<string>;
  get(key: string): string;
  putSync(key: string, value: string): void;
  close(): Promise<void>;
}

const exporterPath = join(packageDirectory, "store-export/dist/main.js");
export const fixtureVersions = ["0.1.0", "0.2.0", "0.2.1"];
export const chainIdPlaceholder = "CHAIN_ID";
export const fixtureAccount = 10;

/** Returns a payment with the default reference and one with `name` as its reference. */
export function createFixtureRequests(name: "paid" | "failed" | "unsent" | "delayed" | "last") {
  const fields = { recipient: name === "failed" ? 999_999 : 1, minorUnits: 1n };
  return [
    { ...fields, idempotencyKey: `${name}-default` },
    { ...fields, idempotencyKey: `${name}-custom`, reference: name },
  ];
}

export function openDatabase(path: string): Database {
  const lmdb = createRequire(exporterPath)("lmdb") as { open(options: object): Database };
  return lmdb.open({ path, noSubdir: false, encoding: "string" });
}

export function readFixture(version: string): StoreFixture {
  return JSON.parse(
    readFileSync(join(packageDirectory, `test/fixtures/store-${version}.json`), "utf8"),
  ) as StoreFixture;
}

export async function writeStore(
  path: string,
  { chainId = "ab".repeat(32), entries }: Pick<StoreFixture, "chainId" | "entries">,
): Promise<void> {
  const database = openDatabase(path);
  for (const [key, value] of Object.entries(entries)) database.putSync(key.replace(chainIdPlaceholder, chainId), value);
  await database.close();
}

export function runExporter(...exporterArguments: string[]) {
  return runProgram(process.execPath, [exporterPath, ...exporterArguments]);
}
