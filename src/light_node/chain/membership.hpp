#pragma once

#include <string>
#include <vector>

#include "chain/block_header.hpp"
#include "chain/release_number.hpp"
#include "crypto/bls.hpp"
#include "crypto/ed25519.hpp"

namespace proofledger {

// Addresses have the form "host:port". Identity keys authenticate TLS connections and sign node messages.
//
// A member keeps its index in all epochs. A removed member leaves a vacant slot, a default-constructed entry, which a
// later member may take. Lists never shrink.

struct ValidatorMember {
  PublicKey identity_key;
  BlsPublicKey voting_key;
  BlsSignature proof_of_possession;
  uint64_t stake = 0;
  /// Empty if the validator only dials out. A validator with an address can relay.
  std::string address;

  bool is_vacant() const { return identity_key == PublicKey{}; }
  bool operator==(const ValidatorMember&) const = default;
};

struct ProducerMember {
  PublicKey identity_key;
  /// An archive stores, attests and serves, but neither leads nor proves.
  bool is_archive = false;
  uint32_t failure_domain = 0;
  /// Serves members and clients.
  std::string address;

  bool is_vacant() const { return identity_key == PublicKey{}; }
  bool operator==(const ProducerMember&) const = default;
};

struct ProverMember {
  /// Signs statements, and is the prover's identity key.
  PublicKey proving_key;
  /// Index of the producer that uses this prover while that producer is up.
  uint32_t home_producer = 0;
  std::string address;

  bool is_vacant() const { return proving_key == PublicKey{}; }
  bool operator==(const ProverMember&) const = default;
};

/// Passes ballots to validators and sums their votes. It is not trusted, and has no stake.
struct AggregatorMember {
  PublicKey identity_key;
  /// Validators measure their distance to one aggregator of each failure domain.
  uint32_t failure_domain = 0;
  std::string address;

  bool is_vacant() const { return identity_key == PublicKey{}; }
  bool operator==(const AggregatorMember&) const = default;
};

/// What a custody certificate must contain.
struct CustodyPolicy {
  uint32_t signer_count_min = 0;
  uint32_t failure_domain_count_min = 0;
  uint32_t archive_count_min = 0;

  bool operator==(const CustodyPolicy&) const = default;
};

struct Membership {
  Epoch epoch = 0;
  std::vector<ValidatorMember> validators;
  /// All holders of block data: producers and archives.
  std::vector<ProducerMember> producers;
  std::vector<ProverMember> provers;
  CustodyPolicy custody_policy;
  std::vector<PublicKey> governance_keys;
  uint32_t governance_threshold = 0;
  std::vector<AggregatorMember> aggregators;
  /// Only programs of this release run the epoch.
  ReleaseNumber release = initial_release;

  /// `aggregators` is encoded only if it has a slot, and `release` only if it is not the initial one. Bits 31 and 30 of
  /// `governance_threshold` then say so. That preserves the hashes of versions before 0.3.0.
  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
};

/// With n holders and f = (n - 1) / 3: max(3, min(f + 3, n - f)) signers in three failure domains, and one archive if
/// there are at least two.
CustodyPolicy make_default_custody_policy(std::span<const ProducerMember> producers);

Hash hash_membership(const Membership& membership);

/// A voting record, whose size is fixed, holds a signer bitmap.
inline constexpr size_t member_count_max = 16384;
/// Three times the total stake fits in 64 bits.
inline constexpr uint64_t total_stake_max = uint64_t{1} << 62;
/// Holders form a full mesh. Their tables have this size, so they are valid in every epoch.
inline constexpr size_t producer_count_max = 256;
/// Each has a link to every producer.
inline constexpr size_t aggregator_count_max = 32;
inline constexpr size_t governance_key_count_max = 64;

/// Returns true if `stake` is strictly more than two-thirds of `total_stake`.
constexpr bool is_stake_quorum(uint64_t stake, uint64_t total_stake) {
  return stake > 2 * total_stake / 3;
}

/// Checks counts, stakes, addresses, key uniqueness, and that the custody policy is satisfiable and not below three
/// copies in three failure domains.
Status validate_membership(const Membership& membership);

/// Checks the proof of possession of the validator at `index`.
Status verify_voting_key(const ValidatorMember& validator, size_t index);
/// Checks every proof of possession, at about 2 ms each. Whoever assembles a membership calls it; nodes do not.
Status verify_voting_keys(const Membership& membership);

}  // namespace proofledger
