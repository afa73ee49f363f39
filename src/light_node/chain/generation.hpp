#pragma once

// The declaration that a recovery may have lost final blocks. Holders enforce it, and the ledger records it.
// Validators know only its number. See docs/operate/generations.md.

#include "chain/block_header.hpp"
#include "chain/membership_delta.hpp"

namespace proofledger {

/// A declared possible loss of the blocks above `lock_height`.
struct Generation {
  /// The recovery's view floor.
  uint64_t number = 0;
  /// Of the highest block with a finality certificate that the recovery found.
  Height lock_height = 0;
  Hash lock_header_hash;
  /// The accounts that blocks without a certificate opened. A lost block may have given their ids to other owners, so
  /// they are never credited again. Execution limits the signed count to the accounts that exist.
  uint32_t first_retired_account = 0;
  uint32_t retired_account_count = 0;
  /// Set if governance has not stated the highest id ever issued. No account is opened until a later generation does.
  bool suspends_openings = false;
  /// Set if the chain was running at the draft, so that surviving blocks above the lock get no new certificates.
  bool keeps_certificates = false;

  bool operator==(const Generation&) const = default;
};

inline constexpr uint32_t placeholder_count_max = uint32_t{1} << 24;

/// Generation numbers ascend, so its signatures apply at most once on a chain.
struct GenerationStart {
  Generation generation;
  /// The number of unpayable accounts to append, so that no lost address gets a new owner.
  uint32_t placeholder_count = 0;
  /// The highest stored block that the chain keeps before the generation starts. Execution ignores it.
  BlockKey kept_tip;
  /// Holders attest no later block before the start that affects a retired account, because its signers may have meant
  /// the account that a lost block opened with that id. Execution ignores it.
  Height trusted_height = 0;
  /// Lost blocks may have frozen accounts or revoked keys, so no payment executes until governance resumes them.
  bool suspends_payments = false;
  /// The surveyed holders, in ascending order. No copy of the cluster has these processes. Execution ignores it.
  std::vector<Hash> holder_process_ids;

  /// Returns false for the format of rules version 3, which lacks the last two fields.
  bool is_extended() const { return suspends_payments || !holder_process_ids.empty(); }
  /// Bit 1 of the byte of `generation.keeps_certificates`, which earlier versions refused, is is_extended().
  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
  bool operator==(const GenerationStart&) const = default;
};

/// The operation that starts a generation.
struct StartGeneration {
  GenerationStart start;
  /// In strictly ascending order of key_index.
  std::vector<GovernanceSignature> signatures;

  bool operator==(const StartGeneration&) const = default;
};

/// Returns the message that governance keys sign.
Hash hash_governance_claim(const Hash& chain_id, const GenerationStart& start);

/// Checks placeholder_count, and that the threshold of the governance keys of `membership` signed.
Status verify_generation_start(const Hash& chain_id, const Membership& membership, const StartGeneration& operation);

}  // namespace proofledger
