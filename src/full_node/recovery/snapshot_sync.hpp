#pragma once

#include <map>
#include <set>

#include "recovery/id_repair.hpp"
#include "recovery/snapshot_downloader.hpp"
#include "runtime/node.hpp"

namespace proofledger {

/// Decides when a lagging producer continues from a newer snapshot, its own or another holder's, instead of replaying.
/// Replay goes on during a download, so holders that do not deliver can never make recovery slower than replay.
class SnapshotSync {
 public:
  /// A download must save the replay of `transaction_count_min` transactions that are not on the local disk; 0 derives
  /// the number from the account count.
  SnapshotSync(RecoveryContext& context, uint64_t transaction_count_min);

  void update();
  /// Returns true while this object may use the snapshot directory.
  bool is_active() const { return is_active_; }
  /// Returns true during a download after another one has timed out, so that replay should leave it the link.
  bool needs_bandwidth() const { return is_active_ && (link_halving_count_ != 0 || !slow_indexes_.empty()); }
  /// Returns the height of the newest readable local snapshot that is not above the finalized height, or 0.
  Height get_served_height() const;
  /// Returns the height of the newest local snapshot that is not above `height_max`, or 0.
  Height find_local_height(Height height_max) const;
  /// Records a failed read of the local snapshot of `height`, if there is one.
  void mark_unreadable(Height height);
  SnapshotDownloader& get_downloader() { return downloader_; }
  IdRepair& get_id_repair() { return id_repair_; }
  void add_status(NodeStatus& status) const;

 private:
  struct Candidate {
    Height height = 0;
    /// Nothing for a local snapshot.
    std::optional<uint32_t> peer_index;
  };

  void refresh_local_heights();
  std::optional<Height> find_height_to_check() const;
  /// Updates unverified_heights_ and unreadable_heights_ with the result of check_snapshot().
  void start_snapshot_check(Height height);
  /// Reads the whole local snapshot of `height`, and compares its SnapshotInfo with the final header. Blocking.
  Status check_snapshot(Height height, const Genesis& genesis) const;
  /// Creates the snapshot directory again if it was deleted. Blocking.
  std::vector<Height> list_local_heights() const;
  /// Replaces a lost snapshot, flushes full buffers of ids, and writes a snapshot for a holder that has pruned the
  /// blocks after all its usable ones.
  void request_required_snapshot();
  /// For a producer without a state, because its genesis accounts are corrupt.
  void download_genesis_accounts();
  /// For a state whose id store has failed. It continues from an intact snapshot or the genesis, like any that lags.
  void replace_failed_state();
  /// For a holder that can neither replay nor download.
  void repair_snapshots();
  void add_local_height(Height height);
  bool is_replay_stalled() const;
  bool can_skip_to(Height height, Height final_height) const;
  std::optional<Candidate> find_candidate(Height final_height) const;
  void evaluate_candidate(const Candidate& candidate);
  /// Returns true if the blocks in (`first_height`, `last_height`] that are not stored cost `cost_min`, or one of their
  /// headers is missing. Blocking.
  bool is_replay_costly(Height first_height, Height last_height, uint64_t cost_min) const;
  void download_snapshot(uint32_t peer_index, const BlockHeader& header);
  void record_timeout(uint32_t peer_index);
  void load_snapshot(const Candidate& candidate, const BlockHeader& header);
  void finish_attempt(Duration delay);

  RecoveryContext& context_;
  uint64_t transaction_count_min_;
  JobQueue& queue_;
  SnapshotDownloader downloader_;
  IdRepair id_repair_{context_};
  TimePoint next_repair_time_ = TimePoint::min();
  /// Newest first.
  std::vector<Height> local_heights_;
  /// The local snapshots above the state of the start, unless they were loaded since. They may belong to another chain,
  /// so they are not served. Once the finalized height reaches one, it is removed unless it matches its header.
  std::set<Height> unverified_heights_;
  /// The local snapshots whose last read failed, and when to read each again unless a newer one is served. Until that
  /// succeeds, this object neither loads, serves nor removes them.
  std::map<Height, TimePoint> unreadable_heights_;
  bool is_listing_ = false;
  /// The local snapshots that failed to load for a reason other than "io_error".
  std::set<Height> rejected_heights_;
  /// No snapshot up to this height is worth a download.
  Height replayed_height_ = 0;
  /// The executed height, and when it last changed or no final block was left to replay.
  Height observed_height_ = 0;
  TimePoint progress_time_ = context_.holder.get_time();
  /// For each holder, the number of its downloads that failed without proof of a lie.
  std::vector<uint32_t> failure_counts_;
  /// How often the minimum rate is halved for all holders, and those that have missed the resulting rate.
  uint32_t link_halving_count_ = 0;
  std::set<uint32_t> slow_indexes_;
  bool is_active_ = false;
  TimePoint next_attempt_time_ = TimePoint::min();
  uint64_t loaded_count_ = 0;
  uint64_t failed_count_ = 0;
  uint64_t replaced_state_count_ = 0;
  uint32_t oversized_download_count_ = 0;
  /// This holder writes snapshots until it serves one of at least this height.
  Height required_height_ = 0;
  /// For each holder, when its status may raise required_height_ again.
  std::vector<TimePoint> next_demand_times_ = std::vector(producer_count_max, TimePoint::min());
};

}  // namespace proofledger
