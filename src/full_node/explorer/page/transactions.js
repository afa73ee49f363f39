// The look-ups of one transaction: by nonce, by idempotency key, by payment id and by position.

import { fetchPaymentData, refreshRequest } from "./api.js";
import { describeTransactionControls } from "./controls.js";
import { createCode, createElement, createFieldList, createLink, createTable } from "./dom.js";
import { createAccountLink, createBlockLink, createOutcome, describeEntry } from "./entries.js";
import { formatAddress, formatCount, formatExactDuration, formatName, parseAccountId, parseUint64 } from "./format.js";
import { formatAmounts } from "./money.js";
import { describeReservationEffect, fetchReservationState } from "./reservations.js";

/** @type {Record<string, string>} */
const statusDescriptions = {
  pending: "Pending: executed, but the block may still be dropped",
  unknown: "Unknown at this producer. That does not show non-payment.",
};

/** @type {Record<string, string>} */
const stateDescriptions = {
  applied: "Applied: this key will not pay again",
  failed: "Failed so far: a later attempt may still pay",
  cancelled: "Cancelled: this key will never pay",
};

/**
 * @param {number} accountId
 * @param {string} id
 */
function createPaymentLink(accountId, id) {
  return createLink(id, "payment-id", accountId, id);
}

/** @param {any} entry A result of `describeEntry`, without `outcome` while it is pending. */
async function* renderTransaction(entry) {
  const { operation, payment, sender } = entry;
  const { reservation } = operation;
  const [amountText, reservedText, limitText] = await formatAmounts([
    entry,
    { ...entry, amount: reservation?.amount },
    { amount: operation.policy?.hot_key_limit, currencyAccount: sender },
  ]);
  const isOpening = operation.owner_key !== undefined && entry.outcome === "applied";
  const isApplied = entry.height !== undefined && entry.outcome === "applied";
  const reservationState = isApplied && entry.kind === "reserve" ? await fetchReservationState(entry) : undefined;
  const hasOwnAmount = entry.payer === undefined || entry.kind === "capture_reservation";
  if (reservationState?.isOpen) yield refreshRequest;
  yield createFieldList({
    "Reservation state": reservationState?.content,
    Outcome: entry.height === undefined || reservationState ? undefined : createOutcome(entry.outcome),
    Effect: isApplied && reservation ? await describeReservationEffect(operation) : undefined,
    Block: entry.height && createBlockLink(entry.height),
    Operation: formatName(entry.kind),
    Sender: createAccountLink(sender),
    Payer: reservation && createAccountLink(entry.payer),
    Recipient: createAccountLink(entry.recipient),
    Resolver: createAccountLink(entry.resolver),
    Account: createAccountLink(entry.account),
    Amount: (hasOwnAmount && amountText) || undefined,
    "Reserved amount": (hasOwnAmount ? reservedText : amountText) || undefined,
    "Valid for": operation.valid_for_ms && formatExactDuration(operation.valid_for_ms),
    Reservation: reservation && createElement("code", "", createPaymentLink(reservation.payer, reservation.id)),
    Reference: entry.reference ? createCode(entry.reference) : undefined,
    "Opened account": isOpening ? createAccountLink(entry.opened_account) : undefined,
    "Cancelled nonces": operation.last_nonce && `${entry.nonce} to ${operation.last_nonce}`,
    "Imported ids": operation.ids && formatCount(operation.ids.length),
    ...describeTransactionControls(entry, limitText),
    Nonce: entry.nonce,
    "Payment id": payment && createElement("code", "", createPaymentLink(sender, payment.id)),
    Attempt: payment && String(payment.attempt),
    "Transaction hash": entry.transaction_hash && createCode(entry.transaction_hash),
  });
  if (operation.legs?.length > 0) yield await createLegTable(entry);
  /** @type {any[]} */
  const cosignatures = operation.cosignatures ?? [];
  if (!cosignatures.some((cosignature) => cosignature.payment)) return;
  yield createTable(cosignatures, [
    { title: "Cosigner", render: (row) => createAccountLink(row.account_id) ?? "" },
    {
      title: "Payment id",
      render: (row) =>
        row.payment ? createElement("code", "", createPaymentLink(row.account_id, row.payment.id)) : "",
    },
  ]);
}

/** @param {any} entry An atomic transfer or a capture. */
async function createLegTable(entry) {
  /** @type {any[]} */
  const legs = entry.operation.legs;
  const amountTexts = await formatAmounts(
    legs.map(({ sender, amount, currency }, index) => ({
      amount,
      currency: currency ?? entry.postings?.[index].currency,
      currencyAccount: sender,
    })),
  );
  return createTable(
    [...legs.keys()],
    [
      { title: "Sender", render: (index) => createAccountLink(legs[index].sender) ?? "" },
      { title: "Recipient", render: (index) => createAccountLink(legs[index].recipient) ?? "" },
      { title: "Amount", isNumber: true, render: (index) => amountTexts[index] },
    ],
  );
}

/**
 * @param {number} accountId It must have the outcome on its statement, so that its token may read it.
 * @param {bigint | string} height
 * @param {bigint | number} index
 */
async function fetchEntry(accountId, height, index) {
  const { generations = [] } = (await fetchPaymentData("v1/registry")).proof.registry;
  const { outcomes } = await fetchPaymentData("v1/outcomes", {
    account: String(accountId),
    cursor: `${height}-${index}-g${generations.at(-1)?.number ?? 0}`,
    to_height: String(height),
    limit: "1",
  });
  if (String(outcomes[0]?.index) === String(index)) return describeEntry(outcomes[0]);
  throw new Error(`The statement of ${formatAddress(accountId)} has no entry at index ${index} of block ${height}.`);
}

/**
 * @param {number} accountId
 * @param {any} receipt
 */
async function* renderReceipt(accountId, { transaction, proof }) {
  const { height } = proof.finality.headers[0];
  const [record] = proof.records;
  // Only the entry has the currencies of the legs of format 1.
  const needsEntry = transaction.format === undefined && transaction.operation.legs && record.outcome === "applied";
  const entry = needsEntry
    ? await fetchEntry(accountId, height, proof.indexes[0])
    : describeEntry({ ...record, ...transaction, height: Number(height) });
  yield* renderTransaction(entry);
}

/**
 * @param {number} accountId
 * @param {any} result A TransactionStatus of the HTTP API.
 */
async function* renderStatus(accountId, result) {
  const isFinal = result.status === "final";
  // The reservation's state takes the place of "Applied", which would read as paid.
  const hasReserved = result.state === "applied" && result.receipt?.transaction.operation.kind === "reserve";
  yield createFieldList({
    Status: isFinal
      ? createElement("span", "good", "Final")
      : createElement("span", "warning", statusDescriptions[result.status]),
    State: hasReserved ? undefined : stateDescriptions[result.state],
    Wallet: isFinal && result.id === undefined ? undefined : createAccountLink(accountId),
    "Valid at height": isFinal && result.state !== "failed" ? undefined : formatCount(result.finalized_height),
  });
  if (!isFinal || result.state === "failed") yield refreshRequest;
  if (result.status === "unknown" && result.id !== undefined) {
    const { final } = await fetchPaymentData(`v1/accounts/${accountId}`);
    const note = "This wallet has not imported the keys of its earlier payments, so none of them is found here.";
    if (final.mode !== "ids") yield createElement("p", "warning", note);
  }
  if (result.pending_transaction) yield* renderTransaction(describeEntry(result.pending_transaction));
  if (result.original_receipt) {
    yield* renderReceipt(accountId, result.original_receipt);
    yield createElement("h2", "", "Import of the key");
  }
  if (result.receipt) yield* renderReceipt(accountId, result.receipt);
}

export async function* lookUpTransfer(senderText = "", nonceText = "") {
  const sender = parseAccountId(senderText);
  const nonce = parseUint64(nonceText, "nonce");
  yield createElement("h2", "", `Nonce ${nonce} of ${formatAddress(sender)}`);
  yield* renderStatus(sender, await fetchPaymentData(`v1/transactions/${sender}/${nonce}`));
}

export async function* lookUpPayment(accountText = "", key = "") {
  const accountId = parseAccountId(accountText);
  yield createElement("h2", "", `Key “${key}” of ${formatAddress(accountId)}`);
  yield* renderStatus(accountId, await fetchPaymentData(`v1/accounts/${accountId}/payment`, { key }));
}

export async function* lookUpPaymentId(accountText = "", id = "") {
  const accountId = parseAccountId(accountText);
  if (!/^[0-9a-f]{56}$/i.test(id))
    throw new Error(`“${id.slice(0, 60)}” is not a payment id: expected 56 hexadecimal digits.`);
  yield createElement("h2", "", `Payment of ${formatAddress(accountId)}`);
  yield* renderStatus(accountId, await fetchPaymentData(`v1/accounts/${accountId}/payment`, { id }));
}

export async function* lookUpEntry(accountText = "", heightText = "", indexText = "") {
  const accountId = parseAccountId(accountText);
  const height = parseUint64(heightText, "block height");
  const index = parseUint64(indexText, "row index");
  yield createElement("h2", "", `Outcome ${formatCount(index)} of block ${formatCount(height)}`);
  const entry = await fetchEntry(accountId, height, index);
  if (entry.payment && !["applied", "unchanged", "cancelled"].includes(entry.outcome)) {
    const note = "This attempt has not paid, but a later one may have. The payment id leads to the last attempt.";
    yield createElement("p", "warning", note);
  }
  yield* renderTransaction(entry);
}
