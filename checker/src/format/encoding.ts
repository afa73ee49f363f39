// The binary encoding, hashes and Merkle trees of docs/reference/formats.md.
import { blake3 } from "@noble/hashes/blake3";
import { requireValue } from "../support/collections.js";
import type { Hex } from "./api.js";

export const ZERO_HASH = "00".repeat(32);

export function encodeUint8(value: number | boolean): Buffer {
  return Buffer.of(Number(value));
}

export function encodeUint16(value: number): Buffer {
  const bytes = Buffer.alloc(2);
  bytes.writeUInt16LE(value);
  return bytes;
}

export function encodeUint32(value: number): Buffer {
  const bytes = Buffer.alloc(4);
  bytes.writeUInt32LE(value);
  return bytes;
}

export function encodeUint64(value: string | number | bigint): Buffer {
  const bytes = Buffer.alloc(8);
  bytes.writeBigUInt64LE(BigInt(value));
  return bytes;
}

export function parseHex(value: Hex, size = 32): Buffer {
  const bytes = Buffer.from(value, "hex");
  if (value.length !== 2 * size || bytes.length !== size) throw new Error(`${value} is not ${size} hexadecimal bytes`);
  return bytes;
}

export function formatHex(bytes: Uint8Array): Hex {
  return Buffer.from(bytes).toString("hex");
}

export function encodeString(value: string): Buffer {
  return Buffer.concat([encodeUint32(Buffer.byteLength(value)), Buffer.from(value)]);
}

export function encodeList<T>(values: readonly T[], encodeValue: (value: T) => Buffer[]): Buffer {
  return Buffer.concat([encodeUint32(values.length), ...values.flatMap(encodeValue)]);
}

export function encodeOptional<T>(value: T | undefined, encodeValue: (value: T) => Buffer[]): Buffer[] {
  return value === undefined ? [encodeUint8(0)] : [encodeUint8(1), ...encodeValue(value)];
}

/** Hashes the concatenation of `parts` in the domain "proofledger `domain`", padded with zeros to `paddedSize`. */
export function hashParts(domain: string, parts: Uint8Array[], paddedSize?: number): Hex {
  const key = new Uint8Array(32);
  key.set(Buffer.from(`proofledger ${domain}`));
  return formatHex(blake3(Buffer.concat(parts, paddedSize), { key }));
}

function hashNode(left: Hex, right: Hex): Hex {
  return hashParts("merkle node", [parseHex(left), parseHex(right)]);
}

export function computeParentLevel(level: Hex[]): Hex[] {
  return level.flatMap((left, index) => {
    if (index % 2 === 1) return [];
    const right = level[index + 1];
    return [right === undefined ? left : hashNode(left, right)];
  });
}

export function computeMerkleRoot(leaves: Hex[]): Hex {
  return leaves.length > 1 ? computeMerkleRoot(computeParentLevel(leaves)) : (leaves[0] ?? ZERO_HASH);
}

/** Returns the root that `leaves`, each with its index, lead to. Throws if a sibling is missing or unused. */
export function computeMultiproofRoot(leaves: [number, Hex][], leafCount: number, siblings: Hex[]): Hex {
  let previousIndex = -1;
  for (const [index] of leaves) {
    if (!Number.isInteger(index) || index <= previousIndex || index >= leafCount) {
      throw new Error(`leaf index ${index} is out of order, or outside a tree of ${leafCount} leaves`);
    }
    previousIndex = index;
  }
  const unusedSiblings = [...siblings];
  let level = new Map(leaves);
  for (let count = leafCount; count > 1; count = Math.ceil(count / 2)) {
    const nodes = level;
    const getNode = (index: number) => nodes.get(index) ?? requireValue(unusedSiblings.shift(), "a Merkle sibling");
    const computeParent = (parent: number) =>
      2 * parent + 1 === count ? getNode(2 * parent) : hashNode(getNode(2 * parent), getNode(2 * parent + 1));
    const parents = new Set([...nodes.keys()].map((index) => index >>> 1));
    level = new Map([...parents].map((parent) => [parent, computeParent(parent)]));
  }
  if (unusedSiblings.length > 0) throw new Error(`${unusedSiblings.length} Merkle siblings are unused`);
  return requireValue(level.get(0), "a leaf");
}
