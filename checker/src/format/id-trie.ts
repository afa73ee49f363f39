// The id trie of docs/reference/formats.md.
import { requireValue } from "../support/collections.js";
import { ATTEMPT_STATES, type AttemptState, type Hex, type PaymentAttempt } from "./api.js";
import { encodeUint8, formatHex, hashParts, parseHex } from "./encoding.js";
import { IDS_PER_SLOT, locateAttempt } from "./payment-id.js";

const SLOT_SIZE = 24;
const SLOT_BIT_COUNT = 8 * SLOT_SIZE;
const ENTRY_SIZE = SLOT_SIZE + IDS_PER_SLOT / 4;
const LEAF_ENTRY_COUNT_MAX = 8;
const NodeTag = { empty: 0, hidden: 1, leaf: 2, branch: 3 };

/** Bit 0 is the most significant bit of the first byte. */
function getBit(slot: Buffer, index: number): number {
  return (slot.readUInt8(index >> 3) >> (7 - (index % 8))) & 1;
}

function countCommonBits(first: Buffer, second: Buffer): number {
  let count = 0;
  while (count < SLOT_BIT_COUNT && getBit(first, count) === getBit(second, count)) count++;
  return count;
}

function hashLeaf(entries: Buffer[]): Hex {
  return hashParts("id leaf", entries, 64 * Math.ceil((entries.length * ENTRY_SIZE) / 64));
}

function hashBranch(childHashes: Hex[], prefix: Buffer, length: number): Hex {
  return hashParts("id branch", [...childHashes.map((hash) => parseHex(hash)), prefix, encodeUint8(length)], 128);
}

function readState(entry: Buffer | undefined, stateIndex: number): AttemptState {
  const byte = entry?.readUInt8(SLOT_SIZE + (stateIndex >> 2)) ?? 0;
  return requireValue(ATTEMPT_STATES[(byte >> (2 * (stateIndex % 4))) & 3], "the state");
}

/** `entries` ascend. */
function hashSubtree(entries: Buffer[]): Hex {
  if (entries.length <= LEAF_ENTRY_COUNT_MAX) return hashLeaf(entries);
  const [first, last] = [entries[0], entries.at(-1)] as [Buffer, Buffer];
  const length = countCommonBits(first, last);
  const prefix = Buffer.alloc(SLOT_SIZE);
  first.copy(prefix, 0, 0, length >> 3);
  prefix.writeUInt8(first.readUInt8(length >> 3) & (0xff00 >> (length % 8)), length >> 3);
  const children = [0, 1].map((bit) => entries.filter((entry) => getBit(entry, length) === bit));
  return hashBranch(children.map(hashSubtree), prefix, length);
}

/** All used attempts of one account. */
export class IdTrie {
  private readonly entriesBySlot = new Map<Hex, Buffer>();
  private cachedRoot: Hex | undefined;

  getState(payment: PaymentAttempt): AttemptState {
    const { slot, stateIndex } = locateAttempt(payment);
    return readState(this.entriesBySlot.get(slot), stateIndex);
  }

  isOpen({ id, attempt }: PaymentAttempt): boolean {
    const followsFailure = attempt === 0 || this.getState({ id, attempt: attempt - 1 }) === "failed";
    return followsFailure && this.getState({ id, attempt }) === "unused";
  }

  /** Does nothing if the attempt is used. */
  setState(payment: PaymentAttempt, state: AttemptState): void {
    const { slot, stateIndex } = locateAttempt(payment);
    const entry = this.entriesBySlot.get(slot) ?? Buffer.concat([parseHex(slot, SLOT_SIZE)], ENTRY_SIZE);
    if (readState(entry, stateIndex) !== "unused") return;
    const offset = SLOT_SIZE + (stateIndex >> 2);
    entry.writeUInt8(entry.readUInt8(offset) | (ATTEMPT_STATES.indexOf(state) << (2 * (stateIndex % 4))), offset);
    this.entriesBySlot.set(slot, entry);
    this.cachedRoot = undefined;
  }

  /** In ascending order. */
  listEntries(): Buffer[] {
    return [...this.entriesBySlot.values()].sort((a, b) => a.compare(b));
  }

  /** Returns undefined if there is no entry. */
  computeRoot(): Hex | undefined {
    if (this.entriesBySlot.size === 0) return undefined;
    return (this.cachedRoot ??= hashSubtree(this.listEntries()));
  }
}

interface PartialNode {
  hash: Hex | undefined;
  /** Returns undefined if the trie lacks `slot`. Throws if its path is hidden. */
  findEntry: (slot: Buffer) => Buffer | undefined;
}

export interface PartialIdTrie {
  /** Undefined for the empty trie. */
  root: Hex | undefined;
  /** Throws if the path of the attempt is hidden. */
  getState: (payment: PaymentAttempt) => AttemptState;
}

/** Throws if `encoding` is truncated or too long. The root, which the caller compares, binds the order of the slots. */
export function decodePartialIdTrie(encoding: Hex): PartialIdTrie {
  const bytes = parseHex(encoding, encoding.length / 2);
  let offset = 0;
  const readBytes = (size: number) => bytes.subarray(offset, (offset += size));
  const readHiddenNode = (): PartialNode => ({
    hash: formatHex(readBytes(32)),
    findEntry: (slot) => {
      throw new Error(`id_trie hides the slot ${formatHex(slot)}`);
    },
  });
  const readLeaf = (): PartialNode => {
    const entries = Array.from({ length: readBytes(1).readUInt8() }, () => readBytes(ENTRY_SIZE));
    // The hash pads with zeros, so it does not bind a last entry of zeros.
    if (entries.some((entry) => entry.subarray(SLOT_SIZE).every((byte) => byte === 0)))
      throw new Error("id_trie has an entry without a used state");
    const findEntry = (slot: Buffer) => entries.find((entry) => slot.equals(entry.subarray(0, SLOT_SIZE)));
    return { hash: hashLeaf(entries), findEntry };
  };
  const readBranch = (): PartialNode => {
    const length = readBytes(1).readUInt8();
    const prefix = Buffer.concat([readBytes(Math.ceil(length / 8))], SLOT_SIZE);
    const children = [readNode(), readNode()];
    const childHashes = children.map(({ hash }) => requireValue(hash, "a child of a branch"));
    return {
      hash: hashBranch(childHashes, prefix, length),
      findEntry: (slot) =>
        countCommonBits(slot, prefix) < length ? undefined : children[getBit(slot, length)]?.findEntry(slot),
    };
  };
  const readNode = (): PartialNode => {
    const tag = readBytes(1).readUInt8();
    if (tag === NodeTag.empty) return { hash: undefined, findEntry: () => undefined };
    if (tag === NodeTag.hidden) return readHiddenNode();
    if (tag === NodeTag.leaf) return readLeaf();
    if (tag === NodeTag.branch) return readBranch();
    throw new Error(`id_trie has the unknown tag ${tag}`);
  };
  const root = readNode();
  if (offset !== bytes.length) throw new Error(`id_trie has ${bytes.length} bytes, expected ${offset}`);
  const getState = (payment: PaymentAttempt) => {
    const { slot, stateIndex } = locateAttempt(payment);
    return readState(root.findEntry(parseHex(slot, SLOT_SIZE)), stateIndex);
  };
  return { root: root.hash, getState };
}
