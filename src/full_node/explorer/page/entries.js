// How an outcome is shown, in a block, in a statement and alone.

import { createElement, createLink } from "./dom.js";
import { formatAddress, formatCount, formatName, formatReference } from "./format.js";

const payoutLogRecipient = 2 ** 32 - 1;

/**
 * Returns the fields to show. Payouts of versions 0.2.0 and 0.2.1 kept a log in transfers that always fail, whose
 * amount and reference encode the entry and are not money.
 *
 * @param {any} entry Has `sender`, `operation`, `outcome`, and `nonce` or `payment`.
 */
export function describeEntry(entry) {
  const { nonce = "0", operation } = entry;
  if (operation.recipient === payoutLogRecipient && BigInt(nonce) >> 32n === 2n ** 31n) {
    return { ...entry, kind: "payout_log_entry", outcome: "recorded" };
  }
  // A resolution has the terms of its reservation, and a capture also an amount of its own.
  const {
    recipient,
    amount,
    reference,
    currency,
    resolver,
    account_id: account,
  } = { ...operation.reservation, ...operation };
  const freezingKind = operation.is_frozen ? "freeze" : "unfreeze";
  const kind = operation.kind === "set_frozen" ? freezingKind : operation.kind;
  const currencyAccount = kind === "transfer" ? entry.sender : (recipient ?? account);
  return {
    ...entry,
    kind,
    // The outcome of a cancellation would read as that of the payment whose nonce it took.
    outcome: kind === "cancel_nonces" ? "cancelled" : entry.outcome,
    recipient,
    account,
    payer: kind === "reserve" ? entry.sender : operation.reservation?.payer,
    resolver,
    amount,
    currency: currency ?? entry.postings?.[0].currency,
    currencyAccount,
    reference: reference && formatReference(reference),
  };
}

/**
 * Returns the accounts that pay `accountId` or that it pays, also by a reservation.
 *
 * @param {any} entry A result of `describeEntry`.
 * @param {number} accountId
 */
export function listCounterparties(entry, accountId) {
  /** @type {{sender: number, recipient: number}[]} */
  const legs = entry.kind === "transfer" ? [entry] : [...(entry.operation.legs ?? [])];
  if (entry.payer !== undefined) legs.push({ sender: entry.payer, recipient: entry.recipient });
  const ownLegs = legs.filter(({ sender, recipient }) => sender === accountId || recipient === accountId);
  return [...new Set(ownLegs.map(({ sender, recipient }) => (sender === accountId ? recipient : sender)))];
}

/** @param {number | undefined} accountId */
export function createAccountLink(accountId) {
  return accountId === undefined ? undefined : createLink(formatAddress(accountId), "account", accountId);
}

/** @param {number} height */
export function createBlockLink(height) {
  return createLink(formatCount(height), "block", height);
}

/** @param {string} outcome A final one. */
export function createOutcome(outcome) {
  return createElement(
    "span",
    { applied: "good", recorded: "", cancelled: "", aborted: "" }[outcome] ?? "error",
    formatName(outcome),
  );
}
