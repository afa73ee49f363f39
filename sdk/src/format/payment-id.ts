// The ids that a wallet derives from idempotency keys; see "Payment ids" in docs/reference/formats.md.

import { defineFixedBytes, defineStructure, uint16, type ValueOf } from "./codec.js";
import { hashBytes } from "./hash.js";
import { type AccountName, createArgumentError, parseAccountName } from "./text.js";

const timeSize = 4;
const digestSize = 20;
const idSize = timeSize + digestSize + 4;
const timeUnitMs = 1024;
/** The states in the entry of one slot. */
const slotNumberCount = 64;
const ulidDigits = "0123456789abcdefghjkmnpqrstvwxyz";
const trailingUuid = /[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i;
const trailingUuidV7 = /([0-9a-f]{8})-([0-9a-f]{4})-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/;
const trailingUlid = new RegExp(`([0-7][${ulidDigits}]{9})[${ulidDigits}]{16}$`, "i");

export const attemptMax = 65_535;
export const enableIdsId = "00".repeat(timeSize + digestSize) + "01000000";

export const attemptStates = ["unused", "applied", "failed", "cancelled"] as const;
export type AttemptState = (typeof attemptStates)[number];

export const paymentIdCodec = defineFixedBytes(idSize);
export const paymentAttemptCodec = defineStructure({ id: paymentIdCodec, attempt: uint16 });
export type PaymentAttempt = ValueOf<typeof paymentAttemptCodec>;

export function validateIdempotencyKey(key: string): void {
  if (typeof key !== "string" || !/^\P{Cs}{1,255}$/u.test(key)) {
    const expected = "a string of 1 to 255 characters without an unpaired surrogate";
    throw createArgumentError("idempotency_key_invalid", "idempotencyKey", key, expected);
  }
}

/** Two keys have one id exactly if their results are equal. */
export function normalizeIdempotencyKey(key: string): string {
  return key.replace(trailingUuid, (uuid) => uuid.toLowerCase());
}

/** Returns `key` with a trailing UUID in lower and in upper case. */
export function listKeySpellings(key: string): string[] {
  return [normalizeIdempotencyKey(key), key.replace(trailingUuid, (uuid) => uuid.toUpperCase())];
}

/** Returns the id in hexadecimal. */
export function derivePaymentId(chainId: string, account: AccountName, idempotencyKey: string): string {
  validateIdempotencyKey(idempotencyKey);
  const key = normalizeIdempotencyKey(idempotencyKey);
  const digits = /\d{1,6}$/.exec(key)?.[0] ?? "";
  const prefix = Buffer.alloc(37, chainId, "hex");
  prefix.writeUInt8(digits.length, prefix.writeUInt32LE(parseAccountName(account), 32));
  const stem = Buffer.from(key.slice(0, key.length - digits.length));
  const id = Buffer.alloc(idSize);
  id.writeUInt32BE(Math.floor(readTimeMs(key) / timeUnitMs) % 2 ** 32);
  id.write(hashBytes("payment key", Buffer.concat([prefix, stem])), timeSize, digestSize, "hex");
  id.writeUInt32LE(Number(digits), timeSize + digestSize);
  return id.toString("hex");
}

/** Returns the time of a trailing UUIDv7 or ULID, or 0. */
function readTimeMs(key: string): number {
  const uuidParts = trailingUuidV7.exec(key);
  if (uuidParts !== null) return parseInt(uuidParts.slice(1).join(""), 16);
  let timeMs = 0;
  for (const digit of trailingUlid.exec(key)?.[1] ?? "") timeMs = 32 * timeMs + ulidDigits.indexOf(digit.toLowerCase());
  return timeMs;
}

/** Returns the slot of the attempt's entry, in hexadecimal, and the index of its state in that entry. */
export function locateAttempt({ id, attempt }: PaymentAttempt): { slot: string; stateIndex: number } {
  const input = Buffer.alloc(digestSize + 6);
  input.write(id.slice(2 * timeSize), "hex");
  const number = input.readUInt32LE(digestSize);
  input.writeUInt16LE(attempt, input.writeUInt32LE(Math.floor(number / slotNumberCount), digestSize));
  const slot = id.slice(0, 2 * timeSize) + hashBytes("id slot", input).slice(0, 2 * digestSize);
  return { slot, stateIndex: number % slotNumberCount };
}
