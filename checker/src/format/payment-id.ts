// The payment ids and attempts of docs/reference/formats.md and docs/internals/ledger.md.
import type { AttemptState, Hex, Outcome, PaymentAttempt, Transaction } from "./api.js";
import { encodeUint16, encodeUint32, encodeUint8, formatHex, hashParts, parseHex } from "./encoding.js";
import { deriveResolutionId } from "./reservation.js";

export const ID_SIZE = 28;
export const ATTEMPT_MAX = 65_535;
export const IDS_PER_SLOT = 64;
const TIME_SIZE = 4;
const NUMBER_OFFSET = 24;
const UUID_PATTERN = /[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i;
const UUID_V7_PATTERN = /([0-9a-f]{8})-([0-9a-f]{4})-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/;
const ULID_PATTERN = /[0-7][0-9a-hjkmnp-tv-z]{25}$/i;
const CROCKFORD_DIGITS = "0123456789abcdefghjkmnpqrstvwxyz";

function parseKeyTimeMs(key: string): number {
  const uuid = UUID_V7_PATTERN.exec(key);
  if (uuid) return parseInt(uuid.slice(1).join(""), 16);
  const digits = ULID_PATTERN.exec(key)?.[0].slice(0, 10).toLowerCase().split("") ?? [];
  return digits.reduce((timeMs, digit) => 32 * timeMs + CROCKFORD_DIGITS.indexOf(digit), 0);
}

export function derivePaymentId(chainId: Hex, accountId: number, key: string): Hex {
  const normalized = key.replace(UUID_PATTERN, (uuid) => uuid.toLowerCase());
  const digits = /[0-9]{0,6}$/.exec(normalized)?.[0] ?? "";
  const stem = Buffer.from(normalized.slice(0, normalized.length - digits.length));
  const digest = hashParts("payment key", [
    parseHex(chainId),
    encodeUint32(accountId),
    encodeUint8(digits.length),
    stem,
  ]);
  const time = encodeUint32(Math.floor(parseKeyTimeMs(normalized) / 1024) % 2 ** 32).reverse();
  return formatHex(Buffer.concat([time, parseHex(digest).subarray(0, 20), encodeUint32(Number(digits))]));
}

/** `begin_import` has the number 0, `enable_ids` 1, and `import_ids` any other. */
export function createReservedId(number: number): Hex {
  return "00".repeat(NUMBER_OFFSET) + formatHex(encodeUint32(number));
}

export function isReservedId(id: Hex): boolean {
  return id.startsWith("00".repeat(16));
}

/** Returns the slot of an attempt, and the index of its state in that slot's entry. */
export function locateAttempt({ id, attempt }: PaymentAttempt): { slot: Hex; stateIndex: number } {
  const bytes = parseHex(id, ID_SIZE);
  const number = bytes.readUInt32LE(NUMBER_OFFSET);
  const digest = bytes.subarray(TIME_SIZE, NUMBER_OFFSET);
  const hash = hashParts("id slot", [digest, encodeUint32(Math.floor(number / IDS_PER_SLOT)), encodeUint16(attempt)]);
  return { slot: id.slice(0, 2 * TIME_SIZE) + hash.slice(0, 40), stateIndex: number % IDS_PER_SLOT };
}

export interface UsedAttempt extends PaymentAttempt {
  accountId: number;
  state: Exclude<AttemptState, "unused">;
}

function getSenderState(outcome: Outcome, attempt: number): UsedAttempt["state"] {
  if (outcome === "applied" || outcome === "unchanged") return "applied";
  return outcome === "cancelled" || attempt === ATTEMPT_MAX ? "cancelled" : "failed";
}

/** Returns every attempt whose state `outcome` sets: the sender's, and if it is applied, cosigned, imported and resolving ones. */
export function listUsedAttempts({ sender, payment, operation }: Transaction, outcome: Outcome): UsedAttempt[] {
  const attempts: UsedAttempt[] = [];
  if (payment) attempts.push({ accountId: sender, ...payment, state: getSenderState(outcome, payment.attempt) });
  if (outcome !== "applied") return attempts;
  for (const cosignature of ("cosignatures" in operation && operation.cosignatures) || []) {
    if (cosignature.payment)
      attempts.push({ accountId: cosignature.account_id, ...cosignature.payment, state: "applied" });
  }
  for (const { id, original } of operation.kind === "import_ids" ? operation.ids : [])
    attempts.push({ accountId: sender, id, attempt: 0, state: original ? "applied" : "cancelled" });
  if (operation.kind === "capture_reservation" || operation.kind === "void_reservation") {
    const { reservation, kind } = operation;
    attempts.push({
      accountId: reservation.payer,
      id: deriveResolutionId(reservation, kind),
      attempt: 0,
      state: "applied",
    });
  }
  return attempts;
}

export function findUsedAttempt(
  transaction: Transaction,
  outcome: Outcome,
  accountId: number,
  id: Hex,
): UsedAttempt | undefined {
  return listUsedAttempts(transaction, outcome).find((used) => used.accountId === accountId && used.id === id);
}

export function formatAttemptKey(accountId: number, { id, attempt }: PaymentAttempt): string {
  return `${accountId}/${id}#${attempt}`;
}
