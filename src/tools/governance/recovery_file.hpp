#pragma once

// The file that carries a halt recovery, and the reports that justify it, from its drafter to each signer.

#include <filesystem>

#include "chain/epoch_source.hpp"
#include "governance/recovery_generation.hpp"

namespace proofledger {

/// The preimage of a survey's nonce. So the survey's reports are provably newer than the start of these processes.
struct SurveySubject {
  /// Random.
  Hash salt;
  /// In strictly ascending order.
  std::vector<Hash> process_ids;

  Hash compute_nonce() const { return hash_values(HashDomain("proofledger survey nonce"), *this); }
};

/// What one node has on its disk, by its own claim.
struct StoredTip {
  std::string node_name;
  Epoch epoch = 0;
  Height final_height = 0;
  /// A replica can have finalized blocks whose certificate also covers one that no disk has.
  bool is_replica = false;
  /// Of a replica's last header, which identifies its chain in the holders' reports.
  Height header_height = 0;
};

/// A recovery that is consistent with its reports and has only valid signatures, but possibly too few.
struct RecoveryDraft {
  SignedRecovery signed_recovery;
  Hash survey_salt;
  /// In strictly ascending order of node.
  std::vector<SignedReport> reports;
  /// The encoded hand-overs that lead to `chain`.
  Bytes handovers;
  std::shared_ptr<const ChainContext> chain;
  /// Set if the recovery may lose final blocks. Each signer signs both.
  std::optional<StartGeneration> generation;

  const HaltRecovery& get_recovery() const { return signed_recovery.recovery; }
  ReportedRecovery get_reported() const { return {*chain, get_recovery(), reports}; }
  /// Returns the height of the highest block that the chain keeps.
  Height get_kept_height() const {
    return generation ? generation->start.kept_tip.height : get_recovery().locked_block.key.height;
  }
  /// Returns a hash of all that governance keys sign.
  Hash compute_digest() const;
  Status add_signature(const SigningKey& key);
  /// Takes the signatures of another copy of the recovery.
  Status merge_signatures(const RecoveryDraft& other);
  /// Fails with "recovery_outdated" if the recovery could revert what one of the verified `certificates` finalizes.
  Status check_certificates(std::span<const QuorumCertificate> certificates) const;
  /// Fails with "recovery_outdated" if `tip` has a later epoch than the recovery, or a height above its locked block.
  /// For a replica, the kept blocks count too.
  Status check_stored_tip(const StoredTip& tip) const;
};

/// Returns the view floor for a recovery that is drafted at `wall_time_ms`. Restored disks do not show which views were
/// used after their backup, not even those of an earlier recovery. Only a clock has certainly moved on.
View derive_view_floor(uint64_t wall_time_ms);

/// Returns an unsigned recovery of the latest epoch. `reports` answer the survey of `subject`, in ascending order of
/// node. `certificates` are verified, and of any epoch.
Result<RecoveryDraft> draft_recovery(const EpochSource& epochs, SurveySubject subject,
                                     std::vector<SignedReport> reports, std::span<const QuorumCertificate> certificates,
                                     View view_floor, const GenerationChoices& choices = {});

std::string format_recovery_file(const RecoveryDraft& draft);
/// Verifies the file against `genesis` alone.
Result<RecoveryDraft> parse_recovery_file(std::string_view text, const std::shared_ptr<const ChainContext>& genesis);
/// Merges the signatures of one or more copies of a recovery. Errors name the path.
Result<RecoveryDraft> load_recovery_files(const std::vector<std::filesystem::path>& paths,
                                          const std::shared_ptr<const ChainContext>& genesis);

}  // namespace proofledger
