// The answer to a BlockQuery, as in docs/reference/client-protocol.md.
import { createRange, requireValue } from "../support/collections.js";
import type { Hex, Uint64 } from "./api.js";
import { computeMerkleRoot, encodeUint64, formatHex, hashParts, parseHex } from "./encoding.js";
import { ID_SIZE } from "./payment-id.js";
import {
  APPROVAL_EXTENSION_TYPE,
  FORMAT_2_MARKER,
  hashEncodedTransaction,
  KIND_OFFSET,
  OPERATION_KINDS,
} from "./transaction.js";

/** What the history keeps of a block's data, which is too large to record. */
export interface BlockSummary {
  /** Computed from the descriptor. */
  ordering_id: Hex;
  descriptor_data_root: Hex;
  /** The Merkle root of the transactions that arrived. */
  computed_data_root: Hex;
  transaction_count: number;
  /** Absent before rules version 4. */
  paused_ms?: Uint64;
  /** The number of the generation that the block starts. */
  started_generation?: Uint64;
  suspends_payments?: boolean;
}

/** Without the fields that rules version 4 appends. */
const DESCRIPTOR_SIZE = 116;
const VERSION_4_DESCRIPTOR_SIZE = 128;
const HEIGHT_OFFSET = 32;
const RULES_VERSION_OFFSET = 51;
const DATA_ROOT_OFFSET = 52;
const PAUSED_TIME_OFFSET = 120;
const LANE_POSITION_SIZE = 52;
/** By kind: the size of the fields before the first list. */
const OPERATION_SIZES = [
  28, 35, 32, 8, 8, 8, 0, 28, 28, 21, 16, 0, 0, 0, 0, 0, 110, 0, 43, 75, 67, 67, 0, 36, 4, 36, 0, 51,
];
/** In the fields of `start_generation`. Its bit 1 says that `suspends_payments` and `holder_process_ids` follow. */
const START_FLAGS_OFFSET = 57;
const RECOVERY_POLICY_SIZE = 16;
/** The threshold, the limit and the period. */
const SIGNER_POLICY_SUFFIX_SIZE = 20;
const APPROVAL_SIZE = 108;
const LEG_SIZE = 16;
const REFERENCE_SIZE = 16;
const ORIGINAL_SIZE = 12;
const CURRENCY_CODE_SIZE = 3;
/** Of a validator, a producer and a prover, without the address. */
const MEMBER_SIZES = [184, 37, 36];
const AGGREGATOR_SIZE = 36;
const RELEASE_SIZE = 8;
const POLICY_SIZE = 12;
const KEY_SIZE = 32;
const SIGNATURE_SIZE = 64;

function computeOrderingId(descriptor: Buffer): Hex {
  const descriptorHash = hashParts("ordering id", [descriptor]);
  // Rules version 1 is encoded as 0.
  if (descriptor.readUInt8(RULES_VERSION_OFFSET) === 0) return descriptorHash;
  const parentHeight = encodeUint64(descriptor.readBigUInt64LE(HEIGHT_OFFSET) - 1n);
  return hashParts("ordering link", [parentHeight, descriptor.subarray(0, HEIGHT_OFFSET), parseHex(descriptorHash)]);
}

/** Throws if `data` does not decode. */
export function summarizeBlockData(data: Buffer): BlockSummary {
  let offset = 0;
  const readBytes = (size: number) => data.subarray(offset, (offset += size));
  const readCount = () => readBytes(4).readUInt32LE();
  const readBoolean = () => readBytes(1).readUInt8() === 1;
  const skipSlotUpdates = (memberSize: number) => {
    for (let count = readCount(); count > 0; count--) {
      readBytes(4);
      if (!readBoolean()) continue;
      readBytes(memberSize);
      readBytes(readCount());
    }
  };
  const skipMembershipDelta = () => {
    MEMBER_SIZES.forEach(skipSlotUpdates);
    if (readBoolean()) readBytes(POLICY_SIZE);
    const presenceBits = readBytes(1).readUInt8();
    if (presenceBits & 1) readBytes(readCount() * KEY_SIZE + 4);
    if (presenceBits & 2) skipSlotUpdates(AGGREGATOR_SIZE);
    if (presenceBits & 4) readBytes(RELEASE_SIZE);
  };
  const skipRoleAssignments = () => {
    for (let count = readCount(); count > 0; count--) {
      readBytes(1 + 4);
      if (readBoolean()) readBytes(CURRENCY_CODE_SIZE);
    }
  };
  const skipRegistryDelta = () => {
    readBytes(readCount() * (CURRENCY_CODE_SIZE + 1));
    skipRoleAssignments();
    skipRoleAssignments();
  };
  const skipOptionalPayment = () => {
    const isPresent = readBoolean();
    if (isPresent) readBytes(ID_SIZE + 2);
    return isPresent;
  };
  const skipAuthorization = (isFormat2: boolean) =>
    readBytes((isFormat2 ? readBytes(1).readUInt8() : 1) * (KEY_SIZE + SIGNATURE_SIZE));
  const skipCosignatures = (isFormat2: boolean) => {
    for (let count = readCount(); count > 0; count--) {
      readBytes(4);
      if (isFormat2) skipOptionalPayment();
      skipAuthorization(isFormat2);
    }
  };
  const skipImportedIds = () => {
    for (let count = readCount(); count > 0; count--) {
      readBytes(ID_SIZE);
      if (readBoolean()) readBytes(ORIGINAL_SIZE);
    }
  };
  let started_generation: Uint64 | undefined;
  let suspends_payments: boolean | undefined;
  const skipOperation = (kindIndex: number, isFormat2: boolean) => {
    const fields = readBytes(requireValue(OPERATION_SIZES[kindIndex], "the operation kind"));
    const isKind = (...kinds: typeof OPERATION_KINDS) => kinds.some((kind) => kind === OPERATION_KINDS[kindIndex]);
    const currencySize = isFormat2 ? CURRENCY_CODE_SIZE : 0;
    if (isKind("atomic_transfer")) readBytes(readCount() * (LEG_SIZE + currencySize) + REFERENCE_SIZE);
    if (isKind("capture_reservation")) readBytes(readCount() * (LEG_SIZE + currencySize));
    if (isKind("atomic_transfer", "redeem", "capture_reservation") || (isFormat2 && isKind("issue")))
      skipCosignatures(isFormat2);
    if (isKind("transfer", "issue", "redeem")) readBytes(currencySize);
    if (isKind("change_membership")) skipMembershipDelta();
    if (isKind("change_registry")) skipRegistryDelta();
    if (isKind("set_recovery") && readBoolean()) readBytes(RECOVERY_POLICY_SIZE);
    if (isKind("set_signers")) readBytes(readCount() * KEY_SIZE + SIGNER_POLICY_SUFFIX_SIZE + KEY_SIZE);
    if (isKind("import_ids")) skipImportedIds();
    if (isKind("start_generation")) {
      started_generation = String(fields.readBigUInt64LE());
      if (fields.readUInt8(START_FLAGS_OFFSET) & 2) {
        suspends_payments = readBoolean();
        readBytes(readCount() * KEY_SIZE);
      }
    }
    if (isKind("change_membership", "change_registry", "start_generation"))
      readBytes(readCount() * (4 + SIGNATURE_SIZE));
  };
  const readTransaction = () => {
    const start = offset;
    const marker = readBytes(KIND_OFFSET + 1).readUInt8(KIND_OFFSET);
    const isFormat2 = marker === FORMAT_2_MARKER;
    // The nonce, unless there is a payment, and then the expiry time.
    if (isFormat2) readBytes(skipOptionalPayment() ? 8 : 16);
    skipOperation(isFormat2 ? readBytes(1).readUInt8() : marker, isFormat2);
    const extensionCount = isFormat2 ? readBytes(1).readUInt8() : 0;
    for (let count = extensionCount; count > 0; count--) {
      if (readBytes(1 + APPROVAL_SIZE).readUInt8() !== APPROVAL_EXTENSION_TYPE)
        throw new Error("a transaction has an unknown extension");
    }
    skipAuthorization(isFormat2);
    return hashEncodedTransaction(data.subarray(start, offset), extensionCount > 0);
  };
  const isVersion4 = data.readUInt8(RULES_VERSION_OFFSET) >= 3;
  const descriptor = readBytes(isVersion4 ? VERSION_4_DESCRIPTOR_SIZE : DESCRIPTOR_SIZE);
  const transactionHashes = createRange(readCount()).flatMap(() => {
    readBytes(LANE_POSITION_SIZE);
    const hashes = createRange(readCount()).map(readTransaction);
    readBytes(SIGNATURE_SIZE);
    return hashes;
  });
  if (offset !== data.length) throw new Error(`block data has ${data.length} bytes, expected ${offset}`);
  return {
    ordering_id: computeOrderingId(descriptor),
    descriptor_data_root: formatHex(descriptor.subarray(DATA_ROOT_OFFSET, DATA_ROOT_OFFSET + 32)),
    computed_data_root: computeMerkleRoot(transactionHashes),
    transaction_count: transactionHashes.length,
    paused_ms: isVersion4 ? String(descriptor.readBigUInt64LE(PAUSED_TIME_OFFSET)) : undefined,
    started_generation,
    suspends_payments,
  };
}
