import { LedgerError } from "../errors.js";

/** When a row of a batch last got its outcome, on the clock of `performance.now`. */
export interface BatchProgress {
  lastOutcomeTimeMs: number;
}

/** Expires `timeoutMs` after its construction or after the last outcome of `progress`, whichever is later, or at `signal`. */
export class Deadline {
  /** On the clock of `performance.now`. */
  readonly startTimeMs = performance.now();
  #isExpired = false;
  /** The last failure of a request that was sent for this call. */
  lastError: Error | undefined;
  /** A failure that the call is checking, and that it reports instead of a timeout. */
  pendingError: Error | undefined;
  /** The running queries that have one answer, and wait for a second. */
  readonly unconfirmedQueries = new Set<{ createUnconfirmedError(): Error }>();

  /** Those of another call, whose query must end first. A reference to its deadline would retain all earlier ones. */
  blockingQueries: Deadline["unconfirmedQueries"] | undefined;

  constructor(
    readonly timeoutMs: number,
    private readonly progress?: BatchProgress,
    private readonly signal?: AbortSignal,
  ) {}

  /** Once true, it stays true despite later progress. */
  isExpired(): boolean {
    return (this.#isExpired ||= this.#getRemainingMs() <= 0 || this.signal?.aborted === true);
  }

  /** Rejects at the deadline, without cancelling `promise`. */
  async limitPromise<Value>(
    promise: Promise<Value>,
    createError: () => Error = () => this.createTimeoutError(),
  ): Promise<Value> {
    let timer: NodeJS.Timeout | undefined;
    const timeout = new Promise<never>((_, reject) => {
      const checkExpiry = () => {
        if (this.isExpired()) reject(createError());
        else timer = setTimeout(checkExpiry, this.#getRemainingMs());
      };
      checkExpiry();
    });
    try {
      return await Promise.race([promise, timeout]);
    } finally {
      clearTimeout(timer);
    }
  }

  createTimeoutError(): Error {
    if (this.pendingError !== undefined) return this.pendingError;
    const [query] = [...this.unconfirmedQueries, ...(this.blockingQueries ?? [])];
    if (query !== undefined) return query.createUnconfirmedError();
    const detail = this.lastError === undefined ? "" : `; the last failure was: ${this.lastError.message}`;
    return new LedgerError("timeout", `no verified answer within ${this.timeoutMs} ms${detail}`, {
      cause: this.lastError,
    });
  }

  #getRemainingMs(): number {
    return Math.max(this.startTimeMs, this.progress?.lastOutcomeTimeMs ?? 0) + this.timeoutMs - performance.now();
  }
}
