import { readFile } from "node:fs/promises";

import { uint64 } from "./format/codec.js";
import { type FieldTypes, parsedSeparately, validateFields } from "./format/fields.js";
import { type AccountName, createArgumentError, parseAccountName } from "./format/text.js";
import {
  readStatement,
  type StatementRange,
  type StreamedOutcome,
  type StreamOptions,
  streamOutcomes,
} from "./history.js";
import { type AccountState, Session, type TransactionStatus } from "./session.js";
import { ProducerPool } from "./transport/producer-pool.js";
import type { ConnectionOptions } from "./transport/producer.js";
import type { StatementPage } from "./transport/responses.js";
import type { FinalRegistry } from "./verification/registry.js";
import { createChainVerifier, trustFields, type TrustOptions } from "./verifier.js";
import { Wallet, type WalletOptions } from "./wallet/wallet.js";

export interface ClientOptions extends TrustOptions, ConnectionOptions {
  /** The HTTP addresses of producers and archives. None is trusted. */
  urls: readonly string[];
  /** How long a payment or a query is retried; in a batch, since the last outcome of any row. The default is 60,000. */
  timeoutMs?: number;
  /** How long one producer has for one request, at most 30,000. The default is 4,000. */
  attemptTimeoutMs?: number;
}

export interface TransactionKey {
  sender: AccountName;
  nonce: bigint | string;
}

const clientFields: FieldTypes<ClientOptions> = {
  ...trustFields,
  urls: parsedSeparately,
  token: ["string"],
  ca: ["string", "object"],
  timeoutMs: ["number"],
  attemptTimeoutMs: ["number"],
};

/** A connection to the producers of one chain. Idle connections do not keep the process alive. */
export class Client {
  readonly #session: Session;

  constructor(options: ClientOptions) {
    validateFields("option_invalid", "options", options, clientFields);
    const timeouts = {
      timeoutMs: validateTimeout("timeoutMs", options.timeoutMs ?? 60_000, 2 ** 31 - 1),
      attemptTimeoutMs: validateTimeout("attemptTimeoutMs", options.attemptTimeoutMs ?? 4000, 30_000),
    };
    this.#session = new Session(createChainVerifier(options), new ProducerPool(options.urls, options), timeouts);
  }

  static async fromGenesisFile(path: string, options: Omit<ClientOptions, "genesis">): Promise<Client> {
    return new Client({ ...options, genesis: await readFile(path, "utf8") });
  }

  get chainId(): string {
    return this.#session.chain.chainId;
  }

  createWallet(options: WalletOptions): Wallet {
    return new Wallet(this.#session, options);
  }

  /** The result includes every outcome that this client has returned before. */
  async getAccount(account: AccountName): Promise<AccountState> {
    return this.#session.fetchAccount(parseAccountName(account));
  }

  /** Returns the currencies with their supplies, the issuers and the compliance authorities. */
  getRegistry(): Promise<FinalRegistry> {
    return this.#session.fetchRegistry();
  }

  async getStatus(key: TransactionKey): Promise<TransactionStatus> {
    const [status] = await this.getStatuses([key]);
    return status as TransactionStatus;
  }

  async getStatuses(keys: readonly TransactionKey[]): Promise<TransactionStatus[]> {
    const rows = keys.map(({ sender, nonce }) => ({
      sender: parseAccountName(sender),
      nonce: uint64.parse(typeof nonce === "bigint" ? String(nonce) : nonce, "nonce"),
    }));
    return this.#session.fetchStatuses(rows);
  }

  /** Yields the pages of a statement, with amounts in minor units. They are the producers' claims. */
  readStatement(account: AccountName, range: StatementRange = {}): AsyncGenerator<StatementPage> {
    return readStatement(this.#session, account, range);
  }

  /** Yields final outcomes in ledger order. Each is verified, but that none is omitted is the producers' claim. */
  streamOutcomes(options: StreamOptions = {}): AsyncGenerator<StreamedOutcome> {
    return streamOutcomes(this.#session, options);
  }

  /** Aborts running requests. Unfinished payments throw `UnresolvedError`. */
  close(): void {
    this.#session.pool.close();
  }
}

function validateTimeout(name: string, value: number, valueMax: number): number {
  if (Number.isInteger(value) && value >= 1 && value <= valueMax) return value;
  throw createArgumentError("option_invalid", name, value, `an integer from 1 to ${valueMax}`);
}
