// The requests that create and resolve reservations, and their validation.

import { LedgerError, toError } from "../errors.js";
import { copyRequest, type FieldTypes, parsedSeparately } from "../format/fields.js";
import { deriveResolutionKey, type Reservation, reservationCodec, type ResolutionKind } from "../format/reservation.js";
import { type AccountName, createArgumentError, parseAccountName } from "../format/text.js";
import {
  convertAmount,
  convertLegs,
  type Cosigner,
  type Leg,
  legCountMax,
  type RequestContext,
} from "./currency-requests.js";
import type { Intent } from "./intent.js";
import {
  type Amount,
  copyIdempotentRequest,
  createIntent,
  createReferencedIntent,
  idempotentFields,
  type IdempotentRequest,
  paymentFields,
  type PaymentRequest,
} from "./requests.js";

export type ReserveRequest = PaymentRequest & {
  /** Counts from the block that applies it. At most 366 days. */
  validForMs: number;
  /** The only account that may capture or void it. The default is the wallet's. */
  resolver?: AccountName;
};

/** The default `idempotencyKey` follows from the reservation and the method. */
export interface VoidRequest extends Partial<IdempotentRequest> {
  /** From `findReservation` or `Client.getReservation`. */
  reservation: Reservation;
}

/** Without an amount, the recipient gets all. */
export type CaptureRequest = VoidRequest &
  Partial<Amount> & {
    /** Up to 15 fees and exchanges, which apply after the payment to the recipient, and only with it. */
    legs?: readonly Leg[];
    /** Each account other than the wallet's that `legs` debits. */
    cosigners?: readonly Cosigner[];
  };

const validForMsMax = 366 * 86_400_000;
const reserveFields: FieldTypes<ReserveRequest> = {
  ...paymentFields,
  validForMs: ["number"],
  resolver: parsedSeparately,
};
const voidFields: FieldTypes<VoidRequest> = { ...idempotentFields, reservation: parsedSeparately };
const captureFields: FieldTypes<CaptureRequest> = {
  ...voidFields,
  amount: parsedSeparately,
  minorUnits: parsedSeparately,
  legs: parsedSeparately,
  cosigners: parsedSeparately,
};

export async function createReserve(callerRequest: ReserveRequest, context: RequestContext): Promise<Intent> {
  const request = copyIdempotentRequest(callerRequest, reserveFields);
  const { validForMs } = request;
  if (!Number.isInteger(validForMs) || validForMs < 1 || validForMs > validForMsMax) {
    throw createArgumentError("request_invalid", "validForMs", validForMs, `an integer from 1 to ${validForMsMax}`);
  }
  const fields = {
    recipient: parseAccountName(request.recipient),
    resolver: parseAccountName(request.resolver ?? context.sender),
    valid_for_ms: String(validForMs),
    ...(await convertAmount(request, request, [context.sender], context)),
  };
  return createReferencedIntent(request, (reference) => ({ kind: "reserve", ...fields, reference }));
}

export async function createCapture(callerRequest: CaptureRequest, context: RequestContext): Promise<Intent> {
  const request = copyResolutionRequest("capture_reservation", callerRequest, captureFields, context.sender);
  const { reservation, legs: requestedLegs = [] } = request;
  const { legs, cosigners } = await convertLegs(
    { ...request, legs: requestedLegs },
    { countMin: 0, countMax: legCountMax - 1 },
    context,
  );
  const { amount } =
    request.amount === undefined && request.minorUnits === undefined
      ? reservation
      : await convertAmount(request, { ...(request as Amount), currency: reservation.currency }, [], context);
  if (BigInt(amount) > BigInt(reservation.amount)) {
    throw new LedgerError(
      "amount_invalid",
      `the capture has ${amount} minor units, and the reservation only ${reservation.amount}`,
    );
  }
  return {
    ...createIntent(request, { kind: "capture_reservation", reservation, amount, legs, cosignatures: [] }),
    cosigners,
  };
}

export function createVoid(callerRequest: VoidRequest, sender: number): Intent {
  const request = copyResolutionRequest("void_reservation", callerRequest, voidFields, sender);
  return createIntent(request, { kind: "void_reservation", reservation: request.reservation });
}

function copyResolutionRequest<Request extends VoidRequest>(
  kind: ResolutionKind,
  callerRequest: Request,
  fieldTypes: FieldTypes<Request>,
  sender: number,
): Request & IdempotentRequest {
  const request = copyRequest("request", callerRequest, fieldTypes);
  const reservation = parseReservation(request.reservation);
  if (reservation.resolver !== sender) {
    throw new LedgerError(
      "not_resolver",
      `only account ${reservation.resolver} may resolve the reservation, not ${sender}`,
    );
  }
  const { idempotencyKey = deriveResolutionKey(reservation, kind) } = request;
  const completed = { ...request, reservation, idempotencyKey };
  return copyIdempotentRequest(completed, fieldTypes as FieldTypes<typeof completed>);
}

function parseReservation(value: unknown): Reservation {
  try {
    return reservationCodec.parse(value, "reservation");
  } catch (error) {
    throw new LedgerError("request_invalid", toError(error).message);
  }
}
