// Computes the root of the id trie of docs/reference/formats.md from an account's used attempts.

import { padBytes } from "../format/hash.js";
import { attemptStates, type AttemptState, locateAttempt, type PaymentAttempt } from "../format/payment-id.js";
import { entrySize, getBit, hashBranch, hashLeaf, leafEntryCountMax, slotSize } from "./id-trie.js";

/** A node at depth `n` has the slots with one prefix of `n` bits. Unlike in the ledger's trie, a child can be absent. */
interface BuilderNode {
  /** All entries of a leaf, or any one of a branch. */
  entries: Buffer[];
  children?: (BuilderNode | undefined)[];
  /** Unset after a change. */
  hash?: string;
}

/** Adds the states of `entry` to the subtree. */
function insertEntry(node: BuilderNode | undefined, entry: Buffer, depth: number): BuilderNode {
  if (node === undefined) return { entries: [entry] };
  node.hash = undefined;
  if (node.children !== undefined) {
    const bit = getBit(entry, depth);
    node.children[bit] = insertEntry(node.children[bit], entry, depth + 1);
    return node;
  }
  const existing = node.entries.find((other) => other.compare(entry, 0, slotSize, 0, slotSize) === 0);
  if (existing !== undefined) {
    for (let offset = slotSize; offset < entrySize; offset++)
      existing.writeUInt8(existing.readUInt8(offset) | entry.readUInt8(offset), offset);
    return node;
  }
  if (node.entries.push(entry) <= leafEntryCountMax) return node;
  const branch = { entries: [entry], children: [] };
  for (const leafEntry of node.entries) insertEntry(branch, leafEntry, depth);
  return branch;
}

function hashNode(node: BuilderNode, depth: number): string {
  if (node.hash !== undefined) return node.hash;
  if (node.children === undefined)
    return (node.hash = hashLeaf(Buffer.concat(node.entries.sort((left, right) => left.compare(right)))));
  const [left, right] = node.children.map((child) => child && hashNode(child, depth + 1));
  if (left === undefined || right === undefined) return (node.hash = (left ?? right) as string);
  const prefix = padBytes((node.entries[0] as Buffer).subarray(0, (depth >> 3) + 1), slotSize);
  prefix.writeUInt8(prefix.readUInt8(depth >> 3) & (0xff00 >> (depth % 8)), depth >> 3);
  return (node.hash = hashBranch(left, right, prefix, depth));
}

export class IdTrieBuilder {
  #root: BuilderNode | undefined;

  /** The attempt must be unused so far. */
  setState(payment: PaymentAttempt, state: AttemptState): void {
    const { slot, stateIndex } = locateAttempt(payment);
    const entry = Buffer.alloc(entrySize);
    entry.write(slot, "hex");
    entry.writeUInt8(attemptStates.indexOf(state) << (2 * (stateIndex % 4)), slotSize + (stateIndex >> 2));
    this.#root = insertEntry(this.#root, entry, 0);
  }

  /** Returns undefined for the empty trie. It hashes only the paths that have changed since the last call. */
  computeRootHash(): string | undefined {
    return this.#root && hashNode(this.#root, 0);
  }
}
