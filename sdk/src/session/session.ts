import { ignoreErrorCodes, VerificationError } from "../errors.js";
import type { AccountMode, NonceRange } from "../format/account.js";
import { formatAmount } from "../format/text.js";
import { getRecordedNonces } from "../format/transaction.js";
import { type BatchProgress, Deadline } from "../transport/deadline.js";
import { PageLimit } from "../transport/page-limit.js";
import { hedgeDelayMs, type ProducerPool } from "../transport/producer-pool.js";
import type { Producer } from "../transport/producer.js";
import type { QueryScope } from "../transport/query-run.js";
import { accountReport, batchResponse, type BatchRow } from "../transport/responses.js";
import type { ChainVerifier } from "../verification/chain-verifier.js";
import {
  type FinalAccount,
  type FinalOutcome,
  findDecimalCount,
  getDecimalCount,
  verifyAccountProof,
} from "../verification/proofs.js";
import { AccountCache, createImportError } from "./account-cache.js";
import { LostProofError } from "./ancestry.js";
import { anyTimeMs, ChainTracker, createHandoverSource } from "./chain-tracker.js";
import { type NonceKey, type PaymentKey, type UsedAttempt, VerifiedResponse } from "./receipts.js";

/**
 * `unknown` and `pending` never show non-payment, because a transaction can be in flight. A key is `ambiguous` if a
 * payment that the wallet's import did not match may be its own.
 */
export type TransactionStatus = FinalOutcome | { status: "unknown" | "pending" | "ambiguous" };

export interface AccountState extends FinalAccount {
  /** The balance after the executed blocks, which may be dropped. Not verified. */
  pendingBalance: string;
}

/** What a verified id proof shows about an id. */
export interface PaymentState {
  producer: Producer;
  isUsed: boolean;
  /** The last used attempt. A producer omits its receipt if it has failed, and its successor is pending. */
  used: UsedAttempt | undefined;
  /** A producer's claim that the open attempt has executed. */
  isPending: boolean;
}

/** The scope of one call. */
export interface CallScope extends QueryScope {
  deadlines: readonly [Deadline];
  /** What the call returns is at least as recent as this time of `performance.now`. */
  startTimeMs: number;
}

/** A producer charges a query quota for each 1,024 rows. */
export const statusRowCountMax = 1024;
const concurrentAccountCountMax = 16;

/** The verified queries that a client and its wallets share. */
export class Session {
  readonly tracker: ChainTracker;
  readonly accounts: AccountCache = new AccountCache(this);
  readonly #statusPageLimit: PageLimit;

  constructor(
    readonly chain: ChainVerifier,
    readonly pool: ProducerPool,
    readonly timeoutMs: number,
  ) {
    this.tracker = new ChainTracker(chain, pool);
    this.#statusPageLimit = new PageLimit(statusRowCountMax, pool.attemptTimeoutMs);
  }

  createScope(progress?: BatchProgress, signal?: AbortSignal): CallScope {
    const deadline = new Deadline(this.timeoutMs, progress, signal);
    return { deadlines: [deadline], startTimeMs: deadline.startTimeMs };
  }

  /** The result is at or above every block that was final at `timeMs`, and every block that the client has verified. */
  async fetchAccount(
    scope: QueryScope,
    accountId: number,
    timeMs: number,
    isForSigning = false,
  ): Promise<AccountState> {
    const heightMin = (await this.tracker.fetchHead(scope, timeMs)).block.height;
    await this.tracker.checkAccountExists(scope, accountId);
    const queryProducer = async (producer: Producer) => {
      const report = await producer.sendRequest({ path: `/v1/accounts/${accountId}`, response: accountReport });
      const { currency } = report.account_proof.proof.account;
      if (findDecimalCount(this.chain, currency) === undefined) await this.tracker.fetchRegistry(scope);
      const account = await verifyAccountProof(this.chain, report.account_proof, createHandoverSource(producer));
      if (account.accountId !== accountId) {
        throw new VerificationError("proof_invalid", `${producer.url} did not prove account ${accountId}`);
      }
      if (isForSigning) await this.tracker.acceptSigningState(producer, account.proof.finality, heightMin);
      else await this.tracker.acceptState(producer, account.proof.finality, heightMin);
      const pendingBalance = formatAmount(BigInt(report.pending.balance), getDecimalCount(this.chain, currency));
      return { ...account, pendingBalance };
    };
    return this.pool.runQuery(scope, queryProducer, hedgeDelayMs);
  }

  /** No proof shows that a nonce is unused, so this asks a second producer for the rows without a receipt. */
  async fetchNonceStatuses(scope: CallScope, keys: readonly NonceKey[]): Promise<TransactionStatus[]> {
    const results: TransactionStatus[] = [];
    while (results.length < keys.length) {
      const pageScope = this.createScope();
      await this.tracker.fetchHead(pageScope, scope.startTimeMs);
      const { producer, page, statuses } = await this.#runPagedQuery(
        pageScope,
        keys,
        results.length,
        async (target, rows) => ({
          producer: target,
          page: rows,
          statuses: await this.#queryNonces(target, rows),
        }),
      );
      const openKeys = page.filter((_, index) => statuses[index]?.status !== "final");
      const querySecond = (other: Producer) => this.#queryNonces(other, openKeys);
      const secondStatuses =
        openKeys.length === 0 ? [] : await this.pool.runSecondQuery(pageScope, producer, querySecond);
      for (const status of statuses) {
        const second = status.status === "final" ? undefined : secondStatuses?.shift();
        results.push(second === undefined || second.status === "unknown" ? status : second);
      }
    }
    return results;
  }

  /** Returns the states of a prefix of `keys` from `offset` on. They are at or above the blocks that were final at `timeMs`. */
  async fetchPaymentPage(
    scope: QueryScope,
    keys: readonly PaymentKey[],
    offset: number,
    timeMs: number,
  ): Promise<PaymentState[]> {
    const heightMin = (await this.tracker.fetchHead(scope, timeMs)).block.height;
    const states = await this.#runPagedQuery(scope, keys, offset, (producer, rows) =>
      this.#queryPayments(producer, rows, heightMin),
    );
    // Only a claim that the next attempt is pending excuses the missing receipt of a proven failure.
    const indexes = states.flatMap(({ isUsed, used }, index) => (isUsed && used === undefined ? index : []));
    if (indexes[0] === undefined) return states;
    const openKeys = indexes.map((index) => keys[offset + index] as PaymentKey);
    const secondScope = { deadlines: [new Deadline(this.pool.attemptTimeoutMs)] };
    const secondQuery = this.pool.runSecondQuery(secondScope, (states[0] as PaymentState).producer, (other) =>
      this.#queryPayments(other, openKeys, heightMin),
    );
    const secondStates = (await ignoreErrorCodes(secondQuery, "answer_unconfirmed")) ?? [];
    for (const [position, state] of secondStates.entries())
      if (state.used !== undefined) states[indexes[position] as number] = state;
    return states;
  }

  /** Throws unless the receipts of `attempts` are on the head's chain. */
  acceptUsedAttempts(producer: Producer, attempts: UsedAttempt[]): Promise<void> {
    const outcomes = attempts.flatMap(({ usage, result }) => [usage, result]);
    return this.tracker.acceptReceipts(producer, outcomes);
  }

  #runPagedQuery<Key, Page>(
    scope: QueryScope,
    keys: readonly Key[],
    offset: number,
    query: (producer: Producer, rows: Key[]) => Promise<Page>,
  ): Promise<Page> {
    return this.pool.runQuery(scope, (producer) =>
      this.#statusPageLimit.fetchPage((rowCount) => query(producer, keys.slice(offset, offset + rowCount))),
    );
  }

  async #queryNonces(producer: Producer, keys: NonceKey[]): Promise<TransactionStatus[]> {
    const request = { path: "/v1/transactions/status", body: { transactions: keys }, response: batchResponse };
    const response = await VerifiedResponse.verifyProofs(
      this.chain,
      producer,
      await producer.sendRequest(request),
      keys.length,
    );
    const statuses = response.rows.map((row, index): TransactionStatus =>
      hasReceipt(row)
        ? response.extractNonceOutcome(row, keys[index] as NonceKey)
        : { status: row.status === "pending" ? "pending" : "unknown" },
    );
    const outcomes = statuses.filter((status) => status.status === "final");
    await this.tracker.acceptReceipts(producer, outcomes);
    await this.#checkUsedNonces(producer, outcomes);
    return statuses;
  }

  /** Throws if no header hash confirms a receipt, and the current state shows its nonce as unused. */
  async #checkUsedNonces(producer: Producer, outcomes: FinalOutcome[]): Promise<void> {
    const unchecked = outcomes.filter((outcome) => !this.tracker.isLinked(outcome));
    const accounts = new Map<number, Promise<FinalAccount>>();
    // The queries share the token's quota, so each waits while another advances.
    const progress = { lastOutcomeTimeMs: 0 };
    const checkOutcomes = async () => {
      for (let outcome = unchecked.pop(); outcome !== undefined; outcome = unchecked.pop()) {
        const { sender } = outcome.transaction;
        const query = accounts.get(sender) ?? this.fetchAccount(this.createScope(progress), sender, anyTimeMs);
        accounts.set(sender, query);
        const account = await query;
        progress.lastOutcomeTimeMs = performance.now();
        const nonce = BigInt(getRecordedNonces(outcome.transaction).first);
        const hasNonce = ({ first, last }: NonceRange) => BigInt(first) <= nonce && nonce <= BigInt(last);
        if (nonce >= account.nextNonce && !account.usedNonces.some(hasNonce) && !account.omittedNonces.some(hasNonce))
          throw new LostProofError(producer, outcome.height);
      }
    };
    // After a failure, the other workers start no further query.
    await Promise.all(Array.from({ length: concurrentAccountCountMax }, checkOutcomes)).finally(() =>
      unchecked.splice(0),
    );
  }

  async #queryPayments(producer: Producer, keys: PaymentKey[], heightMin: number): Promise<PaymentState[]> {
    const json = await producer.sendRequest({
      path: "/v1/payments/status",
      query: { proof: "true" },
      body: { payments: keys.map(({ accountId, id }) => ({ account_id: accountId, id })) },
      response: batchResponse,
    });
    const response = await VerifiedResponse.verifyProofs(this.chain, producer, json, keys.length);
    for (const { proof } of response.idProofs) await this.tracker.acceptState(producer, proof.finality, heightMin);
    const states = response.rows.map((row, index) => {
      const key = keys[index] as PaymentKey;
      const used = hasReceipt(row) ? response.extractUsedAttempt(row, key) : undefined;
      const status = response.findIdStatus(row, key);
      const isPending = used === undefined && row.status === "pending";
      const isShown =
        used === undefined
          ? status?.state === "unused" || (isPending && status?.state === "failed")
          : status?.attempt === used.attempt && status.state === used.state;
      if (isShown) return { producer, isUsed: status?.state !== "unused", used, isPending };
      throw new VerificationError("response_invalid", `${producer.url} did not prove the last attempt of id ${key.id}`);
    });
    const attempts = states.flatMap(({ used }) => used ?? []);
    await this.acceptUsedAttempts(producer, attempts);
    return states;
  }

  /** Returns the status of each key. Throws `import_required` for an unused key of a wallet whose keys are not imported. */
  async fetchPaymentStatuses(
    scope: CallScope,
    keys: readonly PaymentKey[],
    hasNoEarlierKeys = false,
  ): Promise<TransactionStatus[]> {
    if (keys.length > 0) await this.tracker.fetchHead(scope, scope.startTimeMs);
    // The mode is read first, so that the ids include the whole import.
    const modes = new Map<number, AccountMode>();
    for (const accountId of new Set(keys.map((key) => key.accountId))) {
      modes.set(accountId, await this.accounts.fetchMode(scope, accountId));
    }
    const statuses: TransactionStatus[] = [];
    while (statuses.length < keys.length) {
      const pageScope = this.createScope();
      for (const { isUsed, used, isPending } of await this.fetchPaymentPage(
        pageScope,
        keys,
        statuses.length,
        scope.startTimeMs,
      )) {
        const { accountId } = keys[statuses.length] as PaymentKey;
        const mode = modes.get(accountId) as AccountMode;
        const hasAllKeys = mode === "ids" || (mode === "legacy" && hasNoEarlierKeys);
        if (!isUsed && !hasAllKeys) throw createImportError(accountId, mode);
        statuses.push(isPending ? { status: "pending" } : (used?.result ?? { status: "unknown" }));
      }
    }
    return statuses;
  }
}

export function hasReceipt(row: BatchRow): boolean {
  return row.proof_index !== undefined;
}
