import { LostBlockError } from "../errors.js";
import { createArgumentError } from "../format/text.js";
import type { ChainTracker } from "../session/chain-tracker.js";
import type { QueryScope } from "../transport/query-run.js";
import { isHistoryUnavailable } from "../transport/retry.js";
import { findLowestLock } from "../verification/chain-head.js";

export interface Position {
  height: number;
  index: number;
}

/** A position in the ledger, with what a stream knew about the outcomes before it. */
export interface Cursor extends Position {
  /** Of the last block that begins before the position. */
  hashPrefix?: string;
  /** The number of the generation in which the cursor was made. */
  generation: string;
  /** The lowest lock of the generations up to that one. It bounds the common blocks if a restore loses them. */
  lowestLockHeight?: number;
  /** The balance and the entry count at the position, which let a resumed stream detect an omitted entry. */
  account?: { id: number; balance: bigint; entryCount?: bigint };
}

/** Without the account, this is the `resume_cursor` of the HTTP API. */
const cursorPattern =
  /^(\d{1,15})-(\d{1,10})(?:-([0-9a-f]{16}))?(?:-g(\d{1,20}))?(?:-l(\d{1,15}))?(?:-a(\d{1,10})-b(\d{1,20})(?:-e(\d{1,20}))?)?$/;

export function parseCursor(text: string): Cursor {
  const [, height, index, hashPrefix, generation = "0", lock, accountId, balance, count] =
    cursorPattern.exec(text) ?? [];
  if (index === undefined) throw createArgumentError("cursor_invalid", "cursor", text, "the cursor of an outcome");
  const entryCount = count === undefined ? undefined : BigInt(count);
  const account = balance === undefined ? undefined : { id: Number(accountId), balance: BigInt(balance), entryCount };
  return {
    height: Number(height),
    index: Number(index),
    hashPrefix,
    generation,
    lowestLockHeight: Number(lock ?? 0),
    account,
  };
}

export function formatCursor({ height, index, hashPrefix, generation, lowestLockHeight, account }: Cursor): string {
  const parts = [
    height,
    index,
    hashPrefix,
    generation === "0" ? undefined : `g${generation}`,
    lowestLockHeight ? `l${lowestLockHeight}` : undefined,
    account && `a${account.id}-b${account.balance}`,
    account?.entryCount === undefined ? undefined : `e${account.entryCount}`,
  ];
  return parts.filter((part) => part !== undefined).join("-");
}

export function comparePositions(left: Position, right: Position): number {
  return left.height - right.height || left.index - right.index;
}

export function getNextPosition({ height, index }: Position): Position {
  return { height, index: index + 1 };
}

/** A restore of the cluster can replace the block of `cursor`, and put new outcomes below its position. */
export async function confirmCursor(tracker: ChainTracker, scope: QueryScope, cursor: Cursor): Promise<void> {
  const { block: headBlock, generations } = tracker.getHead();
  const { hashPrefix, generation, lowestLockHeight = 0 } = cursor;
  const height = cursor.index === 0 ? cursor.height - 1 : cursor.height;
  if (height <= 0) return;
  const isGenerationLost = generation !== "0" && !generations.some(({ number }) => number === generation);
  const lockHeight = isGenerationLost
    ? Math.min(lowestLockHeight, findLowestLock(generations) ?? 0)
    : findLowestLock(generations.filter(({ number }) => BigInt(number) > BigInt(generation)));
  const isLocked = height <= (lockHeight ?? Infinity);
  let isConfirmed = isLocked;
  if (hashPrefix !== undefined && (isLocked || height <= headBlock.height)) {
    try {
      isConfirmed = (await tracker.fetchHash(scope, height))?.startsWith(hashPrefix) === true;
    } catch (error) {
      if (!isHistoryUnavailable(error)) throw error;
    }
  }
  if (isConfirmed) return;
  const lastCommonHeight = isLocked ? undefined : lockHeight;
  const advice =
    lastCommonHeight === undefined
      ? "an earlier cursor"
      : `a cursor at or below the last common height ${lastCommonHeight}`;
  throw new LostBlockError(
    "cursor_invalid",
    `the chain does not confirm block ${height} of the cursor, as after a restore of the cluster. The outcomes of lost ` +
      `blocks are void. Resume from ${advice}, or with fromHeight`,
    lastCommonHeight,
  );
}
