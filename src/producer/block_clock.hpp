#pragma once

#include "availability/peer_table.hpp"
#include "execution/pipeline.hpp"
#include "ordering/block_tree.hpp"

namespace proofledger {

/// Chooses and checks block timestamps by the clocks of all live holders, so that no single clock decides a date or
/// stops a block. See journal/block-time.md.
class BlockClock {
 public:
  BlockClock(const HolderContext& holder, const BlockTree& tree, const Pipeline& pipeline)
      : holder_(holder), tree_(tree), pipeline_(pipeline) {}

  /// Returns the timestamp for the child of the tip, or nothing until three clocks are known.
  std::optional<uint64_t> choose_timestamp();
  /// Returns the height before the first block above `settled_height` whose timestamp is in the future, or both in the
  /// past and below its parent's. An old tail passes, because it may need attestations after an outage. Returns nothing
  /// until three clocks are known.
  std::optional<Height> find_acceptable_height(Height settled_height);
  /// Samples the tip. Returns true if the leader of `view` keeps ordering blocks with timestamps in the past.
  bool is_leader_backdating(View view);

 private:
  struct ClockSample {
    TimePoint time;
    /// Ascending.
    std::vector<uint64_t> wall_times_ms;
  };
  struct TimeRange {
    uint64_t earliest_ms = 0;
    uint64_t latest_ms = 0;
  };

  /// Keeps the previous sample while fewer than three holders are live. Returns false if there is none.
  bool sample_clocks();
  /// Returns the range of the clocks without the `outlier_count` lowest and highest, widened by `margin_ms`.
  TimeRange get_range(size_t outlier_count, uint64_t margin_ms) const;
  TimeRange get_acceptable_range() const;
  /// Returns 0 for a final block whose manifest is unknown.
  uint64_t get_timestamp(Height height) const;

  const HolderContext& holder_;
  const BlockTree& tree_;
  const Pipeline& pipeline_;
  ClockSample sample_;
  /// The last block that find_acceptable_height() accepted.
  BlockKey accepted_tip_;
  TimePoint next_full_scan_time_;
  View sampled_view_ = 0;
  BlockKey sampled_tip_;
  /// When the first and the last of the consecutive backdated tips appeared.
  std::optional<std::pair<TimePoint, TimePoint>> backdating_interval_;
};

}  // namespace proofledger
