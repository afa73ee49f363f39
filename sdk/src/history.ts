// Account statements and the stream of final outcomes.

import { VerificationError } from "./errors.js";
import { type FieldTypes, parsedSeparately, validateFields } from "./format/fields.js";
import { encodeOperation } from "./format/ledger.js";
import { type AccountName, createArgumentError, parseAccountName } from "./format/text.js";
import type { Session } from "./session.js";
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
  /** Resumes the stream after this outcome, at any producer. */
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

type Position = Pick<OutcomeEntry, "height" | "index">;

export async function* readStatement(session: Session, account: AccountName, range: StatementRange) {
  validateFields("option_invalid", "range", range, rangeFields);
  const path = `/v1/accounts/${parseAccountName(account)}/statement`;
  const formatTime = (time?: Date | string) => (time instanceof Date ? time.toISOString() : time);
  const query = {
    from_height: range.fromHeight,
    to_height: range.toHeight,
    from_time: formatTime(range.fromTime),
    to_time: formatTime(range.toTime),
    limit: range.pageSize ?? 1000,
  };
  const timeoutMs = session.timeouts.attemptTimeoutMs;
  let cursor: string | undefined;
  do {
    const request = { path, query: { ...query, cursor }, response: statementPage, timeoutMs };
    const page: StatementPage = await session.runQuery((producer) => producer.sendRequest(request));
    yield page;
    cursor = page.next_cursor;
  } while (cursor !== undefined);
}

export async function* streamOutcomes(session: Session, options: StreamOptions): AsyncGenerator<StreamedOutcome> {
  validateFields("option_invalid", "options", options, streamFields);
  const { follow = true, verify = true, signal } = options;
  const account = options.account === undefined ? undefined : parseAccountName(options.account);
  const timeoutMs = session.timeouts.attemptTimeoutMs;
  const query = {
    account,
    receipts: String(verify),
    limit: verify ? 1000 : 10_000,
    timeout_ms: follow ? Math.floor(timeoutMs / 2) : 0,
  };
  let position = parseCursor(options.cursor ?? "1-0");
  while (signal?.aborted !== true) {
    const page = await session.runQuery(async (producer) => {
      const cursor = formatCursor(position);
      const request = { path: "/v1/outcomes", query: { ...query, cursor }, response: outcomePage, timeoutMs };
      const response = await producer.sendRequest(request);
      const nextPosition = parseCursor(response.next_cursor);
      const outcomes = addCursors(producer, response.outcomes, position, nextPosition);
      if (verify) {
        const receipts = await session.verifyOutcomes(
          producer,
          outcomes,
          response.receipts ?? { results: [], proofs: [] },
        );
        addReceipts(producer, outcomes, receipts, account);
      }
      const isCaughtUp = nextPosition.height > response.finalized_height;
      // A producer that has stopped finalizing also returns empty pages.
      if (follow && outcomes.length === 0) session.pool.reportFailure(producer);
      return { outcomes, nextPosition, isCaughtUp };
    });
    yield* page.outcomes;
    if (!follow && page.isCaughtUp) return;
    position = page.nextPosition;
  }
}

/** Checks that the entries ascend from `start` to below `end`, so that none is repeated. */
function addCursors(producer: Producer, entries: OutcomeEntry[], start: Position, end: Position): StreamedOutcome[] {
  let position = start;
  const advanceTo = (next: Position) => {
    if ((next.height - position.height || next.index - position.index) < 0) {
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
  for (const [index, entry] of outcomes.entries()) {
    const status = statuses[index];
    if (status === undefined || !matchesOutcome(entry, status) || !involvesAccount(status, account)) {
      const message = `${producer.url} has no matching receipt for the outcome at ${formatCursor(entry)}`;
      throw new VerificationError("response_invalid", message);
    }
    entry.receipt = status.receipt;
  }
}

function matchesOutcome(entry: OutcomeEntry, outcome: FinalOutcome): boolean {
  return (
    entry.height === outcome.height &&
    entry.index === outcome.index &&
    entry.outcome === outcome.outcome &&
    entry.opened_account === outcome.openedAccount &&
    entry.nonce === outcome.transaction.nonce &&
    entry.transaction_hash === outcome.receipt.proof.records[0]?.transaction_hash &&
    encodeOperation(entry.operation) === encodeOperation(outcome.transaction.operation)
  );
}

function involvesAccount({ transaction, outcome, openedAccount }: FinalOutcome, account?: number): boolean {
  const { sender, operation } = transaction;
  const isCredit = operation.kind === "transfer" && operation.recipient === account && outcome === "applied";
  return account === undefined || sender === account || openedAccount === account || isCredit;
}

function parseCursor(cursor: string): Position {
  const [, height, index] = /^(\d{1,15})-(\d{1,10})$/.exec(cursor) ?? [];
  if (index === undefined) throw createArgumentError("cursor_invalid", "cursor", cursor, "HEIGHT-INDEX");
  return { height: Number(height), index: Number(index) };
}

function formatCursor({ height, index }: Position): string {
  return `${height}-${index}`;
}
