#pragma once

#include <list>
#include <mutex>

#include "storage/segment_directory.hpp"

namespace proofledger {

/// Keeps the most recently used segments of a store open, which bounds its memory and file descriptors. A segment that
/// is in use is never evicted, so no two objects refer to the same files. Thread-safe.
///
/// `Segment` provides `static Result<std::unique_ptr<Segment>> open(const SegmentDirectory&, Height first_height)`.
template <typename Segment>
class SegmentCache {
 public:
  /// `directory` must outlive the cache.
  SegmentCache(const SegmentDirectory& directory, size_t capacity) : directory_(directory), capacity_(capacity) {}

  /// Opens or creates the segment that covers `height` >= 1. Meanwhile, callers for other segments do not wait.
  Result<std::shared_ptr<Segment>> open_segment(Height height, bool may_create = true) {
    const auto slot = acquire_slot(directory_.get_first_height(height));
    const std::lock_guard lock(slot->open_mutex);
    if (!slot->segment) {
      if (!may_create && !directory_.has_segment(slot->first_height)) {
        return make_error("not_found", "the segment of height {} was removed", height);
      }
      auto segment = Segment::open(directory_, slot->first_height);
      PROOFLEDGER_RETURN_IF_ERROR(segment);
      slot->segment = std::move(*segment);
    }
    return std::shared_ptr<Segment>(slot, slot->segment.get());
  }

  /// For writers, which cannot continue without the segment: throws IoError where open_segment() fails.
  std::shared_ptr<Segment> open_segment_or_throw(Height height) {
    auto segment = open_segment(height);
    if (!segment) throw IoError(segment.error().message);
    return std::move(*segment);
  }

  /// For readers: creates no segment. Fails with `missing_code` if it does not exist, and otherwise with "corrupt".
  Result<std::shared_ptr<Segment>> find_segment(Height height, const ErrorCode& missing_code) {
    if (height == 0 || !directory_.has_segment(directory_.get_first_height(height))) {
      return make_error(missing_code, "no segment file covers height {}", height);
    }
    return open_segment(height, /*may_create=*/false).map_error([&](const Error& error) {
      return Error{error.code == "not_found" ? missing_code : ErrorCode("corrupt"), error.message};
    });
  }

  /// Removes the files of the segments that cover no height above `height`, and closes those that are not in use.
  void remove_segments_through(Height height, const SegmentFileKind& secondary_kind) {
    directory_.remove_segments_through(height, secondary_kind);
    // Closing a removed file frees its blocks, which other callers must not wait for.
    std::list<std::shared_ptr<Slot>> removed_slots;
    const std::lock_guard lock(mutex_);
    for (auto next = slots_.begin(); next != slots_.end();) {
      const auto slot = next++;
      if ((*slot)->first_height < directory_.get_first_height(height + 1) && slot->use_count() == 1) {
        removed_slots.splice(removed_slots.end(), slots_, slot);
      }
    }
  }

  /// Removes the primary file of a segment that the caller keeps open. Its users keep reading the removed file, and the
  /// next open_segment() creates a new one.
  void remove_open_segment(Height first_height, const SegmentFileKind& primary_kind) {
    directory_.remove_log(first_height, primary_kind);
    evict_segment(first_height);
  }

  /// Makes the next open_segment() open the files again. The users of the evicted object may only read.
  void evict_segment(Height first_height) {
    const std::lock_guard lock(mutex_);
    slots_.remove_if([&](const auto& slot) { return slot->first_height == first_height; });
  }

 private:
  struct Slot {
    Height first_height = 0;
    std::mutex open_mutex;
    std::unique_ptr<Segment> segment;
  };

  std::shared_ptr<Slot> acquire_slot(Height first_height) {
    const std::lock_guard lock(mutex_);
    auto position = std::ranges::find(slots_, first_height, [](const auto& slot) { return slot->first_height; });
    if (position == slots_.end()) {
      position = slots_.insert(position, std::make_shared<Slot>());
      (*position)->first_height = first_height;
    }
    slots_.splice(slots_.end(), slots_, position);
    auto acquired = slots_.back();
    for (auto slot = slots_.begin(); slot != slots_.end() && slots_.size() > capacity_;) {
      slot = slot->use_count() == 1 ? slots_.erase(slot) : std::next(slot);
    }
    return acquired;
  }

  const SegmentDirectory& directory_;
  size_t capacity_;
  std::mutex mutex_;
  /// Least recently used first.
  std::list<std::shared_ptr<Slot>> slots_;
};

}  // namespace proofledger
