import type { Account, NonceRange } from "../format/ledger.js";
import type { Session } from "../session.js";
import type { FinalAccount } from "../verification/proofs.js";

/** Higher nonces carry no request: claims use some, and `proofledger payout` those from 2^63. */
export const nonceLimit = 2n ** 62n;
/** A large nonce tree refuses a longer cancellation, unless its length is a power of two that divides its first nonce. */
const narrowRangeSizeMax = 2048n;

/** Omitted nonces count as used. */
function listOwnRanges(account: FinalAccount): NonceRange[] {
  return [...account.usedNonces, ...account.omittedNonces]
    .filter(({ last }) => BigInt(last) < nonceLimit)
    .sort((left, right) => Number(BigInt(left.first) - BigInt(right.first)));
}

export function hasUsedNonceFrom(account: Pick<Account, "next_nonce" | "used_nonces">, firstNonce: bigint): boolean {
  return listUsedRanges(BigInt(account.next_nonce), account.used_nonces, firstNonce, nonceLimit).length > 0;
}

export interface UsedRange {
  first: bigint;
  last: bigint;
}

/** Returns exactly the used nonces from `firstNonce` on, ascending. It fetches proofs of those that `account` omits. */
export async function fetchUsedRanges(session: Session, account: FinalAccount, firstNonce: bigint, end = nonceLimit) {
  const ranges: UsedRange[] = [];
  for (let [page, start] = [account, firstNonce]; ;) {
    const [omitted] = clipRanges(page.omittedNonces, start, end);
    ranges.push(...listUsedRanges(page.nextNonce, page.usedNonces, start, omitted?.first ?? end));
    if (omitted === undefined) return ranges;
    start = omitted.first;
    page = await session.fetchAccount(account.accountId, start);
  }
}

function listUsedRanges(nextNonce: bigint, usedNonces: NonceRange[], start: bigint, end: bigint): UsedRange[] {
  return clipRanges([{ first: "0", last: String(nextNonce - 1n) }, ...usedNonces], start, end);
}

function clipRanges(ranges: NonceRange[], start: bigint, end: bigint): UsedRange[] {
  return ranges
    .map((range) => [BigInt(range.first), BigInt(range.last)] as const)
    .map(([first, last]) => ({ first: first > start ? first : start, last: last < end ? last : end - 1n }))
    .filter(({ first, last }) => first <= last);
}

/** Returns the parts of `range` outside `excluded`, which is ascending. */
export function subtractRanges(range: UsedRange, excluded: readonly UsedRange[]): UsedRange[] {
  const starts = [range.first, ...excluded.map(({ last }) => getMaximum(last + 1n, range.first))];
  return starts
    .map((first, index) => ({ first, last: getMinimum((excluded[index]?.first ?? nonceLimit) - 1n, range.last) }))
    .filter(({ first, last }) => first <= last);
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
  return listOwnRanges(account).map((range) => {
    const gap = { first: String(first), last: String(BigInt(range.first) - 1n) };
    first = BigInt(range.last) + 1n;
    return gap;
  });
}

/** Returns the unused ranges between used ones that are the same in both states. */
export function listUnchangedGaps(earlier: FinalAccount, later: FinalAccount): NonceRange[] {
  const earlierGaps = new Map(listGaps(earlier).map(({ first, last }) => [first, last]));
  return listGaps(later).filter(({ first, last }) => earlierGaps.get(first) === last);
}
