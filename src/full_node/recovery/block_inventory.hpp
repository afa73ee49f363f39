#pragma once

#include "recovery/checked_segments.hpp"
#include "recovery/copy_map.hpp"
#include "recovery/recovery_context.hpp"

namespace proofledger {

/// Knows which final blocks this holder stores. It compares the listing of the block store with the final headers at
/// the start, after a skip to a snapshot, and periodically. It reads no block: readers report the corrupt ones.
/// Only the periodic check repeats the comparison for an old segment whose files are unchanged.
class BlockInventory {
 public:
  explicit BlockInventory(const RecoveryContext& context);

  void update();
  /// The pipeline finalizes only durable blocks.
  void handle_finalized(Height height);
  /// Ignores a height that is not final here, or that is pruned.
  void mark_missing(Height height);
  /// `heights` are final, and not pruned.
  void mark_missing(const HeightSet& heights);
  void mark_stored(Height height);
  /// Sets the heights that this holder need not store, because they are assigned to others.
  void set_optional_heights(HeightSet heights);

  /// Returns true if every final height was compared with the listing.
  bool is_checked() const { return checked_height_ >= context_.pipeline.get_finalized_height(); }
  /// A block that is not stored is omitted if its height is optional, and otherwise missing. An offloaded
  /// block counts as stored.
  bool is_missing(Height height) const { return boost::icl::contains(missing_heights_, height); }
  bool is_stored(Height height) const { return !is_missing(height) && !boost::icl::contains(omitted_heights_, height); }
  const HeightSet& get_missing_heights() const { return missing_heights_; }
  const HeightSet& get_omitted_heights() const { return omitted_heights_; }
  const HeightSet& get_optional_heights() const { return optional_heights_; }
  /// Returns the lowest stored_range_count_max ranges of stored final heights.
  std::vector<HeightRange> list_stored_ranges() const;
  /// Returns HistoryClaim::unprovable_range.
  HeightRange get_unprovable_range() const;

 private:
  Height get_pruned_height() const;
  /// Returns the heights whose intact headers have no finality proof, because a certificate or later header is damaged.
  HeightSet list_unprovable_heights() const;
  /// `heights` are those of `checked_heights` that have a block, but no finality proof.
  void update_unprovable_heights(const HeightInterval& checked_heights, const HeightSet& heights);
  /// Writes the unprovable and unverified heights to `path_` if they differ from `recorded_heights_`.
  void record_unprovable_heights();
  /// Checks some heights from `previous_height` + 1, at most up to `height_max`, and passes the last one to `on_done`.
  void check_heights(Height previous_height, Height height_max, std::function<void(Height)> on_done);

  const RecoveryContext& context_;
  JobQueue& queue_;
  const std::filesystem::path path_;
  /// Used only by jobs. Null until a segment is old.
  std::unique_ptr<CheckedSegments> checked_segments_;
  /// The content of `path_`. After a start, these heights count as unprovable until a check proves them.
  HeightSet recorded_heights_;
  HeightSet missing_heights_;
  /// The stored heights that had no finality proof at their last check.
  HeightSet unproven_heights_;
  /// Those of them whose segment had no repair between two consecutive checks.
  HeightSet unprovable_heights_ = recorded_heights_;
  /// The heights that have a block on disk, but were marked missing because their header was unreadable.
  HeightSet unverified_heights_;
  HeightSet omitted_heights_;
  HeightSet optional_heights_;
  Height checked_height_ = 0;
  /// The indexed height at the start. Blocks up to it were stored once, and are advertised until they are checked.
  Height presumed_height_;
  /// The position of the periodic check.
  Height rechecked_height_ = 0;
  TimePoint next_recheck_time_;
  bool is_in_job_ = false;
};

}  // namespace proofledger
