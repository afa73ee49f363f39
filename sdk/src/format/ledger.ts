// The transactions, outcomes and accounts of docs/ledger.md, and their proofs.

import { finalityProofCodec, handoverCodec, type Handover } from "./chain.js";
import {
  boolean,
  byteList,
  bytes32,
  type Codec,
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
  type ValueOf,
} from "./codec.js";
import { hashBytes, hashForSigning, padBytes } from "./hash.js";
import { membershipChangeCodec } from "./membership.js";

function defineOperation<Change>(change: Codec<Change>) {
  return defineVariant({
    transfer: defineStructure({ recipient: uint32, amount: uint64, reference: defineFixedBytes(16) }),
    open_account: defineStructure({ owner_key: bytes32, currency: currencyCode }),
    rotate_key: defineStructure({ new_key: bytes32 }),
    cancel_nonces: defineStructure({ last_nonce: uint64 }),
    change_membership: defineStructure({ change }),
    salt_accounts: defineStructure({ first_account: uint32, last_account: uint32 }),
  });
}
export const operationCodec = defineOperation(membershipChangeCodec);
export type Operation = ValueOf<typeof operationCodec>;

const signedFields = {
  sender: uint32,
  nonce: uint64,
  expiry_height: uint64,
  operation: operationCodec,
  public_key: bytes32,
};
const unsignedTransactionCodec = defineStructure(signedFields);
export type UnsignedTransaction = ValueOf<typeof unsignedTransactionCodec>;

const transactionFields = { ...signedFields, signature: defineFixedBytes(64) };
export const transactionCodec = defineStructure(transactionFields);
export type Transaction = ValueOf<typeof transactionCodec>;

/** What a transaction's hash covers: a membership change is replaced by its own hash. */
const hashedTransactionCodec = defineStructure({
  ...transactionFields,
  operation: defineOperation(bytes32),
});

export const outcomeCodec = defineEnumeration([
  "applied",
  "insufficient_funds",
  "unknown_recipient",
  "currency_mismatch",
  "not_registrar",
  "unknown_currency",
  "account_limit_reached",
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
});
export type Account = ValueOf<typeof accountCodec>;

export const accountProofCodec = defineStructure({
  proof: defineStructure({
    account_id: uint32,
    account: accountCodec,
    account_count: uint32,
    siblings: defineList(bytes32),
  }),
  finality: finalityProofCodec,
});
export type AccountProof = ValueOf<typeof accountProofCodec>;

const accountLeafCodec = defineStructure({
  key: bytes32,
  balance: uint64,
  next_nonce: uint64,
  currency: currencyCode,
  is_registrar: boolean,
  reserved: uint32,
  salt: uint64,
});

export function getSigningMessage(chainId: string, transaction: UnsignedTransaction): Buffer {
  return hashForSigning("transaction signing", chainId, encodeValue(unsignedTransactionCodec, transaction));
}

export function hashTransaction(transaction: Transaction): string {
  const operation =
    transaction.operation.kind === "change_membership"
      ? {
          kind: transaction.operation.kind,
          change: hashBytes("membership change", encodeValue(membershipChangeCodec, transaction.operation.change)),
        }
      : transaction.operation;
  return hashBytes("transaction", padBytes(encodeValue(hashedTransactionCodec, { ...transaction, operation }), 192));
}

export function hashOutcomeRecord(record: OutcomeRecord): string {
  return hashBytes("outcome", padBytes(encodeValue(outcomeRecordCodec, record), 64));
}

export function hashAccount(account: Account, nonceTreeRoot: string | undefined): string {
  const fields = { ...account, reserved: 0, salt: account.salt ?? "0" };
  if (nonceTreeRoot !== undefined) {
    const block = encodeValue(accountLeafCodec, { ...fields, next_nonce: "0" });
    return hashBytes("nonce tree account", Buffer.concat([block, Buffer.from(nonceTreeRoot, "hex")]));
  }
  const ranges = account.used_nonces.map((range) => encodeValue(nonceRangeCodec, range));
  return hashBytes("account", Buffer.concat([encodeValue(accountLeafCodec, fields), ...ranges]));
}

export function hashStateRoot(accountCount: number, treeRoot: string): string {
  return hashBytes("state root", Buffer.concat([encodeValue(uint32, accountCount), Buffer.from(treeRoot, "hex")]));
}

/** Returns the binary encoding in hexadecimal, which is equal exactly for equal operations. */
export function encodeOperation(operation: Operation): string {
  return encodeValue(operationCodec, operation).toString("hex");
}

export function getLastNonce({ nonce, operation }: UnsignedTransaction): string {
  return operation.kind === "cancel_nonces" ? operation.last_nonce : nonce;
}
