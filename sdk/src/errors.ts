/** Every error of this package. `code` is stable; `message` is for people. */
export class LedgerError extends Error {
  override name = "LedgerError";

  constructor(
    readonly code: string,
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

/** A proof, or a producer's response, failed verification. */
export class VerificationError extends LedgerError {
  override name = "VerificationError";
}

/** A response that no honest producer gives, however far it lags. */
export class ByzantineError extends VerificationError {}

/**
 * The chain no longer has a block that the client has verified (`chain_mismatch`), that a cursor names
 * (`cursor_invalid`) or that a saved receipt has (`receipt_lost`).
 * The blocks up to `lastCommonHeight` have survived. It is undefined if no verified generation declares the loss.
 */
export class LostBlockError extends LedgerError {
  override name = "LostBlockError";

  constructor(
    code: "chain_mismatch" | "cursor_invalid" | "receipt_lost",
    message: string,
    readonly lastCommonHeight: number | undefined,
  ) {
    super(code, message);
  }
}

/**
 * The operation has no verified outcome: it may have executed, or may execute later.
 * Call again with the same idempotency key. Never pay it with a new key.
 */
export class UnresolvedError extends LedgerError {
  override name = "UnresolvedError";

  constructor(
    readonly idempotencyKey: string,
    cause: Error,
  ) {
    super(
      cause instanceof LedgerError ? cause.code : "failed",
      `the outcome of ${JSON.stringify(idempotencyKey)} is unknown; retry with the same idempotencyKey: ${cause.message}`,
      { cause },
    );
  }
}

export function toError(thrown: unknown): Error {
  return thrown instanceof Error ? thrown : new Error(String(thrown));
}

/** Returns undefined if `promise` fails with one of `codes`. */
export function ignoreErrorCodes<Value>(promise: Promise<Value>, ...codes: string[]): Promise<Value | undefined> {
  return promise.catch((error: unknown) => {
    if (hasErrorCode(error, ...codes)) return undefined;
    throw error;
  });
}

export function hasErrorCode(error: unknown, ...codes: string[]): error is LedgerError {
  return error instanceof LedgerError && codes.includes(error.code);
}
