#pragma once

#include "recovery/copy_map.hpp"
#include "recovery/scrub_progress.hpp"

namespace proofledger {

/// Decides which indexed block is read next, and when. Passes read faster than the chain grows. They continue across
/// restarts: a start first reads, at full speed, what a running holder would have read in the meantime, and so a
/// restart lengthens no pass. See journal/decisions/storage/restart-cost.md.
class ScrubSchedule {
 public:
  struct Options {
    ScrubProgressFile file;
    /// The shortest time between the starts of two passes.
    Duration pass_interval{};
    bool has_indexed_blocks = false;
  };

  /// `queue` writes the progress.
  ScrubSchedule(const Runtime& runtime, JobQueue& queue, const Options& options);

  /// Must precede each series of take_height(). `pending_heights` were taken, and are still being read.
  void update(const HeightSet& pending_heights, const HeightSet& missing_heights);
  /// Returns nothing if no block is due. A new pass covers the heights above `pruned_height`, up to `last_height`.
  std::optional<Height> take_height(Height pruned_height, Height last_height);
  /// Returns true if the next read must hash the block's transactions, and not only verify the checksum of its record.
  /// That holds for the base rate and for the reads of a start, so the CPU time does not grow with the load.
  bool is_hash_due() const { return !is_caught_up_ || runtime_.scheduler.get_time() >= next_hash_time_; }
  /// Charges an intact block against the rate. Damaged ones are free.
  void handle_read(const BlockHeader& header, bool is_hashed);
  void handle_finalized(const BlockHeader& header);

  /// Returns true once no block is overdue from before the start.
  bool is_caught_up() const { return is_caught_up_; }
  /// Returns an upper bound of the heights that is_caught_up() needs taken.
  uint64_t count_remaining_heights(Height last_height) const;

 private:
  void save_progress(HeightSet suspect_heights);

  Runtime runtime_;
  JobQueue& queue_;
  const ScrubProgressFile file_;
  ScrubCursor cursor_;
  /// The progress is saved at this interval, and a start reads at least this much. All costs are in the unit of
  /// estimate_replay_cost().
  uint64_t checkpoint_cost_;
  /// The cost that was read since the last save or the start of the pass.
  uint64_t unsaved_cost_ = 0;
  /// A start without progress reads a whole pass.
  uint64_t overdue_cost_ = UINT64_MAX;
  /// The suspect heights of the previous process that were not taken yet.
  HeightSet unread_suspect_heights_;
  /// The suspect heights in the file, if there is one.
  std::optional<HeightSet> saved_suspect_heights_;
  TimePoint next_read_time_;
  TimePoint next_hash_time_ = next_read_time_;
  bool is_caught_up_;
  bool may_start_pass_ = false;
  bool has_started_pass_ = false;
  bool is_saving_ = false;
};

}  // namespace proofledger
