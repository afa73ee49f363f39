import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import {
  Client,
  type ClientOptions,
  FileStore,
  getSigningMessage,
  type Operation,
  readDevelopmentKey,
  type Wallet,
  type WalletOptions,
} from "../../src/index.js";

export const runProgram = promisify(execFile);
export const packageDirectory = fileURLToPath(new URL("../../..", import.meta.url));
const binDirectory = process.env.PROOFLEDGER_BIN_DIRECTORY ?? join(packageDirectory, "../build/release/bin");
export const proofledgerPath = join(binDirectory, "proofledger");
/** The opening balance of a development wallet, in minor units. */
export const openingBalance = 100_000_000n;
/** Long enough for two busy cores. */
export const testTimeoutMs = 300_000;
const portBlockSize = 64;

export interface ClusterNode {
  name: string;
  role: string;
  pid: number;
  url: string;
  data_directory: string;
}

export function createTemporaryDirectory(): string {
  return mkdtempSync(join(tmpdir(), "sdk-test-"));
}

export async function waitUntil(isDone: () => boolean | Promise<boolean>): Promise<void> {
  const deadlineMs = Date.now() + testTimeoutMs;
  while (!(await isDone())) {
    if (Date.now() > deadlineMs) throw new Error(`timed out waiting for ${isDone.toString()}`);
    await sleep(20);
  }
}

/** Real processes on loopback. */
export class Cluster {
  readonly rootDirectory = createTemporaryDirectory();
  readonly directory = join(this.rootDirectory, "ledger");
  readonly genesisPath = join(this.directory, "genesis.json");
  readonly walletSeedPath = join(this.directory, "wallet-seed.key");
  readonly storeDirectory = join(this.rootDirectory, "payments");
  readonly store = new FileStore(this.storeDirectory);
  /** Listens on the unused last port of the block, so that no new cluster takes it while all nodes are stopped. */
  readonly #portReservation = createServer().unref();

  async start(...options: string[]): Promise<void> {
    const counts = ["--producers", "4", "--provers", "4", "--validators", "4", "--wallets", "1000"];
    await this.runCommand("cluster", "up", ...counts, ...options);
    if (this.#portReservation.listening) return;
    const { base_port: basePort } = JSON.parse(this.readFile("deployment.json")) as { base_port: number };
    this.#portReservation.listen(basePort + portBlockSize - 1, "127.0.0.1");
    // Another listener on that port reserves the block too.
    await once(this.#portReservation, "listening").catch((error: unknown) => {
      assert.equal((error as NodeJS.ErrnoException).code, "EADDRINUSE");
    });
  }

  async stop(): Promise<void> {
    await this.runCommand("cluster", "down");
    this.#portReservation.close();
    await this.store.close();
    rmSync(this.rootDirectory, { recursive: true });
  }

  async runCommand(...commandArguments: string[]): Promise<Record<string, unknown>> {
    const { stdout } = await runProgram(proofledgerPath, [...commandArguments, "--cluster", this.directory, "--json"]);
    return JSON.parse(stdout) as Record<string, unknown>;
  }

  /** Stops the cluster, backs up each producer, and starts it again. */
  async createBackups(): Promise<void> {
    await this.waitForProducers();
    await this.runCommand("cluster", "down");
    for (const { name } of this.listNodes("producer"))
      await this.runCommand("backup", "--node", name, "--output", this.#getBackupPath(name));
    await this.runCommand("cluster", "up");
  }

  /** Loses each block since `createBackups`. */
  async restoreBackups(): Promise<void> {
    await this.runCommand("cluster", "down");
    for (const { data_directory } of [...this.listNodes("producer"), ...this.listNodes("validator")])
      rmSync(data_directory, { recursive: true });
    for (const { name } of this.listNodes("producer"))
      await this.runCommand("restore", this.#getBackupPath(name), "--node", name);
    await this.runCommand("cluster", "up", "--no-wait");
    await this.runCommand("cluster", "recover", "--accept", "witnesses_missing");
  }

  #getBackupPath(name: string): string {
    return join(this.rootDirectory, `backup-${name}`);
  }

  async issueToken(accounts: string, ...options: string[]): Promise<string> {
    const name = `accounts-${accounts}.token`;
    await this.runCommand("token", "issue", "--accounts", accounts, "--output", join(this.directory, name), ...options);
    return this.readFile(name).trim();
  }

  readFile(name: string): string {
    return readFileSync(join(this.directory, name), "utf8");
  }

  listNodes(role: string): ClusterNode[] {
    const { nodes } = JSON.parse(this.readFile("cluster.json")) as { nodes: ClusterNode[] };
    return nodes.filter((node) => node.role === role);
  }

  listUrls(): [string, ...string[]] {
    return this.listNodes("producer").map(({ url }) => url) as [string, ...string[]];
  }

  createClient(options: Partial<ClientOptions> = {}): Client {
    return new Client({
      genesis: this.readFile("genesis.json"),
      urls: this.listUrls(),
      timeoutMs: testTimeoutMs,
      ...options,
    });
  }

  async createWallet(
    account: number,
    client = this.createClient(),
    options: Partial<WalletOptions> = {},
  ): Promise<Wallet> {
    const signer = await readDevelopmentKey(this.walletSeedPath, account);
    return client.createWallet({ account, signer, store: this.store, ...options });
  }

  /** Sends as a program without a store does. Returns each final status, which is "conflict" for a used nonce. */
  async sendTransactions(
    sender: number,
    rows: { nonce: bigint; operation: Operation; expiryHeight?: number | bigint }[],
  ): Promise<string[]> {
    const signer = await readDevelopmentKey(this.walletSeedPath, sender);
    const { chainId } = this.createClient();
    const public_key = Buffer.from(signer.publicKey).toString("hex");
    const transactions = await Promise.all(
      rows.map(async ({ nonce, operation, expiryHeight = 1_000_000 }) => {
        const transaction = {
          sender,
          nonce: String(nonce),
          expiry_height: String(expiryHeight),
          operation,
          public_key,
        };
        const signature = await signer.sign(getSigningMessage(chainId, transaction), transaction);
        return { ...transaction, signature: Buffer.from(signature).toString("hex") };
      }),
    );
    let statuses: string[] = [];
    await waitUntil(async () => {
      const response = await fetch(`${this.listUrls()[0]}/v1/transactions/batch?wait=final`, {
        method: "POST",
        headers: { "content-type": "application/json" },
        body: JSON.stringify({ transactions }),
      });
      const body = await response.text();
      assert.notEqual(Math.floor(response.status / 100), 4, body);
      statuses = (JSON.parse(body) as { results?: { status: string }[] }).results?.map(({ status }) => status) ?? [];
      return statuses.length > 0 && statuses.every((status) => status === "final" || status === "conflict");
    });
    return statuses;
  }

  /** Returns once every producer proves a state at least as recent as any did at the call. */
  async waitForProducers(): Promise<void> {
    const clients = this.listUrls().map((url) => this.createClient({ urls: [url] }));
    const fetchHeights = () => Promise.all(clients.map(async (client) => (await client.getAccount(0)).height));
    const height = Math.max(...(await fetchHeights()));
    await waitUntil(async () => Math.min(...(await fetchHeights())) >= height);
  }
}

export function createPayments(count: number, recipient: number, keyPrefix = "payment") {
  return Array.from({ length: count }, (_, index) => ({
    idempotencyKey: `${keyPrefix}-${index}`,
    recipient,
    minorUnits: 1n,
  }));
}
