// An account's statement, newest first. The producer selects the dates, and the page matches the text.

import { ApiError, fetchJson, fetchPaymentData } from "./api.js";
import { createCode, createElement, createFieldList, createLink, createTable, getElement } from "./dom.js";
import { createAccountLink, createOutcome, describeEntry, listCounterparties } from "./entries.js";
import { formatAddress, formatCount, formatName, formatTime, parseAccountId } from "./format.js";
import { listHashedReferences, referenceSize } from "./reference.js";
import { describeReservationEffect } from "./reservations.js";

/** @typedef {{fromDate: string, toDate: string, text: string}} Filter Both dates are inclusive, in UTC. */

const pageSize = 20;
const searchPageSize = 200;
const searchedEntryCountMax = 5000;
/** Fewer hexadecimal digits, such as those of an account id, occur in hashes by chance. */
const matchedDigitCountMin = 12;

/** @type {{key: string, result: Awaited<ReturnType<typeof fetchRows>>} | undefined} */
let lastSearch;

/**
 * @param {number} accountId
 * @param {Filter} filter
 * @param {string} cursor
 * @param {(minorUnits: string) => string} formatMoney
 */
export async function* renderStatement(accountId, filter, cursor, formatMoney) {
  yield createElement("h2", "", "Statement, newest first");
  yield createFilterForm(accountId, filter);
  // Such a text is too long for a reference, so it must be a valid address.
  if (/^pl-[\d-]{14,}$/i.test(filter.text)) parseAccountId(filter.text);
  for (const date of [filter.fromDate, filter.toDate]) checkDate(date);
  if (filter.toDate !== "" && filter.fromDate > filter.toDate)
    throw new Error(`The period begins on ${filter.fromDate}, after its last day ${filter.toDate}.`);
  const { query, firstPage, pruningNote } = await fetchFirstPage(accountId, filter, cursor);
  if (pruningNote !== undefined) yield createElement("p", "warning", pruningNote);
  // A refresh searches the older pages again only if the first one has changed.
  const key = JSON.stringify([accountId, query, filter.text, cursor, firstPage.entries, "covering_range" in firstPage]);
  const search =
    lastSearch?.key === key ? lastSearch : { key, result: await fetchRows(accountId, query, filter.text, firstPage) };
  lastSearch = search;
  const { rows, searchedCount, hashedCount, nextCursor, isRangeUncertain } = search.result;
  if (isRangeUncertain) {
    const note = "Some entries have estimated times, so this period may lack some. Clear the dates to list them all.";
    yield createElement("p", "warning", note);
  }
  if (filter.text !== "") {
    const scope = nextCursor === undefined ? "" : " Older entries have not been searched.";
    yield createElement("p", "note", `${rows.length} of ${formatCount(searchedCount)} entries match.${scope}`);
    if (hashedCount > 0) {
      const note =
        `${formatCount(hashedCount)} of the other entries may have the hash of a reference of over ${referenceSize} ` +
        "bytes, which only its whole text matches, in the same letter case. No match does not show non-payment.";
      yield createElement("p", "warning", note);
    }
  } else if (rows.length === 0) {
    yield createElement("p", "note", "No entries.");
  } else {
    const oldest = rows[rows.length - 1];
    yield createFieldList({
      "Balance after this page": formatMoney(rows[0].balance),
      "Balance before this page": formatMoney(String(BigInt(oldest.balance) - BigInt(oldest.change))),
    });
  }
  if (rows.length > 0) {
    yield createTable(rows, [
      { title: "Time", render: (row) => createLink(row.timeText, "entry", accountId, row.height, row.index) },
      {
        title: "Counterparty",
        render: (row) =>
          (row.counterparties.length === 1 && createAccountLink(row.counterparties[0])) || formatName(row.kind),
      },
      ...(rows.some((row) => row.payer !== undefined) ? [{ title: "Operation", render: createOperationCell }] : []),
      { title: "Reference", render: (row) => (row.reference ? createCode(row.reference) : "") },
      { title: "Outcome", render: (row) => createOutcome(row.outcome) },
      { title: "Change", isNumber: true, render: (row) => (row.change === "0" ? "" : formatMoney(row.change)) },
      { title: "Balance", isNumber: true, render: (row) => formatMoney(row.balance) },
    ]);
  }
  const route = ["account", accountId, filter.fromDate, filter.toDate, filter.text];
  const newest = cursor === "" ? [] : [createLink("Newest entries", ...route)];
  const older = nextCursor === undefined ? [] : [createLink("Older entries", ...route, nextCursor)];
  yield createElement("nav", "", ...newest, ...older);
}

/** @param {{kind: string, reservationEffect?: string}} row */
function createOperationCell({ kind, reservationEffect }) {
  const notes = reservationEffect === undefined ? [] : [createElement("div", "note", reservationEffect)];
  return createElement("div", "", formatName(kind), ...notes);
}

/**
 * @param {number} account
 * @param {Filter} filter
 */
function createFilterForm(account, filter) {
  const template = /** @type {HTMLTemplateElement} */ (getElement("filter"));
  const form = /** @type {HTMLFormElement} */ (template.content.children[0].cloneNode(true));
  for (const [name, value] of Object.entries({ account, ...filter })) form[name].value = value;
  return form;
}

/**
 * @param {number} accountId
 * @param {Filter} filter
 * @param {string} cursor
 */
async function fetchFirstPage(accountId, { fromDate, toDate, text }, cursor) {
  const commonQuery = {
    order: "descending",
    limit: String(text === "" ? pageSize : searchPageSize),
    ...(toDate && { through_date: toDate }),
    ...(cursor && { cursor }),
  };
  const fetchFrom = async (/** @type {Record<string, string>} */ start) => {
    const query = { ...commonQuery, ...start };
    return { query, firstPage: await fetchPaymentData(`v1/accounts/${accountId}/statement`, query) };
  };
  try {
    return { ...(await fetchFrom(fromDate ? { from_time: fromDate } : {})), pruningNote: undefined };
  } catch (error) {
    if (error instanceof ApiError && error.status === 400 && cursor !== "")
      throw new Error("This link to older entries is incomplete or out of date. Open the account again.", {
        cause: error,
      });
    if (!(error instanceof ApiError && error.status === 410)) throw error;
  }
  const { pruned_height: prunedHeight, archives } = await fetchJson("v1/status");
  const holders = archives ? `an archive (${archives.replaceAll(",", ", ")})` : "a holder with more history";
  const pruningNote =
    `This producer has pruned the entries up to block ${formatCount(prunedHeight)}. ` +
    `For those, open the explorer of ${holders}; “proofledger cluster status” lists the URLs.`;
  try {
    return { ...(await fetchFrom({ from_height: String(prunedHeight + 1) })), pruningNote };
  } catch (error) {
    throw error instanceof ApiError && error.status === 410 ? new Error(pruningNote) : error;
  }
}

/**
 * @param {number} accountId
 * @param {Record<string, string>} query
 * @param {string} text
 * @param {any} firstPage The response to `query`.
 */
async function fetchRows(accountId, query, text, firstPage) {
  const rows = [];
  const hashedReferences = listHashedReferences(text);
  let searchedCount = 0;
  let hashedCount = 0;
  let isRangeUncertain = false;
  /** @type {string | undefined} */
  let nextCursor = "";
  while (nextCursor !== undefined && rows.length < pageSize && searchedCount < searchedEntryCountMax) {
    const path = `v1/accounts/${accountId}/statement`;
    /** @type {any} */
    const page = nextCursor === "" ? firstPage : await fetchPaymentData(path, { ...query, cursor: nextCursor });
    for (const { entry, change, balance } of page.entries) {
      const timeText = formatTime(entry.time_ms) + (entry.latest_time_ms === undefined ? "" : " (estimated)");
      const row = { ...describeEntry(entry), change, balance, timeText };
      row.counterparties = listCounterparties(row, accountId);
      if (row.payer !== undefined && row.outcome === "applied")
        row.reservationEffect = await describeReservationEffect(row.operation);
      row.operation = { ...row.operation.reservation, ...row.operation };
      const { reference } = row.operation;
      if (matchesText(row, text.toLowerCase()) || hashedReferences.includes(reference)) rows.push(row);
      else if (reference !== undefined && row.reference === reference) hashedCount++;
    }
    searchedCount += page.entries.length;
    isRangeUncertain ||= page.covering_range !== undefined;
    nextCursor = page.next_cursor;
  }
  return { rows, searchedCount, hashedCount, nextCursor, isRangeUncertain };
}

/**
 * @param {{counterparties: number[], reference?: string, operation: {reference?: string}}} row
 * @param {string} text In lower case.
 */
function matchesText({ counterparties, reference = "", operation }, text) {
  const names = counterparties.flatMap((accountId) => [String(accountId), formatAddress(accountId)]);
  const isUuid = /^[0-9a-f-]{36}$/.test(text);
  const referenceText = isUuid ? text.replaceAll("-", "") : text;
  if (names.includes(text) || operation.reference === referenceText) return true;
  const isHexadecimal = reference === operation.reference;
  if (isHexadecimal && text !== "" && referenceText.length < matchedDigitCountMin) return false;
  return reference.toLowerCase().includes(referenceText);
}

/** @param {string} date It may be empty. */
function checkDate(date) {
  if (date !== "" && new Date(date).toJSON()?.slice(0, 10) !== date)
    throw new Error(`“${date.slice(0, 60)}” is not a date: expected YYYY-MM-DD.`);
}
