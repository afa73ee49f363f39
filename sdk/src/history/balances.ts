// Checks an account's entries against its balances, which exposes an omission that two producers share.

import { isDeepStrictEqual } from "node:util";

import { LedgerError, VerificationError } from "../errors.js";
import { computeBalanceChange } from "../format/statement-accounts.js";
import type { CallScope, Session } from "../session/session.js";
import { hedgeDelayMs } from "../transport/producer-pool.js";
import type { Producer } from "../transport/producer.js";
import { type OutcomeEntry, statementSummary, type StatementSummary } from "../transport/responses.js";
import type { FinalAccount } from "../verification/proofs.js";

/** Returns an account's entry count after `entry`. It is 0 until the account enables it. */
export function countEntry(entryCount: bigint, { operation, outcome }: OutcomeEntry): bigint {
  return entryCount > 0n || (operation.kind === "enable_entry_count" && outcome === "applied") ? entryCount + 1n : 0n;
}

/** The balance and the entry count of an account after each of its entries. */
export class RunningBalance {
  constructor(
    private readonly accountId: number,
    /** The entries from this height on have been added. */
    private readonly firstHeight: number,
    public minorUnits: bigint,
    /** Undefined if it is not known. 0 until the account enables it. */
    public entryCount: bigint | undefined,
  ) {}

  /** Whether the entry count covers every later entry. */
  get isCounting(): boolean {
    return (this.entryCount ?? 0n) > 0n;
  }

  /** Returns the entry's change. */
  addEntry(entry: OutcomeEntry): bigint {
    if (entry.opened_account === this.accountId && this.minorUnits !== 0n) throw this.#createError(entry.height, "0");
    const change = computeBalanceChange(entry, this.accountId);
    this.minorUnits += change;
    if (this.minorUnits < 0n) throw this.#createError(entry.height, "0 or more");
    if (this.entryCount !== undefined) this.entryCount = countEntry(this.entryCount, entry);
    return change;
  }

  /** Sets an unknown entry count from the verified `account`, which follows the next `remainingCount` entries. */
  deriveEntryCount({ entryCount }: FinalAccount, remainingCount: number): void {
    this.entryCount ??= entryCount > remainingCount ? entryCount - BigInt(remainingCount) : 0n;
  }

  /** `account` is the verified state after the last entry. */
  checkEntryCount({ height, entryCount }: FinalAccount): void {
    if (this.entryCount === undefined || this.entryCount === entryCount) return;
    throw new VerificationError(
      "history_incomplete",
      `the entries of account ${this.accountId} from height ${this.firstHeight} to ${height} lead to an entry count of ` +
        `${this.entryCount}, expected ${entryCount}. A producer has omitted one; read that range again with other urls`,
    );
  }

  checkClosingBalance(lastHeight: number, expected: bigint): void {
    if (this.minorUnits !== expected) throw this.#createError(lastHeight, String(expected));
  }

  #createError(lastHeight: number, expected: string): VerificationError {
    return new VerificationError(
      "history_incomplete",
      `the entries of account ${this.accountId} from height ${this.firstHeight} to ${lastHeight} lead to a balance of ` +
        `${this.minorUnits} minor units, expected ${expected}. A producer has omitted one; read that range again with other urls`,
    );
  }
}

/** Returns true if `height` is that of the first block, and the genesis lacks the account. */
export function isEmptyBefore({ chain }: Session, { accountId }: FinalAccount, height: number): boolean {
  return height <= 1 && accountId >= chain.genesis.account_count;
}

/**
 * Returns the heights and balances of a range, up to the height of the verified `account` at most. Producers prove no
 * earlier balance, so two must agree, unless the pool has only one.
 */
export async function fetchSummary(
  session: Session,
  scope: CallScope,
  account: FinalAccount,
  range: Record<string, string | number | undefined>,
): Promise<StatementSummary> {
  const request = {
    path: `/v1/accounts/${account.accountId}/statement`,
    query: { ...range, limit: 1 },
    response: statementSummary,
  };
  const queryProducer = async (producer: Producer) => {
    const summary = limitSummary(await producer.sendRequest(request), account);
    const hasEndTime = (range.before_time ?? range.through_date ?? range.to_time) !== undefined;
    const toHeight = Math.min(hasEndTime ? summary.to_height : Number(range.to_height ?? Infinity), account.height);
    const fromHeight = range.from_time === undefined ? Number(range.from_height ?? 1) : summary.from_height;
    const expected = `${Math.min(Math.max(fromHeight, 1), toHeight + 1)} to ${toHeight}`;
    const actual = `${summary.from_height} to ${summary.to_height}`;
    if (isEmptyBefore(session, account, summary.from_height) && summary.opening_balance !== "0")
      throw new VerificationError(
        "response_invalid",
        `${producer.url} returned a balance before the account's opening`,
      );
    if (actual === expected) return summary;
    throw new VerificationError("response_invalid", `${producer.url} returned heights ${actual}, expected ${expected}`);
  };
  const findConflict = (left: StatementSummary, right: StatementSummary) =>
    isDeepStrictEqual(left, right)
      ? undefined
      : new LedgerError(
          "answer_unconfirmed",
          `no two producers agree on the heights and balances of the statement of account ${account.accountId}. Add another to urls`,
        );
  const [summary] = await session.pool.collectAnswers(scope, queryProducer, {
    answerCount: 2,
    hedgeDelayMs,
    findConflict,
  });
  return summary as StatementSummary;
}

/** Producers differ in their latest heights, so a range that passes the proof ends there, and is not closed. */
function limitSummary(summary: StatementSummary, { height, balanceMinorUnits }: FinalAccount): StatementSummary {
  const balance = String(balanceMinorUnits);
  const { covering_range: coveringRange } = summary;
  return {
    ...summary,
    ...(summary.from_height > height && { from_height: height + 1, opening_balance: balance }),
    ...(summary.to_height >= height && { to_height: height, closing_balance: balance }),
    ...(summary.to_height > height && { closed: false }),
    ...(coveringRange && {
      covering_range: { ...coveringRange, to_height: Math.min(coveringRange.to_height, height) },
    }),
  };
}
