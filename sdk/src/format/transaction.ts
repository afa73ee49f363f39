// Transactions of both formats, their hashes and the messages that their parties sign; see docs/reference/formats.md.

import {
  bytes32,
  type Codec,
  createJsonError,
  defineDefaulted,
  defineListParser,
  defineOptional,
  defineOptionalParser,
  definePrefixed,
  defineStructure,
  encodeValue,
  parseObject,
  uint32,
  uint64,
  uint64Max,
  uint8,
  type ValueOf,
} from "./codec.js";
import { hashBytes, hashForSigning, padBytes } from "./hash.js";
import {
  authorizationKeyCount,
  format1OperationCodec,
  format2OperationCodec,
  mapCosignatures,
  type Operation,
  signatureCodec,
} from "./operation.js";
import { type PaymentAttempt, paymentAttemptCodec } from "./payment-id.js";

const approvalCodec = defineStructure({
  account_id: uint32,
  expiry_time_ms: uint64,
  public_key: bytes32,
  signature: signatureCodec,
});
/** The consent of one of the signers of the sender or of a cosigner. */
export type Approval = ValueOf<typeof approvalCodec>;

export interface UnsignedTransaction {
  /** Absent in format 1, which has no `generation`, `payment` or `expiry_time_ms` either. */
  format?: 2;
  sender: number;
  generation?: string;
  /** A transaction has either a `nonce` or a `payment`. */
  nonce?: string;
  payment?: PaymentAttempt;
  expiry_height: string;
  expiry_time_ms?: string;
  operation: Operation;
  /** Only in format 2. By ascending account and key. */
  approvals?: Approval[];
  public_key: string;
}

export interface Transaction extends UnsignedTransaction {
  signature: string;
}

const format2Marker = 255;
const approvalExtensionType = 0;
const signatureSize = 64;
const zeroSignature = "00".repeat(signatureSize);
const paddedTransactionSize = 192;
/** What the record of a transaction with a `payment` has as its nonces. */
const noNonce = String(uint64Max);

/** Only JSON has the format as a field. */
export const format2Field: Codec<2> = {
  parse(json, path) {
    if (json !== 2) throw createJsonError(path, "2");
    return json;
  },
  write: () => undefined,
};

/** The flag of `payment` says whether a nonce follows. */
const format2Nonce: Codec<string | undefined> = {
  ...defineOptionalParser(uint64),
  write(writer, value) {
    if (value !== undefined) uint64.write(writer, value);
  },
};

const extensionsCodec: Codec<Approval[] | undefined> = {
  ...defineOptionalParser(defineListParser(approvalCodec)),
  write(writer, approvals = []) {
    uint8.write(writer, approvals.length);
    for (const approval of approvals) definePrefixed([approvalExtensionType], approvalCodec).write(writer, approval);
  },
};

/** In a transaction's hash, a kind for which `getDomain` returns a domain has its fields replaced by their hash in it. */
function defineAbbreviated(
  codec: Codec<Operation>,
  getDomain: (kind: Operation["kind"]) => string | undefined,
): Codec<Operation> {
  return {
    ...codec,
    write(writer, operation) {
      const domain = getDomain(operation.kind);
      if (domain === undefined) {
        codec.write(writer, operation);
        return;
      }
      const bytes = encodeValue(codec, operation);
      definePrefixed([bytes.readUInt8(0)], bytes32).write(writer, hashBytes(domain, bytes.subarray(1)));
    },
  };
}

function defineFormat1(operation: Codec<Operation>): Codec<Transaction> {
  return defineStructure({
    sender: uint32,
    nonce: uint64,
    expiry_height: uint64,
    operation,
    public_key: bytes32,
    signature: signatureCodec,
  });
}

function defineFormat2(operation: Codec<Operation>): Codec<Transaction> {
  return defineStructure({
    format: format2Field,
    sender: uint32,
    generation: uint64,
    expiry_height: uint64,
    payment: definePrefixed([format2Marker], defineOptional(paymentAttemptCodec)),
    nonce: format2Nonce,
    expiry_time_ms: defineDefaulted(uint64, "0"),
    operation,
    approvals: extensionsCodec,
    public_key: definePrefixed([authorizationKeyCount], bytes32),
    signature: signatureCodec,
  });
}

function defineTransaction(format1: Codec<Transaction>, format2: Codec<Transaction>): Codec<Transaction> {
  return {
    parse(json, path) {
      const transaction = (parseObject(json, path).format === undefined ? format1 : format2).parse(json, path);
      if ("nonce" in transaction !== "payment" in transaction) return transaction;
      throw createJsonError(path, "a transaction with exactly one of nonce and payment");
    },
    write(writer, transaction) {
      (transaction.format === undefined ? format1 : format2).write(writer, transaction);
    },
  };
}

export const transactionCodec = defineTransaction(
  defineFormat1(format1OperationCodec),
  defineFormat2(format2OperationCodec),
);

const format1Domains: Partial<Record<Operation["kind"], string>> = {
  change_membership: "membership change",
  atomic_transfer: "operation",
  redeem: "operation",
  change_registry: "operation",
};
const hashedTransactionCodec = defineTransaction(
  defineFormat1(defineAbbreviated(format1OperationCodec, (kind) => format1Domains[kind])),
  defineFormat2(defineAbbreviated(format2OperationCodec, (kind) => (kind === "transfer" ? undefined : "operation"))),
);

export function hashTransaction(transaction: Transaction): string {
  if (transaction.approvals?.length)
    return hashBytes("approved transaction", encodeValue(transactionCodec, transaction));
  return hashBytes("transaction", padBytes(encodeValue(hashedTransactionCodec, transaction), paddedTransactionSize));
}

/** Returns the encoding up to the sender's signature, with `operation` instead of the transaction's own. */
function encodeUnsigned(transaction: UnsignedTransaction, operation: Operation): Buffer {
  return encodeValue(transactionCodec, { ...transaction, operation, signature: zeroSignature }).subarray(
    0,
    -signatureSize,
  );
}

/** Returns what the sender signs. */
export function getSigningMessage(chainId: string, transaction: UnsignedTransaction): Buffer {
  if (transaction.format === 2) return getCosigningMessage(chainId, transaction, transaction.sender);
  return hashForSigning("transaction signing", chainId, encodeUnsigned(transaction, transaction.operation));
}

/** Returns what the cosigner `accountId` signs. In format 2, it covers every cosigner's key and payment. */
export function getCosigningMessage(chainId: string, transaction: UnsignedTransaction, accountId: number): Buffer {
  const account = encodeValue(uint32, accountId);
  if (transaction.format === 2) {
    const operation = mapCosignatures(transaction.operation, (cosignatures) =>
      cosignatures.map((cosignature) => ({ ...cosignature, signature: zeroSignature })),
    );
    return hashForSigning("signing 2", chainId, Buffer.concat([account, encodeUnsigned(transaction, operation)]));
  }
  const publicKeySize = 32;
  const bytes = encodeUnsigned(
    transaction,
    mapCosignatures(transaction.operation, () => []),
  );
  const digest = hashForSigning("cosigning", chainId, bytes.subarray(0, -publicKeySize));
  return Buffer.from(hashBytes("cosigner", Buffer.concat([digest, account])), "hex");
}

/** Returns what a signer of `accountId` signs, for an approval that has the `expiry_time_ms` of `transaction`. */
export function getApprovalMessage(chainId: string, transaction: UnsignedTransaction, accountId: number): Buffer {
  const operation = mapCosignatures(transaction.operation, (cosignatures) =>
    cosignatures.map((cosignature) => ({ ...cosignature, public_key: "00".repeat(32), signature: zeroSignature })),
  );
  // The two counts and the sender's key.
  const trailerSize = 34;
  const terms = encodeUnsigned({ ...transaction, approvals: [] }, operation).subarray(0, -trailerSize);
  return hashForSigning("approval", chainId, Buffer.concat([encodeValue(uint32, accountId), terms]));
}

/** Returns the inclusive range of nonces in the transaction's outcome record. */
export function getRecordedNonces({ nonce = noNonce, operation }: UnsignedTransaction): {
  first: string;
  last: string;
} {
  return { first: nonce, last: operation.kind === "cancel_nonces" ? operation.last_nonce : nonce };
}
