import { randomInt } from "node:crypto";

import { LedgerError, toError } from "../errors.js";
import { type BatchProgress, Deadline } from "./deadline.js";
import { type ConnectionOptions, Producer, RefusalError } from "./producer.js";
import { isHistoryUnreachable, limitTime, RetryState } from "./retry.js";

export interface ConfirmationTimeouts {
  timeoutMs: number;
  singleRefusalTimeoutMs?: number;
  hedgeDelayMs?: number;
}

/** Uses one producer until it fails, and then the next. */
export class ProducerPool {
  /** Only a token has a query quota. */
  readonly hasToken: boolean;
  readonly #producers: Producer[];
  #currentIndex: number;
  /** Where `runSecondQuery` starts. It stays at a producer that answers. */
  #secondIndex: number;
  #isClosed = false;

  constructor(urls: readonly string[], options: ConnectionOptions) {
    if (!Array.isArray(urls) || urls.length === 0)
      throw new LedgerError("option_invalid", "urls is not a list of URLs");
    this.#producers = [...new Set<string>(urls)].map((url) => new Producer(url, options));
    this.hasToken = Boolean(options.token);
    this.#currentIndex = randomInt(this.#producers.length);
    this.#secondIndex = randomInt(this.#producers.length);
  }

  getProducerCount(): number {
    return this.#producers.length;
  }

  getProducer(): Producer {
    this.#checkOpen();
    return this.#producers[this.#currentIndex] as Producer;
  }

  reportFailure(producer: Producer): void {
    const index = this.#producers.indexOf(producer);
    const nextIndex = (index + 1) % this.#producers.length;
    if (this.#currentIndex === index) this.#currentIndex = nextIndex;
    if (this.#secondIndex === index) this.#secondIndex = nextIndex;
  }

  /**
   * Moves new requests away from `producer`, and returns their producer unless there is no other. Neighbours in the
   * list are likely to share a failure domain, so they are skipped.
   */
  reportLateness(producer: Producer): Producer | undefined {
    const count = this.#producers.length;
    if (count === 1 || this.#isClosed) return undefined;
    if (producer === this.#producers[this.#currentIndex]) {
      this.#currentIndex = (this.#currentIndex + Math.min(Math.floor(count / 2) + 1, count - 1)) % count;
    }
    return this.#producers[this.#currentIndex];
  }

  createRetryState(timeoutMs: number, progress?: BatchProgress): RetryState {
    return new RetryState(new Deadline(timeoutMs, progress), this.#producers.length);
  }

  /** Repeats `query`, which includes the verification of its response, until a producer satisfies it. */
  async runQuery<Value>(timeoutMs: number, query: (producer: Producer) => Promise<Value>): Promise<Value> {
    const retryState = this.createRetryState(timeoutMs);
    for (;;) {
      const producer = this.getProducer();
      try {
        return await query(producer);
      } catch (error) {
        this.reportFailure(producer);
        await retryState.waitAfterFailure(producer, toError(error));
      }
    }
  }

  /**
   * Like `runQuery`, but returns undefined once `isHistoryUnreachable` accepts the errors of a round of attempts. With
   * `firstProducer`, it asks only the others, and also returns undefined if there are none.
   */
  async runOptionalQuery<Value>(
    timeoutMs: number,
    query: (producer: Producer) => Promise<Value>,
    firstProducer?: Producer,
  ): Promise<Value | undefined> {
    const retryState = this.createRetryState(timeoutMs);
    for (let roundCount = 1; ; roundCount++) {
      const errors: Error[] = [];
      for (const producer of this.#listProducers(
        firstProducer === undefined ? this.#currentIndex : this.#secondIndex,
      )) {
        if (producer === firstProducer) continue;
        this.#checkOpen();
        if (firstProducer !== undefined) this.#secondIndex = this.#producers.indexOf(producer);
        try {
          return await query(producer);
        } catch (error) {
          if (error instanceof LedgerError && error.code === "unreachable") this.reportFailure(producer);
          errors.push(toError(error));
        }
      }
      if (isHistoryUnreachable(errors, roundCount)) return undefined;
      await retryState.waitBeforeRetry(errors[0] as Error);
    }
  }

  /**
   * Checks an answer of `firstProducer` that has no proof, such as the absence of a transaction. Tries each other
   * producer once, and returns undefined if none satisfies `query`. With `hedgeDelayMs`, the next attempt starts after
   * that time even if the previous ones are still running.
   */
  async runSecondQuery<Value extends object>(
    firstProducer: Producer,
    query: (producer: Producer) => Promise<Value>,
    hedgeDelayMs?: number,
  ): Promise<Value | undefined> {
    const others = this.#listProducers(this.#secondIndex).filter((producer) => producer !== firstProducer);
    const attempts: Promise<Value>[] = [];
    for (const producer of others) {
      this.#checkOpen();
      this.#secondIndex = this.#producers.indexOf(producer);
      attempts.push(query(producer));
      let pendingAnswer = Promise.any(attempts);
      if (hedgeDelayMs !== undefined && attempts.length < others.length) {
        pendingAnswer = limitTime(pendingAnswer, hedgeDelayMs, () => new Error(`${producer.url} is late`));
      }
      const answer = await pendingAnswer.catch(() => undefined);
      if (answer !== undefined) return answer;
    }
    this.#checkOpen();
    return undefined;
  }

  /**
   * Like `runSecondQuery`, but a producer that reports an exhausted quota is reachable, so this waits for it, and throws
   * after `timeoutMs`. One such report can be a lie, so without a second this returns undefined after
   * `singleRefusalTimeoutMs`.
   */
  async runConfirmingQuery<Value extends object>(
    firstProducer: Producer,
    query: (producer: Producer) => Promise<Value>,
    { timeoutMs, singleRefusalTimeoutMs = Infinity, hedgeDelayMs }: ConfirmationTimeouts,
  ): Promise<Value | undefined> {
    const retryState = this.createRetryState(timeoutMs);
    const singleRefusalDeadline = new Deadline(singleRefusalTimeoutMs);
    for (;;) {
      const refusals: RefusalError[] = [];
      const queryProducer = (producer: Producer) =>
        query(producer).catch((error: unknown) => {
          if (error instanceof RefusalError && error.code === "quota_exceeded") refusals.push(error);
          throw error;
        });
      const answer = await this.runSecondQuery(firstProducer, queryProducer, hedgeDelayMs);
      if (answer !== undefined || refusals[0] === undefined) return answer;
      if (refusals.length === 1 && singleRefusalDeadline.isExpired()) return undefined;
      await retryState.waitBeforeRetry(refusals[0], Math.min(...refusals.map(({ retryAfterMs }) => retryAfterMs)));
    }
  }

  /** Sends `query` to all producers at once. Returns their errors if none satisfies it, and otherwise undefined. */
  async collectErrors(query: (producer: Producer) => Promise<unknown>): Promise<Error[] | undefined> {
    this.#checkOpen();
    return Promise.any(this.#producers.map(query)).then(
      () => undefined,
      (error: unknown) => (error as AggregateError).errors.map(toError),
    );
  }

  #listProducers(firstIndex: number): Producer[] {
    return [...this.#producers.slice(firstIndex), ...this.#producers.slice(0, firstIndex)];
  }

  #checkOpen(): void {
    if (this.#isClosed) throw new LedgerError("client_closed", "the client is closed");
  }

  close(): void {
    this.#isClosed = true;
    for (const producer of this.#producers) producer.close();
  }
}
