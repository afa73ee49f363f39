// The transactions, outcomes and accounts of docs/ledger.md, and their proofs.

import { finalityProofCodec, handoverCodec, type Handover } from "./chain.js";
import {
  boolean,
  byteList,
  bytes32,
  type Codec,
  createJsonError,
  currencyCode,
  defineEnumeration,
  defineFixedBytes,
  defineList,
  defineOptional,
  defineStructure,
  defineVariant,
  encodeValue,
  uint32,
  uint64,
  uint8,
  type ValueOf,
} from "./codec.js";
import { hashBytes, hashForSigning, padBytes } from "./hash.js";
import { membershipChangeCodec } from "./membership.js";
import { registryChangeCodec } from "./registry.js";

const reference = defineFixedBytes(16);
const cosignatures = defineList(
  defineStructure({ account_id: uint32, public_key: bytes32, signature: defineFixedBytes(64) }),
);

/** A failed opening can have any 3 bytes. Producers write them in hexadecimal unless they are ASCII. */
const requestedCurrency: Codec<string> = {
  parse(json, path) {
    if (typeof json === "string" && (Buffer.byteLength(json) === 3 || /^[0-9a-f]{6}$/.test(json))) return json;
    throw createJsonError(path, "a string of 3 bytes, or 6 lowercase hexadecimal digits");
  },
  write(writer, value) {
    writer.append(3, (buffer, offset) => buffer.write(value, offset, 3, value.length === 6 ? "hex" : "utf8"));
  },
};

const operationCodecs = {
  transfer: defineStructure({ recipient: uint32, amount: uint64, reference }),
  open_account: defineStructure({ owner_key: bytes32, currency: requestedCurrency }),
  rotate_key: defineStructure({ new_key: bytes32 }),
  cancel_nonces: defineStructure({ last_nonce: uint64 }),
  change_membership: defineStructure({ change: membershipChangeCodec }),
  salt_accounts: defineStructure({ first_account: uint32, last_account: uint32 }),
  atomic_transfer: defineStructure({
    legs: defineList(defineStructure({ sender: uint32, recipient: uint32, amount: uint64 })),
    reference,
    cosignatures,
  }),
  issue: defineStructure({ recipient: uint32, amount: uint64, reference }),
  redeem: defineStructure({ account_id: uint32, amount: uint64, reference, cosignatures }),
  set_frozen: defineStructure({ account_id: uint32, is_frozen: boolean, reference }),
  change_registry: registryChangeCodec,
};
export const operationCodec = defineVariant(operationCodecs);
export type Operation = ValueOf<typeof operationCodec>;

const cosignedFields = { sender: uint32, nonce: uint64, expiry_height: uint64, operation: operationCodec };
const cosignedTransactionCodec = defineStructure(cosignedFields);

const signedFields = { ...cosignedFields, public_key: bytes32 };
const unsignedTransactionCodec = defineStructure(signedFields);
export type UnsignedTransaction = ValueOf<typeof unsignedTransactionCodec>;

const transactionFields = { ...signedFields, signature: defineFixedBytes(64) };
export const transactionCodec = defineStructure(transactionFields);
export type Transaction = ValueOf<typeof transactionCodec>;

/** In a transaction's hash, the fields of a kind that has a domain are replaced by their hash in it. */
const abbreviationDomains: Record<Operation["kind"], string | undefined> = {
  transfer: undefined,
  open_account: undefined,
  rotate_key: undefined,
  cancel_nonces: undefined,
  change_membership: "membership change",
  salt_accounts: undefined,
  atomic_transfer: "operation",
  issue: undefined,
  redeem: "operation",
  set_frozen: undefined,
  change_registry: "operation",
};
const abbreviatedTransactionCodec = defineStructure({
  ...transactionFields,
  operation: defineStructure({ kind: defineEnumeration(Object.keys(operationCodecs)), hash: bytes32 }),
});

export const outcomeCodec = defineEnumeration([
  "applied",
  "insufficient_funds",
  "unknown_recipient",
  "currency_mismatch",
  "not_registrar",
  "unknown_currency",
  "account_limit_reached",
  "sender_frozen",
  "recipient_frozen",
  "unknown_account",
  "wrong_cosigner_key",
  "not_issuer",
  "supply_limit_reached",
  "not_compliance_authority",
  "unchanged",
]);
export type Outcome = ValueOf<typeof outcomeCodec>;

const outcomeRecordCodec = defineStructure({
  transaction_hash: bytes32,
  sender: uint32,
  first_nonce: uint64,
  last_nonce: uint64,
  outcome: outcomeCodec,
  opened_account: uint32,
});
export type OutcomeRecord = ValueOf<typeof outcomeRecordCodec>;

export const outcomeProofCodec = defineStructure({
  indexes: defineList(uint32),
  records: defineList(outcomeRecordCodec),
  siblings: defineList(bytes32),
  finality: finalityProofCodec,
});
export type OutcomeProof = ValueOf<typeof outcomeProofCodec>;

export const receiptCodec = defineStructure({
  transaction: transactionCodec,
  proof: outcomeProofCodec,
  handovers: defineOptional(defineList(handoverCodec)),
});

/** `JSON.stringify(receipt)` is a receipt file, which verifies offline from the genesis. */
export interface Receipt {
  format_version: 1;
  transaction: Transaction;
  proof: OutcomeProof;
  handovers?: Handover[];
}

const nonceRangeCodec = defineStructure({ first: uint64, last: uint64 });
export type NonceRange = ValueOf<typeof nonceRangeCodec>;

const accountCodec = defineStructure({
  key: bytes32,
  balance: uint64,
  currency: currencyCode,
  is_registrar: boolean,
  next_nonce: uint64,
  used_nonces: defineList(nonceRangeCodec),
  salt: defineOptional(uint64),
  omitted_nonces: defineOptional(defineList(nonceRangeCodec)),
  nonce_tree: defineOptional(byteList),
  is_frozen: defineOptional(boolean),
});
export type Account = ValueOf<typeof accountCodec>;

export const accountProofCodec = defineStructure({
  proof: defineStructure({
    account_id: uint32,
    account: accountCodec,
    account_count: uint32,
    siblings: defineList(bytes32),
    registry_hash: defineOptional(bytes32),
  }),
  finality: finalityProofCodec,
});
export type AccountProof = ValueOf<typeof accountProofCodec>;

const accountLeafCodec = defineStructure({
  key: bytes32,
  balance: uint64,
  next_nonce: uint64,
  currency: currencyCode,
  flags: uint8,
  reserved: uint32,
  salt: uint64,
});

export function getSigningMessage(chainId: string, transaction: UnsignedTransaction): Buffer {
  return hashForSigning("transaction signing", chainId, encodeValue(unsignedTransactionCodec, transaction));
}

/** Returns what `accountId`, a debited account other than the sender, signs. */
export function getCosigningMessage(chainId: string, transaction: UnsignedTransaction, accountId: number): Buffer {
  const operation = removeCosignatures(transaction.operation);
  const digest = hashForSigning(
    "cosigning",
    chainId,
    encodeValue(cosignedTransactionCodec, { ...transaction, operation }),
  );
  return Buffer.from(hashBytes("cosigner", Buffer.concat([digest, encodeValue(uint32, accountId)])), "hex");
}

function removeCosignatures(operation: Operation): Operation {
  return "cosignatures" in operation ? { ...operation, cosignatures: [] } : operation;
}

export function hashTransaction(transaction: Transaction): string {
  return hashBytes("transaction", padBytes(encodeForHashing(transaction), 192));
}

function encodeForHashing(transaction: Transaction): Buffer {
  const { kind } = transaction.operation;
  const domain = abbreviationDomains[kind];
  if (domain === undefined) return encodeValue(transactionCodec, transaction);
  const hash = hashBytes(domain, encodeValue(operationCodec, transaction.operation).subarray(1));
  return encodeValue(abbreviatedTransactionCodec, { ...transaction, operation: { kind, hash } });
}

export function hashOutcomeRecord(record: OutcomeRecord): string {
  return hashBytes("outcome", padBytes(encodeValue(outcomeRecordCodec, record), 64));
}

export function hashAccount(account: Account, nonceTreeRoot: string | undefined): string {
  const flags = Number(account.is_registrar) + (account.is_frozen ? 2 : 0);
  const fields = { ...account, flags, reserved: 0, salt: account.salt ?? "0" };
  if (nonceTreeRoot !== undefined) {
    const block = encodeValue(accountLeafCodec, { ...fields, next_nonce: "0" });
    return hashBytes("nonce tree account", Buffer.concat([block, Buffer.from(nonceTreeRoot, "hex")]));
  }
  const ranges = account.used_nonces.map((range) => encodeValue(nonceRangeCodec, range));
  return hashBytes("account", Buffer.concat([encodeValue(accountLeafCodec, fields), ...ranges]));
}

export function hashStateRoot(accountCount: number, treeRoot: string, registryHash = ""): string {
  return hashBytes(
    "state root",
    Buffer.concat([encodeValue(uint32, accountCount), Buffer.from(treeRoot + registryHash, "hex")]),
  );
}

/** Returns the binary encoding in hexadecimal and without cosignatures, which is equal exactly for equal operations. */
export function encodeOperation(operation: Operation): string {
  return encodeValue(operationCodec, removeCosignatures(operation)).toString("hex");
}

export function getLastNonce({ nonce, operation }: UnsignedTransaction): string {
  return operation.kind === "cancel_nonces" ? operation.last_nonce : nonce;
}
