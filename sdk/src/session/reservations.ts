import { deriveResolutionId, findReservation, type Reservation, resolutionKinds } from "../format/reservation.js";
import type { FinalOutcome } from "../verification/proofs.js";
import type { PaymentKey } from "./receipts.js";
import type { CallScope, Session } from "./session.js";

const resolvedStates = ["captured", "voided", "expired"] as const;

/** From verified receipts and id proofs. */
export interface ReservationState {
  reservation: Reservation;
  /** The latest block timestamp that may capture it. */
  expiryTimeMs: number;
  /** It stays `open` past `expiryTimeMs` until the expiry is final. */
  state: "open" | (typeof resolvedStates)[number];
  /** That of the resolution, or while it is open that of the reserve. */
  outcome: FinalOutcome;
}

/** Returns undefined unless the id has made a reservation. */
export async function fetchReservation(
  session: Session,
  scope: CallScope,
  key: PaymentKey,
): Promise<ReservationState | undefined> {
  const fetchOutcome = async (id: string) => {
    const [state] = await session.fetchPaymentPage(scope, [{ ...key, id }], 0, scope.startTimeMs);
    return state?.used?.state === "applied" ? state.used.usage : undefined;
  };
  const reserve = await fetchOutcome(key.id);
  if (reserve?.transaction.operation.kind !== "reserve") return undefined;
  const reservation = findReservation(reserve.transaction) as Reservation;
  const startTimeMs = Number(reserve.receipt.proof.finality.headers[0]?.timestamp_ms);
  const expiryTimeMs = startTimeMs + Number(reserve.transaction.operation.valid_for_ms);
  const outcomes = await Promise.all(
    resolutionKinds.map((kind) => fetchOutcome(deriveResolutionId(reservation, kind))),
  );
  const index = outcomes.findIndex((outcome) => outcome !== undefined);
  return { reservation, expiryTimeMs, state: resolvedStates[index] ?? "open", outcome: outcomes[index] ?? reserve };
}
