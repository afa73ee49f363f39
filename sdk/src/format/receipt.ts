// Outcomes and their proofs; see docs/reference/formats.md.

import { finalityProofCodec, type Handover, handoverCodec } from "./chain.js";
import {
  bytes32,
  defineEnumeration,
  defineList,
  defineOptional,
  defineStructure,
  encodeValue,
  uint32,
  uint64,
  type ValueOf,
} from "./codec.js";
import { hashBytes, padBytes } from "./hash.js";
import { type Transaction, transactionCodec } from "./transaction.js";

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
  "aborted",
  "cancelled",
  "cosigner_id_used",
  "import_required",
  "format_not_accepted",
  "reservation_limit_reached",
  "unknown_reservation",
  "not_resolver",
  "reservation_captured",
  "reservation_voided",
  "reservation_expired",
  "not_recovery_account",
  "recovery_not_requested",
  "recovery_delay_pending",
  "hot_key_limit_reached",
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

export function hashOutcomeRecord(record: OutcomeRecord): string {
  return hashBytes("outcome", padBytes(encodeValue(outcomeRecordCodec, record), 64));
}
