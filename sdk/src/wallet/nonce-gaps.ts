import type { NonceRange } from "../format/ledger.js";
import type { FinalAccount } from "../verification/proofs.js";

/** Higher nonces belong to other tools: `proofledger payout` uses those from 2^63. */
const nonceLimit = 2n ** 62n;

/** Omitted nonces count as used. */
function listOwnRanges(account: FinalAccount): NonceRange[] {
  return [...account.usedNonces, ...account.omittedNonces]
    .filter(({ last }) => BigInt(last) < nonceLimit)
    .sort((left, right) => Number(BigInt(left.first) - BigInt(right.first)));
}

/** Returns the nonce above all used ones. */
export function getNonceMin(account: FinalAccount): bigint {
  const lastRange = listOwnRanges(account).at(-1);
  return lastRange === undefined ? account.nextNonce : BigInt(lastRange.last) + 1n;
}

/** Returns all used nonces below `getNonceMin`, in ascending order. */
export function listUsedRanges(account: FinalAccount): { first: bigint; last: bigint }[] {
  const ranges = listOwnRanges(account).map(({ first, last }) => ({ first: BigInt(first), last: BigInt(last) }));
  return [{ first: 0n, last: account.nextNonce - 1n }, ...ranges];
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
