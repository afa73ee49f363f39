import { setTimeout as sleep } from "node:timers/promises";

import { LedgerError } from "../errors.js";
import { type Producer, RefusalError } from "./producer.js";

const delayMinMs = 10;
const delayMaxMs = 1000;
/** A later block can change these answers, so producers call them retryable, but waiting does not bring that block. */
const stateRefusalCodes = new Set(["wrong_key", "unknown_sender", "unknown_account"]);

/** Decides whether and when an operation is attempted again. */
export class RetryState {
  readonly #deadlineMs: number;
  readonly #refusingProducers = new Set<Producer>();
  #failureCount = 0;
  #lastError: Error | undefined;

  constructor(
    private readonly timeoutMs: number,
    private readonly producerCount: number,
  ) {
    this.#deadlineMs = performance.now() + timeoutMs;
  }

  /**
   * Waits with exponential backoff, or throws if the timeout has passed. One producer may lie, so a refusal that is not
   * retryable is thrown once two have refused. Only all of them can tell that data is pruned everywhere.
   */
  async waitAfterFailure(producer: Producer, error: Error): Promise<void> {
    this.#lastError = error;
    const refusal = error instanceof RefusalError ? error : undefined;
    if (refusal !== undefined && (!refusal.isRetryable || stateRefusalCodes.has(refusal.code))) {
      this.#refusingProducers.add(producer);
      const refusalCountMin = refusal.code === "pruned" ? this.producerCount : Math.min(2, this.producerCount);
      if (this.#refusingProducers.size >= refusalCountMin) throw refusal;
    }
    const backoffMs = Math.min(delayMinMs * 2 ** this.#failureCount++, delayMaxMs) * (0.5 + Math.random() / 2);
    await sleep(Math.max(backoffMs, Math.min(refusal?.retryAfterMs ?? 0, delayMaxMs)));
    this.checkDeadline();
  }

  checkDeadline(): void {
    if (performance.now() >= this.#deadlineMs) throw this.createTimeoutError();
  }

  createTimeoutError(): LedgerError {
    const detail = this.#lastError === undefined ? "" : `; the last failure was: ${this.#lastError.message}`;
    return new LedgerError("timeout", `no verified answer within ${this.timeoutMs} ms${detail}`, {
      cause: this.#lastError,
    });
  }
}

/** Rejects after `timeoutMs`, without cancelling `promise`. */
export async function limitTime<Value>(promise: Promise<Value>, timeoutMs: number, createError: () => Error) {
  let timer: NodeJS.Timeout | undefined;
  const timeout = new Promise<never>(
    (_, reject) =>
      (timer = setTimeout(() => {
        reject(createError());
      }, timeoutMs)),
  );
  try {
    return await Promise.race([promise, timeout]);
  } finally {
    clearTimeout(timer);
  }
}
