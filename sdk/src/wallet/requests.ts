// What callers ask of a wallet, and its validation.

import { ed25519 } from "@noble/curves/ed25519";

import { LedgerError } from "../errors.js";
import { copyRequest, type FieldTypes, parsedSeparately } from "../format/fields.js";
import { controlDurationMsMax, type RecoveryPolicy } from "../format/controls.js";
import type { Operation } from "../format/operation.js";
import { attemptMax, validateIdempotencyKey } from "../format/payment-id.js";
import { encodePublicKey, parsePublicKey } from "../format/public-key.js";
import { encodeReference } from "../format/reference.js";
import { type AccountName, amountMax, createArgumentError, parseAccountName, parseAmount } from "../format/text.js";
import type { WalletCurrency } from "../session/account-cache.js";
import { deriveReference, type Intent } from "./intent.js";

export interface KeyRequest {
  /** Names one operation for ever, within its wallet. 1 to 255 characters. It is not secret. */
  idempotencyKey: string;
}

export interface AbortRequest extends KeyRequest {
  /** The first is 0. It has no default, which would report an earlier abort while a correction stays valid. */
  attempt: number;
}

export interface IdempotentRequest extends KeyRequest {
  /** Makes one more attempt if an earlier call's attempt with these fields has failed, as with `insufficient_funds`. */
  retryFailed?: boolean;
  /** Sends these fields as the successor of that attempt, which must have failed or been aborted. */
  replacesAttempt?: number;
}

export interface ReferencedRequest extends IdempotentRequest {
  /** Shown on the statements; see `encodeReference`. The default is a hash of `idempotencyKey`. */
  reference?: string | Uint8Array;
}

export type Amount =
  | {
      /** A decimal in the currency of the debited or credited account, such as "12.50". */
      amount: string;
      minorUnits?: never;
    }
  | { minorUnits: bigint; amount?: never };

export type PaymentRequest = ReferencedRequest &
  Amount & {
    recipient: AccountName;
    /** An ISO 4217 code. A wallet pays only its own currency, so any other is the error `currency_invalid`. */
    currency?: string;
  };

export interface RecoveryOptions {
  /** The account that may replace the key. */
  account: AccountName;
  /** The owner's time to cancel a request: at most 366 days. */
  delayMs: number;
  /** Blocks that must pass too. The default is one for each 5 seconds. */
  delayBlockCount?: number;
}

export interface OpenAccountRequest extends IdempotentRequest {
  /** 32 bytes, or the text of `formatPublicKey`. */
  ownerKey: Uint8Array | string;
  /** An ISO 4217 code. */
  currency: string;
  recovery?: RecoveryOptions;
}

export interface RotateKeyRequest extends IdempotentRequest {
  /** 32 bytes, or the text of `formatPublicKey`. */
  newKey: Uint8Array | string;
}

const keyFields: FieldTypes<KeyRequest> = { idempotencyKey: parsedSeparately };
const abortFields: FieldTypes<AbortRequest> = { ...keyFields, attempt: ["number"] };
export const idempotentFields: FieldTypes<IdempotentRequest> = {
  ...keyFields,
  retryFailed: ["boolean"],
  replacesAttempt: ["number"],
};
export const referencedFields: FieldTypes<ReferencedRequest> = { ...idempotentFields, reference: parsedSeparately };
export const amountFields = { amount: parsedSeparately, minorUnits: parsedSeparately, currency: parsedSeparately };
export const paymentFields: FieldTypes<PaymentRequest> = {
  ...referencedFields,
  ...amountFields,
  recipient: parsedSeparately,
};
const openingFields: FieldTypes<OpenAccountRequest> = {
  ...idempotentFields,
  ownerKey: parsedSeparately,
  currency: parsedSeparately,
  recovery: ["object"],
};
const recoveryFields: FieldTypes<RecoveryOptions> = {
  account: parsedSeparately,
  delayMs: ["number"],
  delayBlockCount: ["number"],
};
/** The longest interval between the blocks of an idle ledger. */
const idleBlockIntervalMsMax = 5000;
export const rotationFields: FieldTypes<RotateKeyRequest> = { ...idempotentFields, newKey: parsedSeparately };

export function validateAttempt(name: string, attempt: number, valueMax = attemptMax): void {
  if (Number.isInteger(attempt) && attempt >= 0 && attempt <= valueMax) return;
  throw createArgumentError("request_invalid", name, attempt, `an integer from 0 to ${valueMax}`);
}

export function validatePositiveInteger(name: string, value: number, valueMax: number): void {
  if (Number.isInteger(value) && value >= 1 && value <= valueMax) return;
  throw createArgumentError("request_invalid", name, value, `an integer from 1 to ${valueMax}`);
}

export function createRecoveryPolicy(callerOptions: RecoveryOptions): RecoveryPolicy {
  const options = copyRequest("recovery", callerOptions, recoveryFields);
  const { delayMs, delayBlockCount = Math.max(Math.floor(delayMs / idleBlockIntervalMsMax), 1) } = options;
  validatePositiveInteger("recovery.delayMs", delayMs, controlDurationMsMax);
  validatePositiveInteger("recovery.delayBlockCount", delayBlockCount, 2 ** 32 - 1);
  return {
    recovery_account: parseAccountName(options.account),
    delay_ms: String(delayMs),
    delay_block_count: delayBlockCount,
  };
}

/** Also checks the field names, the key and the attempt, which needs no producer. */
export function copyIdempotentRequest<Request extends IdempotentRequest>(
  request: Request,
  fieldTypes: FieldTypes<Request>,
): Request {
  const copy = copyRequest("request", request, fieldTypes);
  validateIdempotencyKey(copy.idempotencyKey);
  validateAttempt("replacesAttempt", copy.replacesAttempt ?? 0, attemptMax - 1);
  return copy;
}

export function copyPaymentRequest(request: PaymentRequest): PaymentRequest {
  return copyIdempotentRequest(request, paymentFields);
}

export function copyKeyRequest(request: KeyRequest): KeyRequest {
  return copyIdempotentRequest(request, keyFields);
}

export function copyAbortRequest(request: AbortRequest): AbortRequest {
  const copy = copyIdempotentRequest(request, abortFields);
  validateAttempt("attempt", copy.attempt);
  return copy;
}

/** `request` is a result of `copyPaymentRequest`. */
export function createTransfer(request: PaymentRequest, { code, decimalCount }: WalletCurrency): Intent {
  const { currency = code } = request;
  if (currency !== code) {
    throw createArgumentError("currency_invalid", "currency", currency, `${code}, the currency of the wallet`);
  }
  const recipient = parseAccountName(request.recipient);
  const amount = String(getMinorUnits(request, decimalCount));
  return createReferencedIntent(request, (reference) => ({ kind: "transfer", recipient, amount, reference, currency }));
}

export function createReferencedIntent(
  request: ReferencedRequest,
  createOperation: (reference: string) => Operation,
): Intent {
  const { idempotencyKey, reference } = request;
  const hasDefaultReference = reference === undefined;
  const operation = createOperation(hasDefaultReference ? deriveReference(idempotencyKey) : encodeReference(reference));
  return { ...createIntent(request, operation), hasDefaultReference };
}

export function createOpening(callerRequest: OpenAccountRequest): Intent {
  const request = copyIdempotentRequest(callerRequest, openingFields);
  const { ownerKey, currency, recovery } = request;
  if (typeof currency !== "string" || !/^[A-Z]{3}$/.test(currency)) {
    throw createArgumentError("currency_invalid", "currency", currency, "three uppercase letters");
  }
  const fields = { owner_key: encodeAccountKey("ownerKey", ownerKey), currency };
  if (recovery === undefined) return createIntent(request, { kind: "open_account", ...fields });
  return createIntent(request, { kind: "open_recoverable_account", ...fields, policy: createRecoveryPolicy(recovery) });
}

export function createRotation(callerRequest: RotateKeyRequest): Intent {
  const request = copyIdempotentRequest(callerRequest, rotationFields);
  return createIntent(request, { kind: "rotate_key", new_key: encodeAccountKey("newKey", request.newKey) });
}

export function createEntryCounting(callerRequest: IdempotentRequest): Intent {
  return createIntent(copyIdempotentRequest(callerRequest, idempotentFields), { kind: "enable_entry_count" });
}

export function createIntent(
  { idempotencyKey, retryFailed, replacesAttempt }: IdempotentRequest,
  operation: Operation,
): Intent {
  return { idempotencyKey, retryFailed, replacesAttempt, operation };
}

export function getMinorUnits(
  { amount, minorUnits }: { amount?: string; minorUnits?: bigint },
  decimalCount: number,
): bigint {
  if ((amount === undefined) === (minorUnits === undefined)) {
    throw new LedgerError("amount_invalid", "a payment needs exactly one of amount and minorUnits");
  }
  const value = amount === undefined ? minorUnits : parseAmount(amount, decimalCount);
  if (typeof value === "bigint" && value > 0n && value <= amountMax) return value;
  throw createArgumentError("amount_invalid", "the amount in minor units", value, `a bigint from 1 to ${amountMax}`);
}

/** Producers refuse a key without prime order, but a refusal has no proof, so it would leave the request unresolved. */
export function encodeAccountKey(name: string, value: Uint8Array | string): string {
  const key = typeof value === "string" ? parsePublicKey(value, name) : value;
  const encodedKey = encodePublicKey(name, key);
  if (hasPrimeOrder(key)) return encodedKey;
  throw new LedgerError("key_invalid", `${name} is not an Ed25519 public key: it encodes no point of prime order`);
}

function hasPrimeOrder(key: Uint8Array): boolean {
  try {
    const point = ed25519.Point.fromBytes(key);
    return !point.isSmallOrder() && point.isTorsionFree();
  } catch {
    // `key` is not the canonical encoding of a point.
    return false;
  }
}
