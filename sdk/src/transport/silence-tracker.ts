import { LedgerError } from "../errors.js";
import type { Producer } from "./producer.js";
import { limitTime } from "./retry.js";

/** How long a caller waits for the probe of a silent producer. */
const probeWaitMs = 250;
/** An older timeout says nothing about a producer. */
const timeoutAgeMaxMs = 60_000;

/**
 * Remembers which producers have let one kind of small query time out. A producer that is slow, refuses or resets its
 * connection is not silent.
 */
export class SilenceTracker {
  readonly #timeoutTimesMs = new Map<Producer, number>();
  readonly #probedProducers = new Set<Producer>();

  constructor(private readonly attemptTimeoutMs: number) {}

  async trackRequest<Value>(producer: Producer, request: Promise<Value>): Promise<Value> {
    const startTimeMs = performance.now();
    try {
      const value = await request;
      // The client's own link may have been down, so the other timeouts do not count either.
      if (this.#timeoutTimesMs.has(producer)) this.#timeoutTimesMs.clear();
      return value;
    } catch (error) {
      const isLate = performance.now() - startTimeMs > 0.9 * this.attemptTimeoutMs;
      const isTimeout = isLate && error instanceof LedgerError && error.code === "unreachable";
      if (isTimeout) this.#timeoutTimesMs.set(producer, performance.now());
      else this.#timeoutTimesMs.delete(producer);
      throw error;
    }
  }

  /** A silent producer gets one `query` at a time, which continues after this rejects. Its answer ends the silence. */
  async runUnlessSilent<Value>(producer: Producer, query: (producer: Producer) => Promise<Value>): Promise<Value> {
    if (performance.now() - (this.#timeoutTimesMs.get(producer) ?? -Infinity) > timeoutAgeMaxMs) return query(producer);
    const createError = () => new LedgerError("unreachable", `${producer.url} has not answered since its last timeout`);
    if (this.#probedProducers.has(producer)) throw createError();
    this.#probedProducers.add(producer);
    const probe = query(producer).finally(() => this.#probedProducers.delete(producer));
    return limitTime(probe, probeWaitMs, createError);
  }
}
