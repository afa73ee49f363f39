// Account statements and the stream of final outcomes.

import { isDeepStrictEqual } from "node:util";

import { LedgerError, VerificationError } from "./errors.js";
import { hashHeader, type Header } from "./format/chain.js";
import { type FieldTypes, parsedSeparately, validateFields } from "./format/fields.js";
import { listStatementAccounts } from "./format/statement-accounts.js";
import { type AccountName, createArgumentError, parseAccountName } from "./format/text.js";
import type { Session } from "./session.js";
import { PageLimit } from "./transport/page-limit.js";
import type { Producer } from "./transport/producer.js";
import { type OutcomeEntry, outcomePage, statementPage, type StatementPage } from "./transport/responses.js";
import type { FinalOutcome } from "./verification/proofs.js";

/** Each end is a height or a time. Heights and `fromTime` are inclusive; `toTime` is exclusive. */
export interface StatementRange {
  fromHeight?: number;
  toHeight?: number;
  fromTime?: Date | string;
  toTime?: Date | string;
  /** Entries in a page, from 1 to 10,000. The default is 1,000. */
  pageSize?: number;
}

export interface StreamOptions {
  /** The `cursor` of the last processed outcome. The default is the start of the chain. */
  cursor?: string;
  /** Only the outcomes on this account's statement. */
  account?: AccountName;
  /** With false, the stream ends at the finalized height instead of waiting for more. */
  follow?: boolean;
  /** With false, outcomes are one producer's claims and have no `receipt`. That saves a pairing for each block. */
  verify?: boolean;
  /** Ends the stream, at the latest when the current request does. */
  signal?: AbortSignal;
}

export interface StreamedOutcome extends OutcomeEntry {
  /** Resumes the stream after this outcome, at any producer. It names the outcome's block too. */
  cursor: string;
  receipt?: FinalOutcome["receipt"];
}

const rangeFields: FieldTypes<StatementRange> = {
  fromHeight: ["number"],
  toHeight: ["number"],
  fromTime: ["object", "string"],
  toTime: ["object", "string"],
  pageSize: ["number"],
};
const streamFields: FieldTypes<StreamOptions> = {
  cursor: ["string"],
  account: parsedSeparately,
  follow: ["boolean"],
  verify: ["boolean"],
  signal: ["object"],
};

export interface Position extends Pick<OutcomeEntry, "height" | "index"> {
  /** Of the header at `getCursorHeight`, if known. */
  hashPrefix?: string;
}

interface StreamQuery {
  account: number | undefined;
  verify: boolean;
  follow: boolean;
  limit: number;
}

interface StreamPage {
  producer: Producer;
  outcomes: StreamedOutcome[];
  nextPosition: Position;
  /** Whether the producer has another block than the start position names, or has not finalized its height. */
  startState: "intact" | "replaced" | "not_final";
  isCaughtUp: boolean;
}

/** The height, the index and, except in a cursor of an earlier version, a prefix of the header hash. */
const cursorPattern = /^(\d{1,15})-(\d{1,10})(?:-([0-9a-f]{16}))?$/;
/** A `time_ms` without bounds is accurate to about a minute. */
const timeAccuracyMs = 60_000;

export async function* readStatement(session: Session, account: AccountName, range: StatementRange) {
  validateFields("option_invalid", "range", range, rangeFields);
  const path = `/v1/accounts/${parseAccountName(account)}/statement`;
  const formatTime = (time?: Date | string) => (time instanceof Date ? time.toISOString() : time);
  const query = {
    from_height: range.fromHeight,
    to_height: range.toHeight,
    from_time: formatTime(range.fromTime),
    to_time: formatTime(range.toTime),
  };
  const timeoutMs = session.timeouts.attemptTimeoutMs;
  const pageLimit = new PageLimit(range.pageSize ?? 1000, timeoutMs);
  let cursor: string | undefined;
  do {
    const page: StatementPage = await session.runQuery(async (producer) => {
      const response = await pageLimit.fetchPage((limit) =>
        producer.sendRequest({ path, query: { ...query, limit, cursor }, response: statementPage, timeoutMs }),
      );
      checkStatementOrder(producer, response, cursor);
      // A producer could return empty pages without end.
      if (response.entries.length === 0) session.pool.reportFailure(producer);
      return response;
    });
    yield page;
    cursor = page.next_cursor;
  } while (cursor !== undefined);
}

/** A statement's cursor is HEIGHT-INDEX-LAST_HEIGHT. */
function checkStatementOrder(producer: Producer, page: StatementPage, cursor = "0-0-0"): void {
  const parsePosition = (text: string) => parseCursor(text.replace(/-\d+$/, ""));
  const start = parsePosition(cursor);
  const end = page.next_cursor === undefined ? { height: Infinity, index: 0 } : parsePosition(page.next_cursor);
  const entries = page.entries.map(({ entry }) => entry);
  addCursors(producer, entries, start, end);
  checkCursorAdvance(producer, start, end);
}

export async function* streamOutcomes(session: Session, options: StreamOptions): AsyncGenerator<StreamedOutcome> {
  validateFields("option_invalid", "options", options, streamFields);
  const { follow = true, verify = true, signal } = options;
  const account = options.account === undefined ? undefined : parseAccountName(options.account);
  const isAborted = () => signal?.aborted === true;
  let lastCursor = options.cursor ?? "1-0";
  await checkCursorBlock(session, lastCursor, signal);
  // Nothing proves that the range up to a `next_cursor` is empty, so one producer's cursor applies only to that producer.
  const claimedPositions = new Map<Producer, Position>();
  const pageLimit = new PageLimit(verify ? 1000 : 10_000, session.timeouts.attemptTimeoutMs);
  const queryProducer = async (producer: Producer): Promise<StreamPage | { isAborted: true }> => {
    if (isAborted()) return { isAborted: true };
    const lastPosition = parseCursor(lastCursor);
    const confirmedPosition = [...claimedPositions.values()].sort(comparePositions).at(-2);
    const start = getLaterPosition(getLaterPosition(lastPosition, claimedPositions.get(producer)), confirmedPosition);
    const page = await pageLimit.fetchPage((limit) =>
      fetchStreamPage(session, producer, start, { account, verify, follow, limit }),
    );
    // A producer that lags lacks the blocks of the others' claims, but only a restore takes that of its own.
    const isLost =
      page.startState === "replaced" || (page.startState === "not_final" && start === claimedPositions.get(producer));
    if (isLost && start !== lastPosition) {
      // Only empty pages covered the lost blocks, so their heights are read again.
      for (const [claimant, position] of claimedPositions) if (position === start) claimedPositions.delete(claimant);
      return queryProducer(producer);
    }
    if (page.startState === "intact") claimedPositions.set(producer, page.nextPosition);
    // A producer that has stopped finalizing also returns empty pages.
    if (page.outcomes.length === 0) session.pool.reportFailure(producer);
    return page;
  };
  let caughtUpProducer: Producer | undefined;
  while (!isAborted()) {
    const page = await (caughtUpProducer === undefined
      ? session.runQuery(queryProducer)
      : session.pool.runConfirmingQuery(caughtUpProducer, queryProducer, session.timeouts));
    if (page === undefined || "isAborted" in page) return;
    if (verify) await verifyTimes(session, page, account);
    const pageCursor = page.outcomes.at(-1)?.cursor;
    if (pageCursor !== undefined || page.startState === "replaced") await checkCursorBlock(session, lastCursor, signal);
    // The abort may have skipped that check.
    if (isAborted()) return;
    lastCursor = pageCursor ?? lastCursor;
    yield* page.outcomes;
    if (follow || !page.isCaughtUp) continue;
    if (caughtUpProducer !== undefined) return;
    caughtUpProducer = page.producer;
  }
}

/** A restore of the cluster can replace the block of `cursor`, and put new outcomes below its position. */
async function checkCursorBlock(session: Session, cursor: string, signal?: AbortSignal): Promise<void> {
  const position = parseCursor(cursor);
  const { hashPrefix } = position;
  if (hashPrefix === undefined) return;
  const height = BigInt(getCursorHeight(position));
  if (!(await session.isHeaderReplaced(height, hashPrefix, session.timeouts.timeoutMs, signal))) return;
  throw new LedgerError(
    "cursor_invalid",
    `the chain no longer has the block of cursor ${cursor}, as after a restore of the cluster. The outcomes of lost ` +
      `blocks are void. Resume from an earlier cursor`,
  );
}

export async function fetchStreamPage(
  session: Session,
  producer: Producer,
  start: Position,
  { account, verify, follow, limit }: StreamQuery,
): Promise<StreamPage> {
  const timeoutMs = session.timeouts.attemptTimeoutMs;
  const query = {
    account,
    receipts: String(verify),
    limit,
    timeout_ms: follow ? Math.floor(timeoutMs / 2) : 0,
    cursor: formatCursor(start),
  };
  const response = await producer.sendRequest({ path: "/v1/outcomes", query, response: outcomePage, timeoutMs });
  const nextPosition = parseCursor(response.next_cursor);
  const outcomes = addCursors(producer, response.outcomes, start, nextPosition);
  const isCaughtUp = nextPosition.height > response.finalized_height;
  if (!isCaughtUp) checkCursorAdvance(producer, start, nextPosition);
  if (verify) {
    const receipts = await session.verifyOutcomes(producer, outcomes, response.receipts ?? { results: [], proofs: [] });
    addReceipts(producer, outcomes, receipts, account);
  }
  const hashPrefixes = new Map(response.blocks?.map(({ height, hash_prefix }) => [height, hash_prefix]));
  for (const outcome of verify ? [] : outcomes) {
    if (hashPrefixes.has(outcome.height)) outcome.cursor += `-${hashPrefixes.get(outcome.height)}`;
  }
  nextPosition.hashPrefix = hashPrefixes.get(getCursorHeight(nextPosition));
  const startPrefix = hashPrefixes.get(getCursorHeight(start));
  const isReplaced = startPrefix !== undefined && startPrefix !== (start.hashPrefix ?? startPrefix);
  const isFinal = getCursorHeight(start) <= response.finalized_height;
  return {
    producer,
    outcomes,
    nextPosition,
    isCaughtUp,
    startState: isReplaced ? "replaced" : isFinal ? "intact" : "not_final",
  };
}

/** Returns the height of the last block that begins before the position. */
function getCursorHeight({ height, index }: Position): number {
  return index === 0 ? height - 1 : height;
}

/**
 * Producers derive `time_ms` and its bounds from many headers, so no receipt proves them. They stand only if a second
 * producer reports them too. Otherwise the verified timestamp replaces the time, with bounds that include both claims.
 */
async function verifyTimes(session: Session, { producer, outcomes }: StreamPage, account?: number): Promise<void> {
  const getTimestamp = ({ receipt }: StreamedOutcome) => Number(receipt?.proof.finality.headers[0]?.timestamp_ms);
  const listTimes = ({ time_ms, earliest_time_ms = time_ms, latest_time_ms = time_ms }: StreamedOutcome) => [
    time_ms,
    earliest_time_ms,
    latest_time_ms,
  ];
  const unverified = outcomes.filter((outcome) =>
    listTimes(outcome).some((timeMs) => timeMs !== getTimestamp(outcome)),
  );
  const [start] = unverified;
  if (start === undefined) return;
  const secondPage = await session.pool.runSecondQuery(producer, (other) =>
    fetchStreamPage(session, other, start, { account, verify: false, follow: false, limit: outcomes.length }),
  );
  const secondTimesByHeight = new Map(secondPage?.outcomes.map((outcome) => [outcome.height, listTimes(outcome)]));
  for (const outcome of unverified) {
    const secondTimes = secondTimesByHeight.get(outcome.height) ?? [];
    if (listTimes(outcome).every((timeMs, index) => timeMs === secondTimes[index])) continue;
    const times = [...listTimes(outcome), ...secondTimes, getTimestamp(outcome)];
    outcome.time_ms = getTimestamp(outcome);
    const isAccurate = times.every((timeMs) => Math.abs(timeMs - outcome.time_ms) <= timeAccuracyMs);
    if (outcome.earliest_time_ms === undefined && isAccurate) continue;
    outcome.earliest_time_ms = Math.min(...times);
    outcome.latest_time_ms = Math.max(...times);
  }
}

function checkCursorAdvance(producer: Producer, start: Position, end: Position): void {
  if (comparePositions(start, end) < 0) return;
  throw new VerificationError("response_invalid", `${producer.url} did not advance from cursor ${formatCursor(start)}`);
}

/** Checks that the entries ascend from `start` to below `end`, so that none is repeated. */
function addCursors(producer: Producer, entries: OutcomeEntry[], start: Position, end: Position): StreamedOutcome[] {
  let position = start;
  const advanceTo = (next: Position) => {
    if (comparePositions(next, position) < 0) {
      throw new VerificationError(
        "response_invalid",
        `${producer.url} moved back from cursor ${formatCursor(position)}`,
      );
    }
    position = { height: next.height, index: next.index + 1 };
  };
  const outcomes = entries.map((entry) => {
    advanceTo(entry);
    return { ...entry, cursor: formatCursor(position) };
  });
  advanceTo(end);
  return outcomes;
}

function addReceipts(
  producer: Producer,
  outcomes: StreamedOutcome[],
  statuses: (FinalOutcome | undefined)[],
  account?: number,
) {
  const hashPrefixes = new Map<Header, string>();
  for (const [index, entry] of outcomes.entries()) {
    const status = statuses[index];
    if (status === undefined || !matchesOutcome(entry, status) || !involvesAccount(status, account)) {
      const message = `${producer.url} has no matching receipt for the outcome at ${formatCursor(entry)}`;
      throw new VerificationError("response_invalid", message);
    }
    entry.receipt = status.receipt;
    const header = status.receipt.proof.finality.headers[0] as Header;
    if (!hashPrefixes.has(header)) hashPrefixes.set(header, hashHeader(header).slice(0, 16));
    entry.cursor += `-${hashPrefixes.get(header)}`;
  }
}

function matchesOutcome(entry: OutcomeEntry, outcome: FinalOutcome): boolean {
  return (
    entry.height === outcome.height &&
    entry.index === outcome.index &&
    entry.outcome === outcome.receipt.proof.records[0]?.outcome &&
    entry.opened_account === outcome.openedAccount &&
    entry.nonce === outcome.transaction.nonce &&
    entry.transaction_hash === outcome.receipt.proof.records[0].transaction_hash &&
    isDeepStrictEqual(entry.operation, outcome.transaction.operation)
  );
}

function involvesAccount({ transaction, outcome, openedAccount }: FinalOutcome, account?: number): boolean {
  const ledgerOutcome = outcome === "cancelled" ? "applied" : outcome;
  return (
    account === undefined ||
    listStatementAccounts({ ...transaction, outcome: ledgerOutcome, opened_account: openedAccount }).includes(account)
  );
}

function comparePositions(left: Position, right: Position): number {
  return left.height - right.height || left.index - right.index;
}

function getLaterPosition(position: Position, other = position): Position {
  return comparePositions(position, other) < 0 ? other : position;
}

function parseCursor(cursor: string): Position {
  const [, height, index, hashPrefix] = cursorPattern.exec(cursor) ?? [];
  if (index === undefined) throw createArgumentError("cursor_invalid", "cursor", cursor, "HEIGHT-INDEX");
  return { height: Number(height), index: Number(index), hashPrefix };
}

function formatCursor({ height, index }: Position): string {
  return `${height}-${index}`;
}
