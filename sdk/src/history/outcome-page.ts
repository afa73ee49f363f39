// Queries one producer for a page of outcomes, and checks their order and their receipts.

import { isDeepStrictEqual } from "node:util";

import { ByzantineError, hasErrorCode, LedgerError, VerificationError } from "../errors.js";
import { listPostings } from "../format/operation.js";
import type { OutcomeRecord, Receipt } from "../format/receipt.js";
import { listStatementAccounts } from "../format/statement-accounts.js";
import { hashPrefixLength } from "../session/chain-tracker.js";
import { VerifiedResponse } from "../session/receipts.js";
import type { Session } from "../session/session.js";
import type { Producer } from "../transport/producer.js";
import type { QueryScope } from "../transport/query-run.js";
import { type OutcomeEntry, outcomePage } from "../transport/responses.js";
import { FinalBlock, getGenerationNumber } from "../verification/chain-head.js";
import type { FinalOutcome } from "../verification/proofs.js";
import { comparePositions, formatCursor, getNextPosition, parseCursor, type Position } from "./cursor.js";

export interface ProvenEntry extends OutcomeEntry {
  /** Absent with `verify: false`. */
  receipt?: Receipt;
}

export interface PageQuery {
  account: number | undefined;
  start: Position;
  /** Inclusive, and final. */
  lastHeight: number;
  limit: number;
  hasReceipts: boolean;
}

/** One producer's claim that `entries` are all from the start of the query to before `end`. */
export interface OutcomePage {
  producer: Producer;
  entries: ProvenEntry[];
  end: Position;
  /** By the heights of the entries. */
  hashPrefixes: Map<number, string>;
}

/** Returns the parameters that select a stream from `start` on. */
export function createStreamQuery(session: Session, account: number | undefined, { height, index }: Position) {
  return {
    account,
    cursor: formatCursor({ height, index, generation: getGenerationNumber(session.tracker.getHead()) }),
  };
}

export async function queryOutcomePage(
  session: Session,
  scope: QueryScope,
  producer: Producer,
  query: PageQuery,
): Promise<OutcomePage> {
  const { account, start, lastHeight, limit, hasReceipts } = query;
  const request = {
    path: "/v1/outcomes",
    query: {
      ...createStreamQuery(session, account, start),
      known_block: session.tracker.formatKnownBlock(),
      to_height: lastHeight,
      limit,
      receipts: String(hasReceipts),
    },
    response: outcomePage,
  };
  const response = await session.tracker.awaitResponse(producer.sendRequest(request)).catch(async (error: unknown) => {
    if (!hasErrorCode(error, "parameter_invalid", "chain_mismatch")) throw error;
    // Only a fresh head shows whether the position is lost. If it is not, the next request has that head's generation.
    await session.tracker.fetchHead(scope);
    throw new LedgerError("response_invalid", error.message);
  });
  const entries: ProvenEntry[] = response.outcomes;
  const page = { producer, entries, end: findPageEnd(producer, query, entries, parseCursor(response.next_cursor)) };
  if (!hasReceipts) {
    return { ...page, hashPrefixes: new Map(response.blocks.map(({ height, hash_prefix }) => [height, hash_prefix])) };
  }
  const { receipts: json = { results: [], proofs: [] } } = response;
  const receipts = await VerifiedResponse.verifyProofs(session.chain, producer, json, entries.length);
  const hashPrefixes = new Map<number, string>();
  const outcomes: FinalOutcome[] = [];
  for (const [index, entry] of entries.entries()) {
    const outcome = receipts.extractOutcome(receipts.rows[index]);
    if (!matchesOutcome(entry, outcome) || (account !== undefined && !listStatementAccounts(entry).includes(account))) {
      throw createPageError(producer, `no matching receipt for outcome ${entry.index} of block ${entry.height}`);
    }
    outcomes.push(outcome);
    entry.receipt = outcome.receipt;
    if (hashPrefixes.has(entry.height)) continue;
    hashPrefixes.set(entry.height, new FinalBlock(outcome.receipt.proof.finality).hash.slice(0, hashPrefixLength));
  }
  await session.tracker.acceptReceipts(producer, outcomes);
  return { ...page, hashPrefixes };
}

export function createPageError(producer: Producer, content: string): VerificationError {
  return new VerificationError("response_invalid", `${producer.url} returned ${content}`);
}

/** Checks that the entries ascend within the query's range, so that none is repeated, and that the page advances. */
function findPageEnd(
  producer: Producer,
  { start, lastHeight }: PageQuery,
  entries: OutcomeEntry[],
  next: Position,
): Position {
  let end = start;
  for (const entry of entries) {
    if (comparePositions(entry, end) < 0 || entry.height > lastHeight) {
      throw createPageError(producer, `outcome ${entry.index} of block ${entry.height} out of order`);
    }
    end = getNextPosition(entry);
  }
  if (entries.length === 0 && next.height <= lastHeight)
    throw new ByzantineError(
      "response_invalid",
      `${producer.url} returned an empty page below height ${lastHeight + 1}`,
    );
  return next.height > end.height ? { height: Math.min(next.height, lastHeight + 1), index: 0 } : end;
}

function matchesOutcome(
  entry: OutcomeEntry,
  { height, index, openedAccount, transaction, receipt }: FinalOutcome,
): boolean {
  const record = receipt.proof.records[0] as OutcomeRecord;
  return (
    entry.height === height &&
    entry.index === index &&
    entry.outcome === record.outcome &&
    entry.opened_account === openedAccount &&
    entry.transaction_hash === record.transaction_hash &&
    entry.sender === transaction.sender &&
    entry.format === transaction.format &&
    entry.nonce === transaction.nonce &&
    isDeepStrictEqual(entry.payment, transaction.payment) &&
    isDeepStrictEqual(entry.operation, transaction.operation) &&
    hasMatchingPostings(entry)
  );
}

function hasMatchingPostings({ sender, operation, outcome, postings = [] }: OutcomeEntry): boolean {
  const expected = outcome === "applied" ? listPostings(sender, operation) : [];
  return (
    postings.length === expected.length &&
    expected.every(({ debitedAccount, creditedAccount, minorUnits, currency }, index) => {
      const posting = postings[index];
      return (
        posting?.amount === String(minorUnits) &&
        posting.debited_account === debitedAccount &&
        posting.credited_account === creditedAccount &&
        posting.currency === (currency ?? posting.currency)
      );
    })
  );
}
