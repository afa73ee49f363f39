import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir, userInfo } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import {
  Client,
  type ClientOptions,
  derivePaymentId,
  getSigningMessage,
  type Operation,
  type Transaction,
  type UnsignedTransaction,
  readDevelopmentKey,
  type Wallet,
  type WalletOptions,
} from "../../src/index.js";
import type { BatchResponse } from "../../src/transport/responses.js";

export const runProgram = promisify(execFile);
export const packageDirectory = fileURLToPath(new URL("../../..", import.meta.url));
const binDirectory = process.env.PROOFLEDGER_BIN_DIRECTORY ?? join(packageDirectory, "../build/release/bin");
export const proofledgerPath = join(binDirectory, "proofledger");
/** The opening balance of a development wallet, in minor units. */
export const openingBalance = 100_000_000n;
/** Long enough for two busy cores. */
export const testTimeoutMs = 300_000;
const portBlockSize = 64;
const fillerAccount = 999;

export interface ClusterNode {
  name: string;
  role: string;
  pid: number;
  url: string;
  data_directory: string;
}

/** It has one of `nonce`, `idempotencyKey` and `id`. */
export interface TransactionRow {
  nonce?: bigint;
  idempotencyKey?: string;
  id?: string;
  operation: Operation;
  isFormat1?: boolean;
  expiryHeight?: string;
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
  /** Listens on the unused last port of the block, so that no new cluster takes it while all nodes are stopped. */
  readonly #portReservation = createServer().unref();

  async start(...options: string[]): Promise<void> {
    const counts = ["--producers", "4", "--provers", "4", "--validators", "4", "--wallets", "1000"];
    const mode = options.includes("--account-mode") ? [] : ["--account-mode", "ids"];
    await this.runCommand("cluster", "up", ...counts, ...mode, ...options);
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
    this.removeStartIdCopies();
    rmSync(this.rootDirectory, { recursive: true });
  }

  /** Validators keep these in the user's home directory; see docs/internals/consensus.md. */
  removeStartIdCopies(): void {
    const { chain_id: chainId } = JSON.parse(this.readFile("deployment.json")) as { chain_id: string };
    assert.match(chainId, /^[0-9a-f]{64}$/);
    rmSync(join(userInfo().homedir, ".local/state/proofledger/start-ids", chainId), { recursive: true, force: true });
  }

  async runCommand(...commandArguments: string[]): Promise<Record<string, unknown>> {
    const { stdout } = await runProgram(proofledgerPath, [...commandArguments, "--cluster", this.directory, "--json"]);
    return JSON.parse(stdout) as Record<string, unknown>;
  }

  /** Stops the cluster, backs up each producer, and starts it again. */
  async createBackups(): Promise<void> {
    await this.waitForProducers();
    await this.runCommand("cluster", "down");
    for (const { name } of this.listNodes("producer")) {
      await this.runCommand("backup", "--node", name, "--output", this.#getBackupPath(name)).catch((error: unknown) => {
        // A producer can stop between a certificate and its block. That backup restores, and exits with 1.
        if (!(error as { stdout?: string }).stdout?.includes('"complete":false')) throw error;
      });
    }
    await this.runCommand("cluster", "up");
  }

  /** Loses each block since `createBackups`. */
  async restoreBackups(): Promise<void> {
    await this.runCommand("cluster", "down");
    for (const { data_directory } of ["producer", "validator", "prover"].flatMap((role) => this.listNodes(role)))
      rmSync(data_directory, { recursive: true, force: true });
    for (const { name } of this.listNodes("producer"))
      await this.runCommand("restore", this.#getBackupPath(name), "--node", name);
    await this.runCommand("cluster", "up", "--no-wait");
    await this.runCommand("cluster", "recover", "--accept", "witnesses_missing", "--allow-payments");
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
    return client.createWallet({ account, signer, ...options });
  }

  /** Returns once every producer accepts the token. */
  async createScopedClient(
    account: number,
    tokenOptions: string[] = [],
    options: Partial<ClientOptions> = {},
  ): Promise<Client> {
    const token = await this.issueToken(String(account), ...tokenOptions);
    for (const url of this.listUrls()) {
      const headers = { authorization: `Bearer ${token}` };
      await waitUntil(async () => (await fetch(`${url}/v1/registry`, { headers })).ok);
    }
    return this.createClient({ token, ...options });
  }

  async createCosigner(account: number, idempotencyKey: string) {
    return { account, idempotencyKey, signer: await readDevelopmentKey(this.walletSeedPath, account) };
  }

  signalNodes(role: string, signal: NodeJS.Signals): void {
    for (const { pid } of this.listNodes(role)) process.kill(pid, signal);
  }

  /** Returns the JSON of the first producer's first successful response. With a `body`, the method is POST. */
  async fetchJson<Json>(path: string, body?: object): Promise<Json> {
    let json: unknown;
    await waitUntil(async () => {
      const options = body && {
        method: "POST",
        body: JSON.stringify(body),
        headers: { "content-type": "application/json" },
      };
      const response = await fetch(this.listUrls()[0] + path, options);
      json = await response.json();
      assert.notEqual(Math.floor(response.status / 100), 4, JSON.stringify(json));
      return response.ok;
    });
    return json as Json;
  }

  /** Signs and sends as another program does. Returns each final status, which is "conflict" for a used nonce or key. */
  async sendTransactions(sender: number, rows: TransactionRow[]): Promise<string[]> {
    const signer = await readDevelopmentKey(this.walletSeedPath, sender);
    const client = this.createClient();
    const generation = (await client.getRegistry()).generations.at(-1)?.number ?? "0";
    const transactions = rows.map(
      async ({ nonce, idempotencyKey, id, operation, isFormat1, expiryHeight = "1000000" }) => {
        const paymentId = idempotencyKey === undefined ? id : derivePaymentId(client.chainId, sender, idempotencyKey);
        const transaction: UnsignedTransaction = {
          ...(isFormat1 !== true && { format: 2, generation }),
          sender,
          ...(paymentId === undefined ? { nonce: String(nonce) } : { payment: { id: paymentId, attempt: 0 } }),
          expiry_height: expiryHeight,
          operation,
          public_key: Buffer.from(signer.publicKey).toString("hex"),
        };
        const signature = await signer.sign(getSigningMessage(client.chainId, transaction), transaction);
        return { ...transaction, signature: Buffer.from(signature).toString("hex") };
      },
    );
    return this.submitTransactions(await Promise.all(transactions));
  }

  /** Returns each final status, or the code of a refusal that forbids a repetition. */
  async submitTransactions(transactions: Transaction[]): Promise<string[]> {
    let results: BatchResponse["results"] = [];
    await waitUntil(async () => {
      ({ results } = await this.fetchJson<BatchResponse>("/v1/transactions/batch?wait=final", { transactions }));
      return results.every(
        ({ status, resubmit }) => ["final", "conflict"].includes(status) || (status === "refused" && !resubmit),
      );
    });
    return results.map(({ status, code }) => (status === "refused" ? String(code) : status));
  }

  /** Returns once the final height exceeds `height`. */
  async advanceChain(height: number): Promise<void> {
    const wallet = await this.createWallet(fillerAccount);
    const sendFiller = () => wallet.pay({ idempotencyKey: randomUUID(), recipient: fillerAccount, minorUnits: 1n });
    await waitUntil(async () => (await sendFiller()).height > height);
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
