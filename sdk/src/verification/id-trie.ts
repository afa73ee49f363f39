// Reads the partial id trie of docs/internals/ledger.md. Its root is then compared with a final state, which holds only
// well-formed tries, so the shape needs no check beyond those that bound the work and keep the hash unambiguous.

import { VerificationError } from "../errors.js";
import { hashBytes, padBytes } from "../format/hash.js";
import { attemptStates, type AttemptState, locateAttempt, type PaymentAttempt } from "../format/payment-id.js";

export const slotSize = 24;
const slotBitCount = 8 * slotSize;
export const entrySize = slotSize + 16;
export const leafEntryCountMax = 8;
const hashBlockSize = 64;
const [emptyTag, hiddenTag, leafTag, branchTag] = [0, 1, 2, 3];

interface Branch {
  prefix: Buffer;
  prefixBitCount: number;
  children: [TrieNode, TrieNode];
}

/** A node with neither `entries` nor `branch` is hidden. */
interface TrieNode {
  hash: string;
  entries?: Buffer;
  branch?: Branch;
}

function createTrieError(reason: string): VerificationError {
  return new VerificationError("proof_invalid", `id_trie ${reason}`);
}

export function hashLeaf(entries: Buffer): string {
  return hashBytes("id leaf", padBytes(entries, hashBlockSize * Math.ceil(entries.length / hashBlockSize)));
}

export function hashBranch(leftHash: string, rightHash: string, prefix: Buffer, prefixBitCount: number): string {
  const fields = [Buffer.from(leftHash + rightHash, "hex"), prefix, Buffer.of(prefixBitCount)];
  return hashBytes("id branch", Buffer.concat(fields, 2 * hashBlockSize));
}

export function getBit(bytes: Buffer, index: number): number {
  return (bytes.readUInt8(index >> 3) >> (7 - (index % 8))) & 1;
}

function matchesPrefix(slot: Buffer, { prefix, prefixBitCount }: Branch): boolean {
  const byteCount = prefixBitCount >> 3;
  const lastByteDifference = slot.readUInt8(byteCount) ^ prefix.readUInt8(byteCount);
  return (
    slot.compare(prefix, 0, byteCount, 0, byteCount) === 0 && lastByteDifference >> (8 - (prefixBitCount % 8)) === 0
  );
}

function decodeTrie(hex: string): TrieNode | undefined {
  let remaining = Buffer.from(hex, "hex");

  function takeBytes(size: number): Buffer {
    if (remaining.length < size) throw createTrieError("is truncated");
    const bytes = remaining.subarray(0, size);
    remaining = remaining.subarray(size);
    return bytes;
  }
  const takeByte = () => takeBytes(1).readUInt8();

  function readLeaf(): TrieNode {
    const entryCount = takeByte();
    if (entryCount === 0 || entryCount > leafEntryCountMax)
      throw createTrieError(`has a leaf of ${entryCount} entries`);
    const entries = takeBytes(entryCount * entrySize);
    // An entry of zeros would hash like the padding.
    if (entries.subarray(-entrySize).every((byte) => byte === 0)) throw createTrieError("has an entry of zeros");
    return { hash: hashLeaf(entries), entries };
  }

  function readNode(prefixBitCountMin: number): TrieNode {
    const tag = takeByte();
    if (tag === hiddenTag) return { hash: takeBytes(32).toString("hex") };
    if (tag === leafTag) return readLeaf();
    if (tag !== branchTag) throw createTrieError(`has a node with the tag ${tag}`);
    const prefixBitCount = takeByte();
    if (prefixBitCount < prefixBitCountMin || prefixBitCount >= slotBitCount) {
      throw createTrieError(
        `has a prefix of ${prefixBitCount} bits, expected ${prefixBitCountMin} to ${slotBitCount - 1}`,
      );
    }
    const prefix = padBytes(takeBytes(Math.ceil(prefixBitCount / 8)), slotSize);
    const [left, right] = [readNode(prefixBitCount + 1), readNode(prefixBitCount + 1)];
    const hash = hashBranch(left.hash, right.hash, prefix, prefixBitCount);
    return { hash, branch: { prefix, prefixBitCount, children: [left, right] } };
  }

  if (remaining.equals(Buffer.of(emptyTag))) return undefined;
  const root = readNode(0);
  if (remaining.length !== 0) throw createTrieError("has trailing bytes");
  return root;
}

/** The revealed paths of one account's trie. */
export class PartialIdTrie {
  readonly #root: TrieNode | undefined;

  constructor(hex: string) {
    this.#root = decodeTrie(hex);
  }

  /** Undefined for the empty trie. */
  get rootHash(): string | undefined {
    return this.#root?.hash;
  }

  /** Throws if the path of the attempt is hidden. */
  getState(payment: PaymentAttempt): AttemptState {
    const { slot: slotText, stateIndex } = locateAttempt(payment);
    const slot = Buffer.from(slotText, "hex");
    let node = this.#root;
    while (node?.branch !== undefined) {
      const { branch } = node;
      node = matchesPrefix(slot, branch) ? branch.children[getBit(slot, branch.prefixBitCount)] : undefined;
    }
    if (node === undefined) return "unused";
    const { entries } = node;
    if (entries === undefined) throw createTrieError(`hides attempt ${payment.attempt} of id ${payment.id}`);
    for (let offset = 0; offset < entries.length; offset += entrySize) {
      if (slot.compare(entries, offset, offset + slotSize) !== 0) continue;
      const stateByte = entries.readUInt8(offset + slotSize + (stateIndex >> 2));
      return attemptStates[(stateByte >> (2 * (stateIndex % 4))) & 3] as AttemptState;
    }
    return "unused";
  }
}
