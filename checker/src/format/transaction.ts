// The transactions of docs/ledger.md.
import { ed25519 } from "@noble/curves/ed25519";
import { createPublicKey, verify } from "node:crypto";
import type { Cosignature, Hex, Operation, Transaction } from "./api.js";
import type { Chain } from "./chain.js";
import { encodeList, encodeUint32, encodeUint64, encodeUint8, formatHex, hashParts, parseHex } from "./encoding.js";
import { encodeChange, encodeGovernanceSignatures } from "./membership.js";
import { encodeRegistryDelta } from "./registry.js";

export type UnsignedTransaction = Omit<Transaction, "public_key" | "signature">;

export const KIND_OFFSET = 20;
/** In the order of their encoding. */
export const OPERATION_KINDS: Operation["kind"][] = [
  "transfer",
  "open_account",
  "rotate_key",
  "cancel_nonces",
  "change_membership",
  "salt_accounts",
  "atomic_transfer",
  "issue",
  "redeem",
  "set_frozen",
  "change_registry",
];
export const AMOUNT_MAX = 2n ** 63n - 1n;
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

function encodeCosignatures(cosignatures: Cosignature[]): Buffer {
  return encodeList(cosignatures, ({ account_id, public_key, signature }) => [
    encodeUint32(account_id),
    parseHex(public_key),
    parseHex(signature, 64),
  ]);
}

function encodeOperationFields(operation: Operation): Buffer[] {
  switch (operation.kind) {
    case "transfer":
    case "issue":
      return [encodeUint32(operation.recipient), encodeUint64(operation.amount), parseHex(operation.reference, 16)];
    case "open_account":
      return [parseHex(operation.owner_key), Buffer.from(operation.currency)];
    case "rotate_key":
      return [parseHex(operation.new_key)];
    case "cancel_nonces":
      return [encodeUint64(operation.last_nonce)];
    case "change_membership":
      return [encodeChange(operation.change)];
    case "salt_accounts":
      return [encodeUint32(operation.first_account), encodeUint32(operation.last_account)];
    case "atomic_transfer":
      return [
        encodeList(operation.legs, (leg) => [
          ...[leg.sender, leg.recipient].map(encodeUint32),
          encodeUint64(leg.amount),
        ]),
        parseHex(operation.reference, 16),
        encodeCosignatures(operation.cosignatures),
      ];
    case "redeem": {
      const { account_id: id, amount, reference, cosignatures } = operation;
      return [encodeUint32(id), encodeUint64(amount), parseHex(reference, 16), encodeCosignatures(cosignatures)];
    }
    case "set_frozen":
      return [encodeUint32(operation.account_id), encodeUint8(operation.is_frozen), parseHex(operation.reference, 16)];
    case "change_registry":
      return [...encodeRegistryDelta(operation.delta), encodeGovernanceSignatures(operation.signatures)];
  }
}

export function encodeOperation(operation: Operation): Buffer[] {
  return [encodeUint8(OPERATION_KINDS.indexOf(operation.kind)), ...encodeOperationFields(operation)];
}

/** An issuance has no debited account, and a redemption no credited one. */
export interface Posting {
  debitedId?: number;
  creditedId?: number;
  amount: bigint;
}

export function listPostings({ sender, operation }: Pick<Transaction, "sender" | "operation">): Posting[] {
  if (operation.kind === "issue") return [{ creditedId: operation.recipient, amount: BigInt(operation.amount) }];
  if (operation.kind === "redeem") return [{ debitedId: operation.account_id, amount: BigInt(operation.amount) }];
  if (operation.kind !== "transfer" && operation.kind !== "atomic_transfer") return [];
  const legs = operation.kind === "transfer" ? [{ sender, ...operation }] : operation.legs;
  return legs.map((leg) => ({ debitedId: leg.sender, creditedId: leg.recipient, amount: BigInt(leg.amount) }));
}

export function sumBalanceChanges(postings: Posting[], accountId: number): bigint {
  return postings.reduce(
    (sum, { debitedId, creditedId, amount }) =>
      sum + amount * (BigInt(creditedId === accountId) - BigInt(debitedId === accountId)),
    0n,
  );
}

/** Returns the accounts that must cosign, in ascending order. */
export function listCosignerIds(transaction: Pick<Transaction, "sender" | "operation">): number[] {
  const debitedIds = new Set(listPostings(transaction).flatMap(({ debitedId }) => debitedId ?? []));
  return [...debitedIds].filter((id) => id !== transaction.sender).sort((a, b) => a - b);
}

export function listCosignatures(operation: Operation): Cosignature[] {
  return "cosignatures" in operation ? operation.cosignatures : [];
}

export function replaceCosignatures(operation: Operation, cosignatures: Cosignature[]): Operation {
  return "cosignatures" in operation ? { ...operation, cosignatures } : operation;
}

function encodeUnsignedFields({ sender, nonce, expiry_height, operation }: UnsignedTransaction): Buffer[] {
  return [encodeUint32(sender), encodeUint64(nonce), encodeUint64(expiry_height), ...encodeOperation(operation)];
}

function computeCosigningDigest(chain: Chain, unsigned: UnsignedTransaction): Hex {
  const fields = encodeUnsignedFields({ ...unsigned, operation: replaceCosignatures(unsigned.operation, []) });
  return hashParts("cosigning", [parseHex(chain.chainId), ...fields]);
}

function computeCosignerMessage(digest: Hex, accountId: number): Buffer {
  return parseHex(hashParts("cosigner", [parseHex(digest), encodeUint32(accountId)]));
}

/** Sets the cosignatures of all required accounts. */
export function cosignTransaction(
  chain: Chain,
  unsigned: UnsignedTransaction,
  getKey: (accountId: number) => KeyPair,
): UnsignedTransaction {
  const digest = computeCosigningDigest(chain, unsigned);
  const cosignatures = listCosignerIds(unsigned).map((account_id) => {
    const key = getKey(account_id);
    return {
      account_id,
      public_key: key.publicKey,
      signature: signMessage(key, computeCosignerMessage(digest, account_id)),
    };
  });
  return { ...unsigned, operation: replaceCosignatures(unsigned.operation, cosignatures) };
}

function encodeSignedFields(transaction: Omit<Transaction, "signature">): Buffer[] {
  return [...encodeUnsignedFields(transaction), parseHex(transaction.public_key)];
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

/** Verifies the sender's signature and all cosignatures, each under the key that accompanies it. */
export function hasValidSignature(chain: Chain, transaction: Transaction): boolean {
  const digest = computeCosigningDigest(chain, transaction);
  return (
    verifySignature(transaction.public_key, computeSignedMessage(chain, transaction), transaction.signature) &&
    listCosignatures(transaction.operation).every(({ account_id, public_key, signature }) =>
      verifySignature(public_key, computeCosignerMessage(digest, account_id), signature),
    )
  );
}

/** By kind: the domain of the hash that replaces fields of variable size. */
const FIELD_HASH_DOMAINS: Record<number, string> = {
  4: "membership change",
  6: "operation",
  8: "operation",
  10: "operation",
};

export function hashEncodedTransaction(bytes: Buffer): Hex {
  const domain = FIELD_HASH_DOMAINS[bytes.readUInt8(KIND_OFFSET)];
  if (!domain) return hashParts("transaction", [bytes], 192);
  const fieldHash = hashParts(domain, [bytes.subarray(KIND_OFFSET + 1, -KEY_AND_SIGNATURE_SIZE)]);
  const parts = [bytes.subarray(0, KIND_OFFSET + 1), parseHex(fieldHash), bytes.subarray(-KEY_AND_SIGNATURE_SIZE)];
  return hashParts("transaction", parts, 192);
}

export function hashTransaction(transaction: Transaction): Hex {
  return hashEncodedTransaction(
    Buffer.concat([...encodeSignedFields(transaction), parseHex(transaction.signature, 64)]),
  );
}

/** Cosignatures cover the expiry height, so they differ when the same operation is signed again. */
export function hasSameOperation(first: Transaction, second: Transaction): boolean {
  const encode = ({ operation }: Transaction) => Buffer.concat(encodeOperation(replaceCosignatures(operation, [])));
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
