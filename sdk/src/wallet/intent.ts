// Decides whether the transaction that used an idempotency key is the one that a call requests.

import { isDeepStrictEqual } from "node:util";

import { hashBytes } from "../format/hash.js";
import { listPostings, type Operation } from "../format/operation.js";
import { listKeySpellings, type PaymentAttempt, validateIdempotencyKey } from "../format/payment-id.js";
import type { Transaction } from "../format/transaction.js";
import type { Signer } from "../signer.js";

export interface CosigningParty {
  accountId: number;
  signer: Signer;
  approvers?: readonly Signer[];
  idempotencyKey: string;
  payment: PaymentAttempt;
}

export interface TransactionContent {
  operation: Operation;
  /** By ascending account id. */
  cosigners?: CosigningParty[];
}

export interface Intent extends TransactionContent {
  idempotencyKey: string;
  retryFailed?: boolean;
  replacesAttempt?: number;
  /** Whether the caller gave no reference, so that the operation has that of `deriveReference`. */
  hasDefaultReference?: boolean;
}

const zeroReference = "00".repeat(16);

/** Returns the default `reference` of a payment, in hexadecimal, as statements show it. */
export function deriveReference(idempotencyKey: string): string {
  validateIdempotencyKey(idempotencyKey);
  return hashBytes("idempotency key", Buffer.from(idempotencyKey)).slice(0, 32);
}

/** Ignores the cosignatures and the order of legs. `transaction` can be another wallet's, or an imported one of format 1. */
export function matchesIntent(intent: Intent, accountId: number, { format, sender, operation }: Transaction): boolean {
  if (operation.kind !== intent.operation.kind) return false;
  if (
    "reference" in operation &&
    "reference" in intent.operation &&
    operation.reference !== intent.operation.reference
  ) {
    // Other programs, other senders and the other case of a UUID have other defaults.
    const defaults = [zeroReference, ...listKeySpellings(intent.idempotencyKey).map(deriveReference)];
    const mayBeDefault = defaults.includes(operation.reference) || sender !== accountId || format === undefined;
    if (!mayBeDefault || intent.hasDefaultReference !== true) return false;
  }
  if (
    "reservation" in operation &&
    "reservation" in intent.operation &&
    !isDeepStrictEqual(operation.reservation, intent.operation.reservation)
  )
    return false;
  const describePostings = (postingSender: number, source: Operation) =>
    listPostings(postingSender, source)
      .map(({ debitedAccount, creditedAccount, minorUnits, currency }) =>
        [debitedAccount, creditedAccount, minorUnits, format && currency].join(),
      )
      .sort();
  const postings = describePostings(sender, operation);
  if (postings.length > 0) return isDeepStrictEqual(postings, describePostings(accountId, intent.operation));
  return (
    sender === accountId && isDeepStrictEqual({ ...operation, reference: "" }, { ...intent.operation, reference: "" })
  );
}
