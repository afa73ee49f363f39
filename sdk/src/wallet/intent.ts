// Decides whether a receipt is that of an idempotency key. An equal operation with an equal nonce is not enough: another
// store or tool can send one, and then two callers would report one payment as their own.

import { hashBytes } from "../format/hash.js";
import type { Operation } from "../format/operation.js";
import { encodeOperation, type Transaction } from "../format/transaction.js";
import type { Signer } from "../signer.js";

export interface Intent {
  idempotencyKey: string;
  operation: Operation;
  /**
   * For an operation that does not contain the hash of its key: a short hash, which the transaction carries as its
   * expiry height modulo `keyTagModulus`.
   */
  keyTag?: number;
  allowDuplicate?: boolean;
  /** By ascending account id. */
  cosigners?: [number, Signer][];
}

export const keyTagModulus = 2 ** 16;

export function deriveKeyTag(idempotencyKey: string): number {
  return parseInt(hashBytes("idempotency tag", Buffer.from(idempotencyKey)).slice(0, 4), 16);
}

/** Returns what a store keeps as `operation`. */
export function encodeTaggedOperation(operation: Operation, keyTag?: number): string {
  return encodeOperation(operation) + (keyTag?.toString(16).padStart(4, "0") ?? "");
}

/** A stored operation without a tag matches any tag. Version 0.1.0 stored and signed none. */
export function matchesStoredOperation(stored: string, operation: Operation, keyTag?: number): boolean {
  return stored === encodeOperation(operation) || stored === encodeTaggedOperation(operation, keyTag);
}

export function getKeyTag({ expiry_height }: Transaction): number {
  return Number(BigInt(expiry_height) % BigInt(keyTagModulus));
}

/** UTF-8 encodes every unpaired surrogate as U+FFFD, so several such keys have one default reference. */
export function hasAmbiguousHash(idempotencyKey: string): boolean {
  return /[\p{Cs}\ufffd]/u.test(idempotencyKey);
}
