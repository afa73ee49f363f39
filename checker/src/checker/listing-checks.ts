// Compares statements and the outcome stream with the verified receipts and headers.
import type { OutcomeEntry, OutcomePage, Statement } from "../format/api.js";
import { hashOutcomeRecord } from "../format/chain.js";
import { computeMerkleRoot } from "../format/encoding.js";
import { isOnStatement } from "../format/statement.js";
import { encodeOperation, formatUseKey, getRecordNonces } from "../format/transaction.js";
import { listPostings, sumBalanceChanges } from "../format/transaction.js";
import type { Request } from "../history.js";
import { groupBy } from "../support/collections.js";
import { findCompleteHeight } from "./model-checks.js";
import type { Observations } from "./observations.js";
import { comparePositions, type Position } from "./skip-rules.js";
import { createComparer, type ExpectEqual, type Verdict } from "./verdict.js";

const TIMESTAMP_STEP_MAX_MS = 60_000;
const PROVISIONAL_DURATION_MAX_MS = 3_600_000;

type Entry = Omit<OutcomeEntry, "time_ms">;

function formatPosition({ height, index }: Position): string {
  return `${height}-${index}`;
}

export function parseCursor(cursor: string): Position {
  const [height = NaN, index = NaN] = cursor.split("-").map(Number);
  return { height, index };
}

function describeEntry(entry: Entry): string {
  const { transaction_hash, outcome, opened_account = 0 } = entry;
  const operation = Buffer.concat(encodeOperation(entry)).toString("hex");
  return [formatPosition(entry), formatUseKey(entry), outcome, opened_account, transaction_hash, operation].join(" ");
}

/** Returns a function that gives an account's `entries`. One before its opening may name it as a cosigner, and is omitted. */
function createAccountFilter(entries: Entry[]): (accountId: number) => Entry[] {
  const entriesByAccount = new Map<number, Entry[]>();
  const selectEntries = (accountId: number) => {
    const openingIndex = entries.findIndex((entry) => accountId !== 0 && entry.opened_account === accountId);
    return entries.filter((entry, index) => index >= openingIndex && isOnStatement(entry, accountId));
  };
  return (accountId) => {
    const selected = entriesByAccount.get(accountId) ?? selectEntries(accountId);
    entriesByAccount.set(accountId, selected);
    return selected;
  };
}

function computeChange(entry: Entry, accountId: number): bigint {
  return entry.outcome === "applied" ? sumBalanceChanges(listPostings(entry), accountId) : 0n;
}

/** Returns the outcomes of all receipts, in ledger order. */
function listProvenEntries(observations: Observations): Entry[] {
  return observations
    .listDistinctOutcomes()
    .map(({ height, index, record, transaction }) => ({ ...transaction, ...record, height, index }));
}

function compareLists(actual: string[], expected: string[], expectEqual: ExpectEqual): void {
  const index = actual.findIndex((entry, each) => entry !== expected[each]);
  const firstDifference = index < 0 ? actual.length : index;
  expectEqual(actual[firstDifference], expected[firstDifference], `entry ${firstDifference}`);
}

/** Returns true if `timeMs` is after the start of a timestamp jump that the headers up to `height` do not confirm. */
function mayBeProvisional(headersByHeight: Observations["headersByHeight"], timeMs: number, height: number): boolean {
  let remainingMs = 0;
  let previousMs: number | undefined;
  for (const [headerHeight, header] of [...headersByHeight].sort(([left], [right]) => left - right)) {
    const timestampMs = Number(header.timestamp_ms);
    previousMs ??= timestampMs;
    const stepMs = timestampMs - previousMs;
    if (stepMs > TIMESTAMP_STEP_MAX_MS) {
      if (previousMs < timeMs) remainingMs = Math.max(remainingMs, Math.min(stepMs, PROVISIONAL_DURATION_MAX_MS));
    } else if (stepMs > 0 && headerHeight <= height) remainingMs -= stepMs;
    previousMs = Math.max(previousMs, timestampMs);
  }
  return remainingMs > 0;
}

/** The first block at or after a time has a timestamp that reaches it, and its parent has not. */
function checkStatementRange(
  { headersByHeight }: Observations,
  { range }: Extract<Request, { type: "statement" }>,
  statement: Statement,
  expectEqual: ExpectEqual,
): void {
  // An open range without blocks begins at the first height that is not final yet, whose time the holder cannot know.
  const isAheadOfChain = !statement.closed && statement.from_height > statement.to_height;
  const expectFirstBlock = (height: number, time: string, name: string) => {
    for (const each of isAheadOfChain ? [height - 1] : [height - 1, height]) {
      const header = each > 0 ? headersByHeight.get(each) : undefined;
      if (header)
        expectEqual(Number(header.timestamp_ms) >= Date.parse(time), each === height, `block ${each} reaching ${name}`);
    }
  };
  if (range.from_time) expectFirstBlock(statement.from_height, range.from_time, "from_time");
  else expectEqual(statement.from_height, range.from_height ?? 1, "from_height");
  if (range.to_time && statement.closed) expectFirstBlock(statement.to_height + 1, range.to_time, "to_time");
  if (range.to_height) expectEqual(statement.to_height, range.to_height, "to_height");
  const mayBeOpen =
    range.from_time !== undefined &&
    statement.from_height <= statement.to_height &&
    mayBeProvisional(headersByHeight, Date.parse(range.from_time), statement.to_height);
  if (!range.to_time && (statement.closed || !mayBeOpen))
    expectEqual(statement.closed, range.to_height !== undefined, "closed");
}

export function checkStatements(observations: Observations, verdict: Verdict): void {
  const listAccountEntries = createAccountFilter(listProvenEntries(observations));
  const completeHeight = findCompleteHeight(observations);
  for (const exchange of observations.exchanges) {
    const { request } = exchange;
    const statement = exchange.body as Statement;
    if (request.type !== "statement" || exchange.status !== 200 || statement.to_height > completeHeight) continue;
    const expectEqual = createComparer(exchange, verdict);
    checkStatementRange(observations, request, statement, expectEqual);
    let balance = 0n;
    const rows = listAccountEntries(request.account_id)
      .filter((entry) => entry.height <= statement.to_height)
      .map((entry) => {
        const change = computeChange(entry, request.account_id);
        return { entry, change: String(change), balance: String((balance += change)) };
      });
    const earlierCount = rows.filter(({ entry }) => entry.height < statement.from_height).length;
    expectEqual(statement.opening_balance, rows[earlierCount - 1]?.balance ?? "0", "opening_balance");
    expectEqual(statement.closing_balance, String(balance), "closing_balance");
    const remaining = rows.slice(earlierCount + request.earlier_entry_count);
    const expected = statement.next_cursor ? remaining.slice(0, statement.entries.length) : remaining;
    const describeRow = (row: (typeof rows)[number]) => `${describeEntry(row.entry)} ${row.change} ${row.balance}`;
    compareLists(statement.entries.map(describeRow), expected.map(describeRow), expectEqual);
  }
}

/** Each position from `cursor` to `next_cursor` must occur once, as far as the headers in the history show. */
function checkContiguity(
  { headersByHeight }: Observations,
  cursor: Position,
  page: OutcomePage,
  expectEqual: ExpectEqual,
): void {
  let expected = cursor;
  for (const position of [...page.outcomes, parseCursor(page.next_cursor)]) {
    while (
      expected.height < position.height &&
      expected.index >= (headersByHeight.get(expected.height)?.outcome_count ?? 0)
    ) {
      expected = { height: expected.height + 1, index: 0 };
    }
    expectEqual(formatPosition(position), formatPosition(expected), "a position");
    expected = { height: position.height, index: position.index + 1 };
  }
}

/** A block whose outcomes were all listed, on any pages, must hash to its header's outcome root. */
function checkOutcomeRoots(observations: Observations, entries: Entry[], verdict: Verdict): void {
  let blockCount = 0;
  for (const [height, listed] of groupBy(entries, (entry) => entry.height)) {
    const distinct = [...new Map(listed.map((entry) => [describeEntry(entry), entry])).values()].sort(comparePositions);
    const header = observations.headersByHeight.get(height);
    if (!header || distinct.length < header.outcome_count) continue;
    const leaves = distinct.map(({ opened_account = 0, ...entry }) =>
      hashOutcomeRecord({ ...entry, ...getRecordNonces(entry), opened_account }),
    );
    verdict.expect(
      computeMerkleRoot(leaves) === header.outcome_root,
      () => `the stream's block ${height} has another outcome root`,
    );
    blockCount++;
  }
  verdict.note = `${blockCount} whole blocks`;
}

export function checkStream(observations: Observations, verdict: Verdict): void {
  const provenEntries = listProvenEntries(observations);
  const listAccountEntries = createAccountFilter(provenEntries);
  const completeHeight = findCompleteHeight(observations);
  const listedEntries: Entry[] = [];
  for (const exchange of observations.exchanges) {
    const { request } = exchange;
    if (request.type !== "stream" || exchange.status !== 200) continue;
    const page = exchange.body as OutcomePage;
    const expectEqual = createComparer(exchange, verdict);
    const [cursor, nextCursor] = [parseCursor(request.cursor), parseCursor(page.next_cursor)];
    expectEqual(comparePositions(nextCursor, cursor) >= 0, true, "next_cursor being at or after cursor");
    if (page.outcomes.length === 0)
      expectEqual(nextCursor.height > page.finalized_height, true, "an empty page being the last");
    listedEntries.push(...page.outcomes);
    const { account_id: accountId } = request;
    const proven = (accountId === undefined ? provenEntries : listAccountEntries(accountId)).filter(
      (entry) => comparePositions(cursor, entry) <= 0 && comparePositions(entry, nextCursor) < 0,
    );
    const listed = page.outcomes.map(describeEntry);
    if (accountId === undefined) {
      checkContiguity(observations, cursor, page, expectEqual);
      for (const entry of proven.map(describeEntry))
        expectEqual(listed.includes(entry), true, `the presence of ${entry}`);
    } else if (nextCursor.height <= completeHeight) {
      compareLists(listed, proven.map(describeEntry), expectEqual);
    }
  }
  checkOutcomeRoots(observations, listedEntries, verdict);
}
