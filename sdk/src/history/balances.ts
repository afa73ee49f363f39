// Checks an account's entries against its balances, which exposes an omission that two producers share.

import { isDeepStrictEqual } from "node:util";

import { VerificationError } from "../errors.js";
import { computeBalanceChange } from "../format/statement-accounts.js";
import type { CallScope, Session } from "../session/session.js";
import { hedgeDelayMs } from "../transport/producer-pool.js";
import type { Producer } from "../transport/producer.js";
import { type OutcomeEntry, statementSummary, type StatementSummary } from "../transport/responses.js";
import type { FinalAccount } from "../verification/proofs.js";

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

  /** Returns the entry's change. */
  addEntry(entry: OutcomeEntry): bigint {
    if (entry.opened_account === this.accountId && this.minorUnits !== 0n) throw this.#createError(entry.height, "0");
    const change = computeBalanceChange(entry, this.accountId);
    this.minorUnits += change;
    if (this.minorUnits < 0n) throw this.#createError(entry.height, "0 or more");
    if (this.entryCount !== undefined && (this.entryCount > 0n || entry.operation.kind === "enable_entry_count"))
      this.entryCount++;
    return change;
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

/**
 * Returns the heights and balances of a range, up to the height of the verified `account` at most. Producers prove no
 * earlier balance, so two must agree unless only one is available. Returns undefined if they disagree.
 */
export async function fetchSummary(
  session: Session,
  scope: CallScope,
  account: FinalAccount,
  range: Record<string, string | number | undefined>,
): Promise<StatementSummary | undefined> {
  const request = {
    path: `/v1/accounts/${account.accountId}/statement`,
    query: { ...range, limit: 1 },
    response: statementSummary,
  };
  const queryProducer = async (producer: Producer) => limitSummary(await producer.sendRequest(request), account);
  const options = { answerCount: 2, hedgeDelayMs, isEqual: isDeepStrictEqual } as const;
  const [first, ...others] = await session.pool.collectAnswers(scope, queryProducer, options);
  return others.every((other) => isDeepStrictEqual(other, first)) ? first : undefined;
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
