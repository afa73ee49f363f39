import type { ProducerPool } from "./producer-pool.js";
import { type Producer, RefusalError } from "./producer.js";

const delayMinMs = 1000;
/** A batch is late after this multiple of the average latency. */
const latencyFactor = 1.5;
const averagedBatchCount = 8;
/** The budget, which a hedge that wins does not spend: 8 batches at once, and then one in 10 s. */
const burstBatchCount = 8;
const budgetIntervalMs = 10_000;

export interface BatchAnswer<Value> {
  producer: Producer;
  results: (Value | Error)[];
}

/** Sends a late batch to a second producer as well. Duplicates are safe, but add load, so overload suspends it. */
export class Hedger {
  #averageLatencyMs = 0;
  /** The time up to which the budget is spent. */
  #budgetTimeMs = -Infinity;
  #overloadTimeMs = -Infinity;

  constructor(private readonly pool: ProducerPool) {}

  /** Returns the answer of the first producer, unless a hedge succeeds before it. `send` must not reject. */
  async sendBatch<Value>(send: (producer: Producer) => Promise<(Value | Error)[]>): Promise<BatchAnswer<Value>> {
    const producer = this.pool.getProducer();
    const primary = this.#runAttempt(producer, send);
    let timer: NodeJS.Timeout | undefined;
    const delayMs = Math.max(delayMinMs, latencyFactor * this.#averageLatencyMs);
    const timeout = new Promise<undefined>((resolve) => (timer = setTimeout(resolve, delayMs, undefined)));
    const timelyAnswer = await Promise.race([primary, timeout]);
    clearTimeout(timer);
    const alternate = timelyAnswer === undefined ? this.pool.reportLateness(producer) : undefined;
    if (alternate === undefined || !this.#trySpendBudget()) return primary;

    const answer = await Promise.race([primary, this.#runAttempt(alternate, send)]);
    if (answer.results.some((result) => result instanceof Error)) return primary;
    if (answer.producer === alternate) this.#budgetTimeMs -= budgetIntervalMs;
    return answer;
  }

  async #runAttempt<Value>(producer: Producer, send: (producer: Producer) => Promise<(Value | Error)[]>) {
    const startTimeMs = performance.now();
    const results = await send(producer);
    const endTimeMs = performance.now();
    if (results.some((result) => result instanceof RefusalError && result.code === "overloaded")) {
      this.#overloadTimeMs = endTimeMs;
    } else if (!results.some((result) => result instanceof Error)) {
      this.#averageLatencyMs += (endTimeMs - startTimeMs - this.#averageLatencyMs) / averagedBatchCount;
    }
    return { producer, results };
  }

  #trySpendBudget(): boolean {
    const nowMs = performance.now();
    const budgetTimeMs = Math.max(
      this.#budgetTimeMs + budgetIntervalMs,
      nowMs - (burstBatchCount - 1) * budgetIntervalMs,
    );
    if (budgetTimeMs > nowMs || nowMs < this.#overloadTimeMs + budgetIntervalMs) return false;
    this.#budgetTimeMs = budgetTimeMs;
    return true;
  }
}
