// Reads the nonce tree of docs/internals/ledger.md. Its root is then compared with a final state, which holds only well-formed
// trees, so the shape needs no check beyond those that bound the work.

import { isDeepStrictEqual } from "node:util";

import { VerificationError } from "../errors.js";
import { hashBytes } from "../format/hash.js";
import type { Account, NonceRange } from "../format/account.js";

const labelSize = 10;
const pageSize = 64;
const depthMax = 56;
/** Twice the nodes of a tree with 65,536 leaves, at which the ledger refuses growth. */
const nodeCountMax = 1 << 18;
/** A proof reveals 1,024 used ranges, which end in at most two pages each, and the rest of the outermost pages. */
const pageCountMax = 4096;
const rangeCountMax = 4096;
const fullKind = 0;
const pageKind = 1;

interface NonceTreeContent {
  root: string;
  next_nonce: string;
  used_nonces: NonceRange[];
  omitted_nonces: NonceRange[];
}

interface Range {
  first: bigint;
  last: bigint;
}

function appendRange(ranges: Range[], first: bigint, last: bigint): void {
  const previous = ranges.at(-1);
  if (previous?.last === first - 1n) previous.last = last;
  else checkCount(ranges.push({ first, last }), rangeCountMax, "ranges");
}

function checkCount(count: number, countMax: number, unit: string): void {
  if (count > countMax) throw new VerificationError("proof_invalid", `nonce_tree has over ${countMax} ${unit}`);
}

function formatRanges(ranges: Range[]): NonceRange[] {
  return ranges.map(({ first, last }) => ({ first: String(first), last: String(last) }));
}

function readNonceTree(hex: string): NonceTreeContent {
  let remaining = Buffer.from(hex, "hex");
  const used: Range[] = [];
  const omitted: Range[] = [];
  let nodeCount = 0;
  let pageCount = 0;

  function takeBytes(size: number): Buffer {
    if (remaining.length < size) throw new VerificationError("proof_invalid", "nonce_tree is truncated");
    const bytes = remaining.subarray(0, size);
    remaining = remaining.subarray(size);
    return bytes;
  }

  /** Returns the node's label and digest. */
  function readNode(depth: number): Buffer {
    if (depth > depthMax) throw new VerificationError("proof_invalid", `nonce_tree is over ${depthMax} nodes deep`);
    checkCount(++nodeCount, nodeCountMax, "nodes");
    const label = takeBytes(labelSize);
    const first = label.readBigUInt64LE(2);
    const last = first + (1n << BigInt(label.readUInt8(1))) - 1n;
    if (label[0] === fullKind) {
      appendRange(used, first, last);
      return Buffer.concat([label, Buffer.alloc(32)]);
    }
    if (takeBytes(1)[0] !== 0) {
      appendRange(omitted, first, last);
      return Buffer.concat([label, takeBytes(32)]);
    }
    const digest =
      label[0] === pageKind
        ? hashBytes("nonce page", readPage(first))
        : hashBytes("nonce branch", Buffer.concat([readNode(depth + 1), readNode(depth + 1)]));
    return Buffer.concat([label, Buffer.from(digest, "hex")]);
  }

  function readPage(first: bigint): Buffer {
    checkCount(++pageCount, pageCountMax, "pages");
    const page = takeBytes(pageSize);
    for (let offset = 0; offset < 8 * pageSize; offset++) {
      const nonce = first + BigInt(offset);
      if ((page.readUInt8(offset >> 3) >> (offset % 8)) & 1) appendRange(used, nonce, nonce);
    }
    return page;
  }

  const root = hashBytes("nonce root", Buffer.concat([takeBytes(4), readNode(1)]));
  const nextNonce = used[0]?.first === 0n ? (used.shift() as Range).last + 1n : 0n;
  if (remaining.length !== 0 || omitted[0]?.first === nextNonce) {
    throw new VerificationError("proof_invalid", "nonce_tree has trailing bytes, or omits the lowest unused nonce");
  }
  return {
    root,
    next_nonce: String(nextNonce),
    used_nonces: formatRanges(used),
    omitted_nonces: formatRanges(omitted),
  };
}

/** Checks that the account lists the nonces that its tree shows. Returns the root, if there is a tree. */
export function verifyNonceTree({
  nonce_tree,
  next_nonce,
  used_nonces,
  omitted_nonces = [],
}: Account): string | undefined {
  if (nonce_tree === undefined && omitted_nonces.length === 0) return undefined;
  const { root, ...nonces } = readNonceTree(nonce_tree ?? "");
  if (!isDeepStrictEqual(nonces, { next_nonce, used_nonces, omitted_nonces })) {
    throw new VerificationError("proof_invalid", "next_nonce, used_nonces or omitted_nonces differs from nonce_tree");
  }
  return root;
}
