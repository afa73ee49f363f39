// The transactions of docs/internals/ledger.md.
import { ed25519 } from "@noble/curves/ed25519";
import { createPublicKey, verify } from "node:crypto";
import type { Approval, Cosignature, Hex, Leg, Operation, Outcome, PaymentAttempt, Transaction } from "./api.js";
import type { Chain } from "./chain.js";
import { CONTROL_KINDS, encodeControlFields, isControlOperation } from "./controls.js";
import { encodeList, encodeUint32, encodeUint64, encodeUint8, formatHex, hashParts, parseHex } from "./encoding.js";
import { encodeOptional, encodeUint16 } from "./encoding.js";
import { encodeChange, encodeGovernanceSignatures } from "./membership.js";
import { formatAttemptKey, ID_SIZE, listUsedAttempts } from "./payment-id.js";
import { encodeRegistryDelta } from "./registry.js";
import { encodeReservation, RESOLUTION_KINDS } from "./reservation.js";

export type UnsignedTransaction = Omit<Transaction, "public_key" | "signature">;

/** Format 1 has its kind here, and format 2 has FORMAT_2_MARKER. */
export const KIND_OFFSET = 20;
export const FORMAT_2_MARKER = 255;
/** In the order of their encoding. Only a leader builds `start_generation`, which has no JSON form or outcome. */
export const OPERATION_KINDS: (Operation["kind"] | "start_generation")[] = [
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
  "abort_attempt",
  "cancel_id",
  "begin_import",
  "import_ids",
  "enable_ids",
  "start_generation",
  "enable_entry_count",
  "reserve",
  ...RESOLUTION_KINDS,
  ...CONTROL_KINDS,
];
/** What the outcome record of a transaction with a payment id has as its nonces. */
const NO_NONCE = String(2n ** 64n - 1n);
export const APPROVAL_EXTENSION_TYPE = 0;
const SIGNATURE_SIZE = 64;
const ZERO_SIGNATURE = "00".repeat(SIGNATURE_SIZE);
export const AMOUNT_MAX = 2n ** 63n - 1n;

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

function encodePayment(payment: PaymentAttempt | undefined): Buffer[] {
  return encodeOptional(payment, ({ id, attempt }) => [parseHex(id, ID_SIZE), encodeUint16(attempt)]);
}

function encodeAuthorization(format: Transaction["format"], publicKey: Hex, signature: Hex): Buffer[] {
  return [...(format === 2 ? [encodeUint8(1)] : []), parseHex(publicKey), parseHex(signature, SIGNATURE_SIZE)];
}

function encodeOperationFields({ format, operation }: Pick<Transaction, "format" | "operation">): Buffer[] {
  if (isControlOperation(operation)) return encodeControlFields(operation);
  const selectFormat2Parts = (...parts: Buffer[]) => (format === 2 ? parts : []);
  const encodeCurrency = ({ currency = "" }) => selectFormat2Parts(Buffer.from(currency));
  const encodeCosignatures = () =>
    encodeList(listCosignatures(operation), ({ account_id, payment, public_key, signature }) => [
      encodeUint32(account_id),
      ...selectFormat2Parts(...encodePayment(payment)),
      ...encodeAuthorization(format, public_key, signature),
    ]);
  const encodeLegs = (legs: Leg[]) =>
    encodeList(legs, (leg) => [
      ...[leg.sender, leg.recipient].map(encodeUint32),
      encodeUint64(leg.amount),
      ...encodeCurrency(leg),
    ]);
  switch (operation.kind) {
    case "transfer":
    case "issue":
      return [
        encodeUint32(operation.recipient),
        encodeUint64(operation.amount),
        parseHex(operation.reference, 16),
        ...(operation.kind === "issue" ? selectFormat2Parts(encodeCosignatures()) : []),
        ...encodeCurrency(operation),
      ];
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
      return [encodeLegs(operation.legs), parseHex(operation.reference, 16), encodeCosignatures()];
    case "reserve":
      return [
        ...[operation.recipient, operation.resolver].map(encodeUint32),
        ...[operation.amount, operation.valid_for_ms].map(encodeUint64),
        parseHex(operation.reference, 16),
        ...encodeCurrency(operation),
      ];
    case "capture_reservation":
      return [
        ...encodeReservation(operation.reservation),
        encodeUint64(operation.amount),
        encodeLegs(operation.legs),
        encodeCosignatures(),
      ];
    case "void_reservation":
    case "expire_reservation":
      return encodeReservation(operation.reservation);
    case "redeem": {
      const { account_id: id, amount, reference } = operation;
      return [
        encodeUint32(id),
        encodeUint64(amount),
        parseHex(reference, 16),
        encodeCosignatures(),
        ...encodeCurrency(operation),
      ];
    }
    case "set_frozen":
      return [encodeUint32(operation.account_id), encodeUint8(operation.is_frozen), parseHex(operation.reference, 16)];
    case "change_registry":
      return [...encodeRegistryDelta(operation.delta), encodeGovernanceSignatures(operation.signatures)];
    case "abort_attempt":
    case "cancel_id":
    case "begin_import":
    case "enable_ids":
    case "enable_entry_count":
      return [];
    case "import_ids":
      return [
        encodeList(operation.ids, ({ id, original }) => [
          parseHex(id, ID_SIZE),
          ...encodeOptional(original, ({ sender, nonce }) => [encodeUint32(sender), encodeUint64(nonce)]),
        ]),
      ];
  }
}

export function encodeOperation(transaction: Pick<Transaction, "format" | "operation">): Buffer[] {
  return [encodeUint8(OPERATION_KINDS.indexOf(transaction.operation.kind)), ...encodeOperationFields(transaction)];
}

/** An issuance has no debited account, and a redemption no credited one. */
export interface Posting {
  debitedId?: number;
  creditedId?: number;
  amount: bigint;
  /** Only in format 2. */
  currency?: string;
}

export function listPostings({ sender, operation }: Pick<Transaction, "sender" | "operation">): Posting[] {
  const parseAmount = ({ amount, currency }: { amount: string; currency?: string }) => ({
    amount: BigInt(amount),
    currency,
  });
  if (operation.kind === "issue") return [{ creditedId: operation.recipient, ...parseAmount(operation) }];
  if (operation.kind === "redeem") return [{ debitedId: operation.account_id, ...parseAmount(operation) }];
  if (operation.kind !== "transfer" && !("legs" in operation)) return [];
  const legs: Leg[] = operation.kind === "transfer" ? [{ sender, ...operation }] : [...operation.legs];
  if (operation.kind === "capture_reservation")
    legs.unshift({ ...operation.reservation, sender: operation.reservation.payer, amount: operation.amount });
  return legs.map((leg) => ({ debitedId: leg.sender, creditedId: leg.recipient, ...parseAmount(leg) }));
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
  // A reservation authorizes the first posting of its capture.
  const postings = listPostings(transaction).slice(Number(transaction.operation.kind === "capture_reservation"));
  const debitedIds = new Set(postings.flatMap(({ debitedId }) => debitedId ?? []));
  return [...debitedIds].filter((id) => id !== transaction.sender).sort((a, b) => a - b);
}

export function listCosignatures(operation: Operation): Cosignature[] {
  return ("cosignatures" in operation && operation.cosignatures) || [];
}

export function replaceCosignatures(operation: Operation, cosignatures: Cosignature[]): Operation {
  const isCosigned = "cosignatures" in operation || (operation.kind === "issue" && cosignatures.length > 0);
  return isCosigned ? { ...operation, cosignatures } : operation;
}

/** Returns `operation` as format 1 has it. */
export function removeCurrencies(operation: Operation): Operation {
  if (operation.kind === "atomic_transfer")
    return { ...operation, legs: operation.legs.map((leg) => ({ ...leg, currency: undefined })) };
  return operation.kind === "transfer" || operation.kind === "issue" || operation.kind === "redeem"
    ? { ...operation, currency: undefined }
    : operation;
}

function encodeUnsignedFields(unsigned: UnsignedTransaction): Buffer[] {
  const { format, sender, generation = "0", nonce, payment, expiry_height, expiry_time_ms = "0" } = unsigned;
  const nonceParts = nonce === undefined ? [] : [encodeUint64(nonce)];
  if (format !== 2)
    return [encodeUint32(sender), ...nonceParts, encodeUint64(expiry_height), ...encodeOperation(unsigned)];
  const { approvals = [] } = unsigned;
  return [
    encodeUint32(sender),
    ...[generation, expiry_height].map(encodeUint64),
    encodeUint8(FORMAT_2_MARKER),
    ...encodePayment(payment),
    ...nonceParts,
    encodeUint64(expiry_time_ms),
    ...encodeOperation(unsigned),
    encodeUint8(approvals.length),
    ...approvals.flatMap((approval) => [
      encodeUint8(APPROVAL_EXTENSION_TYPE),
      encodeUint32(approval.account_id),
      encodeUint64(approval.expiry_time_ms),
      parseHex(approval.public_key),
      parseHex(approval.signature, SIGNATURE_SIZE),
    ]),
  ];
}

export function encodeTransaction(transaction: Transaction): Buffer {
  const { format, public_key, signature } = transaction;
  return Buffer.concat([...encodeUnsignedFields(transaction), ...encodeAuthorization(format, public_key, signature)]);
}

type SignedFields = Omit<Transaction, "signature">;

function encodeSignedFields(fields: SignedFields): Buffer {
  return encodeTransaction({ ...fields, signature: ZERO_SIGNATURE }).subarray(0, -SIGNATURE_SIZE);
}

function computeFormat2Message(chain: Chain, fields: SignedFields, accountId: number): Buffer {
  const cosignatures = listCosignatures(fields.operation).map((each) => ({ ...each, signature: ZERO_SIGNATURE }));
  const bytes = encodeSignedFields({ ...fields, operation: replaceCosignatures(fields.operation, cosignatures) });
  return parseHex(hashParts("signing 2", [parseHex(chain.chainId), encodeUint32(accountId), bytes]));
}

function computeCosignerMessage(chain: Chain, fields: SignedFields, accountId: number): Buffer {
  if (fields.format === 2) return computeFormat2Message(chain, fields, accountId);
  const parts = encodeUnsignedFields({ ...fields, operation: replaceCosignatures(fields.operation, []) });
  const digest = hashParts("cosigning", [parseHex(chain.chainId), ...parts]);
  return parseHex(hashParts("cosigner", [parseHex(digest), encodeUint32(accountId)]));
}

function computeSignedMessage(chain: Chain, fields: SignedFields): Buffer {
  if (fields.format === 2) return computeFormat2Message(chain, fields, fields.sender);
  return parseHex(hashParts("transaction signing", [parseHex(chain.chainId), encodeSignedFields(fields)]));
}

function computeApprovalMessage(
  chain: Chain,
  unsigned: UnsignedTransaction,
  { account_id, expiry_time_ms }: Pick<Approval, "account_id" | "expiry_time_ms">,
): Buffer {
  const cosignatures = listCosignatures(unsigned.operation).map((each) => ({
    ...each,
    public_key: "00".repeat(32),
    signature: ZERO_SIGNATURE,
  }));
  const operation = replaceCosignatures(unsigned.operation, cosignatures);
  // The last part is the count of extensions.
  const parts = encodeUnsignedFields({ ...unsigned, expiry_time_ms, operation, approvals: [] }).slice(0, -1);
  return parseHex(hashParts("approval", [parseHex(chain.chainId), encodeUint32(account_id), ...parts]));
}

/** Adds the approvals of the sender's signers `keys`. `unsigned` has no cosigner. */
export function approveTransaction(chain: Chain, unsigned: UnsignedTransaction, keys: KeyPair[]): UnsignedTransaction {
  if (keys.length === 0) return unsigned;
  const terms = { account_id: unsigned.sender, expiry_time_ms: unsigned.expiry_time_ms ?? "0" };
  const message = computeApprovalMessage(chain, unsigned, terms);
  const approvals = keys.map((key) => ({ ...terms, public_key: key.publicKey, signature: signMessage(key, message) }));
  return { ...unsigned, approvals: approvals.sort((a, b) => (a.public_key < b.public_key ? -1 : 1)) };
}

export interface Cosigner {
  accountId: number;
  key: KeyPair;
  payment?: PaymentAttempt;
}

/** Sets the cosignatures, by ascending account id. In format 2 they cover `senderPublicKey`. */
export function cosignTransaction(
  chain: Chain,
  unsigned: UnsignedTransaction,
  senderPublicKey: Hex,
  cosigners: Cosigner[],
): UnsignedTransaction {
  const setCosignatures = (createSignature: (cosigner: Cosigner) => Hex): UnsignedTransaction => {
    const cosignatures = cosigners.map((cosigner) => ({
      account_id: cosigner.accountId,
      payment: cosigner.payment,
      public_key: cosigner.key.publicKey,
      signature: createSignature(cosigner),
    }));
    cosignatures.sort((a, b) => a.account_id - b.account_id);
    return { ...unsigned, operation: replaceCosignatures(unsigned.operation, cosignatures) };
  };
  const fields = { ...setCosignatures(() => ZERO_SIGNATURE), public_key: senderPublicKey };
  return setCosignatures(({ accountId, key }) => signMessage(key, computeCosignerMessage(chain, fields, accountId)));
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
  return verify(null, message, key, parseHex(signature, SIGNATURE_SIZE));
}

/** Verifies the sender's signature, all cosignatures and all approvals, each under the key that accompanies it. */
export function hasValidSignature(chain: Chain, transaction: Transaction): boolean {
  return (
    verifySignature(transaction.public_key, computeSignedMessage(chain, transaction), transaction.signature) &&
    (transaction.approvals ?? []).every((approval) =>
      verifySignature(approval.public_key, computeApprovalMessage(chain, transaction, approval), approval.signature),
    ) &&
    listCosignatures(transaction.operation).every(({ account_id, public_key, signature }) =>
      verifySignature(public_key, computeCosignerMessage(chain, transaction, account_id), signature),
    )
  );
}

/** By kind in format 1: the domain of the hash that replaces fields of variable size. */
const FIELD_HASH_DOMAINS: Record<number, string> = {
  4: "membership change",
  6: "operation",
  8: "operation",
  10: "operation",
};

export function hashEncodedTransaction(bytes: Buffer, hasApprovals: boolean): Hex {
  if (hasApprovals) return hashParts("approved transaction", [bytes]);
  const isFormat2 = bytes.readUInt8(KIND_OFFSET) === FORMAT_2_MARKER;
  const identifierSize = bytes[KIND_OFFSET + 1] === 1 ? ID_SIZE + 2 : 8;
  const kindOffset = KIND_OFFSET + (isFormat2 ? 2 + identifierSize + 8 : 0);
  const kind = bytes.readUInt8(kindOffset);
  const domain = isFormat2 && kind !== 0 ? "operation" : FIELD_HASH_DOMAINS[kind];
  if (!domain) return hashParts("transaction", [bytes], 192);
  const fieldsEnd = bytes.length - (isFormat2 ? 2 : 0) - 32 - SIGNATURE_SIZE;
  const fieldHash = hashParts(domain, [bytes.subarray(kindOffset + 1, fieldsEnd)]);
  return hashParts(
    "transaction",
    [bytes.subarray(0, kindOffset + 1), parseHex(fieldHash), bytes.subarray(fieldsEnd)],
    192,
  );
}

export function hashTransaction(transaction: Transaction): Hex {
  return hashEncodedTransaction(encodeTransaction(transaction), Boolean(transaction.approvals?.length));
}

/** Ignores cosignatures, the order of legs, and currencies unless both transactions have them. */
export function hasSameOperation(first: Transaction, second: Transaction): boolean {
  const format = first.format === second.format ? first.format : undefined;
  const listParts = ({ operation }: Transaction) =>
    ("legs" in operation && operation.legs.length > 0
      ? operation.legs.map((leg) => ({ ...operation, legs: [leg] }))
      : [operation]
    )
      .map((part) => formatHex(Buffer.concat(encodeOperation({ format, operation: replaceCosignatures(part, []) }))))
      .sort();
  return listParts(first).join() === listParts(second).join();
}

type Identifiers = Pick<Transaction, "sender" | "nonce" | "payment" | "operation">;

export function getRecordNonces({ nonce = NO_NONCE, operation }: Identifiers) {
  return { first_nonce: nonce, last_nonce: operation.kind === "cancel_nonces" ? operation.last_nonce : nonce };
}

/** Returns the nonces that `transaction` consumes if it has an outcome. */
export function listNonces(transaction: Identifiers): bigint[] {
  if (transaction.payment) return [];
  const { first_nonce, last_nonce } = getRecordNonces(transaction);
  const length = Number(BigInt(last_nonce) - BigInt(first_nonce)) + 1;
  return Array.from({ length }, (_, index) => BigInt(first_nonce) + BigInt(index));
}

/** A use key names something that one outcome consumes: a nonce or an attempt of an account. */
export function formatUseKey({ sender, nonce, payment }: Omit<Identifiers, "operation">): string {
  return payment ? formatAttemptKey(sender, payment) : `${sender}/${nonce ?? ""}`;
}

/** Returns the use keys of the sender that `transaction` consumes if it has an outcome. */
export function listSenderUseKeys(transaction: Identifiers): string[] {
  if (transaction.payment) return [formatUseKey(transaction)];
  return listNonces(transaction).map((nonce) => formatUseKey({ sender: transaction.sender, nonce: String(nonce) }));
}

/** Also returns those of cosigners and imported ids. */
export function listUseKeys(transaction: Transaction, outcome: Outcome): string[] {
  const attemptKeys = listUsedAttempts(transaction, outcome).map((used) => formatAttemptKey(used.accountId, used));
  return [...new Set([...listSenderUseKeys(transaction), ...attemptKeys])];
}
