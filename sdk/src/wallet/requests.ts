// What callers ask of a wallet, and its validation.

import { ed25519 } from "@noble/curves/ed25519";

import { LedgerError } from "../errors.js";
import { copyRequest, type FieldTypes, parsedSeparately, validateFields } from "../format/fields.js";
import { hashBytes } from "../format/hash.js";
import type { Operation } from "../format/operation.js";
import { encodeReference } from "../format/reference.js";
import { type AccountName, amountMax, createArgumentError, parseAccountName, parseAmount } from "../format/text.js";
import { deriveKeyTag, hasAmbiguousHash, type Intent } from "./intent.js";

export interface IdempotentRequest {
  /** Names the operation for ever, within its wallet. 1 to 255 characters. */
  idempotencyKey: string;
}

export interface RepeatableRequest extends IdempotentRequest {
  /** Executes the request although the wallet has made an equal one without this store. See `possible_duplicate`. */
  allowDuplicate?: boolean;
}

export interface ReferencedRequest extends RepeatableRequest {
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

export interface OpenAccountRequest extends RepeatableRequest {
  ownerKey: Uint8Array;
  /** An ISO 4217 code. */
  currency: string;
}

export interface RotateKeyRequest extends RepeatableRequest {
  newKey: Uint8Array;
}

export interface WalletCurrency {
  code: string;
  decimalCount: number;
}

const paymentFields: FieldTypes<PaymentRequest> = {
  idempotencyKey: parsedSeparately,
  recipient: parsedSeparately,
  amount: parsedSeparately,
  minorUnits: parsedSeparately,
  currency: parsedSeparately,
  reference: parsedSeparately,
  allowDuplicate: ["boolean"],
};
const openingFields: FieldTypes<OpenAccountRequest> = {
  idempotencyKey: parsedSeparately,
  ownerKey: parsedSeparately,
  currency: parsedSeparately,
  allowDuplicate: ["boolean"],
};
const rotationFields: FieldTypes<RotateKeyRequest> = {
  idempotencyKey: parsedSeparately,
  newKey: parsedSeparately,
  allowDuplicate: ["boolean"],
};

export function validateIdempotencyKey(key: string): void {
  if (typeof key !== "string" || !/^.{1,255}$/s.test(key)) {
    throw createArgumentError("idempotency_key_invalid", "idempotencyKey", key, "a string of 1 to 255 characters");
  }
}

/** Returns the default `reference` of a payment, in hexadecimal, as statements show it. */
export function deriveReference(idempotencyKey: string): string {
  validateIdempotencyKey(idempotencyKey);
  return hashBytes("idempotency key", Buffer.from(idempotencyKey)).slice(0, 32);
}

/** Also checks the field names and the key, which needs no producer. */
export function copyPaymentRequest(request: PaymentRequest): PaymentRequest {
  const copy = copyRequest("request", request, paymentFields);
  validateIdempotencyKey(copy.idempotencyKey);
  return copy;
}

export function createTransfer(request: PaymentRequest, { code, decimalCount }: WalletCurrency): Intent {
  validateFields("request_invalid", "request", request, paymentFields);
  const { currency = code } = request;
  if (currency !== code) {
    throw createArgumentError("currency_invalid", "currency", currency, `${code}, the currency of the wallet`);
  }
  const recipient = parseAccountName(request.recipient);
  const amount = String(getMinorUnits(request, decimalCount));
  return createReferencedIntent(request, (reference) => ({ kind: "transfer", recipient, amount, reference }));
}

export function createReferencedIntent(
  request: ReferencedRequest,
  createOperation: (reference: string) => Operation,
): Intent {
  const { idempotencyKey, reference } = request;
  if (reference !== undefined) return createTaggedIntent(request, createOperation(encodeReference(reference)));
  const operation = createOperation(deriveReference(idempotencyKey));
  return hasAmbiguousHash(idempotencyKey) ? createTaggedIntent(request, operation) : { idempotencyKey, operation };
}

export function createOpening(request: OpenAccountRequest): Intent {
  validateFields("request_invalid", "request", request, openingFields);
  const { ownerKey, currency } = request;
  if (typeof currency !== "string" || !/^[A-Z]{3}$/.test(currency)) {
    throw createArgumentError("currency_invalid", "currency", currency, "three uppercase letters");
  }
  return createTaggedIntent(request, {
    kind: "open_account",
    owner_key: encodeAccountKey("ownerKey", ownerKey),
    currency,
  });
}

export function createRotation(request: RotateKeyRequest): Intent {
  validateFields("request_invalid", "request", request, rotationFields);
  return createTaggedIntent(request, { kind: "rotate_key", new_key: encodeAccountKey("newKey", request.newKey) });
}

function createTaggedIntent({ idempotencyKey, allowDuplicate }: RepeatableRequest, operation: Operation): Intent {
  validateIdempotencyKey(idempotencyKey);
  return { idempotencyKey, operation, keyTag: deriveKeyTag(idempotencyKey), allowDuplicate };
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

export function encodePublicKey(name: string, key: Uint8Array): string {
  // The value is left out of the message, because it may be a secret key that was passed by mistake.
  if (!(key instanceof Uint8Array) || key.length !== 32) {
    throw new LedgerError("key_invalid", `${name} is not a Uint8Array of 32 bytes`);
  }
  return Buffer.from(key).toString("hex");
}

/** Producers refuse a key without prime order, but a refusal has no proof, so it would leave the request unresolved. */
function encodeAccountKey(name: string, key: Uint8Array): string {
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
