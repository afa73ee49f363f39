/** When a row of a batch last got its outcome, on the clock of `performance.now`. */
export interface BatchProgress {
  lastOutcomeTimeMs: number;
}

/** Expires `timeoutMs` after its construction or after the last outcome of `progress`, whichever is later. */
export class Deadline {
  readonly #startTimeMs = performance.now();
  #isExpired = false;

  constructor(
    readonly timeoutMs: number,
    private readonly progress?: BatchProgress,
  ) {}

  /** Once true, it stays true despite later progress. */
  isExpired(): boolean {
    return (this.#isExpired ||= this.#getRemainingMs() <= 0);
  }

  /** Rejects at the deadline, without cancelling `promise`. */
  async limitPromise<Value>(promise: Promise<Value>, createError: () => Error): Promise<Value> {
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

  #getRemainingMs(): number {
    return Math.max(this.#startTimeMs, this.progress?.lastOutcomeTimeMs ?? 0) + this.timeoutMs - performance.now();
  }
}
