#pragma once

// Turns what an operator asks for into a membership, and the difference of two memberships into a delta.

#include "chain/membership_delta.hpp"
#include "governance/member_file.hpp"

namespace proofledger {

/// A reference to a member is its name, such as "validator-3", its identity key, or the path of its member file.
/// An assignment has the form "REFERENCE=VALUE". The fields apply in their order.
struct MembershipEdit {
  std::vector<std::string> removals;
  /// Each takes the first vacant slot of its role.
  std::vector<MemberFile> additions;
  /// Of each added validator.
  uint64_t default_stake = 1;
  std::vector<std::string> stake_assignments;
  std::vector<std::string> address_assignments;
  std::vector<std::string> failure_domain_assignments;
  /// The value is a reference too. By default, a prover without a home gets the producer with the fewest provers.
  std::vector<std::string> home_producer_assignments;

  std::optional<uint32_t> custody_signer_count;
  std::optional<uint32_t> custody_failure_domain_count;
  std::optional<uint32_t> custody_archive_count;
  /// A development cluster keeps its signer count up to five holders, even below three guaranteed copies.
  bool is_development_cluster = false;

  /// Hexadecimal public keys.
  std::vector<std::string> removed_governance_keys;
  std::vector<std::string> added_governance_keys;
  std::optional<uint32_t> governance_threshold;

  /// The release to activate. It must be the only change.
  std::optional<ReleaseNumber> release;
  /// Asks for a change without any effect but the end of the epoch, which voids all other changes that are signed for
  /// it.
  bool is_withdrawal = false;
};

/// Keeps the epoch, and does not validate the result. An empty custody policy becomes the default one.
Result<Membership> edit_membership(Membership membership, const MembershipEdit& edit);

/// Returns the delta that leads from `current` to `next`, whose lists are not shorter.
MembershipDelta compute_membership_delta(const Membership& current, const Membership& next);

/// Fails with "member_unknown" unless `reference` denotes a current member.
Result<NodeId> resolve_member(const Membership& membership, const std::string& reference);

/// Returns the slot that the next added member of `role` takes.
NodeId find_vacant_slot(const Membership& membership, NodeRole role);

}  // namespace proofledger
