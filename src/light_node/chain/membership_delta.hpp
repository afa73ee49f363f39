#pragma once

#include <optional>

#include "chain/chain_context.hpp"

namespace proofledger {

// An update assigns one slot of a member list: without `member`, the slot becomes vacant.

struct ValidatorUpdate {
  uint32_t index = 0;
  std::optional<ValidatorMember> member;

  bool operator==(const ValidatorUpdate&) const = default;
};

struct ProducerUpdate {
  uint32_t index = 0;
  std::optional<ProducerMember> member;

  bool operator==(const ProducerUpdate&) const = default;
};

struct ProverUpdate {
  uint32_t index = 0;
  std::optional<ProverMember> member;

  bool operator==(const ProverUpdate&) const = default;
};

struct AggregatorUpdate {
  uint32_t index = 0;
  std::optional<AggregatorMember> member;

  bool operator==(const AggregatorUpdate&) const = default;
};

struct GovernanceUpdate {
  std::vector<PublicKey> keys;
  uint32_t threshold = 0;

  bool operator==(const GovernanceUpdate&) const = default;
};

/// The difference between the membership of `epoch` and that of the next epoch. Each list of updates is in strictly
/// ascending order of index. An index equal to the list's size appends a slot, provided that none stays vacant.
struct MembershipDelta {
  Epoch epoch = 0;
  std::vector<ValidatorUpdate> validators;
  std::vector<ProducerUpdate> producers;
  std::vector<ProverUpdate> provers;
  std::optional<CustodyPolicy> custody_policy;
  std::optional<GovernanceUpdate> governance;
  std::vector<AggregatorUpdate> aggregators;
  /// Activates a later release.
  std::optional<ReleaseNumber> release;

  /// `aggregators` and `release` are encoded only if they are not empty, which bits 1 and 2 of the presence byte of
  /// `governance` then say. Versions before 0.3.0 refused those bits, so their blocks and hand-overs keep their
  /// meaning.
  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
  bool operator==(const MembershipDelta&) const = default;
};

/// Of the encoding.
inline constexpr size_t membership_delta_size_max = 64 << 10;
/// Bounds the pause at an epoch boundary: each proof of possession takes about 2 ms of one core to verify.
inline constexpr size_t new_voting_key_count_max = 256;

/// Returns the next epoch's membership. Checks the delta's form, the whole result, the new keys with their proofs of
/// possession, and that the members that stay can finalize blocks without the new ones.
Result<Membership> apply_membership_delta(const Membership& membership, const MembershipDelta& delta);

/// Returns true if `next` has a new Ed25519 key whose order is not prime. Under rules version 1, such a change applied
/// or was skipped depending on the provers' version of libsodium. See journal/decisions/ledger/rules-version-2.md.
bool adds_mixed_order_key(const Membership& current, const Membership& next);

/// Returns true if `delta`, which is valid for `current`, has more new voting keys than rules versions 1 and 2 allowed.
bool exceeds_earlier_voting_key_limit(const Membership& current, const MembershipDelta& delta);

/// Checks only the delta's form. For a delta whose result a final header has already bound.
Status apply_slot_updates(Membership& membership, const MembershipDelta& delta);

struct GovernanceSignature {
  /// Index in Membership::governance_keys.
  uint32_t key_index = 0;
  Signature signature;

  bool operator==(const GovernanceSignature&) const = default;
};

/// A delta with its authorization.
struct MembershipChange {
  MembershipDelta delta;
  /// In strictly ascending order of key_index.
  std::vector<GovernanceSignature> signatures;

  bool operator==(const MembershipChange&) const = default;
};

/// Returns `claim` if `generation` is 0, and otherwise a message that is valid in no other generation.
Hash bind_claim_to_generation(const Hash& claim, uint64_t generation);

/// Returns the message that governance keys sign. The delta names its epoch, so a signature applies at most once in
/// `generation`, which is that of get_governance_generation().
Hash hash_governance_claim(const Hash& chain_id, const MembershipDelta& delta, uint64_t generation = 0);

/// Checks that at least the threshold of the governance keys signed `claim`, in strictly ascending order of key_index.
Status verify_governance_claim(const Membership& membership, const Hash& claim,
                               std::span<const GovernanceSignature> signatures);

/// Checks that `change` is for the epoch of `membership`, and that at least its threshold of governance keys signed it.
Status verify_governance_signatures(const Hash& chain_id, const Membership& membership, const MembershipChange& change,
                                    uint64_t generation);

}  // namespace proofledger
