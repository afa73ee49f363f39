// Usage: main.js CLUSTER_DIRECTORY TOKEN_FILE FIRST_ACCOUNT APP_COUNT URL...
// A client process of bench/payday.py. Each input line is a command in JSON, and gets one output line. Except for
// "verify", a command only starts the apps' work, and its output is their progress.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { createSecureContext } from "node:tls";

import {
  derivePaymentId,
  encodeReference,
  getSigningMessage,
  readDevelopmentKey,
  type Transaction,
  type UnsignedTransaction,
  Verifier,
} from "../../src/index.js";
import { createChainVerifier } from "../../src/verifier.js";
import { verifyAnswers } from "./answers.js";
import { App, type Progress } from "./app.js";
import { getTimeMs, type Network, Transport } from "./transport.js";

interface Payment {
  sender: number;
  recipient: number;
  amount: number;
  key: string;
  /** From the command "pay". */
  offset_ms: number;
}

type Command =
  | { name: "report" | "subscribe" | "reconnect" | "read" | "pay" | "verify" }
  | { name: "set_reads_after_events"; is_enabled: boolean }
  | { name: "sign"; payments: Payment[] };

const [clusterDirectory = "", tokenFile = "", firstAccount = "", appCount = "", ...urls] = process.argv.slice(2);
const genesis = readFileSync(join(clusterDirectory, "genesis.json"), "utf8");
const verifier = new Verifier({ genesis });
const network: Network = {
  urls: urls.map((url) => new URL(url)),
  token: readFileSync(tokenFile, "utf8").trim(),
  // Browsers offer X25519 first. Some builds of Node.js offer P-384, whose handshake takes several times the CPU.
  secureContext: createSecureContext({ ca: readFileSync(join(clusterDirectory, "ca.pem")), ecdhCurve: "X25519" }),
  eventCounts: {},
  permanentRefusals: [],
};
const progress: Progress = { subscriptions: 0, outcomes: 0, reads: 0, payments: 0, height: 0 };
const apps = Array.from({ length: Number(appCount) }, (_, index) => {
  const account = Number(firstAccount) + index;
  // A node shares its capacity by IP address, so each app has its own, as on the Internet.
  const localAddress = `127.${1 + (account >> 16)}.${(account >> 8) & 255}.${account & 255}`;
  return new App(account, new Transport(network, localAddress), progress);
});
const signedPayments: (Payment & { transaction: Transaction })[] = [];

async function signPayment({ sender, recipient, amount, key }: Payment): Promise<Transaction> {
  const signer = await readDevelopmentKey(join(clusterDirectory, "wallet-seed.key"), sender);
  const fields: UnsignedTransaction = {
    format: 2,
    sender,
    generation: "0",
    payment: { id: derivePaymentId(verifier.chainId, sender, key), attempt: 0 },
    expiry_height: String(10 ** 9),
    expiry_time_ms: String(Date.now() + 3_600_000),
    operation: {
      kind: "transfer",
      recipient,
      amount: String(amount),
      reference: encodeReference(key),
      currency: "USD",
    },
    public_key: Buffer.from(signer.publicKey).toString("hex"),
  };
  const signature = await signer.sign(getSigningMessage(verifier.chainId, fields), fields);
  return { ...fields, signature: Buffer.from(signature).toString("hex") };
}

function schedulePayments(): void {
  const startTimeMs = getTimeMs();
  for (const { sender, transaction, offset_ms: offsetMs } of signedPayments.splice(0)) {
    const app = apps[sender - Number(firstAccount)] as App;
    setTimeout(() => void app.sendPayment(transaction, startTimeMs + offsetMs), offsetMs);
  }
}

async function verifyAllAnswers(): Promise<object> {
  const chain = createChainVerifier({ genesis });
  return {
    apps: await Promise.all(apps.map((app) => verifyAnswers(app, verifier, chain))),
    events: network.eventCounts,
    permanent_refusals: network.permanentRefusals,
  };
}

async function runCommand(command: Command): Promise<object> {
  if (command.name === "verify") return verifyAllAnswers();
  if (command.name === "subscribe") for (const app of apps) void app.followOutcomes();
  if (command.name === "read") for (const app of apps) void app.readBalance();
  if (command.name === "pay") schedulePayments();
  if (command.name === "reconnect") {
    for (const app of apps) app.closeSubscription();
    await new Promise(setImmediate);
  }
  if (command.name === "set_reads_after_events") for (const app of apps) app.readsAfterEvents = command.is_enabled;
  if (command.name === "sign") {
    for (const payment of command.payments)
      signedPayments.push({ ...payment, transaction: await signPayment(payment) });
  }
  const { user, system } = process.cpuUsage();
  return { ...progress, cpu_ms: Math.round((user + system) / 1000) };
}

for await (const line of createInterface({ input: process.stdin })) {
  console.log(JSON.stringify(await runCommand(JSON.parse(line) as Command)));
}
process.exit();
