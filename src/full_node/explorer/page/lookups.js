// Each look-up yields its content in parts, so that a public part stays visible if a later one needs a token.

import { fetchJson, fetchPaymentData, refreshRequest } from "./api.js";
import { describeAccountControls } from "./controls.js";
import { createCode, createElement, createFieldList, createLink, createTable } from "./dom.js";
import { createAccountLink, createOutcome, describeEntry } from "./entries.js";
import { formatAddress, formatCount, formatName, formatTime, parseAccountId, parseUint64 } from "./format.js";
import { createMoneyFormatter, formatAmounts } from "./money.js";
import { renderStatement } from "./statement.js";

const pageSize = "20";

/** @type {Record<string, string>} */
const modeDescriptions = {
  legacy: "Nonces only, until the owner enables ids",
  importing: "Importing the keys of earlier payments",
  ids: "Idempotency keys",
};

/** @param {{id: string, attempt: number}} payment */
function formatPayment({ id, attempt }) {
  return `${id.slice(8, 14)}…${id.slice(48, 54)}, attempt ${attempt}`;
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
  const amountTexts = await formatAmounts(rows);
  yield createTable(rows, [
    { title: "Index", render: (row) => formatCount(row.index) },
    { title: "Sender", render: (row) => createAccountLink(row.sender) ?? "" },
    {
      title: "Nonce or id",
      render: (row) => createLink(row.nonce ?? formatPayment(row.payment), "entry", row.sender, row.height, row.index),
    },
    {
      title: "Recipient",
      render: (row) => (row.kind === "transfer" && createAccountLink(row.recipient)) || formatName(row.kind),
    },
    { title: "Outcome", render: (row) => createOutcome(row.outcome) },
    { title: "Amount", isNumber: true, render: (row) => amountTexts[rows.indexOf(row)] },
  ]);
  if (page.next_offset !== undefined)
    yield createElement("nav", "", createLink("Next page", "block", block.height, page.next_offset));
}

export async function* lookUpAccount(accountText = "", fromDate = "", toDate = "", text = "", cursor = "") {
  const accountId = parseAccountId(accountText);
  yield createElement("h2", "", `Account ${formatAddress(accountId)}`);
  const { final, pending } = await fetchPaymentData(`v1/accounts/${accountId}`);
  const { state } = await fetchJson("v1/diagnosis");
  const formatMoney = await createMoneyFormatter(final.currency);
  yield createFieldList({
    "Final balance": `${formatMoney(final.balance)} at height ${formatCount(final.height)}`,
    "Available balance":
      final.reservations && formatMoney(String(BigInt(final.balance) - BigInt(final.reservations.amount))),
    "Open reservations":
      final.reservations && `${formatCount(final.reservations.count)}, for ${formatMoney(final.reservations.amount)}`,
    "Pending balance": `${formatMoney(pending.balance)} at height ${formatCount(pending.height)}`,
    Finality:
      state === "stalled"
        ? createElement("span", "error", "Stalled: the final balance may lack recent payments")
        : undefined,
    "Pays with": modeDescriptions[final.mode ?? "legacy"],
    "Lowest unused nonce": final.next_nonce,
    Registrar: final.is_registrar ? "Yes" : "No",
    Frozen: final.is_frozen ? "Yes" : "No",
    ...(await describeAccountControls(final, formatMoney)),
  });
  yield refreshRequest;
  yield* renderStatement(accountId, { fromDate, toDate, text }, cursor, formatMoney);
}
