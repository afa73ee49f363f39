#pragma once

#include <map>
#include <set>

#include "recovery/id_repair.hpp"
#include "recovery/replay_meter.hpp"
#include "recovery/snapshot_downloader.hpp"
#include "runtime/node.hpp"

namespace proofledger {

/// Decides when a lagging producer continues from a newer snapshot, its own or another holder's, instead of replaying.
/// Replay goes on during a download, so holders that do not deliver can never make recovery slower than replay.
class SnapshotSync {
 public:
  /// A download must save the replay of `transaction_count_min` transactions; 0 derives the number from the account
  /// count. Those on the local disk count only if their replay is measured to be slower than a snapshot.
  SnapshotSync(RecoveryContext& context, uint64_t transaction_count_min);

  void update();
  /// Returns true while this object may use the snapshot directory.
  bool is_active() const { return is_active_; }
  /// Returns true during a download that is slow, or follows a timeout, so that replay should leave it the link. It is
  /// false if replay is expected to end first.
  bool needs_bandwidth() const;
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

  /// The transactions, in units of estimate_replay_cost(), that a snapshot must skip.
  struct SkipLimits {
    uint64_t missing_cost_min = 0;
    /// Also counts the stored blocks.
    uint64_t total_cost_min = UINT64_MAX;
  };
  enum class SkipCause : uint8_t { none, missing_blocks, slow_replay };

  void refresh_local_heights();
  /// Ends a download that replay or another holder would beat.
  void check_download();
  /// Returns true if another holder should replace the source of `request`.
  bool has_faster_source(const SnapshotDownloader::Request& request,
                         const SnapshotDownloader::Forecast& forecast) const;
  /// Returns true if more holders have been measured than can be faulty, so that the own link limits a download.
  bool has_measured_link() const { return download_durations_.size() > (context_.holder.peers.get_count() - 1) / 3; }
  Duration estimate_download_duration() const;
  /// Returns true if replay makes progress, and is measured to reach `height` within `download_duration` and a load.
  bool is_replay_faster(Height height, Duration download_duration) const;
  /// Returns true if the measured replay up to `height` takes longer than a download and a load.
  bool is_replay_slower(Height height) const;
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
  /// Returns the best snapshot of the other holders, or with `is_domain_only` of those in the own failure domain.
  std::optional<Candidate> find_remote_candidate(Height final_height, bool is_domain_only) const;
  void evaluate_candidate(const Candidate& candidate);
  /// For the blocks in (`first_height`, `last_height`]. A missing header counts as enough missing blocks. Blocking.
  SkipCause find_skip_cause(Height first_height, Height last_height, const SkipLimits& limits) const;
  /// First cancels the snapshot that this holder is writing.
  void skip_to_snapshot(const Candidate& candidate, const BlockHeader& header);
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
  /// No snapshot up to this height is worth a download, unless is_replay_slower() holds for it.
  Height replayed_height_ = 0;
  /// None up to this height is worth one even then.
  Height short_replay_height_ = 0;
  ReplayMeter replay_meter_;
  /// Why the last download was started.
  SkipCause skip_cause_ = SkipCause::none;
  /// The executed height, and when it last changed or no final block was left to replay.
  Height observed_height_ = 0;
  TimePoint progress_time_ = context_.holder.get_time();
  /// For each holder, the number of its downloads that failed without proof of a lie.
  std::vector<uint32_t> failure_counts_;
  /// How often the timeout of a chunk is doubled for all holders, and those that have missed the resulting timeout.
  uint32_t link_doubling_count_ = 0;
  std::set<uint32_t> slow_indexes_;
  /// By holder, the duration of its last download in this replay, or the forecast if that was abandoned.
  std::map<uint32_t, Duration> download_durations_;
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
