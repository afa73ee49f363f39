#pragma once

#include "ids/id_store.hpp"

namespace proofledger {

/// A bucket of at most this many entries holds them in its node, so a page would only add memory and a read.
inline constexpr size_t inline_entry_count_max = IdBucket::get_delta_count_max(0);

struct IdFlushLimits {
  /// The buffers that remain after a flush have at most this size.
  uint64_t buffer_size_max = 0;
  /// A flush that writes less than this for the buffers may still write this much to empty old files.
  uint64_t compaction_size_min = uint64_t{256} << 20;
  /// Pages in a removed file are written again, because a snapshot cannot refer to them.
  bool replaces_removed_files = true;
  /// A bucket of at most inline_entry_count_max entries gets no first page, and does not count as a buffer.
  bool keeps_inline_entries = false;
};

/// An IdBucketCursor for tries that do not change. It prefetches the roots of the next accounts.
class PrefetchingBucketCursor {
 public:
  IdBucketPtr advance(const IdTries& tries);
  AccountId get_account_id() const { return cursor_.get_account_id(); }

 private:
  IdBucketCursor cursor_;
  /// The roots of the accounts below this one have been prefetched.
  uint64_t prefetched_end_ = 0;
};

/// Selects the buckets that a flush writes to a new page: those whose buffers are largest relative to their pages, and
/// those in page files that are removed, mostly unused or too numerous. See journal/decisions/storage/id-store.md.
class IdFlushPlan {
 public:
  /// Visits every bucket, and reads no page. Blocking.
  IdFlushPlan(const IdTries& tries, const IdFlushLimits& limits);

  /// Must be called once for each bucket.
  bool select_bucket(const IdBucket& bucket, const IdBucket::Storage& storage);

  uint64_t get_entry_count() const { return entry_count_; }
  /// Returns true if the buffers exceed the limit's buffer_size_max before the flush.
  bool exceeds_buffer_limit() const { return exceeds_buffer_limit_; }
  /// Returns an upper bound on the size of the new pages. It is 0 if no bucket is selected.
  uint64_t get_page_size_max() const { return page_size_max_; }
  /// Returns an upper bound on the size of the stored buckets.
  uint64_t get_bucket_size_max() const { return bucket_size_max_; }
  /// Returns the old files that may still be in use after the flush.
  std::vector<uint64_t> list_retained_files() const;

 private:
  struct FileUse {
    std::shared_ptr<IdPageFile> file;
    /// What writing its buckets again would take.
    uint64_t used_size = 0;
    /// Its buckets are selected while this is positive.
    int64_t compaction_size = 0;
    bool is_retained = true;
  };
  /// The buckets of one priority.
  struct PriorityClass {
    uint64_t buffer_size = 0;
    uint64_t page_size = 0;
  };
  /// From this priority on, a page is at most about twice its buffer, so two snapshots of the buffer cost as much.
  static constexpr uint32_t priority_max = 32;
  using PriorityClasses = std::array<PriorityClass, priority_max + 1>;

  bool is_inline(const IdBucket& bucket, const IdPage& page) const {
    return keeps_inline_entries_ && !page.file && bucket.bucket_entry_count <= inline_entry_count_max;
  }
  static uint32_t compute_priority(const IdBucket& bucket, size_t buffered_count);
  void plan_buffers(const PriorityClasses& classes, uint64_t buffer_size_max);
  void plan_compaction(const IdFlushLimits& limits);

  bool keeps_inline_entries_;
  uint64_t entry_count_ = 0;
  bool exceeds_buffer_limit_ = false;
  uint64_t page_size_max_ = 0;
  uint64_t bucket_size_max_ = 0;
  /// Buckets of a higher priority are selected, and those of this one once `buffer_allowance_` is spent.
  uint32_t threshold_priority_ = 0;
  uint64_t buffer_allowance_ = 0;
  std::map<uint64_t, FileUse> files_;
};

}  // namespace proofledger
