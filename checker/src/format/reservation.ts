// The reservations of docs/reference/formats.md.
import type { Hex, Reservation, ReservationSummary, Transaction } from "./api.js";
import { encodeUint32, encodeUint64, formatHex, hashParts, parseHex } from "./encoding.js";

export const RESOLUTION_KINDS = ["capture_reservation", "void_reservation", "expire_reservation"] as const;
export type ResolutionKind = (typeof RESOLUTION_KINDS)[number];

export function encodeReservation({
  id,
  payer,
  recipient,
  resolver,
  amount,
  reference,
  currency,
}: Reservation): Buffer[] {
  const parties = [payer, recipient, resolver].map(encodeUint32);
  return [parseHex(id, 28), ...parties, encodeUint64(amount), parseHex(reference, 16), Buffer.from(currency)];
}

export function hashReservation(reservation: Reservation): Hex {
  return hashParts("reservation", encodeReservation(reservation));
}

/** Returns the terms that the transaction creates or resolves. */
export function findReservation({
  sender,
  payment,
  operation,
}: Pick<Transaction, "sender" | "payment" | "operation">): Reservation | undefined {
  if (operation.kind !== "reserve") return "reservation" in operation ? operation.reservation : undefined;
  const { recipient, resolver, amount, reference, currency } = operation;
  return payment && { id: payment.id, payer: sender, recipient, resolver, amount, reference, currency };
}

export function deriveResolutionId(reservation: Reservation, kind: ResolutionKind): Hex {
  const id = parseHex(reservation.id, 28);
  const digest = hashParts("resolution id", [id.subarray(0, 24), ...[0, reservation.resolver].map(encodeUint32)]);
  const number = 2 ** 30 + 4 * id.readUInt32LE(24) + RESOLUTION_KINDS.indexOf(kind);
  return formatHex(Buffer.concat([id.subarray(0, 4), parseHex(digest).subarray(0, 20), encodeUint32(number)]));
}

export interface OpenReservation {
  amount: bigint;
  expiryTimeMs: number;
}

function hashSubtree(entries: [Hex, OpenReservation][], depth: number): Hex {
  const [first] = entries;
  if (!first) return "00".repeat(32);
  if (entries.length === 1)
    return hashParts("reservation leaf", [parseHex(first[0]), encodeUint64(String(first[1].expiryTimeMs))]);
  const parts = [0n, 1n].flatMap((bit) => {
    const side = entries.filter(([key]) => ((BigInt(`0x${key}`) >> BigInt(255 - depth)) & 1n) === bit);
    return [encodeUint32(side.length), parseHex(hashSubtree(side, depth + 1))];
  });
  return hashParts("reservation branch", parts);
}

export function sumReservedAmounts(byKey: Map<Hex, OpenReservation> | undefined): bigint {
  return [...(byKey?.values() ?? [])].reduce((sum, { amount }) => sum + amount, 0n);
}

/** `byKey` maps each `hashReservation`. Returns undefined if it is empty. */
export function summarizeReservations(byKey: Map<Hex, OpenReservation>): ReservationSummary | undefined {
  if (byKey.size === 0) return undefined;
  return { count: byKey.size, amount: String(sumReservedAmounts(byKey)), root: hashSubtree([...byKey], 0) };
}
