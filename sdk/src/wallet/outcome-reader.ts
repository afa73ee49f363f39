import { type Session, statusRowCountMax } from "../session.js";
import { isHistoryUnavailable, type RetryState } from "../transport/retry.js";
import type { FinalOutcome } from "../verification/proofs.js";
import { Batcher } from "./batcher.js";

const initialRowCount = 8;
/** A page that waits for the quota must be served well within `timeoutMs`. */
const waitingRowCountMax = 32;
/** The burst of a query quota. */
const idleTimeoutMs = 1000;

/**
 * Queries the outcomes of an account's used nonces in pages.
 *
 * A producer serves a page that exceeds the token's query quota, and then refuses all queries, including those that new
 * payments need, until the quota has covered it. So pages are sequential, and each is at most twice as large as one that
 * was served within `idleTimeoutMs`. That limits the refusals to a few seconds.
 */
export class OutcomeReader {
  readonly #batcher: Batcher<bigint, FinalOutcome | undefined>;
  readonly #waitingBatcher = new Batcher(
    { batchSizeMax: waitingRowCountMax, activeBatchCountMax: 1, delayPerActiveBatchMs: 0 },
    (nonces: bigint[]) => this.session.fetchOutcomes(this.accountId, nonces),
  );
  #lastPage = { rowCount: 0, endTimeMs: 0 };
  #resumeTimeMs = 0;

  constructor(
    private readonly session: Session,
    private readonly accountId: number,
  ) {
    const getRowCountMax = () => this.#getRowCountMax();
    const limits = {
      get batchSizeMax() {
        return getRowCountMax();
      },
      activeBatchCountMax: 1,
      delayPerActiveBatchMs: 0,
    };
    this.#batcher = new Batcher(limits, (nonces) => this.#fetchPage(nonces));
  }

  /** Waits for the query quota if necessary. */
  async fetchOutcome(usedNonce: bigint): Promise<FinalOutcome> {
    return (await this.fetchOutcomeWithinQuota(usedNonce)) ?? this.#fetchSingleOutcome(usedNonce);
  }

  /** Returns undefined if a producer has reported an exhausted query quota within the last `timeoutMs`. */
  fetchOutcomeWithinQuota(usedNonce: bigint, retryState?: RetryState): Promise<FinalOutcome | undefined> {
    return this.#fetchBatchedOutcome(this.#batcher, usedNonce, retryState);
  }

  /** Waits for a query quota that is known to be exhausted. */
  fetchOutcomeAfterQuota(usedNonce: bigint, retryState: RetryState): Promise<FinalOutcome> {
    return this.#fetchBatchedOutcome(this.#waitingBatcher, usedNonce, retryState);
  }

  async #fetchBatchedOutcome<Result>(
    batcher: Batcher<bigint, Result>,
    usedNonce: bigint,
    retryState?: RetryState,
  ): Promise<Result | FinalOutcome> {
    try {
      return await batcher.processItem(usedNonce, retryState);
    } catch (error) {
      if (!isHistoryUnavailable(error)) throw error;
      // One pruned receipt fails the query of its whole page.
      return this.#fetchSingleOutcome(usedNonce);
    }
  }

  async #fetchSingleOutcome(usedNonce: bigint): Promise<FinalOutcome> {
    return (await this.session.fetchOutcomes(this.accountId, [usedNonce]))[0] as FinalOutcome;
  }

  #getRowCountMax(): number {
    if (performance.now() < this.#resumeTimeMs) return statusRowCountMax;
    const { rowCount, endTimeMs } = this.#lastPage;
    if (performance.now() - endTimeMs > idleTimeoutMs) return initialRowCount;
    return Math.min(Math.max(2 * rowCount, initialRowCount), statusRowCountMax);
  }

  async #fetchPage(nonces: bigint[]): Promise<(FinalOutcome | undefined)[]> {
    if (performance.now() < this.#resumeTimeMs) return nonces.map(() => undefined);
    const outcomes = await this.session.fetchOutcomes(this.accountId, nonces, { stopsAtQuota: true });
    this.#lastPage = { rowCount: outcomes.length, endTimeMs: performance.now() };
    if (outcomes.length < nonces.length) this.#resumeTimeMs = performance.now() + this.session.timeouts.timeoutMs;
    return nonces.map((_, index) => outcomes[index]);
  }
}
