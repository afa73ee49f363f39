// Usage: worker.js CLUSTER_DIRECTORY ACCOUNT CONCURRENCY DURATION_MS URL...
// Prints a line once it has made one payment. At the end of its input, it pays new keys for DURATION_MS with CONCURRENCY
// overlapping calls, and prints their latencies in milliseconds as JSON.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { join } from "node:path";
import { text } from "node:stream/consumers";

import { Client, readDevelopmentKey } from "../src/index.js";

const [clusterDirectory = "", account = "", concurrency, durationMs, ...urls] = process.argv.slice(2);
const client = await Client.fromGenesisFile(join(clusterDirectory, "genesis.json"), { urls });
const signer = await readDevelopmentKey(join(clusterDirectory, "wallet-seed.key"), account);
const wallet = client.createWallet({ account, signer });

async function timePayment(): Promise<number> {
  const startTimeMs = performance.now();
  const { outcome } = await wallet.pay({ idempotencyKey: randomUUID(), recipient: 0, minorUnits: 1n });
  assert.equal(outcome, "applied");
  return performance.now() - startTimeMs;
}

console.log(await timePayment());
await text(process.stdin);
const endTimeMs = performance.now() + Number(durationMs);
const latenciesMs: number[] = [];
async function payUntilEnd(): Promise<void> {
  while (performance.now() < endTimeMs) latenciesMs.push(await timePayment());
}
await Promise.all(Array.from({ length: Number(concurrency) }, payUntilEnd));
console.log(JSON.stringify(latenciesMs));
