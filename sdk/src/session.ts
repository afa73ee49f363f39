import { LedgerError, toError, VerificationError } from "./errors.js";
import { type FinalityProof, hashHeader, type Header } from "./format/chain.js";
import type { NonceRange } from "./format/account.js";
import { getRecordedNonces, type Transaction } from "./format/transaction.js";
import { registryProofCodec } from "./format/registry.js";
import { formatAmount } from "./format/text.js";
import { PageLimit } from "./transport/page-limit.js";
import type { ProducerPool } from "./transport/producer-pool.js";
import { type Producer, RefusalError } from "./transport/producer.js";
import {
  accountReport,
  type AccountReport,
  batchResponse,
  type BatchResponse,
  blockReport,
  handoverPage,
} from "./transport/responses.js";
import { isDenial, isHistoryUnreachable } from "./transport/retry.js";
import type { ChainVerifier, HandoverSource } from "./verification/chain-verifier.js";
import { fetchAncestor } from "./verification/header-chain.js";
import {
  type FinalAccount,
  type FinalOutcome,
  findDecimalCount,
  getDecimalCount,
  VerifiedRecords,
  verifyAccountProof,
} from "./verification/proofs.js";
import { getViewKey, hasRecoverySince, provesLoss, sortByDescendingHeight } from "./verification/recovery.js";
import { type FinalRegistry, verifyRegistryProof } from "./verification/registry.js";

/** Only `final` is verified. The others are the producers' claims, and never show non-payment. */
export type TransactionStatus = FinalOutcome | { status: "unknown" | "pending" };

export interface AccountState extends FinalAccount {
  /** The balance after the executed blocks, which may be dropped. Not verified. */
  pendingBalance: string;
}

export interface RecentAccount {
  account: AccountState;
  /** The unverified claims of `producers`. */
  pendingStates: AccountReport["pending"][];
  /** The same one twice if no other has answered. */
  producers: [Producer, Producer];
}

export interface NonceKey {
  sender: number;
  /** Absent for an outcome with a payment id. */
  nonce?: string;
}

interface ReceiptOptions {
  /** The rows of a submission, which its response may omit. */
  submitted?: readonly Transaction[];
  /**
   * The call has already asked a second producer for its certificate with `fetchRecentAccount`, as each call of a wallet
   * does first. So a submission needs no query quota.
   */
  isRecoveryChecked?: boolean;
}

export interface Timeouts {
  timeoutMs: number;
  attemptTimeoutMs: number;
}

export interface HeaderCheck {
  /** See `Session.isHeaderReplaced`. */
  isReplaced: boolean | undefined;
  /** Whether the result is one producer's claim, which another whose query failed may contradict later. */
  isProvisional: boolean;
}

export interface HeaderCheckOptions {
  timeoutMs?: number;
  signal?: AbortSignal;
  awaitsReachableProducers?: boolean;
}

/** A producer charges a query quota for each 1,024 rows. */
export const statusRowCountMax = 1024;
const concurrentProofCountMax = 256;
/** Every batch of payments waits for a second account proof, so a silent producer must not cost it a whole attempt. */
const accountHedgeDelayMs = 250;
/** Each batch can repeat a probe for as long as a URL is silent. */
const headerProbeTimeoutMs = 1000;
/** Bounds the repetition of failed second queries, except with `awaitsReachableProducers`. */
const roundCountMax = 3;
/** A silent URL makes each header check slow, so a provisional result is cached for this multiple of its duration. */
const provisionalLifetimeFactor = 4;
/** How long a client without a token waits for the only producer that reports an exhausted quota. */
const quotaRefillTimeMs = 1000;
/** A restore and a recovery of the cluster take longer, so a check for them of this age still holds. */
export const restoreCheckAgeMaxMs = 1000;

/** The requests that a client and its wallets share. Final outcomes and balances are verified unless stated. */
export class Session {
  /** The highest block that this session has verified. It falls if a certificate proves that a restore has lost that. */
  verifiedHeight = 0;
  /** The highest view of any epoch that this session has verified. */
  highestView = 0n;
  /** The last proof of `verifiedHeight`. */
  #highestProof: FinalityProof | undefined;
  readonly #statusPageLimit: PageLimit;
  /** By `getViewKey`, the highest block that is confirmed to have survived the recoveries up to `highestView`. */
  #intactHeights = new Map<string, { height: bigint; expiryTimeMs: number }>();
  /** By producer, the last query for another one's latest certificate, and the `Date.now()` at its start. */
  readonly #restoreChecks = new Map<Producer, { startTimeMs: number; query: Promise<unknown> }>();

  constructor(
    readonly chain: ChainVerifier,
    readonly pool: ProducerPool,
    readonly timeouts: Timeouts,
  ) {
    this.#statusPageLimit = new PageLimit(statusRowCountMax, timeouts.attemptTimeoutMs);
  }

  #isKnownLost(proof: FinalityProof): boolean {
    return this.#highestProof !== undefined && provesLoss(this.#highestProof, proof);
  }

  #recordProof(proof: FinalityProof): void {
    if (this.#isKnownLost(proof)) return;
    const { highestView } = this.chain.getTime(proof);
    if (highestView > this.highestView)
      [this.highestView, this.#intactHeights] = [highestView, new Map<string, never>()];
    const isRestored = this.#highestProof !== undefined && provesLoss(proof, this.#highestProof);
    // The producer chooses the first header, so only the certified one is a lower bound for the restored chain.
    const headers = isRestored ? proof.headers.slice(-1) : proof.headers;
    const height = Number(headers[0]?.height);
    if (isRestored || height > this.verifiedHeight)
      [this.verifiedHeight, this.#highestProof] = [height, { ...proof, headers }];
  }

  /** Records the verified proof of a state. Throws if that is lost, or older than `heightMin` on the same chain. */
  #acceptState(producer: Producer, subject: string, proof: FinalityProof, heightMin: number): void {
    this.#recordProof(proof);
    const expectedHeight = Math.min(heightMin, this.verifiedHeight);
    if (this.#isKnownLost(proof))
      throw new VerificationError(
        "proof_invalid",
        `${producer.url} proved ${subject} in a block that a restore has lost`,
      );
    if (Number(proof.headers[0]?.height) >= expectedHeight) return;
    const message = `${producer.url} did not prove ${subject} at height ${expectedHeight} or above`;
    throw new VerificationError("proof_invalid", message);
  }

  /** Records the verified proofs of receipts. Throws if one is lost: its certificate stays valid after a restore. */
  async #acceptReceipts(producer: Producer, proofs: readonly FinalityProof[]): Promise<void> {
    const { highestView } = this;
    for (const proof of sortByDescendingHeight(proofs)) {
      if (await this.#isReceiptLost(proof)) {
        const message = `${producer.url} proved a receipt in block ${proof.headers[0]?.height}, which a restore has lost`;
        throw new VerificationError("proof_invalid", message);
      }
      this.#recordProof(proof);
    }
    // A higher view can be that of a recovery which the earlier checks did not know.
    if (this.highestView !== highestView) await this.#acceptReceipts(producer, proofs);
  }

  /** Records another producer's latest certificate. A session that reads only from `producer` would not learn of a recovery. */
  async #checkForRecovery(producer: Producer): Promise<void> {
    const startTimeMs = Date.now();
    let check = this.#restoreChecks.get(producer);
    if (check === undefined || Math.abs(startTimeMs - check.startTimeMs) >= restoreCheckAgeMaxMs) {
      const query = this.#fetchSecondProof(producer, (other) => this.#fetchRegistry(other, 0));
      this.#restoreChecks.set(producer, (check = { startTimeMs, query }));
    }
    await check.query;
  }

  /** Queries a header only if `proof` precedes a recovery, and no block of its view at or above it is confirmed. */
  async #isReceiptLost(proof: FinalityProof): Promise<boolean> {
    if (this.#isKnownLost(proof)) return true;
    if (!hasRecoverySince(this.chain.getTime(proof), this.highestView)) return false;
    const intactHeights = this.#intactHeights;
    const header = proof.headers[0] as Header;
    const height = BigInt(header.height);
    const startTimeMs = performance.now();
    const entry = intactHeights.get(getViewKey(proof));
    if (entry !== undefined && height <= entry.height && startTimeMs < entry.expiryTimeMs) return false;
    const { isReplaced, isProvisional } = await this.checkHeader(height, hashHeader(header), {
      awaitsReachableProducers: true,
    });
    const lifetimeMs = restoreCheckAgeMaxMs + provisionalLifetimeFactor * (performance.now() - startTimeMs);
    const expiryTimeMs = isProvisional ? performance.now() + lifetimeMs : Infinity;
    if (isReplaced === false) intactHeights.set(getViewKey(proof), { height, expiryTimeMs });
    return isReplaced === true;
  }

  runQuery<Value>(query: (producer: Producer) => Promise<Value>): Promise<Value> {
    return this.pool.runQuery(this.timeouts.timeoutMs, query);
  }

  #runSecondQuery<Value extends object>(
    first: Producer,
    query: (producer: Producer) => Promise<Value>,
    hedgeDelayMs?: number,
    timeoutMs = this.timeouts.timeoutMs,
  ) {
    const { attemptTimeoutMs } = this.timeouts;
    return this.pool.runConfirmingQuery(first, query, {
      timeoutMs,
      // A page counts as up to 101 queries, and clients can share a token, so true refusals have no time bound.
      singleRefusalTimeoutMs: this.pool.hasToken ? Infinity : Math.min(attemptTimeoutMs, quotaRefillTimeMs),
      hedgeDelayMs,
    });
  }

  /** Only another producer's proof can show a recovery that `first` hides, so this repeats after a connection failure. */
  async #fetchSecondProof<Value extends object>(first: Producer, query: (producer: Producer) => Promise<Value>) {
    const allowsRetry = this.#createRetryLimit(this.timeouts.timeoutMs);
    for (let roundCount = 1; ; roundCount++) {
      const errors: unknown[] = [];
      const queryProducer = (producer: Producer) =>
        query(producer).catch((error: unknown) => {
          errors.push(error);
          throw error;
        });
      const answer = await this.#runSecondQuery(first, queryProducer, accountHedgeDelayMs);
      const hasConnectionFailure = errors.some((error) => error instanceof LedgerError && error.code === "unreachable");
      if (answer !== undefined || !hasConnectionFailure || !allowsRetry(roundCount)) return answer;
    }
  }

  /** The limit expires before the timeout of a query, so that a silent URL costs only one. */
  #createRetryLimit(timeoutMs: number): (roundCount: number) => boolean {
    const endTimeMs = performance.now() + Math.min(timeoutMs, this.timeouts.attemptTimeoutMs) / 2;
    return (roundCount) => roundCount < roundCountMax && performance.now() < endTimeMs;
  }

  /** The result is at least as recent as all that this session verified before the call, and shows `firstNonce`. */
  fetchAccount(accountId: number, firstNonce?: bigint): Promise<AccountState> {
    const heightMin = this.verifiedHeight;
    return this.runQuery(async (producer) => {
      const report = await this.#fetchAccountReport(producer, accountId, firstNonce);
      const account = await this.#verifyAccountReport(producer, report, accountId, heightMin);
      if (firstNonce !== undefined && account.omittedNonces.some((range) => containsNonce(range, firstNonce))) {
        throw new VerificationError("proof_invalid", `${producer.url} omitted the requested nonce ${firstNonce}`);
      }
      return account;
    });
  }

  /** Returns the later of two producers' proofs, since an old proof hides used nonces. */
  async fetchRecentAccount(accountId: number): Promise<RecentAccount> {
    const queryProducer = async (producer: Producer, heightMin: number) => {
      const report = await this.#fetchAccountReport(producer, accountId);
      return { producer, report, account: await this.#verifyAccountReport(producer, report, accountId, heightMin) };
    };
    const { verifiedHeight } = this;
    const first = await this.runQuery((producer) => queryProducer(producer, verifiedHeight));
    const querySecondProducer = (other: Producer) => queryProducer(other, 0);
    const second = (await this.#fetchSecondProof(first.producer, querySecondProducer)) ?? first;
    const { account } = second.account.height > first.account.height ? second : first;
    return {
      account,
      pendingStates: [first.report.pending, second.report.pending],
      producers: [first.producer, second.producer],
    };
  }

  /** Returns the unverified claim of a producer other than `first` and `second`, or undefined if none answers. */
  async fetchExecutedHeight(accountId: number, [first, second]: [Producer, Producer]): Promise<number | undefined> {
    const queryProducer = async (other: Producer) => {
      if (other === second) throw new Error(`${other.url} has already answered`);
      return this.#fetchAccountReport(other, accountId);
    };
    return (await this.#runSecondQuery(first, queryProducer, accountHedgeDelayMs))?.pending.height;
  }

  async #verifyAccountReport(
    producer: Producer,
    report: AccountReport,
    accountId: number,
    heightMin: number,
  ): Promise<AccountState> {
    const { currency } = report.account_proof.proof.account;
    if (findDecimalCount(this.chain, currency) === undefined) await this.#fetchRegistry(producer, 0);
    const account = await verifyAccountProof(this.chain, report.account_proof, this.#createHandoverSource(producer));
    if (account.accountId !== accountId)
      throw new VerificationError("proof_invalid", `${producer.url} did not prove account ${accountId}`);
    this.#acceptState(producer, `account ${accountId}`, account.proof.finality, heightMin);
    const decimalCount = getDecimalCount(this.chain, account.currency);
    return { ...account, pendingBalance: formatAmount(BigInt(report.pending.balance), decimalCount) };
  }

  /**
   * Returns whether the chain has another header at the final `height` than that with `hashPrefix`. The answers have no proof, so two
   * must agree unless only one is reachable, and parent hashes decide a tie. It is undefined if the header is pruned at every
   * reachable producer, or if `signal` aborts before the first answer or during a tie.
   */
  async isHeaderReplaced(
    height: bigint,
    hashPrefix: string,
    timeoutMs?: number,
    signal?: AbortSignal,
  ): Promise<boolean | undefined> {
    return (await this.checkHeader(height, hashPrefix, { timeoutMs, signal })).isReplaced;
  }

  /**
   * Like `isHeaderReplaced`, for a caller that caches or stores the result. With `awaitsReachableProducers`, it throws after
   * `timeoutMs` instead of returning one claim while another reachable producer does not respond to the header query.
   */
  async checkHeader(
    height: bigint,
    hashPrefix: string,
    { timeoutMs = this.timeouts.timeoutMs, signal, awaitsReachableProducers = false }: HeaderCheckOptions = {},
  ): Promise<HeaderCheck> {
    const retryState = this.pool.createRetryState(timeoutMs);
    const allowsRetry = this.#createRetryLimit(timeoutMs);
    for (let roundCount = 1; ; roundCount++) {
      const { isReplaced, isConfirmed, errors } = await this.#compareHeaderClaims(
        height,
        hashPrefix,
        timeoutMs,
        signal,
      );
      const failures = [...errors].filter(([, error]) => !isDenial(error));
      if (isConfirmed || failures.length === 0) return { isReplaced, isProvisional: false };
      const retriesAll = allowsRetry(roundCount);
      // A producer that lags can refuse the header for any duration.
      const retriedProducers = failures
        .filter(([, error]) => retriesAll || (awaitsReachableProducers && !(error instanceof RefusalError)))
        .map(([producer]) => producer);
      const probeTimeoutMs = retriesAll ? timeoutMs : headerProbeTimeoutMs;
      if (signal?.aborted || !(await this.#isAnyProducerReachable(retriedProducers, probeTimeoutMs)))
        return { isReplaced, isProvisional: true };
      await retryState.waitBeforeRetry(failures[0]?.[1] as Error);
    }
  }

  async #isAnyProducerReachable(producers: readonly Producer[], timeoutMaxMs: number): Promise<boolean> {
    const timeoutMs = Math.min(timeoutMaxMs, this.timeouts.attemptTimeoutMs);
    const request = { path: "/v1/registry", response: registryProofCodec, timeoutMs };
    return Promise.any(producers.map((producer) => producer.sendRequest(request))).then(
      () => true,
      () => false,
    );
  }

  /** Runs one round of `checkHeader`. `errors` has the last error of each producer that returned no header. */
  async #compareHeaderClaims(
    height: bigint,
    hashPrefix: string,
    timeoutMs: number,
    signal?: AbortSignal,
  ): Promise<{ isReplaced: boolean | undefined; isConfirmed: boolean; errors: Map<Producer, Error> }> {
    const errors = new Map<Producer, Error>();
    const queryProducer = async (producer: Producer) => {
      const request = {
        path: `/v1/blocks/${height}`,
        response: blockReport,
        timeoutMs: this.timeouts.attemptTimeoutMs,
      };
      const report = await producer.sendRequest(request).catch((error: unknown) => {
        errors.set(producer, toError(error));
        throw error;
      });
      errors.delete(producer);
      return { producer, isReplaced: !report.header_hash.startsWith(hashPrefix) };
    };
    const first = await this.pool.runOptionalQuery(timeoutMs, async (producer) =>
      signal?.aborted ? undefined : queryProducer(producer),
    );
    if (first === undefined)
      return { isReplaced: undefined, isConfirmed: [...errors.values()].filter(isDenial).length > 1, errors };
    const disagreeingProducers = new Set<Producer>();
    const confirmAnswer = async (producer: Producer) => {
      if ((await queryProducer(producer)).isReplaced === first.isReplaced) return first;
      disagreeingProducers.add(producer);
      throw new Error(`${producer.url} and ${first.producer.url} disagree about header ${height}`);
    };
    const confirmation = await this.#runSecondQuery(first.producer, confirmAnswer, accountHedgeDelayMs, timeoutMs);
    if (confirmation !== undefined || disagreeingProducers.size === 0)
      return { isReplaced: first.isReplaced, isConfirmed: confirmation !== undefined, errors };
    if (disagreeingProducers.size > 1) return { isReplaced: !first.isReplaced, isConfirmed: true, errors };
    const header = await this.#fetchVerifiedHeader(Number(height), timeoutMs, signal);
    return { isReplaced: header && !hashHeader(header).startsWith(hashPrefix), isConfirmed: true, errors };
  }

  /** Follows the parent hashes from the later of two producers' verified headers, since the earlier may be lost. */
  async #fetchVerifiedHeader(height: number, timeoutMs: number, signal?: AbortSignal): Promise<Header | undefined> {
    const retryState = this.pool.createRetryState(timeoutMs);
    const { deadline } = retryState;
    const unconfirmedError = new LedgerError(
      "answer_unconfirmed",
      `two producers disagree about header ${height}, and neither proved it within ${timeoutMs} ms. Add a third to urls`,
    );
    const queryProducer = async (producer: Producer) => {
      const { proof } = await this.#fetchRegistry(producer, 0);
      return { producer, header: proof.finality.headers[0] as Header };
    };
    const first = await this.pool.runQuery(timeoutMs, queryProducer);
    // An invalid or lost proof leaves the first as the later one. A missing response does not.
    const querySecondProducer = (producer: Producer) =>
      queryProducer(producer).catch((error: unknown) => {
        if (error instanceof VerificationError && error.code === "proof_invalid") return first;
        throw error;
      });
    const fetchSecond = () => this.#runSecondQuery(first.producer, querySecondProducer, accountHedgeDelayMs, timeoutMs);
    let second = await fetchSecond();
    for (; second === undefined; second = await fetchSecond()) {
      if (signal?.aborted) return undefined;
      await retryState.waitBeforeRetry(unconfirmedError).catch(() => Promise.reject(unconfirmedError));
    }
    let { header } = BigInt(second.header.timestamp_ms) > BigInt(first.header.timestamp_ms) ? second : first;
    while (Number(header.height) > height && !deadline.isExpired()) {
      if (signal?.aborted) return undefined;
      header = await this.pool.runQuery(timeoutMs, async (producer) =>
        signal?.aborted ? header : fetchAncestor(producer, header, height, this.timeouts.attemptTimeoutMs),
      );
    }
    if (Number(header.height) === height) return header;
    throw unconfirmedError;
  }

  /** The same for the first header of the verified `proof`, also while the restored chain is lower. */
  async isProofLost(proof: FinalityProof, timeoutMs?: number): Promise<boolean | undefined> {
    const header = proof.headers[0] as Header;
    return this.#isKnownLost(proof) || this.isHeaderReplaced(BigInt(header.height), hashHeader(header), timeoutMs);
  }

  /** Returns "unreachable" if no producer serves the header at `height`, but not all of them deny having it. */
  async probeHeader(height: bigint): Promise<"available" | "pruned" | "unreachable"> {
    const request = { path: `/v1/blocks/${height}`, response: blockReport, timeoutMs: headerProbeTimeoutMs };
    const errors = await this.pool.collectErrors((producer) => producer.sendRequest(request));
    if (errors === undefined) return "available";
    return isHistoryUnreachable(errors, 1) ? "pruned" : "unreachable";
  }

  fetchRegistry(): Promise<FinalRegistry> {
    const heightMin = this.verifiedHeight;
    return this.runQuery((producer) => this.#fetchRegistry(producer, heightMin));
  }

  async #fetchRegistry(producer: Producer, heightMin: number): Promise<FinalRegistry> {
    const timeoutMs = this.timeouts.attemptTimeoutMs;
    const proof = await producer.sendRequest({ path: "/v1/registry", response: registryProofCodec, timeoutMs });
    const registry = await verifyRegistryProof(this.chain, proof, this.#createHandoverSource(producer));
    this.#acceptState(producer, "the registry", proof.finality, heightMin);
    return registry;
  }

  /** Returns one producer's unverified claim. */
  #fetchAccountReport(producer: Producer, accountId: number, firstNonce?: bigint) {
    return producer.sendRequest({
      path: `/v1/accounts/${accountId}`,
      query: { first_nonce: firstNonce?.toString() },
      response: accountReport,
      timeoutMs: this.timeouts.attemptTimeoutMs,
    });
  }

  async fetchStatus(sender: number, nonce: bigint): Promise<TransactionStatus> {
    const [status] = await this.fetchStatuses([{ sender, nonce: String(nonce) }]);
    return status as TransactionStatus;
  }

  /** Asks a second producer for the rows that the first has no receipt for. */
  async fetchStatuses(keys: readonly NonceKey[]): Promise<TransactionStatus[]> {
    const results: TransactionStatus[] = [];
    while (results.length < keys.length) {
      const { producer, page, statuses } = await this.runQuery((target) =>
        this.#queryStatusPage(target, keys, results.length),
      );
      const openKeys = page.filter((_, index) => statuses[index]?.status !== "final");
      const secondStatuses = openKeys.length === 0 ? [] : await this.#fetchSecondStatuses(producer, openKeys);
      for (const status of statuses) {
        const second = status.status === "final" ? undefined : secondStatuses?.shift();
        results.push(second === undefined || second.status === "unknown" ? status : second);
      }
    }
    return results;
  }

  /** Returns undefined if no other producer answers. Throws if one has a receipt whose check for a restore has no result. */
  async #fetchSecondStatuses(first: Producer, keys: readonly NonceKey[]): Promise<TransactionStatus[] | undefined> {
    const checkErrors: LedgerError[] = [];
    const statuses = await this.#runSecondQuery(first, async (other) =>
      this.#verifyStatuses(other, keys, await this.#requestStatuses(other, keys)).catch((error: unknown) => {
        const isLocal = error instanceof LedgerError && !(error instanceof RefusalError);
        if (isLocal && ["timeout", "answer_unconfirmed"].includes(error.code)) checkErrors.push(error);
        throw error;
      }),
    );
    if (statuses === undefined && checkErrors[0] !== undefined) throw checkErrors[0];
    return statuses;
  }

  /**
   * Returns the outcomes of nonces that are known to be used. A producer that lacks one of them has failed. With
   * `stopsAtQuota`, returns only a prefix once a producer reports that the token's query quota is exhausted.
   */
  async fetchOutcomes(
    sender: number,
    nonces: readonly bigint[],
    { stopsAtQuota = false } = {},
  ): Promise<FinalOutcome[]> {
    const outcomes: FinalOutcome[] = [];
    const queryProducer = (producer: Producer) =>
      this.#queryOutcomePage(producer, sender, nonces.slice(outcomes.length)).catch((error: unknown) => {
        if (stopsAtQuota && error instanceof RefusalError && error.code === "quota_exceeded") return undefined;
        throw error;
      });
    while (outcomes.length < nonces.length) {
      const page = await this.runQuery(queryProducer);
      if (page === undefined) break;
      outcomes.push(...page);
    }
    return outcomes;
  }

  /**
   * The same for one nonce, or undefined if no reachable producer has its receipt. That says nothing about the
   * transaction, so the caller must assume the worst one.
   */
  async fetchOptionalOutcome(sender: number, nonce: bigint): Promise<FinalOutcome | undefined> {
    const queryProducer = (producer: Producer) => this.#queryOutcomePage(producer, sender, [nonce]);
    return (await this.pool.runOptionalQuery(this.timeouts.timeoutMs, queryProducer))?.[0];
  }

  /** Returns the outcomes of a prefix of `nonces`. */
  async #queryOutcomePage(producer: Producer, sender: number, nonces: readonly bigint[]): Promise<FinalOutcome[]> {
    const keys = nonces.map((nonce) => ({ sender, nonce: String(nonce) }));
    const { statuses } = await this.#queryStatusPage(producer, keys, 0, { isRecoveryChecked: true });
    if (statuses.every((status) => status.status === "final")) return statuses;
    throw new VerificationError("response_invalid", `${producer.url} has no receipt for a used nonce of ${sender}`);
  }

  async #queryStatusPage(producer: Producer, keys: readonly NonceKey[], offset: number, options?: ReceiptOptions) {
    const { page, response } = await this.#statusPageLimit.fetchPage(async (rowCount) => {
      const rows = keys.slice(offset, offset + rowCount);
      return { page: rows, response: await this.#requestStatuses(producer, rows) };
    });
    return { producer, page, statuses: await this.#verifyStatuses(producer, page, response, options) };
  }

  #requestStatuses(producer: Producer, keys: readonly NonceKey[]): Promise<BatchResponse> {
    return producer.sendRequest({
      path: "/v1/transactions/status",
      body: { transactions: keys.map(({ sender, nonce }) => ({ sender, nonce })) },
      response: batchResponse,
      timeoutMs: this.timeouts.attemptTimeoutMs,
    });
  }

  async #verifyStatuses(
    producer: Producer,
    keys: readonly NonceKey[],
    response: BatchResponse,
    options?: ReceiptOptions,
  ): Promise<TransactionStatus[]> {
    const outcomes = await this.verifyOutcomes(producer, keys, response, options);
    return response.results.map(
      ({ status }, index) => outcomes[index] ?? { status: status === "pending" ? "pending" : "unknown" },
    );
  }

  /** Returns for each transaction the outcome of whichever one consumed its nonce, or why there is none yet. */
  async submitTransactions(producer: Producer, transactions: Transaction[]): Promise<(FinalOutcome | LedgerError)[]> {
    const { attemptTimeoutMs } = this.timeouts;
    const response = await producer.sendRequest({
      path: "/v1/transactions/batch",
      query: { wait: "final", timeout_ms: Math.floor(0.75 * attemptTimeoutMs) },
      body: { transactions },
      response: batchResponse,
      timeoutMs: attemptTimeoutMs,
    });
    const outcomes = await this.verifyOutcomes(producer, transactions, response, {
      submitted: transactions,
      isRecoveryChecked: true,
    });
    // Constructing an error for each of thousands of rows would take longer than signing them.
    const errors = new Map<string, RefusalError>();
    return response.results.map((result, index) => {
      const outcome = outcomes[index];
      if (outcome !== undefined) return outcome;
      const code = result.code ?? result.status;
      const isRetryable = result.status !== "refused" || result.resubmit || code === "expired";
      const message = `${producer.url} reports the transaction as ${code.slice(0, 80)}`;
      const error = errors.get(code) ?? new RefusalError(code, message, isRetryable, result.retry_after_ms);
      errors.set(code, error);
      return error;
    });
  }

  /**
   * Returns for each key the verified outcome of its row, if that has one. Every receipt of a producer passes through
   * here, and is refused if a second producer's certificate shows that a restore has lost it.
   */
  async verifyOutcomes(
    producer: Producer,
    keys: readonly NonceKey[],
    { results, proofs }: BatchResponse,
    { submitted = [], isRecoveryChecked = false }: ReceiptOptions = {},
  ): Promise<(FinalOutcome | undefined)[]> {
    if (results.length !== keys.length || proofs.length > keys.length) {
      const counts = `${results.length} results and ${proofs.length} proofs for ${keys.length} rows`;
      throw new VerificationError("response_invalid", `${producer.url} returned ${counts}`);
    }
    const source = this.#createHandoverSource(producer);
    // Each group is as large as the verified part, so forged certificates cost no more pairings than the true ones, plus 1.
    const blocks: VerifiedRecords[] = [];
    while (blocks.length < proofs.length) {
      const group = proofs.slice(blocks.length, blocks.length + Math.min(blocks.length + 1, concurrentProofCountMax));
      blocks.push(...(await Promise.all(group.map((proof) => VerifiedRecords.verifyProof(this.chain, proof, source)))));
    }
    if (proofs.length > 0 && !isRecoveryChecked) await this.#checkForRecovery(producer);
    await this.#acceptReceipts(
      producer,
      proofs.map(({ finality }) => finality),
    );
    return results.map((result, index) => {
      if (result.status !== "final" && result.status !== "conflict") return undefined;
      const key = keys[index] as NonceKey;
      const transaction = result.transaction ?? submitted[index];
      const block = blocks[result.proof_index ?? -1];
      if (block === undefined || transaction === undefined || !consumesNonce(transaction, key)) {
        const message = `${producer.url} returned no receipt for nonce ${key.nonce} of account ${key.sender}`;
        throw new VerificationError("response_invalid", message);
      }
      return block.extractOutcome(result.record_index ?? -1, transaction);
    });
  }

  #createHandoverSource(producer: Producer): HandoverSource {
    const fetchHandovers: HandoverSource = async (firstEpoch) => {
      const page = await producer.sendRequest({
        path: "/v1/handovers",
        query: { first_epoch: firstEpoch },
        response: handoverPage,
        timeoutMs: this.timeouts.attemptTimeoutMs,
      });
      return page.handovers;
    };
    // The proofs of one response are verified concurrently, and share each page.
    const pages = new Map<number, ReturnType<HandoverSource>>();
    return (firstEpoch) => {
      const page = pages.get(firstEpoch) ?? fetchHandovers(firstEpoch);
      pages.set(firstEpoch, page);
      return page;
    };
  }
}

function consumesNonce(transaction: Transaction, { sender, nonce }: NonceKey): boolean {
  return (
    transaction.sender === sender &&
    (nonce === undefined || containsNonce(getRecordedNonces(transaction), BigInt(nonce)))
  );
}

function containsNonce({ first, last }: NonceRange, nonce: bigint): boolean {
  return BigInt(first) <= nonce && nonce <= BigInt(last);
}
