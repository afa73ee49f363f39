#pragma once

#include <optional>

#include "chain/certificate.hpp"

namespace proofledger {

using AccountId = uint32_t;
using Nonce = uint64_t;

/// The final result of a transaction that consumed its nonce or attempt.
enum class Outcome : uint8_t {
  applied,
  insufficient_funds,
  unknown_recipient,
  currency_mismatch,
  not_registrar,
  unknown_currency,
  account_limit_reached,
  sender_frozen,
  recipient_frozen,
  unknown_account,
  wrong_cosigner_key,
  not_issuer,
  supply_limit_reached,
  not_compliance_authority,
  unchanged,
  aborted,
  cancelled,
  cosigner_id_used,
  import_required,
  format_not_accepted,
  reservation_limit_reached,
  unknown_reservation,
  not_resolver,
  reservation_captured,
  reservation_voided,
  reservation_expired,
  // Of key recovery and hot keys.
  not_recovery_account,
  recovery_not_requested,
  recovery_delay_pending,
  hot_key_limit_reached,
};
constexpr Outcome get_last_enumerator(Outcome) {
  return Outcome::hot_key_limit_reached;
}

/// Returns the enumerator's name.
const char* get_outcome_name(Outcome outcome);

/// One leaf of a block's outcome tree.
struct OutcomeRecord {
  Hash transaction_hash;
  AccountId sender = 0;
  /// The transaction consumed the nonces first_nonce to last_nonce inclusive. They differ only for a cancellation.
  /// Both are 2^64 - 1 if it has a payment id, which transaction_hash binds.
  Nonce first_nonce = 0;
  Nonce last_nonce = 0;
  Outcome outcome = Outcome::applied;
  /// The new account of an applied open_account; otherwise 0.
  AccountId opened_account = 0;

  bool operator==(const OutcomeRecord&) const = default;
};

/// Returns the leaf hashes of `records`.
std::vector<Hash> hash_outcome_records(std::span<const OutcomeRecord> records);

/// Proves one or more outcomes of the block finality.headers.front().
struct OutcomeProof {
  /// Strictly ascending indexes in the block's outcome tree, one for each record.
  std::vector<uint32_t> indexes;
  std::vector<OutcomeRecord> records;
  std::vector<Hash> siblings;
  FinalityProof finality;
};

/// Checks the records against the outcome root of the first header. The caller verifies `proof.finality`.
Status verify_outcome_inclusion(const OutcomeProof& proof);

/// Returns the proof of proof.records[record_offset] alone. `proof` must have passed verify_outcome_inclusion().
OutcomeProof extract_outcome_proof(const OutcomeProof& proof, size_t record_offset);

}  // namespace proofledger
