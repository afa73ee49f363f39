import type { Account, NonceRange } from "../format/ledger.js";
import type { Session } from "../session.js";
import type { FinalAccount } from "../verification/proofs.js";

/** Higher nonces belong to other tools: `proofledger payout` uses those from 2^63. */
const nonceLimit = 2n ** 62n;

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
export async function fetchUsedRanges(session: Session, account: FinalAccount, firstNonce: bigint) {
  const ranges: UsedRange[] = [];
  for (let [page, start] = [account, firstNonce]; ;) {
    const [omitted] = clipRanges(page.omittedNonces, start, nonceLimit);
    ranges.push(...listUsedRanges(page.nextNonce, page.usedNonces, start, omitted?.first ?? nonceLimit));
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
