import { setTimeout as sleep } from "node:timers/promises";

import { LedgerError } from "../errors.js";
import { Deadline } from "./deadline.js";
import { type Producer, RefusalError } from "./producer.js";

const delayMinMs = 10;
const delayMaxMs = 1000;
const unreachableRoundCountMin = 3;
/** A later block can change these answers, so producers call them retryable, but waiting does not bring that block. */
const stateRefusalCodes = new Set(["wrong_key", "unknown_sender", "unknown_account"]);

/** Returns whether `error` says that a receipt is pruned, or precedes the client's checkpoint. */
export function isHistoryUnavailable(error: unknown): error is LedgerError {
  return error instanceof LedgerError && (error.code === "pruned" || error.code === "before_checkpoint");
}

/** Returns whether `error` says that the requested history is too old or lost. */
export function isDenial(error: Error): boolean {
  return (error instanceof RefusalError && error.code === "unavailable") || isHistoryUnavailable(error);
}

/**
 * Returns whether `errors`, one from each producer, show that none can serve a receipt now: all call it too old or lost,
 * or, after several rounds of attempts, two do, or one does and no other answers.
 */
export function isHistoryUnreachable(errors: readonly Error[], roundCount: number): boolean {
  if (roundCount < unreachableRoundCountMin) return errors.every(isDenial);
  const hasOtherRefusal = errors.some((error) => error instanceof RefusalError && !isDenial(error));
  return errors.filter(isDenial).length >= (hasOtherRefusal ? 2 : 1);
}

/** Decides whether and when an operation is attempted again. */
export class RetryState {
  /** By error code. */
  readonly #refusingProducers = new Map<string, Set<Producer>>();
  readonly #historyErrors = new Map<Producer, LedgerError>();
  #failureCount = 0;
  #lastError: Error | undefined;

  constructor(
    readonly deadline: Deadline,
    private readonly producerCount: number,
  ) {}

  /**
   * Waits with exponential backoff, or throws if the timeout has passed. One producer may lie, so a refusal that is not
   * retryable is thrown once two have given its code. Only all of them can tell that data is pruned everywhere, so with fewer
   * that is thrown at the timeout.
   */
  async waitAfterFailure(producer: Producer, error: Error): Promise<void> {
    const refusal = error instanceof RefusalError ? error : undefined;
    if (isHistoryUnavailable(error)) {
      if (this.#historyErrors.set(producer, error).size === this.producerCount) throw error;
    } else if (refusal !== undefined) {
      const { code, isRetryable } = refusal;
      const isPermanent = !isRetryable || stateRefusalCodes.has(code);
      const key = isPermanent ? `permanent/${code}` : code;
      this.#refusingProducers.set(key, (this.#refusingProducers.get(key) ?? new Set<Producer>()).add(producer));
      if (isPermanent && this.isRefusalConfirmed(key)) throw refusal;
    }
    await this.waitBeforeRetry(error, refusal?.retryAfterMs);
  }

  /** Returns whether two producers, or the only one, have refused with `code`. */
  isRefusalConfirmed(code: string): boolean {
    return (this.#refusingProducers.get(code)?.size ?? 0) >= Math.min(2, this.producerCount);
  }

  async waitBeforeRetry(error: Error, retryAfterMs = 0): Promise<void> {
    this.#lastError = error;
    const backoffMs = Math.min(delayMinMs * 2 ** this.#failureCount++, delayMaxMs) * (0.5 + Math.random() / 2);
    await sleep(Math.max(backoffMs, Math.min(retryAfterMs, delayMaxMs)));
    this.checkDeadline();
  }

  checkDeadline(): void {
    if (this.deadline.isExpired()) throw this.createTimeoutError();
  }

  createTimeoutError(): LedgerError {
    const [, secondHistoryError] = this.#historyErrors.values();
    if (secondHistoryError !== undefined) return secondHistoryError;
    const detail = this.#lastError === undefined ? "" : `; the last failure was: ${this.#lastError.message}`;
    return new LedgerError("timeout", `no verified answer within ${this.deadline.timeoutMs} ms${detail}`, {
      cause: this.#lastError,
    });
  }
}

/** Rejects after `timeoutMs`, without cancelling `promise`. */
export function limitTime<Value>(promise: Promise<Value>, timeoutMs: number, createError: () => Error) {
  return new Deadline(timeoutMs).limitPromise(promise, createError);
}
