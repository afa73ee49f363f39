import { setTimeout as sleep } from "node:timers/promises";

import { hasErrorCode, type LedgerError } from "../errors.js";
import { Deadline } from "./deadline.js";
import { type Producer, RefusalError } from "./producer.js";

const delayMinMs = 10;
const delayMaxMs = 1000;
/** A later block can change these answers, so producers call them retryable, but waiting does not bring that block. */
const stateRefusalCodes = ["wrong_key", "unknown_sender", "unknown_account", "attempt_not_open", "import_required"];

/** Returns whether `error` says that a receipt is pruned, or precedes the client's checkpoint. */
export function isHistoryUnavailable(error: unknown): boolean {
  return hasErrorCode(error, "pruned", "before_checkpoint");
}

/** Returns whether the producer would answer a repeated request in the same way. */
export function isPermanent(error: Error): error is LedgerError {
  if (error instanceof RefusalError)
    return !error.isRetryable || stateRefusalCodes.includes(error.code) || isHistoryUnavailable(error);
  return hasErrorCode(error, "chain_mismatch", "before_checkpoint");
}

/** Waits with exponential backoff. */
export function waitBeforeRetry(error: Error | undefined, failureCount: number): Promise<void> {
  const backoffMs = Math.min(delayMinMs * 2 ** failureCount, delayMaxMs) * (0.5 + Math.random() / 2);
  return sleep(Math.max(backoffMs, Math.min(error instanceof RefusalError ? error.retryAfterMs : 0, delayMaxMs)));
}

/** The last failure of each producer for one request. */
export class FailureLog {
  readonly errors = new Map<Producer, Error>();

  constructor(private readonly producerCount: number) {}

  /**
   * Returns the error that ends the request, if there is one. One producer may lie, so a permanent refusal counts once two
   * have given its code. Only all of them can tell that data is pruned everywhere.
   */
  findConfirmedRefusal(): LedgerError | undefined {
    const errors = [...this.errors.values()];
    const countMin = Math.min(2, this.producerCount);
    const refusals = errors.filter(isPermanent);
    return refusals.find((refusal) =>
      isHistoryUnavailable(refusal)
        ? errors.filter(isHistoryUnavailable).length === this.producerCount
        : refusals.filter(({ code }) => code === refusal.code).length >= countMin,
    );
  }

  /** Returns the error of two producers that lack the requested history, which explains a timeout. */
  findHistoryError(): Error | undefined {
    return [...this.errors.values()].filter(isHistoryUnavailable)[1];
  }
}

/** Rejects after `timeoutMs`, without cancelling `promise`. */
export function limitTime<Value>(promise: Promise<Value>, timeoutMs: number, createError: () => Error) {
  return new Deadline(timeoutMs).limitPromise(promise, createError);
}
