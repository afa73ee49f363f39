import { randomInt } from "node:crypto";

import { LedgerError, toError } from "../errors.js";
import { type ConnectionOptions, Producer } from "./producer.js";
import { RetryState } from "./retry.js";

/** Uses one producer until it fails, and then the next. */
export class ProducerPool {
  readonly #producers: Producer[];
  #currentIndex: number;
  #isClosed = false;

  constructor(urls: readonly string[], options: ConnectionOptions) {
    if (!Array.isArray(urls) || urls.length === 0)
      throw new LedgerError("option_invalid", "urls is not a list of URLs");
    this.#producers = [...new Set<string>(urls)].map((url) => new Producer(url, options));
    this.#currentIndex = randomInt(this.#producers.length);
  }

  getProducer(): Producer {
    if (this.#isClosed) throw new LedgerError("client_closed", "the client is closed");
    return this.#producers[this.#currentIndex] as Producer;
  }

  reportFailure(producer: Producer): void {
    if (producer !== this.#producers[this.#currentIndex]) return;
    this.#currentIndex = (this.#currentIndex + 1) % this.#producers.length;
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

  createRetryState(timeoutMs: number): RetryState {
    return new RetryState(timeoutMs, this.#producers.length);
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

  close(): void {
    this.#isClosed = true;
    for (const producer of this.#producers) producer.close();
  }
}
