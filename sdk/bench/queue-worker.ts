// Usage: queue-worker.js CLUSTER_DIRECTORY ACCOUNT URL...
// The worker of bench/exactly_once.py. Each input line is a JSON array of payments, which it sends concurrently. Its output
// line has each one's outcome and height, or error code. It stores nothing, and exits after chain_mismatch.

import { join } from "node:path";
import { createInterface } from "node:readline";

import { Client, LedgerError, readDevelopmentKey } from "../src/index.js";

interface Payment {
  key: string;
  recipient: number;
  amount: number;
}

const [clusterDirectory = "", account = "", ...urls] = process.argv.slice(2);
const client = await Client.fromGenesisFile(join(clusterDirectory, "genesis.json"), { urls });
const signer = await readDevelopmentKey(join(clusterDirectory, "wallet-seed.key"), account);
const wallet = client.createWallet({ account, signer });

async function sendPayment({ key, recipient, amount }: Payment): Promise<{ outcome: string; height: number }> {
  try {
    const result = await wallet.pay({ idempotencyKey: key, recipient, minorUnits: BigInt(amount), reference: key });
    return { outcome: result.outcome, height: result.height };
  } catch (error) {
    if (!(error instanceof LedgerError)) throw error;
    return { outcome: error.code, height: 0 };
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const results = await Promise.all((JSON.parse(line) as Payment[]).map(sendPayment));
  console.log(JSON.stringify(results));
  if (results.some(({ outcome }) => outcome === "chain_mismatch")) process.exit(1);
}
