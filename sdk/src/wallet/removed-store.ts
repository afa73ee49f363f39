import { LedgerError } from "../errors.js";

export function createStoreError(name: string): LedgerError {
  return new LedgerError(
    "option_invalid",
    `${name} no longer exists, because the ledger records each idempotency key. Stop the workers of the earlier version, ` +
      `import its store once with \`proofledger wallet import\`, and remove the store option`,
  );
}

/** @deprecated It only throws an error with the upgrade steps, which a missing export could not name. */
export function FileStore(): never {
  throw createStoreError("FileStore");
}
