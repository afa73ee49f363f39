#pragma once

#include "governance/recovery_client.hpp"
#include "simulation/simulated_cluster.hpp"

namespace proofledger {

/// Returns true if the holders' disks justify the warning `recipient_uncertain`: a child of the kept tip certifies an
/// account whose opening has no certificate. It reads the blocks, not what the reports say about them.
bool has_uncertain_payment(SimulatedCluster& cluster, const RecoveryDraft& draft);

/// Governance, with the shipped RecoveryClient on a host of its own. Its operations advance the clock.
class RecoveryOperator {
 public:
  /// The default of its drafts. The checkers visit every account after each block.
  static constexpr uint32_t placeholder_count = 50;
  /// For all its drafts. Otherwise the load waits until the test resumes payments.
  bool allows_payments = true;

  /// The cluster must have governance keys.
  explicit RecoveryOperator(SimulatedCluster& cluster);
  RecoveryOperator(const RecoveryOperator&) = delete;
  RecoveryOperator& operator=(const RecoveryOperator&) = delete;
  ~RecoveryOperator() { host_.crash(); }

  /// Returns a draft that the threshold has signed, whatever its warnings. Sets request.key_seed.
  RecoveryDraft create_draft(DraftRequest request = {});
  /// Replaces the signatures of a draft that the caller has changed.
  void sign_again(RecoveryDraft& draft) const;
  Status apply_draft(const RecoveryDraft& draft);
  /// Requires that the holders adopt `draft`, unless it has a generation and the chain has passed its kept blocks.
  void apply_unless_resumed(const RecoveryDraft& draft);
  /// Revokes payment_suspension, and waits until that is final.
  void resume_payments();
  std::vector<std::string> list_warnings(const RecoveryDraft& draft) const;
  /// Applies a recovery unless a quorum can vote. Requires that no node which may know a higher lock is unreachable.
  void recover_if_halted();

 private:
  SimulatedCluster& cluster_;
  EpochHistory epochs_;
  SimulatedHost& host_;
};

}  // namespace proofledger
