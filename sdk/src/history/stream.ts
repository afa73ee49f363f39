import { setTimeout as sleep } from "node:timers/promises";

import { ignoreErrorCodes, LedgerError } from "../errors.js";
import { type FieldTypes, parsedSeparately, validateFields } from "../format/fields.js";
import { type AccountName, createArgumentError, parseAccountName } from "../format/text.js";
import { anyTimeMs } from "../session/chain-tracker.js";
import type { Session } from "../session/session.js";
import { findLowestLock, getGenerationNumber } from "../verification/chain-head.js";
import type { FinalAccount } from "../verification/proofs.js";
import { fetchSummary, isEmptyBefore, RunningBalance } from "./balances.js";
import {
  comparePositions,
  confirmCursor,
  type Cursor,
  formatCursor,
  getNextPosition,
  parseCursor,
  type Position,
} from "./cursor.js";
import type { ProvenEntry } from "./outcome-page.js";
import { OutcomeWatch } from "./outcome-watch.js";
import { type Completeness, PageReader } from "./page-reader.js";
import { UsedKeyCheck } from "./used-keys.js";

export interface StreamOptions {
  /** The `cursor` of the last processed outcome. The default is the start of the chain. */
  cursor?: string;
  /** Starts a new stream at this block, instead of `cursor`. */
  fromHeight?: number;
  /** Only the outcomes on this account's statement. */
  account?: AccountName;
  /** With false, the stream ends at the finalized height instead of waiting for more. */
  follow?: boolean;
  /** With false, outcomes are one producer's claims and have no `receipt`. That saves a pairing for each block. */
  verify?: boolean;
  /** Ends the stream, at the latest when the current request does. */
  signal?: AbortSignal;
}

export interface StreamedOutcome extends ProvenEntry {
  /** Resumes the stream after this outcome, at any producer. It names the block, and has the balance of `account`. */
  cursor: string;
  /** Whether an outcome can be missing between the previous one and this. */
  completeness: Completeness;
}

const streamFields: FieldTypes<StreamOptions> = {
  cursor: ["string"],
  fromHeight: ["number"],
  account: parsedSeparately,
  follow: ["boolean"],
  verify: ["boolean"],
  signal: ["object"],
};

const emptyRoundIntervalMs = 500;

export async function* streamOutcomes(session: Session, options: StreamOptions): AsyncGenerator<StreamedOutcome> {
  validateFields("option_invalid", "options", options, streamFields);
  const stream = new OutcomeStream(session, options);
  try {
    yield* stream.readOutcomes(options.follow ?? true);
  } catch (error) {
    if (options.signal?.aborted !== true) throw error;
  } finally {
    stream.watch.close();
  }
}

/** Reads in rounds. Each ends at a verified recent block, and for an account at the proof of its balance. */
class OutcomeStream {
  readonly watch: OutcomeWatch;
  readonly #accountId: number | undefined;
  readonly #cursor: Cursor | undefined;
  readonly #reader: PageReader;
  readonly #isVerified: boolean;
  /** Set if the stream has every entry of its account, with receipts. */
  readonly #usedKeys: UsedKeyCheck | undefined;
  #position: Position;
  /** The account's balance at `#position`, if it is known. */
  #balance: bigint | undefined;
  /** Likewise its entry count. */
  #entryCount: bigint | undefined;

  constructor(
    private readonly session: Session,
    { cursor, fromHeight, account, verify = true, signal }: StreamOptions,
  ) {
    this.#isVerified = verify;
    if (cursor !== undefined && fromHeight !== undefined)
      throw new LedgerError("option_invalid", "options has both cursor and fromHeight");
    if (fromHeight !== undefined && !(Number.isSafeInteger(fromHeight) && fromHeight >= 0)) {
      throw createArgumentError("option_invalid", "fromHeight", fromHeight, "an integer of at least 0");
    }
    this.#accountId = account === undefined ? undefined : parseAccountName(account);
    this.#cursor = cursor === undefined ? undefined : parseCursor(cursor);
    const start = this.#cursor ?? { height: fromHeight ?? 1, index: 0 };
    this.#position = start.height === 0 ? { height: 1, index: 0 } : start;
    if (this.#cursor?.account?.id === this.#accountId) {
      this.#balance = this.#cursor?.account?.balance;
      this.#entryCount = this.#cursor?.account?.entryCount;
    }
    if (verify && this.#accountId !== undefined && comparePositions(this.#position, { height: 1, index: 0 }) === 0)
      this.#usedKeys = new UsedKeyCheck(this.#accountId);
    this.watch = new OutcomeWatch(session, this.#accountId, signal);
    this.#reader = new PageReader(session, {
      account: this.#accountId,
      verify,
      pageSize: verify ? 1000 : 10_000,
      signal,
    });
  }

  async *readOutcomes(follow: boolean): AsyncGenerator<StreamedOutcome> {
    const { tracker } = this.session;
    await tracker.fetchHead(this.#reader.createScope());
    if (this.#cursor !== undefined) await confirmCursor(tracker, this.#reader.createScope(), this.#cursor);
    let waitStartTimeMs = -Infinity;
    for (;;) {
      let hasOutcomes = false;
      for await (const outcomes of this.#readRound()) {
        hasOutcomes ||= outcomes.length > 0;
        yield* outcomes;
      }
      if (!follow) return;
      // A producer can end each wait at once.
      const delayMs = waitStartTimeMs + emptyRoundIntervalMs - performance.now();
      if (!hasOutcomes && delayMs > 0) await sleep(delayMs);
      waitStartTimeMs = this.#reader.createScope().startTimeMs;
      await this.watch.waitForOutcome(this.#position);
      await tracker.fetchHead(this.#reader.createScope());
    }
  }

  async *#readRound(): AsyncGenerator<StreamedOutcome[]> {
    const account = await this.#fetchAccount();
    const lastHeight = account?.height ?? this.session.tracker.getHead().block.height;
    const start = this.#position;
    if (start.height <= lastHeight && account !== undefined && this.#balance === undefined) {
      this.#balance = await this.#fetchOpeningBalance(account);
      // That balance precedes the block, so its earlier entries are read again, but not yielded.
      this.#position = { height: start.height, index: 0 };
      this.#entryCount = start.height === 1 ? 0n : undefined;
    }
    const balance =
      this.#balance === undefined
        ? undefined
        : new RunningBalance(this.#accountId as number, start.height, this.#balance, this.#entryCount);
    while (this.#position.height <= lastHeight) {
      const isCounted = this.#isVerified && account !== undefined && balance?.isCounting === true;
      const { entries, end, hashPrefixes, ...page } = await this.#reader.readPage(
        this.#position,
        lastHeight,
        isCounted,
      );
      const completeness = isCounted && end.height > lastHeight ? "proven" : page.completeness;
      // The cursors of a round's last page can count back from its proof.
      if (end.height > lastHeight && account !== undefined) balance?.deriveEntryCount(account, entries.length);
      const generation = getGenerationNumber(this.session.tracker.getHead());
      const lowestLockHeight = findLowestLock(this.session.tracker.getHead().generations);
      const outcomes = entries.map((entry) => {
        balance?.addEntry(entry);
        this.#usedKeys?.addEntry(entry);
        const cursor = {
          ...getNextPosition(entry),
          hashPrefix: hashPrefixes.get(entry.height),
          generation,
          lowestLockHeight,
        };
        const accountFields = balance && {
          id: this.#accountId as number,
          balance: balance.minorUnits,
          entryCount: balance.entryCount,
        };
        return { ...entry, cursor: formatCursor({ ...cursor, account: accountFields }), completeness };
      });
      if (end.height > lastHeight && account !== undefined) {
        balance?.checkClosingBalance(lastHeight, account.balanceMinorUnits);
        balance?.checkEntryCount(account);
        this.#usedKeys?.checkAccount(account);
      }
      this.#position = end;
      yield outcomes.filter((outcome) => comparePositions(outcome, start) >= 0);
    }
    const isAtProof = comparePositions(this.#position, { height: lastHeight + 1, index: 0 }) === 0;
    this.#balance = isAtProof && account !== undefined ? account.balanceMinorUnits : balance?.minorUnits;
    this.#entryCount = isAtProof && account !== undefined ? account.entryCount : balance?.entryCount;
  }

  /** Returns undefined without an account, or if it has no proof for this token yet. */
  async #fetchAccount(): Promise<FinalAccount | undefined> {
    if (this.#accountId === undefined) return undefined;
    const scope = this.#reader.createScope();
    // Nothing else checks the entries of one URL, so only a registry proof excuses it from the account's.
    const needsProof = this.#isVerified && this.session.pool.producerCount === 1;
    if (needsProof && this.#balance === undefined) {
      const existenceQuery = this.session.tracker.checkAccountExists(scope, this.#accountId).then(() => true);
      if ((await ignoreErrorCodes(existenceQuery, "unknown_account")) === undefined) return undefined;
    }
    // The round has just fetched the head.
    const query = this.session.fetchAccount(scope, this.#accountId, anyTimeMs);
    // With a known balance, the account exists and was readable, so such a refusal would only disable the checks.
    return this.#balance === undefined && !needsProof ? ignoreErrorCodes(query, "unknown_account", "forbidden") : query;
  }

  /** Without an agreed balance, the first round relies on the two producers' entries alone. */
  async #fetchOpeningBalance(account: FinalAccount): Promise<bigint | undefined> {
    const { height } = this.#position;
    if (isEmptyBefore(this.session, account, height)) return 0n;
    const query = fetchSummary(this.session, this.#reader.createScope(), account, {
      from_height: height,
      to_height: height,
    });
    const summary = await ignoreErrorCodes(query, "pruned", "answer_unconfirmed");
    return summary && BigInt(summary.opening_balance);
  }
}
