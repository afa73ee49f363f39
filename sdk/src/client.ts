import { readFile } from "node:fs/promises";

import { LedgerError } from "./errors.js";
import { uint64 } from "./format/codec.js";
import { type FieldTypes, parsedSeparately, validateFields } from "./format/fields.js";
import { derivePaymentId } from "./format/payment-id.js";
import { type AccountName, createArgumentError, parseAccountName } from "./format/text.js";
import { readStatement, type StatementPage, type StatementRange } from "./history/statement.js";
import { type StreamedOutcome, type StreamOptions, streamOutcomes } from "./history/stream.js";
import type { NonceKey } from "./session/receipts.js";
import { fetchDatedAccount } from "./session/recovery-date.js";
import { fetchReservation, type ReservationState } from "./session/reservations.js";
import { confirmReceipt } from "./session/saved-receipt.js";
import { type AccountState, Session, type TransactionStatus } from "./session/session.js";
import { ProducerPool } from "./transport/producer-pool.js";
import type { ConnectionOptions } from "./transport/producer.js";
import type { FinalOutcome } from "./verification/proofs.js";
import type { FinalRegistry } from "./verification/registry.js";
import { createChainVerifier, type JsonInput, trustFields, type TrustOptions } from "./verifier.js";
import { fetchKeyStatuses, type NamedKey } from "./wallet/unmatched-payments.js";
import { Wallet, type WalletOptions } from "./wallet/wallet.js";

export interface ClientOptions extends TrustOptions, Partial<ConnectionOptions> {
  /** The HTTP addresses of producers and archives. None is trusted. */
  urls: readonly string[];
  /** How long a payment or a query is retried; in a batch, since the last outcome of any row. The default is 60,000. */
  timeoutMs?: number;
}

/** A nonce of `sender`, or an idempotency key that it has sent, cosigned or imported. */
export type TransactionKey = { sender: AccountName } & (
  { idempotencyKey: string; nonce?: never } | { nonce: bigint | string; idempotencyKey?: never }
);

const clientFields: FieldTypes<ClientOptions> = {
  ...trustFields,
  urls: parsedSeparately,
  token: ["string"],
  ca: ["string", "object"],
  timeoutMs: ["number"],
  attemptTimeoutMs: ["number"],
};

/**
 * A connection to the producers of one chain. Idle connections do not keep the process alive. Once the chain has lost a
 * block that the client has verified, every call fails with `chain_mismatch`.
 */
export class Client {
  readonly #session: Session;

  constructor(options: ClientOptions) {
    validateFields("option_invalid", "options", options, clientFields);
    const timeoutMs = validateTimeout("timeoutMs", options.timeoutMs ?? 60_000, 2 ** 31 - 1);
    const attemptTimeoutMs = validateTimeout("attemptTimeoutMs", options.attemptTimeoutMs ?? 4000, 30_000);
    const pool = new ProducerPool(options.urls, { ...options, attemptTimeoutMs });
    this.#session = new Session(createChainVerifier(options), pool, timeoutMs);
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

  /** The result includes every outcome that was final before the call. */
  async getAccount(account: AccountName): Promise<AccountState> {
    const scope = this.#session.createScope();
    return fetchDatedAccount(this.#session, scope, parseAccountName(account));
  }

  /** Returns the currencies with their supplies, the issuers, the compliance authorities and the generations. */
  getRegistry(): Promise<FinalRegistry> {
    return this.#session.tracker.fetchRegistry(this.#session.createScope());
  }

  async getStatus(key: TransactionKey): Promise<TransactionStatus> {
    const [status] = await this.getStatuses([key]);
    return status as TransactionStatus;
  }

  async getStatuses(keys: readonly TransactionKey[]): Promise<TransactionStatus[]> {
    const rows = keys.map((key) => this.#parseKey(key));
    const scope = this.#session.createScope();
    const payments = await fetchKeyStatuses(
      this.#session,
      scope,
      rows.filter((row) => "id" in row),
    );
    const nonces = await this.#session.fetchNonceStatuses(
      scope,
      rows.filter((row) => "nonce" in row),
    );
    const [paymentStatuses, nonceStatuses] = [payments.values(), nonces.values()];
    return rows.map((row) => ("id" in row ? paymentStatuses : nonceStatuses).next().value as TransactionStatus);
  }

  /** Returns undefined if that key of `payer` has made no reservation that was final before the call. */
  async getReservation(payer: AccountName, idempotencyKey: string): Promise<ReservationState | undefined> {
    const accountId = parseAccountName(payer);
    const id = derivePaymentId(this.chainId, accountId, idempotencyKey);
    return fetchReservation(this.#session, this.#session.createScope(), { accountId, id });
  }

  /** Like `Verifier.verifyReceipt`, but throws `receipt_lost` if the running chain no longer has the receipt's block. */
  confirmReceipt(receipt: JsonInput): Promise<FinalOutcome> {
    return confirmReceipt(this.#session, receipt);
  }

  /** Yields the pages of a statement. It throws `history_incomplete` before the last one if the entries do not add up. */
  readStatement(account: AccountName, range: StatementRange = {}): AsyncGenerator<StatementPage> {
    return readStatement(this.#session, account, range);
  }

  /** Yields final outcomes in ledger order. It throws `history_incomplete` if an account's entries do not add up. */
  streamOutcomes(options: StreamOptions = {}): AsyncGenerator<StreamedOutcome> {
    return streamOutcomes(this.#session, options);
  }

  /** Aborts running requests. Unfinished payments throw `UnresolvedError`. */
  close(): void {
    this.#session.pool.close();
  }

  #parseKey(key: TransactionKey): NamedKey | NonceKey {
    const { sender, nonce, idempotencyKey }: { sender: AccountName; nonce?: unknown; idempotencyKey?: string } = key;
    const accountId = parseAccountName(sender);
    if (idempotencyKey === undefined) {
      return { sender: accountId, nonce: uint64.parse(typeof nonce === "bigint" ? String(nonce) : nonce, "nonce") };
    }
    if (nonce !== undefined) throw new LedgerError("request_invalid", "a key has both nonce and idempotencyKey");
    return { accountId, id: derivePaymentId(this.chainId, accountId, idempotencyKey), idempotencyKey };
  }
}

function validateTimeout(name: string, value: number, valueMax: number): number {
  if (Number.isInteger(value) && value >= 1 && value <= valueMax) return value;
  throw createArgumentError("option_invalid", name, value, `an integer from 1 to ${valueMax}`);
}
