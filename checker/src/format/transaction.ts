// The transactions of docs/ledger.md.
import { ed25519 } from "@noble/curves/ed25519";
import { createPublicKey, verify } from "node:crypto";
import type { Hex, Operation, Transaction } from "./api.js";
import type { Chain } from "./chain.js";
import { encodeUint32, encodeUint64, encodeUint8, formatHex, hashParts, parseHex } from "./encoding.js";
import { encodeChange } from "./membership.js";

export type UnsignedTransaction = Omit<Transaction, "public_key" | "signature">;

export const KIND_OFFSET = 20;
export const CHANGE_KIND = 4;
export const KEY_AND_SIGNATURE_SIZE = 96;

export interface KeyPair {
  seed: Uint8Array;
  publicKey: Hex;
}

export function createKeyPair(seed: Uint8Array): KeyPair {
  return { seed, publicKey: formatHex(ed25519.getPublicKey(seed)) };
}

export function deriveDevelopmentKey(walletSeed: Hex, accountId: number): KeyPair {
  return createKeyPair(parseHex(hashParts("development key", [parseHex(walletSeed), encodeUint32(accountId)])));
}

export function encodeOperation(operation: Operation): Buffer[] {
  switch (operation.kind) {
    case "transfer": {
      const { recipient, amount, reference } = operation;
      return [encodeUint8(0), encodeUint32(recipient), encodeUint64(amount), parseHex(reference, 16)];
    }
    case "open_account":
      return [encodeUint8(1), parseHex(operation.owner_key), Buffer.from(operation.currency)];
    case "rotate_key":
      return [encodeUint8(2), parseHex(operation.new_key)];
    case "change_membership":
      return [encodeUint8(CHANGE_KIND), encodeChange(operation.change)];
    case "salt_accounts":
      return [encodeUint8(5), encodeUint32(operation.first_account), encodeUint32(operation.last_account)];
    case "cancel_nonces":
      return [encodeUint8(3), encodeUint64(operation.last_nonce)];
  }
}

function encodeSignedFields(transaction: Omit<Transaction, "signature">): Buffer[] {
  return [
    encodeUint32(transaction.sender),
    encodeUint64(transaction.nonce),
    encodeUint64(transaction.expiry_height),
    ...encodeOperation(transaction.operation),
    parseHex(transaction.public_key),
  ];
}

function computeSignedMessage(chain: Chain, transaction: Omit<Transaction, "signature">): Buffer {
  return parseHex(hashParts("transaction signing", [parseHex(chain.chainId), ...encodeSignedFields(transaction)]));
}

export function signMessage(key: KeyPair, message: Buffer): Hex {
  return formatHex(ed25519.sign(message, key.seed));
}

export function signTransaction(chain: Chain, key: KeyPair, unsigned: UnsignedTransaction): Transaction {
  const fields = { ...unsigned, public_key: key.publicKey };
  return { ...fields, signature: signMessage(key, computeSignedMessage(chain, fields)) };
}

/** Uses OpenSSL, which agrees with the ledger's rule on everything but keys and signatures of small order. */
export function verifySignature(publicKey: Hex, message: Buffer, signature: Hex): boolean {
  const x = parseHex(publicKey).toString("base64url");
  const key = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x } });
  return verify(null, message, key, parseHex(signature, 64));
}

export function hasValidSignature(chain: Chain, transaction: Transaction): boolean {
  return verifySignature(transaction.public_key, computeSignedMessage(chain, transaction), transaction.signature);
}

export function hashEncodedTransaction(bytes: Buffer): Hex {
  if (bytes[KIND_OFFSET] !== CHANGE_KIND) return hashParts("transaction", [bytes], 192);
  const changeHash = hashParts("membership change", [bytes.subarray(KIND_OFFSET + 1, -KEY_AND_SIGNATURE_SIZE)]);
  const parts = [bytes.subarray(0, KIND_OFFSET + 1), parseHex(changeHash), bytes.subarray(-KEY_AND_SIGNATURE_SIZE)];
  return hashParts("transaction", parts, 192);
}

export function hashTransaction(transaction: Transaction): Hex {
  return hashEncodedTransaction(
    Buffer.concat([...encodeSignedFields(transaction), parseHex(transaction.signature, 64)]),
  );
}

export function hasSameOperation(first: Transaction, second: Transaction): boolean {
  const encode = ({ operation }: Transaction) => Buffer.concat(encodeOperation(operation));
  return first.nonce === second.nonce && encode(first).equals(encode(second));
}

/** Returns the nonces that `transaction` consumes if it has an outcome. */
export function listNonces({ nonce, operation }: UnsignedTransaction): bigint[] {
  const lastNonce = BigInt(operation.kind === "cancel_nonces" ? operation.last_nonce : nonce);
  return Array.from({ length: Number(lastNonce - BigInt(nonce)) + 1 }, (_, index) => BigInt(nonce) + BigInt(index));
}

export function formatNonceKey(sender: number, nonce: bigint | string): string {
  return `${sender}/${nonce}`;
}
