// Computes the hashes of docs/reference/formats.md, such as the 16 bytes that clients sign in place of a long text.

import { formatHex } from "./format.js";

const initialWords = [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a];
const messagePermutation = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const flagBits = { chunkStart: 1, chunkEnd: 2, root: 8, keyed: 16 };
const blockSize = 64;
const chunkSize = 1024;
const roundCount = 7;
export const referenceSize = 16;

/**
 * @param {Uint8Array} bytes
 * @param {number} wordCount The bytes are padded with zeros to this many little-endian words.
 */
function readWords(bytes, wordCount) {
  const padded = new Uint8Array(4 * wordCount);
  padded.set(bytes);
  return Array.from({ length: wordCount }, (_, index) => new DataView(padded.buffer).getUint32(4 * index, true));
}

/**
 * BLAKE3's compression function, for the first chunk.
 *
 * @param {number[]} chainingValue
 * @param {Uint8Array} block
 * @param {number} flags
 */
function compressBlock(chainingValue, block, flags) {
  const state = Uint32Array.from([...chainingValue, ...initialWords, 0, 0, block.length, flags]);
  const rotateRight = (/** @type {number} */ word, /** @type {number} */ count) =>
    (word >>> count) | (word << (32 - count));
  let message = readWords(block, 16);
  for (let round = 0; round < roundCount; round++) {
    // Four columns, then four diagonals.
    for (let step = 0; step < 8; step++) {
      const [a, b, c, d] = [0, 1, 2, 3].map((row) => 4 * row + ((step + (step < 4 ? 0 : row)) % 4));
      for (const half of [0, 1]) {
        state[a] += state[b] + message[2 * step + half];
        state[d] = rotateRight(state[d] ^ state[a], half === 0 ? 16 : 8);
        state[c] += state[d];
        state[b] = rotateRight(state[b] ^ state[c], half === 0 ? 12 : 7);
      }
    }
    const previous = message;
    message = messagePermutation.map((index) => previous[index]);
  }
  return chainingValue.map((_, index) => state[index] ^ state[index + 8]);
}

/**
 * Returns the first `digestSize` bytes of the hash, in hexadecimal.
 *
 * @param {string} domain
 * @param {Uint8Array} bytes 1 to `chunkSize` of them.
 * @param {number} digestSize
 */
export function hashBytes(domain, bytes, digestSize) {
  let chainingValue = readWords(new TextEncoder().encode(domain), 8);
  for (let offset = 0; offset < bytes.length; offset += blockSize) {
    const startFlags = offset === 0 ? flagBits.chunkStart : 0;
    const endFlags = offset + blockSize >= bytes.length ? flagBits.chunkEnd | flagBits.root : 0;
    const block = bytes.subarray(offset, offset + blockSize);
    chainingValue = compressBlock(chainingValue, block, flagBits.keyed | startFlags | endFlags);
  }
  const getByte = (/** @type {number} */ index) => (chainingValue[index >> 2] >>> (8 * (index % 4))) & 255;
  return formatHex(Uint8Array.from({ length: digestSize }, (_, index) => getByte(index)));
}

/**
 * Returns, in hexadecimal, the references of a payment with the long reference `text`, and of one that has `text` as its
 * idempotency key and no reference of its own.
 *
 * @param {string} text
 */
export function listHashedReferences(text) {
  const bytes = new TextEncoder().encode(text);
  if (bytes.length === 0 || bytes.length > chunkSize) return [];
  return ["proofledger payout reference", "proofledger idempotency key"].map((domain) =>
    hashBytes(domain, bytes, referenceSize),
  );
}
