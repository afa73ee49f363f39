// The nonce trees of docs/internals/ledger.md.
import type { Hex } from "./api.js";
import { formatHex, hashParts, parseHex, ZERO_HASH } from "./encoding.js";

/** Inclusive. */
export type NonceInterval = [bigint, bigint];

const NodeKind = { full: 0, page: 1, branch: 2 };
const LABEL_SIZE = 10;
const PAGE_SIZE = 64;

export interface NonceTree {
  rootHash: Hex;
  used: NonceInterval[];
  omitted: NonceInterval[];
}

/** Joins the adjacent ones among ascending `intervals`. */
export function joinIntervals(intervals: NonceInterval[]): NonceInterval[] {
  const joined: NonceInterval[] = [];
  for (const [first, last] of intervals) {
    const previous = joined.at(-1);
    if (previous?.[1] === first - 1n) previous[1] = last;
    else joined.push([first, last]);
  }
  return joined;
}

export function subtractIntervals(intervals: NonceInterval[], removed: NonceInterval[]): NonceInterval[] {
  return removed.reduce(
    (remaining, [removedFirst, removedLast]) =>
      remaining
        .flatMap(([first, last]): NonceInterval[] => [
          [first, last < removedFirst ? last : removedFirst - 1n],
          [first > removedLast ? first : removedLast + 1n, last],
        ])
        .filter(([first, last]) => first <= last),
    intervals,
  );
}

/** Throws if `encoding` is malformed. */
export function decodeNonceTree(encoding: Hex): NonceTree {
  const bytes = parseHex(encoding, encoding.length / 2);
  const used: NonceInterval[] = [];
  const omitted: NonceInterval[] = [];
  let offset = 0;
  const readBytes = (size: number) => bytes.subarray(offset, (offset += size));
  const readDigest = (label: Buffer): Hex => {
    const first = label.readBigUInt64LE(2);
    const interval: NonceInterval = [first, first + 2n ** BigInt(label.readUInt8(1)) - 1n];
    if (label[0] === NodeKind.full) {
      used.push(interval);
      return ZERO_HASH;
    }
    if (readBytes(1).readUInt8() === 1) {
      omitted.push(interval);
      return formatHex(readBytes(32));
    }
    if (label[0] === NodeKind.branch) return hashParts("nonce branch", [...readNode(), ...readNode()]);
    const page = readBytes(PAGE_SIZE);
    for (let index = 0; index < 8 * PAGE_SIZE; index++) {
      if ((page.readUInt8(index >> 3) >> (index % 8)) & 1) used.push([first + BigInt(index), first + BigInt(index)]);
    }
    return hashParts("nonce page", [page]);
  };
  const readNode = (): Buffer[] => {
    const label = readBytes(LABEL_SIZE);
    return [label, parseHex(readDigest(label))];
  };
  const rootHash = hashParts("nonce root", [readBytes(4), ...readNode()]);
  if (offset !== bytes.length) throw new Error(`nonce_tree has ${bytes.length} bytes, expected ${offset}`);
  return { rootHash, used: joinIntervals(used), omitted: joinIntervals(omitted) };
}
