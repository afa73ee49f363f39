#pragma once

#include "availability/holder_file.hpp"
#include "chain/epoch_source.hpp"

namespace proofledger {

/// Keeps the submissions of a holder that missed a halt recovery out of the recovered chain: their senders may have
/// relied on blocks that it replaced. Holders store the latest recovery and exchange it on every link, in any epoch.
/// Consensus never reads this copy.
///
/// A holder *confirms* a recovery if a release quorum has adopted it during their current links to this holder, so that
/// they had its batches before the chain resumed. Otherwise it has missed the recovery.
class RecoveryFence {
 public:
  struct Dependencies {
    const HolderContext& context;
    const EpochSource& epochs;
    std::filesystem::path path;
    /// Returns true if this process may have accepted transactions from clients.
    std::function<bool()> may_hold_submissions;
    /// Called when get_latest_id() has risen.
    Callback on_adopted;
    /// Called when get_confirmed_id() has risen. With `is_missed`, the owner must drop every batch that it has.
    std::function<void(bool is_missed)> on_confirmed;
  };

  /// Reads `path`, with blocking I/O.
  explicit RecoveryFence(Dependencies dependencies);

  /// Ignores the verified `recovery` unless its id is above get_latest_id().
  void adopt_recovery(const SignedRecovery& recovery);
  void handle_connect(uint32_t peer_index);
  void handle_status(uint32_t peer_index, const RecoveryStatus& status);
  void handle_recovery(uint32_t peer_index, SignedRecovery recovery);
  /// Retries refused messages and unverified recoveries, and checks the timeout. Call it periodically.
  void update_links();

  /// A holder accepts only the batches that carry this id.
  RecoveryId get_latest_id() const { return latest_id_; }
  /// The batches that it sends carry this id.
  RecoveryId get_confirmed_id() const { return confirmed_id_; }
  /// A leader orders no batch while this is false.
  bool is_confirmed() const { return confirmed_id_ == latest_id_; }
  /// Returns true if this process has missed a recovery and may hold submissions. It then confirms no recovery.
  bool needs_restart() const { return needs_restart_; }

 private:
  struct Link {
    /// This holder's latest id when the link opened.
    RecoveryId initial_id;
    RecoveryId sent_recovery_id;
    RecoveryStatus sent_status;
    RecoveryStatus received_status;
    std::shared_ptr<const SignedRecovery> received_recovery;
  };

  void set_latest_recovery(const SignedRecovery& recovery);
  void send_updates(uint32_t peer_index);
  void verify_recovery(uint32_t peer_index);
  void check_confirmation();

  const Dependencies dependencies_;
  const HolderContext& context_;
  JobQueue& verify_queue_;
  HolderFile<SignedRecovery> file_;
  std::vector<Link> links_;
  /// By holder index. It outlives a link, so that each peer has at most one job or retry delay.
  std::vector<bool> is_verifying_;
  RecoveryId latest_id_;
  RecoveryId confirmed_id_;
  SharedBytes recovery_message_;
  TimePoint confirmation_deadline_;
  bool needs_restart_ = false;
};

}  // namespace proofledger
