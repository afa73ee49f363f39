import type { NonceRange } from "../format/account.js";
import type { Session } from "../session.js";
import type { FinalAccount } from "../verification/proofs.js";

/**
 * Higher nonces carry no request: claims use some, and `proofledger payout` those from 2^63. Version 0.2.0 could skip
 * all windows below 2^62, so 2^32 more follow them.
 */
export const nonceLimit = 2n ** 62n + 2n ** 48n;
/** No claim skips, and no wide gap cancellation covers, nonces from here on. That leaves 2^33 windows. */
export const skippedNonceEndMax = 2n ** 62n - 2n ** 48n;
/** A large nonce tree refuses a longer cancellation, unless its length is a power of two that divides its first nonce. */
const narrowRangeSizeMax = 2048n;

/** Omitted nonces count as used. */
function listOwnRanges(account: FinalAccount): NonceRange[] {
  return [...account.usedNonces, ...account.omittedNonces]
    .filter(({ last }) => BigInt(last) < nonceLimit)
    .sort((left, right) => Number(BigInt(left.first) - BigInt(right.first)));
}

export interface UsedRange {
  first: bigint;
  last: bigint;
}

/** Returns exactly the used nonces from `firstNonce` on, ascending. It fetches proofs of those that `account` omits. */
export async function fetchUsedRanges(session: Session, account: FinalAccount, firstNonce: bigint, end = 2n ** 64n) {
  const ranges: UsedRange[] = [];
  for (let [page, first] = [account, firstNonce]; ;) {
    const [omitted] = clipRanges(listUsedRanges(0n, page.omittedNonces), { first, last: end - 1n });
    const last = (omitted?.first ?? end) - 1n;
    ranges.push(...clipRanges(listUsedRanges(page.nextNonce, page.usedNonces), { first, last }));
    if (omitted === undefined) return mergeRanges(ranges);
    first = omitted.first;
    page = await session.fetchAccount(account.accountId, first);
  }
}

export function listUsedRanges(nextNonce: bigint, usedNonces: readonly NonceRange[]): UsedRange[] {
  const ranges = usedNonces.map(({ first, last }) => ({ first: BigInt(first), last: BigInt(last) }));
  return mergeRanges([{ first: 0n, last: nextNonce - 1n }, ...ranges]);
}

export function clipRanges(ranges: readonly UsedRange[], bounds: UsedRange): UsedRange[] {
  return ranges
    .map(({ first, last }) => ({ first: getMaximum(first, bounds.first), last: getMinimum(last, bounds.last) }))
    .filter(({ first, last }) => first <= last);
}

/** Returns the union as ascending, non-empty ranges that neither overlap nor touch. */
export function mergeRanges(ranges: readonly UsedRange[]): UsedRange[] {
  const merged: UsedRange[] = [];
  const sorted = ranges
    .filter(({ first, last }) => first <= last)
    .sort((left, right) => Number(left.first - right.first));
  for (const { first, last } of sorted) {
    const previous = merged.at(-1);
    if (previous !== undefined && first <= previous.last + 1n) previous.last = getMaximum(previous.last, last);
    else merged.push({ first, last });
  }
  return merged;
}

/** Returns the parts of `ranges` outside `excluded`. Each list is ascending and has no overlaps. */
export function subtractRanges(ranges: readonly UsedRange[], excluded: readonly UsedRange[]): UsedRange[] {
  const parts: UsedRange[] = [];
  for (const range of ranges) {
    let { first } = range;
    for (let index = findRangeIndex(excluded, first); first <= range.last; index++) {
      const next = excluded[index] ?? { first: range.last + 1n, last: range.last };
      if (first < next.first) parts.push({ first, last: getMinimum(next.first - 1n, range.last) });
      first = next.last + 1n;
    }
  }
  return parts;
}

/** Returns the one of the ascending `ranges` that contains `nonce`. */
export function findRange(ranges: readonly UsedRange[], nonce: bigint): UsedRange | undefined {
  const range = ranges[findRangeIndex(ranges, nonce)];
  return range !== undefined && range.first <= nonce ? range : undefined;
}

/** Returns the index of the first range that ends at or above `nonce`. */
function findRangeIndex(ranges: readonly UsedRange[], nonce: bigint): number {
  let [low, high] = [0, ranges.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if ((ranges[middle] as UsedRange).last < nonce) low = middle + 1;
    else high = middle;
  }
  return low;
}

/** Returns the first `countMax` nonces of `ranges`. */
export function listNonces(ranges: readonly UsedRange[], countMax: number): bigint[] {
  const nonces: bigint[] = [];
  for (const { first, last } of ranges) {
    for (let nonce = first; nonce <= last; nonce++) if (nonces.push(nonce) === countMax) return nonces;
  }
  return nonces;
}

/** Splits `range` into cancellations that a large nonce tree accepts. */
export function splitWideRange(range: UsedRange): UsedRange[] {
  const parts: UsedRange[] = [];
  for (let { first } = range; first <= range.last;) {
    let size = narrowRangeSizeMax;
    while (first % (2n * size) === 0n && first + 2n * size - 1n <= range.last) size *= 2n;
    const end = first - (first % size) + size;
    parts.push({ first, last: getMinimum(end - 1n, range.last) });
    first = end;
  }
  return parts;
}

export function getMaximum(left: bigint, right: bigint): bigint {
  return left > right ? left : right;
}

export function getMinimum(left: bigint, right: bigint): bigint {
  return left < right ? left : right;
}

function listGaps(account: FinalAccount): NonceRange[] {
  let first = account.nextNonce;
  const gaps = listOwnRanges(account).map((range) => {
    const gap = { first: String(first), last: String(BigInt(range.first) - 1n) };
    first = BigInt(range.last) + 1n;
    return gap;
  });
  return gaps.filter(
    ({ first, last }) => BigInt(last) < skippedNonceEndMax || BigInt(last) - BigInt(first) < narrowRangeSizeMax,
  );
}

/** Returns the unused ranges between used ones that are the same in both states. */
export function listUnchangedGaps(earlier: FinalAccount, later: FinalAccount): NonceRange[] {
  const earlierGaps = new Map(listGaps(earlier).map(({ first, last }) => [first, last]));
  return listGaps(later).filter(({ first, last }) => earlierGaps.get(first) === last);
}
