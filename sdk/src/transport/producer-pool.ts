import { randomInt } from "node:crypto";

import { LedgerError } from "../errors.js";
import { type ConnectionOptions, Producer } from "./producer.js";
import { type Query, type QueryOptions, QueryRun, type QueryScope } from "./query-run.js";
import { FailureLog } from "./retry.js";

/** For queries with small responses, which a silent producer must not delay by a whole attempt. */
export const hedgeDelayMs = 250;

/** Uses one producer until it fails, and then the next. */
export class ProducerPool {
  readonly attemptTimeoutMs: number;
  /** In order of preference. */
  readonly #producers: Producer[];
  #isClosed = false;

  constructor(urls: readonly string[], options: ConnectionOptions) {
    if (!Array.isArray(urls) || urls.length === 0)
      throw new LedgerError("option_invalid", "urls is not a list of URLs");
    this.attemptTimeoutMs = options.attemptTimeoutMs;
    // Two spellings of one URL must not confirm each other.
    const producers = urls.map((url: string) => new Producer(url, options));
    this.#producers = [...new Map(producers.map((producer) => [producer.url, producer])).values()];
    this.#rotateProducers(randomInt(this.#producers.length));
  }

  get producerCount(): number {
    return this.#producers.length;
  }

  listProducers(): Producer[] {
    return [...this.#producers];
  }

  getProducer(): Producer {
    this.checkOpen();
    return this.#producers[0] as Producer;
  }

  reportFailure(producer: Producer): void {
    this.#producers.push(...this.#producers.splice(this.#producers.indexOf(producer), 1));
  }

  /**
   * Moves new requests away from `producer`, and returns their producer unless there is no other. Neighbours in the
   * list are likely to share a failure domain, so they are skipped.
   */
  reportLateness(producer: Producer): Producer | undefined {
    const count = this.#producers.length;
    if (count === 1 || this.#isClosed) return undefined;
    if (producer === this.#producers[0]) {
      this.#rotateProducers(Math.min(Math.floor(count / 2) + 1, count - 1));
      this.reportFailure(producer);
    }
    return this.#producers[0];
  }

  createFailureLog(): FailureLog {
    return new FailureLog(this.#producers.length);
  }

  /** Returns the first answer. */
  async runQuery<Value>(scope: QueryScope, query: Query<Value>, delayMs?: number): Promise<Value> {
    const [answer] = await this.collectAnswers(scope, query, { answerCount: 1, hedgeDelayMs: delayMs });
    return answer as Value;
  }

  /** Returns the answer of a producer other than `firstProducer`, or undefined if the pool has no other or another is exposed as the liar. */
  async runSecondQuery<Value>(
    scope: QueryScope,
    firstProducer: Producer,
    query: Query<Value>,
  ): Promise<Value | undefined> {
    return (await this.collectAnswers(scope, query, { answerCount: 2, firstProducer }))[0];
  }

  collectAnswers<Value>(scope: QueryScope, query: Query<Value>, options: QueryOptions<Value>): Promise<Value[]> {
    return new QueryRun(this, scope, query, options).collectAnswers();
  }

  checkOpen(): void {
    if (this.#isClosed) throw new LedgerError("client_closed", "the client is closed");
  }

  close(): void {
    this.#isClosed = true;
    for (const producer of this.#producers) producer.close();
  }

  #rotateProducers(count: number): void {
    this.#producers.push(...this.#producers.splice(0, count));
  }
}
