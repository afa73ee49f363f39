// What became of a reservation. An applied reserve has paid nothing; only its capture does.

import { ApiError, fetchPaymentData } from "./api.js";
import { createElement, createLink } from "./dom.js";
import { formatCount, formatHex, parseHex } from "./format.js";
import { createMoneyFormatter } from "./money.js";
import { hashBytes } from "./reference.js";

/** In the order of their resolution ids. */
const resolvedStates = ["Captured", "Voided", "Expired"];

/**
 * See "Reservations" in docs/reference/formats.md.
 *
 * @param {{id: string, resolver: number}} reservation
 * @param {number} stateIndex In `resolvedStates`.
 */
function deriveResolutionId({ id, resolver }, stateIndex) {
  const bytes = parseHex(id.padEnd(64, "0"));
  const view = new DataView(bytes.buffer);
  const number = view.getUint32(24, true);
  view.setUint32(24, 0);
  view.setUint32(28, resolver, true);
  const digest = hashBytes("proofledger resolution id", bytes, 20);
  view.setUint32(24, 2 ** 30 + 4 * (number % 2 ** 28) + stateIndex, true);
  return id.slice(0, 8) + digest + formatHex(bytes.subarray(24, 28));
}

/**
 * Returns what an applied reserve or resolution does with the reserved amount.
 *
 * @param {any} operation
 */
export async function describeReservationEffect({ kind, amount, currency, reservation }) {
  const formatMoney = await createMoneyFormatter(reservation?.currency ?? currency);
  if (kind === "reserve") return `${formatMoney(amount)} reserved`;
  if (kind !== "capture_reservation") return `${formatMoney(reservation.amount)} released`;
  const remainder = BigInt(reservation.amount) - BigInt(amount);
  return `${formatMoney(amount)} paid${remainder === 0n ? "" : `, ${formatMoney(String(remainder))} released`}`;
}

/**
 * @param {any} entry A result of `describeEntry`, for an applied reserve.
 * @returns {Promise<{content: Node, isOpen: boolean}>}
 */
export async function fetchReservationState({ payer, resolver, payment }) {
  const heights = [];
  for (const [stateIndex, state] of resolvedStates.entries()) {
    const id = deriveResolutionId({ id: payment.id, resolver }, stateIndex);
    let result;
    try {
      result = await fetchPaymentData(`v1/accounts/${payer}/payment`, { id });
    } catch (error) {
      if (!(error instanceof ApiError && [403, 410].includes(error.status))) throw error;
      const text = `Unknown: look for its capture, void or expiry in the statement. ${error.message}`;
      return { content: createElement("span", "warning", text), isOpen: false };
    }
    heights.push(result.finalized_height);
    if (result.status !== "final" || result.state !== "applied") continue;
    const effect = await describeReservationEffect(result.receipt.transaction.operation);
    const link = createLink(state, "payment-id", payer, id);
    return { content: createElement("span", "", link, `: ${effect}`), isOpen: false };
  }
  const text = `Open at height ${formatCount(Math.min(...heights))}: nothing is paid yet`;
  return { content: createElement("span", "warning", text), isOpen: true };
}
