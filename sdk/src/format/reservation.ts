// The terms of a reservation, and the ids of its resolutions; see "Reservations" in docs/reference/formats.md.

import { currencyCode, defineFixedBytes, defineStructure, encodeValue, uint32, uint64, type ValueOf } from "./codec.js";
import { hashBytes } from "./hash.js";
import type { Operation } from "./operation.js";
import { type PaymentAttempt, paymentIdCodec } from "./payment-id.js";

export const reservationCodec = defineStructure({
  id: paymentIdCodec,
  payer: uint32,
  recipient: uint32,
  resolver: uint32,
  amount: uint64,
  reference: defineFixedBytes(16),
  currency: currencyCode,
});
/** Plain JSON, with `amount` in minor units. The ledger checks it, so it may come from any source. */
export type Reservation = ValueOf<typeof reservationCodec>;

export const resolutionKinds = ["capture_reservation", "void_reservation", "expire_reservation"] as const;
export type ResolutionKind = (typeof resolutionKinds)[number];

const timeDigitCount = 8;
const stemDigitCount = 48;
const reservationNumberLimit = 2 ** 28;

/** Returns the reservation that a transaction, or an entry of a statement or stream, creates or resolves if it applies. */
export function findReservation(source: {
  sender: number;
  operation: Operation;
  payment?: PaymentAttempt;
}): Reservation | undefined {
  const { sender: payer, operation, payment } = source;
  if ("reservation" in operation) return operation.reservation;
  if (operation.kind !== "reserve" || payment === undefined) return undefined;
  const { recipient, resolver, amount, reference, currency } = operation;
  return { id: payment.id, payer, recipient, resolver, amount, reference, currency };
}

function readNumber(id: string): number {
  return Buffer.from(id.slice(stemDigitCount), "hex").readUInt32LE();
}

/** Returns the id of the payer that an applied resolution of this `kind` uses. */
export function deriveResolutionId({ id, resolver }: Reservation, kind: ResolutionKind): string {
  const input = Buffer.concat([
    Buffer.from(id.slice(0, stemDigitCount), "hex"),
    Buffer.alloc(4),
    encodeValue(uint32, resolver),
  ]);
  const number =
    4 * (reservationNumberLimit + (readNumber(id) % reservationNumberLimit)) + resolutionKinds.indexOf(kind);
  const digest = hashBytes("resolution id", input).slice(0, stemDigitCount - timeDigitCount);
  return id.slice(0, timeDigitCount) + digest + encodeValue(uint32, number).toString("hex");
}

/** Returns the resolver's default idempotency key, which the command line uses too. */
export function deriveResolutionKey({ id, payer }: Reservation, kind: ResolutionKind): string {
  return `${kind}/${payer}/${id.slice(0, stemDigitCount)}/${readNumber(id)}`;
}
