// The text form of a transfer's 16-byte reference, as in the `proofledger` command.

import { isUtf8 } from "node:buffer";

import { hashBytes, padBytes } from "./hash.js";
import { createArgumentError } from "./text.js";

const referenceSize = 16;
const textSizeMax = 1024;

/**
 * Returns the bytes that a transfer carries, in hexadecimal. Up to 16 bytes are padded with zeros, 32 hexadecimal
 * digits or a UUID are decoded, and other text is hashed.
 */
export function encodeReference(reference: string | Uint8Array): string {
  if (reference instanceof Uint8Array && reference.length <= referenceSize) {
    return padBytes(reference, referenceSize).toString("hex");
  }
  const isText = typeof reference === "string" && !/[^\P{Cc}\t\n]|\p{Cs}/u.test(reference);
  if (!isText || Buffer.byteLength(reference) > textSizeMax) {
    const expected = `printable text of at most ${textSizeMax} bytes, or a Uint8Array of at most ${referenceSize}`;
    throw createArgumentError("reference_invalid", "reference", reference, expected);
  }
  const bytes = Buffer.from(reference);
  if (bytes.length <= referenceSize) return encodeReference(bytes);
  const digits = reference.length === 36 ? reference.replaceAll("-", "") : reference;
  if (/^[0-9a-f]{32}$/i.test(digits)) return digits.toLowerCase();
  return hashBytes("payout reference", bytes).slice(0, 2 * referenceSize);
}

/** Returns the text of an operation's `reference`, or its hexadecimal digits if it is not zero-padded text. */
export function formatReference(encodedReference: string): string {
  const bytes = Buffer.from(encodedReference.replace(/(00)+$/, ""), "hex");
  return isUtf8(bytes) && !/\p{Cc}/u.test(bytes.toString()) ? bytes.toString() : encodedReference;
}
