// Each look-up yields its content in parts, so that a public part stays visible if a later one needs a token.

import { fetchJson, fetchPaymentData } from "./api.js";
import { createCode, createElement, createFieldList, createLink, createTable } from "./dom.js";
import { createAccountLink, createBlockLink, createOutcome, describeEntry } from "./entries.js";
import {
  formatAddress,
  formatAmount,
  formatCount,
  formatName,
  formatTime,
  parseAccountId,
  parseUint64,
} from "./format.js";
import { renderStatement } from "./statement.js";

const pageSize = "20";

/** A look-up yields this if its result can still change. */
export const refreshRequest = Symbol("refresh");

/** @type {Map<string, number>} */
const decimalCounts = new Map();

/** @param {string} currency */
async function createMoneyFormatter(currency) {
  if (!decimalCounts.has(currency)) {
    const { currencies } = (await fetchPaymentData("v1/registry")).proof.registry;
    for (const { code, decimal_count: decimalCount } of currencies) decimalCounts.set(code, decimalCount);
  }
  return (/** @type {string} */ minorUnits) => formatAmount(minorUnits, currency, Number(decimalCounts.get(currency)));
}

/** @param {number} accountId */
async function fetchMoneyFormatter(accountId) {
  return createMoneyFormatter((await fetchPaymentData(`v1/accounts/${accountId}`)).final.currency);
}

/**
 * Uses the currency of the first readable account. An account may not exist, and a scoped token may be unable to read it.
 *
 * @param {number[]} accountIds
 */
async function fetchAmountFormatter(accountIds) {
  const formatMinorUnits = (/** @type {string} */ minorUnits) => `${minorUnits} minor units`;
  const results = await Promise.allSettled(accountIds.map(fetchMoneyFormatter));
  return results.find((result) => result.status === "fulfilled")?.value ?? formatMinorUnits;
}

/**
 * @param {string} minorUnits
 * @param {number[]} accountIds
 */
async function fetchAmountText(minorUnits, accountIds) {
  return (await fetchAmountFormatter(accountIds))(minorUnits);
}

/**
 * @param {{sender: number, recipient: number, amount: string}[]} legs
 * @param {boolean} isApplied Only then is the recipient's currency known to equal the sender's.
 */
async function createLegTable(legs, isApplied) {
  const rows = await Promise.all(
    legs.map(async (leg) => {
      const accountIds = isApplied ? [leg.sender, leg.recipient] : [leg.sender];
      return { ...leg, text: await fetchAmountText(leg.amount, accountIds) };
    }),
  );
  return createTable(rows, [
    { title: "Sender", render: (row) => createAccountLink(row.sender) ?? "" },
    { title: "Recipient", render: (row) => createAccountLink(row.recipient) ?? "" },
    { title: "Amount", isNumber: true, render: (row) => row.text },
  ]);
}

export async function* lookUpBlock(heightText = "", offsetText = "0") {
  const height = parseUint64(heightText, "block height");
  yield createElement("h2", "", `Block ${formatCount(height)}`);
  const block = await fetchJson(`v1/blocks/${height}`);
  yield createFieldList({
    Time: formatTime(block.timestamp_ms),
    Epoch: formatCount(block.epoch),
    Transactions: `${formatCount(block.transaction_count)}, of which ${formatCount(block.outcome_count)} have an outcome`,
    Hash: createCode(block.header_hash),
    "State root": createCode(block.state_root),
    "Outcome root": createCode(block.outcome_root),
  });
  const previous = height > 0n ? [createLink("Previous block", "block", block.height - 1)] : [];
  yield createElement("nav", "", ...previous, createLink("Next block", "block", block.height + 1));
  if (block.outcome_count === 0) return;

  const offset = String(parseUint64(offsetText, "row offset"));
  const page = await fetchPaymentData(`v1/blocks/${height}/outcomes`, { offset, limit: pageSize });
  /** @type {any[]} */
  const rows = page.outcomes.map(describeEntry);
  const accountIds = new Set(rows.filter((row) => row.amount).map((row) => row.currencyAccount));
  const formatters = Object.fromEntries(
    await Promise.all([...accountIds].map(async (accountId) => [accountId, await fetchAmountFormatter([accountId])])),
  );
  yield createTable(rows, [
    { title: "Index", render: (row) => formatCount(row.index) },
    { title: "Sender", render: (row) => createAccountLink(row.sender) ?? "" },
    { title: "Nonce", render: (row) => createLink(row.nonce, "transfer", row.sender, row.nonce) },
    {
      title: "Recipient",
      render: (row) => (row.kind === "transfer" && createAccountLink(row.recipient)) || formatName(row.kind),
    },
    { title: "Outcome", render: (row) => createOutcome(row.outcome) },
    {
      title: "Amount",
      isNumber: true,
      render: (row) => (row.amount ? formatters[row.currencyAccount](row.amount) : ""),
    },
  ]);
  if (page.next_offset !== undefined)
    yield createElement("nav", "", createLink("Next page", "block", block.height, page.next_offset));
}

export async function* lookUpAccount(accountText = "", fromDate = "", toDate = "", text = "", cursor = "") {
  const accountId = parseAccountId(accountText);
  yield createElement("h2", "", `Account ${formatAddress(accountId)}`);
  const { final, pending } = await fetchPaymentData(`v1/accounts/${accountId}`);
  const formatMoney = await createMoneyFormatter(final.currency);
  yield createFieldList({
    "Final balance": `${formatMoney(final.balance)} at height ${formatCount(final.height)}`,
    "Pending balance": `${formatMoney(pending.balance)} at height ${formatCount(pending.height)}`,
    "Lowest unused nonce": final.next_nonce,
    Registrar: final.is_registrar ? "Yes" : "No",
    Frozen: final.is_frozen ? "Yes" : "No",
    "Public key": createCode(final.key),
  });
  yield refreshRequest;
  yield* renderStatement(accountId, { fromDate, toDate, text }, cursor, formatMoney);
}

/** @type {Record<string, string>} */
const statusDescriptions = {
  pending: "Pending: executed, but the block may still be dropped",
  unknown: "Unknown at this producer. That does not show non-payment.",
};

export async function* lookUpTransfer(senderText = "", nonceText = "") {
  const sender = parseAccountId(senderText);
  const nonce = parseUint64(nonceText, "nonce");
  yield createElement("h2", "", `Nonce ${nonce} of ${formatAddress(sender)}`);
  const result = await fetchPaymentData(`v1/transactions/${sender}/${nonce}`);
  if (result.status !== "final") {
    yield createFieldList({
      Status: createElement("span", "warning", statusDescriptions[result.status]),
      Sender: createAccountLink(sender),
      "Valid at height": formatCount(result.finalized_height),
    });
    yield refreshRequest;
    return;
  }
  const entry = describeEntry({ ...result.receipt.transaction, outcome: result.outcome });
  const [record] = result.receipt.proof.records;
  const isOpening = entry.kind === "open_account" && entry.outcome === "applied";
  yield createFieldList({
    Status: createElement("span", "good", "Final"),
    Outcome: createOutcome(entry.outcome),
    Block: createBlockLink(result.height),
    Operation: formatName(entry.kind),
    Sender: createAccountLink(sender),
    Recipient: createAccountLink(entry.recipient),
    Account: createAccountLink(entry.account),
    Amount: entry.amount && (await fetchAmountText(entry.amount, [entry.currencyAccount])),
    Reference: entry.reference ? createCode(entry.reference) : undefined,
    "Opened account": isOpening ? createAccountLink(record.opened_account) : undefined,
    "Cancelled nonces": entry.operation.last_nonce && `${record.first_nonce} to ${record.last_nonce}`,
    "Transaction hash": createCode(record.transaction_hash),
  });
  if (entry.operation.legs) yield await createLegTable(entry.operation.legs, entry.outcome === "applied");
}
