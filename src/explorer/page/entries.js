// How an outcome is shown, in a block, in a statement and alone.

import { createElement, createLink } from "./dom.js";
import { formatAddress, formatCount, formatName, formatReference } from "./format.js";

const payoutLogRecipient = 2 ** 32 - 1;

/**
 * Returns the fields to show. `proofledger payout` keeps its log in transfers that always fail, whose amount and
 * reference encode the entry and are not money.
 *
 * @param {any} entry Has `nonce`, `operation` and `outcome`.
 */
export function describeEntry(entry) {
  const { nonce, operation } = entry;
  if (operation.recipient === payoutLogRecipient && BigInt(nonce) >> 32n === 2n ** 31n) {
    return { ...entry, kind: "payout_log_entry", outcome: "recorded" };
  }
  const { kind, recipient, amount, reference } = operation;
  return { ...entry, kind, recipient, amount, reference: reference && formatReference(reference) };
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
  return createElement("span", { applied: "good", recorded: "" }[outcome] ?? "error", formatName(outcome));
}
