#pragma once

#include <set>

#include "availability/custody_tracker.hpp"
#include "execution/pipeline.hpp"
#include "history/ledger_times.hpp"
#include "ordering/block_tree.hpp"

namespace proofledger {

/// Chooses and checks block timestamps by the clocks of all live holders, so that no single clock decides a date or
/// stops a block. See journal/decisions/ordering/block-time.md.
class BlockClock {
 public:
  /// `recovered_blocks` are the unfinalized blocks that were on disk at the start.
  BlockClock(const HolderContext& holder, const BlockTree& tree, const Pipeline& pipeline,
             const CustodyTracker& custody, std::span<const BlockKey> recovered_blocks)
      : holder_(holder),
        tree_(tree),
        pipeline_(pipeline),
        custody_(custody),
        timely_blocks_(recovered_blocks.begin(), recovered_blocks.end()) {}

  /// Sets the wall time of an outgoing `status`, and the fields by which each receiver bounds its age.
  void add_clock_reading(HolderStatus& status) const;
  /// Returns the timestamp for the child of the tip, or nothing until three clocks are known.
  std::optional<uint64_t> choose_timestamp();
  /// Returns the height before the first block above `certified_height` whose timestamp is in the future, both in the
  /// past and below its parent's, or stale without evidence that the block is that old. Returns nothing until three
  /// clocks are known. A block with earlier rules always needs that evidence, and never passes if it is stale.
  std::optional<Height> find_acceptable_height(Height certified_height, bool is_leader);
  /// Samples the tip. Returns true if the leader of `view` keeps ordering blocks with timestamps in the past.
  bool is_leader_backdating(View view);
  /// Returns the lowest and the highest of the holders' clocks, or nothing until three are known.
  std::optional<TimeRange> find_clock_range() const;
  /// Returns the median of the holders' clocks, or the own clock until three are known.
  uint64_t get_median_time_ms() const;

 private:
  struct ClockSample {
    TimePoint time;
    /// Ascending.
    std::vector<uint64_t> wall_times_ms;
  };

  /// Keeps the previous sample while fewer than three clock readings are recent. Returns false if there is none.
  bool sample_clocks();
  /// Returns the range of the clocks without the `outlier_count` lowest and highest, widened by `margin_ms`.
  TimeRange get_range(size_t outlier_count, uint64_t margin_ms) const;
  TimeRange get_acceptable_range() const;
  /// Returns 0 for a final block whose manifest is unknown.
  uint64_t get_timestamp(Height height) const;
  /// Returns true if a leader has waited long enough for other holders to attest the stale block `key`.
  bool has_attestation_timed_out(const BlockKey& key);

  const HolderContext& holder_;
  const BlockTree& tree_;
  const Pipeline& pipeline_;
  const CustodyTracker& custody_;
  ClockSample sample_;
  /// The unfinalized blocks that this holder accepted before they were stale, or recovered from its disk.
  std::set<BlockKey> timely_blocks_;
  /// The argument of has_attestation_timed_out(), and its deadline.
  BlockKey awaited_block_;
  TimePoint attestation_deadline_;
  /// The last block that find_acceptable_height() accepted.
  BlockKey accepted_tip_;
  TimePoint next_full_scan_time_;
  View sampled_view_ = 0;
  BlockKey sampled_tip_;
  /// When the first and the last of the consecutive backdated tips appeared.
  std::optional<std::pair<TimePoint, TimePoint>> backdating_interval_;
};

}  // namespace proofledger
