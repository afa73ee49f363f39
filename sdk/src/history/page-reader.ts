import { ignoreErrorCodes } from "../errors.js";
import type { Header } from "../format/chain.js";
import type { CallScope, Session } from "../session/session.js";
import { PageLimit } from "../transport/page-limit.js";
import type { Producer } from "../transport/producer.js";
import { comparePositions, getNextPosition, type Position } from "./cursor.js";
import { createPageError, type OutcomePage, queryOutcomePage } from "./outcome-page.js";
import { hasUnprovenTime, replaceUnconfirmedTimes } from "./times.js";

export interface ReaderOptions {
  account: number | undefined;
  verify: boolean;
  pageSize: number;
  signal?: AbortSignal;
}

/**
 * What shows that no entry is omitted. `proven`: the headers, or the account's entry count. `confirmed`: two producers.
 * `unconfirmed`: at most the sum of the balances, because the client has one URL or `verify` is false, or because the
 * check of the entry count follows a later page.
 */
export type Completeness = "proven" | "confirmed" | "unconfirmed";

export interface Page extends Omit<OutcomePage, "producer"> {
  completeness: Completeness;
}

/** A producer proves at least this many headers with one certificate. */
const headerCountMax = 1024;

/**
 * Reads consecutive pages of outcomes. With `verify`, the headers prove that a page of the whole ledger is complete. Nothing
 * proves that for one account, so its page has the proven entries of two producers.
 */
export class PageReader {
  readonly #pageLimit: PageLimit;
  /** Consecutive and verified. */
  #headers: Header[] = [];

  constructor(
    private readonly session: Session,
    private readonly options: ReaderOptions,
  ) {
    this.#pageLimit = new PageLimit(options.pageSize, session.pool.attemptTimeoutMs);
  }

  /** Each query of a stream has its own timeout. */
  createScope(): CallScope {
    this.options.signal?.throwIfAborted();
    return this.session.createScope(undefined, this.options.signal);
  }

  /**
   * Returns the entries from `start` to before `end`, which is above `start` and at most the block after `lastHeight`. With
   * `isCounted`, the caller checks them against a proven entry count, so it does not depend on a second producer.
   */
  async readPage(start: Position, lastHeight: number, isCounted = false): Promise<Page> {
    if (!this.options.verify)
      return { ...(await this.#fetchPage(start, lastHeight, (page) => page)), completeness: "unconfirmed" };
    if (this.options.account !== undefined) return this.#readAccountPage(start, lastHeight, isCounted);
    return { ...(await this.#readLedgerPage(start, lastHeight)), completeness: "proven" };
  }

  #fetchPage(start: Position, lastHeight: number, check: (page: OutcomePage) => OutcomePage): Promise<OutcomePage> {
    const scope = this.createScope();
    return this.session.pool.runQuery(scope, async (producer) =>
      check(await this.#queryPage(scope, producer, start, lastHeight, this.options.verify)),
    );
  }

  #queryPage(scope: CallScope, producer: Producer, start: Position, lastHeight: number, hasReceipts: boolean) {
    const { account } = this.options;
    return this.#pageLimit.fetchPage((limit) =>
      queryOutcomePage(this.session, scope, producer, { account, start, lastHeight, limit, hasReceipts }),
    );
  }

  async #readAccountPage(start: Position, lastHeight: number, isCounted: boolean): Promise<Page> {
    const { pool } = this.session;
    const first = await this.#fetchPage(start, lastHeight, (page) => page);
    const formatPosition = ({ height, index }: Position) => `${height}-${index}`;
    const positions = new Set(first.entries.map(formatPosition));
    const listOmitted = ({ entries }: OutcomePage) =>
      entries.filter((entry) => comparePositions(entry, first.end) < 0 && !positions.has(formatPosition(entry)));
    const scope = this.createScope();
    const secondQuery = pool.runSecondQuery(scope, first.producer, async (other) => {
      const page = await this.#queryPage(scope, other, start, lastHeight, false);
      return listOmitted(page).length === 0 ? page : this.#queryPage(scope, other, start, lastHeight, true);
    });
    const second = await (isCounted ? ignoreErrorCodes(secondQuery, "answer_unconfirmed") : secondQuery);
    replaceUnconfirmedTimes(first.entries, second?.entries);
    if (second === undefined) return { ...first, completeness: "unconfirmed" };
    const omitted = listOmitted(second);
    replaceUnconfirmedTimes(omitted);
    const end = comparePositions(second.end, first.end) < 0 ? second.end : first.end;
    if (omitted.length > 0) pool.reportFailure(first.producer);
    else if (end !== first.end) pool.reportFailure(second.producer);
    return {
      entries: [...first.entries, ...omitted]
        .filter((entry) => comparePositions(entry, end) < 0)
        .sort(comparePositions),
      end,
      hashPrefixes: new Map([...second.hashPrefixes, ...first.hashPrefixes]),
      completeness: "confirmed",
    };
  }

  async #readLedgerPage(start: Position, lastHeight: number): Promise<Omit<Page, "completeness">> {
    if (this.#findHeader(start.height) === undefined)
      this.#headers = await this.#fetchHeaders(start.height, lastHeight);
    const pageStart = this.#skipFinishedBlocks(start);
    if (this.#findHeader(pageStart.height) === undefined)
      return { entries: [], end: pageStart, hashPrefixes: new Map() };
    const pageLastHeight = Number(this.#headers.at(-1)?.height);
    const page = await this.#fetchPage(pageStart, pageLastHeight, (claim) => ({
      ...claim,
      end: this.#countEntries(claim, pageStart),
    }));
    const unproven = page.entries.filter(hasUnprovenTime);
    if (unproven[0] !== undefined) {
      const [scope, unprovenStart] = [this.createScope(), unproven[0]];
      const querySecond = (other: Producer) => this.#queryPage(scope, other, unprovenStart, pageLastHeight, false);
      const secondQuery = this.session.pool.runSecondQuery(scope, page.producer, querySecond);
      replaceUnconfirmedTimes(unproven, (await ignoreErrorCodes(secondQuery, "answer_unconfirmed"))?.entries);
    }
    return page;
  }

  /** Returns the position after the entries. Throws unless they are the next outcomes by the headers' counts. */
  #countEntries({ producer, entries }: OutcomePage, start: Position): Position {
    let position = start;
    for (const entry of entries) {
      if (comparePositions(entry, position) !== 0) break;
      position = this.#skipFinishedBlocks(getNextPosition(entry));
    }
    const last = entries.at(-1);
    if (last !== undefined && comparePositions(last, position) < 0) return position;
    throw createPageError(producer, `a page without outcome ${position.index} of block ${position.height}`);
  }

  /** Returns the first position from `start` on that has an outcome, or the block after the known headers. */
  #skipFinishedBlocks(start: Position): Position {
    let position = start;
    while (position.index >= (this.#findHeader(position.height)?.outcome_count ?? Infinity)) {
      position = { height: position.height + 1, index: 0 };
    }
    return position;
  }

  #findHeader(height: number): Header | undefined {
    return this.#headers[height - Number(this.#headers[0]?.height)];
  }

  #fetchHeaders(firstHeight: number, heightMax: number): Promise<Header[]> {
    const { pool, tracker } = this.session;
    const scope = this.createScope();
    const lastHeight = Math.min(heightMax, firstHeight + headerCountMax - 1);
    return pool.runQuery(scope, async (producer) => {
      const finality = await tracker.awaitResponse(tracker.fetchHeaders(producer, firstHeight, lastHeight));
      return tracker.acceptHeaders(producer, finality, lastHeight - firstHeight + 1);
    });
  }
}
