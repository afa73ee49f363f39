// The text form of a public key, as in the `proofledger` command. Its prefix and checksum keep a secret from passing for one.

import { gzipSync } from "node:zlib";

import { LedgerError } from "../errors.js";

const publicKeySize = 32;
/** A gzip stream ends with the CRC-32 and the size of its content. Node 18 has no other CRC-32. */
const gzipTrailerSize = 8;

/** Returns the key in hexadecimal. No message has the value, because it may be a secret key that was passed by mistake. */
export function encodePublicKey(name: string, key: Uint8Array): string {
  if (!(key instanceof Uint8Array) || key.length !== publicKeySize) {
    throw new LedgerError("key_invalid", `${name} is not a Uint8Array of ${publicKeySize} bytes`);
  }
  return Buffer.from(key).toString("hex");
}

export function formatPublicKey(key: Uint8Array): string {
  const digits = encodePublicKey("key", key);
  const checksum = gzipSync(key).subarray(-gzipTrailerSize).readUInt32LE();
  return `plpub-${digits}-${checksum.toString(16).padStart(8, "0")}`;
}

/** Accepts either letter case. `name` is for the error message. */
export function parsePublicKey(text: string, name = "text"): Uint8Array {
  const digits = typeof text === "string" ? /^plpub-([0-9a-f]{64})-[0-9a-f]{8}$/i.exec(text)?.[1] : undefined;
  const key = digits === undefined ? undefined : Buffer.from(digits, "hex");
  if (key !== undefined && formatPublicKey(key) === text.toLowerCase()) return key;
  throw new LedgerError(
    "key_invalid",
    `${name} is not a public key of the form plpub-DIGITS-CHECKSUM with a valid checksum`,
  );
}
