// Usage: payment-worker.js CLUSTER_DIRECTORY ACCOUNT RECIPIENT COUNT URL...
// Pays the keys payment-0 to payment-(COUNT - 1) in random order, and prints "KEY HEIGHT-INDEX" for each applied payment.

import { randomInt } from "node:crypto";
import { join } from "node:path";

import { Client, readDevelopmentKey } from "../../src/index.js";
import { createPayments, testTimeoutMs } from "./cluster.js";

const [clusterDirectory = "", account = "", recipient, count, ...urls] = process.argv.slice(2);
const client = await Client.fromGenesisFile(join(clusterDirectory, "genesis.json"), { urls, timeoutMs: testTimeoutMs });
const signer = await readDevelopmentKey(join(clusterDirectory, "wallet-seed.key"), account);
const wallet = client.createWallet({ account, signer });
const payments = createPayments(Number(count), Number(recipient));

async function payRemaining() {
  while (payments.length > 0) {
    for (const request of payments.splice(randomInt(payments.length), 1)) {
      const { outcome, height, index } = await wallet.pay(request);
      if (outcome === "applied") console.log(request.idempotencyKey, `${height}-${index}`);
    }
  }
}

await Promise.all(Array.from({ length: 200 }, payRemaining));
