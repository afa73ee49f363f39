import { ignoreErrorCodes, LedgerError, LostBlockError } from "../errors.js";
import { type FieldTypes, validateFields } from "../format/fields.js";
import { type AccountName, createArgumentError, parseAccountName } from "../format/text.js";
import type { Session } from "../session/session.js";
import type { StatementSummary } from "../transport/responses.js";
import { FinalBlock } from "../verification/chain-head.js";
import type { FinalAccount } from "../verification/proofs.js";
import { countEntry, fetchSummary, RunningBalance } from "./balances.js";
import type { Position } from "./cursor.js";
import type { ProvenEntry } from "./outcome-page.js";
import { type Completeness, PageReader } from "./page-reader.js";
import { UsedKeyCheck } from "./used-keys.js";

/** Each end is a height or a time. Heights and `fromTime` are inclusive. */
export interface StatementRange {
  fromHeight?: number;
  toHeight?: number;
  fromTime?: Date | string;
  /** Exclusive, so a date ends the range before that day. */
  beforeTime?: Date | string;
  /** Inclusive: the range ends with this day, such as "2027-01-31", in UTC. */
  throughDate?: string;
  /** @deprecated The same as `beforeTime`. */
  toTime?: Date | string;
  /**
   * Two verified states of the account, in place of the other ends. The statement begins after the first, and both its
   * balances are proven. If the first has an `entryCount`, no producer can omit an entry unnoticed.
   */
  between?: readonly [FinalAccount, FinalAccount];
  /** The most entries in a page, from 1 to 10,000. The default is 1,000. */
  pageSize?: number;
  /** With false, entries are one producer's claims and have no `receipt`. They must still add up to the balances. */
  verify?: boolean;
}

/** Amounts are in minor units. */
export interface StatementPage extends StatementSummary {
  account_id: number;
  currency: string;
  entries: { entry: ProvenEntry; change: string; balance: string }[];
  /** Absent on the last page. */
  next_cursor?: string;
  /** Of the entries up to this page. On the last page, it also applies to both balances. */
  completeness: Completeness;
}

const rangeFields: FieldTypes<StatementRange> = {
  fromHeight: ["number"],
  toHeight: ["number"],
  fromTime: ["object", "string"],
  beforeTime: ["object", "string"],
  throughDate: ["string"],
  toTime: ["object", "string"],
  between: ["object"],
  pageSize: ["number"],
  verify: ["boolean"],
};
const pageSizeMax = 10_000;
/** The most entries before its range, and after it, that a statement reads to reach a proven entry count. */
const outerEntryCountMax = 100_000;

export async function* readStatement(
  session: Session,
  accountName: AccountName,
  range: StatementRange,
): AsyncGenerator<StatementPage> {
  validateFields("option_invalid", "range", range, rangeFields);
  const accountId = parseAccountName(accountName);
  const { pageSize = 1000, verify = true } = range;
  if (!Number.isInteger(pageSize) || pageSize < 1 || pageSize > pageSizeMax) {
    throw createArgumentError("option_invalid", "pageSize", pageSize, `an integer from 1 to ${pageSizeMax}`);
  }
  const reader = new PageReader(session, { account: accountId, verify, pageSize });
  const { fields, closing } =
    range.between === undefined
      ? await fetchStatementFields(session, reader, accountId, range)
      : deriveStatementFields(accountId, range.between, range);
  if (range.between !== undefined) await confirmStates(session, reader, range.between);
  const endsAtProof = fields.to_height === closing.height;
  // Without a second producer, only the entry count of the proof shows that an earlier range and its balances are right.
  const readsToProof =
    verify && session.pool.producerCount === 1 && closing.entryCount > 0n && closing.entryCount <= outerEntryCountMax;
  let entryCount = fields.from_height <= 1 ? 0n : range.between?.[0].entryCount;
  if (readsToProof)
    entryCount ??= await ignoreErrorCodes(
      fetchEntryCount(reader, fields.from_height - 1),
      "pruned",
      "before_checkpoint",
    );
  const balance = new RunningBalance(accountId, fields.from_height, BigInt(fields.opening_balance), entryCount);
  const isCounted = verify && balance.isCounting && (endsAtProof || readsToProof);
  const usedKeys = verify && fields.from_height <= 1 && endsAtProof ? new UsedKeyCheck(accountId) : undefined;
  let completeness: Completeness = verify && session.pool.producerCount > 1 ? "confirmed" : "unconfirmed";
  // A page waits for its successor, so that the last one follows the check of the closing balance.
  let entries: StatementPage["entries"] = [];
  for await (const { start, ...page } of readPages(reader, fields.from_height, fields.to_height, isCounted)) {
    if (page.completeness === "unconfirmed") completeness = "unconfirmed";
    if (page.entries.length === 0) continue;
    if (entries.length > 0)
      yield { ...fields, entries, completeness, next_cursor: `${start.height}-${start.index}-${fields.to_height}` };
    for (const entry of page.entries) usedKeys?.addEntry(entry);
    entries = page.entries.map((entry) => ({
      entry,
      change: String(balance.addEntry(entry)),
      balance: String(balance.minorUnits),
    }));
  }
  balance.checkClosingBalance(fields.to_height, BigInt(fields.closing_balance));
  if (isCounted) {
    for await (const page of readPages(reader, Math.max(fields.from_height, fields.to_height + 1), closing.height))
      for (const entry of page.entries) balance.addEntry(entry);
    balance.checkClosingBalance(closing.height, closing.balanceMinorUnits);
  }
  if (isCounted || endsAtProof) balance.checkEntryCount(closing);
  usedKeys?.checkAccount(closing);
  yield { ...fields, entries, completeness: isCounted ? "proven" : completeness };
}

async function* readPages(reader: PageReader, firstHeight: number, lastHeight: number, isCounted = false) {
  for (let start: Position = { height: Math.max(firstHeight, 1), index: 0 }; start.height <= lastHeight;) {
    const page = await reader.readPage(start, lastHeight, isCounted);
    yield { ...page, start };
    start = page.end;
  }
}

/** Returns the entry count after `lastHeight`, or undefined above `outerEntryCountMax` entries. An omission only lowers it. */
async function fetchEntryCount(reader: PageReader, lastHeight: number): Promise<bigint | undefined> {
  let [entryCount, readCount] = [0n, 0];
  for await (const { entries } of readPages(reader, 1, lastHeight)) {
    entryCount = entries.reduce(countEntry, entryCount);
    if ((readCount += entries.length) > outerEntryCountMax) return undefined;
  }
  return entryCount;
}

function deriveStatementFields(
  accountId: number,
  [opening, closing]: readonly [FinalAccount, FinalAccount],
  range: StatementRange,
) {
  const hasOtherEnd = Object.entries(range).some(
    ([name, value]) => value !== undefined && !["between", "pageSize", "verify"].includes(name),
  );
  if (
    hasOtherEnd ||
    opening.accountId !== accountId ||
    closing.accountId !== accountId ||
    opening.height > closing.height
  ) {
    throw new LedgerError(
      "option_invalid",
      `between must be the only bound, with two states of account ${accountId} by ascending height`,
    );
  }
  const fields = {
    account_id: accountId,
    currency: closing.currency,
    from_height: opening.height + 1,
    to_height: closing.height,
    closed: true,
    opening_balance: String(opening.balanceMinorUnits),
    closing_balance: String(closing.balanceMinorUnits),
  };
  return { fields, closing };
}

/** A restore of the cluster can have lost the block of a state that was verified earlier. */
async function confirmStates({ tracker }: Session, reader: PageReader, states: readonly FinalAccount[]): Promise<void> {
  const head = await tracker.fetchHead(reader.createScope());
  for (const { height, proof } of states) {
    const hash = height <= head.block.height ? await tracker.fetchHash(reader.createScope(), height) : undefined;
    if (hash !== new FinalBlock(proof.finality).hash) {
      throw new LostBlockError(
        "receipt_lost",
        `the chain no longer has block ${height} of a state in between`,
        undefined,
      );
    }
  }
}

async function fetchStatementFields(session: Session, reader: PageReader, accountId: number, range: StatementRange) {
  const formatTime = (time?: Date | string) => (time instanceof Date ? time.toISOString() : time);
  const query = {
    from_height: range.fromHeight,
    to_height: range.toHeight,
    from_time: formatTime(range.fromTime),
    before_time: formatTime(range.beforeTime),
    through_date: range.throughDate,
    // eslint-disable-next-line @typescript-eslint/no-deprecated -- The option is implemented here.
    to_time: formatTime(range.toTime),
  };
  const fetchAccount = () => session.fetchAccount(reader.createScope(), accountId, performance.now());
  const fetchFields = async (closing: FinalAccount) => {
    const summary = await fetchSummary(session, reader.createScope(), closing, query);
    return { fields: { account_id: accountId, currency: closing.currency, ...summary }, closing };
  };
  // Honest producers disagree if a period closes between their answers.
  const result = await ignoreErrorCodes(fetchFields(await fetchAccount()), "answer_unconfirmed");
  return result ?? fetchFields(await fetchAccount());
}
