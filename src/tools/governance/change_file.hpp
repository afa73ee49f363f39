#pragma once

// The file that carries a membership change from its drafter to each signer, and then to the submitter.

#include <filesystem>

#include "chain/epoch_source.hpp"
#include "governance/membership_edit.hpp"

namespace proofledger {

struct ChangeFile {
  Hash chain_id;
  MembershipChange change;
  /// The names of the members that were offline at the time of the draft, if the drafter checked. It is not signed.
  std::optional<std::vector<std::string>> offline_members;
  /// Likewise, for an activation: the members that did not report its release as ready.
  std::optional<std::vector<std::string>> unready_members;
  /// The encoded hand-overs up to the delta's epoch, with which a signer derives its membership from the genesis.
  Bytes handovers;
  /// See get_governance_generation().
  uint64_t generation = 0;
};

/// A change that satisfies every rule and has only valid signatures, but possibly too few.
struct ChangeDraft {
  ChangeFile file;
  /// The epoch that the change ends.
  std::shared_ptr<const ChainContext> chain;
  Membership next_membership;

  /// Returns the message that governance keys sign.
  Hash compute_digest() const { return hash_governance_claim(file.chain_id, file.change.delta, file.generation); }
  /// Checks that the threshold of the governance keys has signed.
  Status verify_signatures() const {
    return verify_governance_signatures(file.chain_id, chain->membership, file.change, file.generation);
  }
  /// Signing twice with one key has no effect. Fails with "governance_unauthorized" for any but a governance key.
  Status add_signature(const SigningKey& key);
  /// Takes the signatures of another copy of the change.
  Status merge_signatures(const ChangeDraft& other);
};

/// Returns an unsigned change of the latest epoch.
Result<ChangeDraft> draft_change(const EpochSource& epochs, const MembershipEdit& edit, uint64_t generation = 0);

std::string format_change_file(const ChangeFile& file);
/// Verifies the file against `genesis` alone.
Result<ChangeDraft> parse_change_file(std::string_view text, const std::shared_ptr<const ChainContext>& genesis);
/// Merges the signatures of one or more copies of a change. Errors name the path.
Result<ChangeDraft> load_change_files(const std::vector<std::filesystem::path>& paths,
                                      const std::shared_ptr<const ChainContext>& genesis);

}  // namespace proofledger
