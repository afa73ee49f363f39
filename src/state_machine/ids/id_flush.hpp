#pragma once

#include "ids/id_flush_plan.hpp"
#include "ids/id_page_file.hpp"
#include "ids/stored_bucket.hpp"

namespace proofledger {

/// Writes some buckets of a pinned state to one new page file, and describes all of them for a snapshot. The store's
/// views may be used meanwhile, but one store has one flush at a time. A flush that is abandoned or throws IoError has
/// changed no id, and leaves at most an unused file; see IdStore::is_buffer_full(). Blocking.
class IdFlush {
 public:
  /// `tries` are a result of store->pin_tries(). `store` must have a page directory. See IdPageWriter for
  /// `file_number`. It creates no file yet.
  IdFlush(std::shared_ptr<IdStore> store, IdTries tries, const IdFlushLimits& limits, uint64_t file_number);
  IdFlush(const IdFlush&) = delete;
  IdFlush& operator=(const IdFlush&) = delete;
  ~IdFlush() { store_->is_buffer_full_ = !is_adopted_ && plan_.exceeds_buffer_limit(); }

  const IdFlushPlan& get_plan() const { return plan_; }
  /// Returns the files that the stored buckets may refer to.
  std::vector<uint64_t> list_files() const;

  /// Returns the next buckets, for which it writes about `size_max` bytes, their own size included. Returns none once
  /// all have been returned, and the page file is then durable.
  std::vector<StoredBucket> write_buckets(uint64_t size_max);
  /// See IdPageWriter::sync().
  void sync();
  /// Makes the store use the new pages instead of its buffers. Only after write_buckets() has returned none.
  void adopt_pages();

 private:
  struct WrittenBucket {
    AccountId account_id = 0;
    IdBucketPtr bucket;
    uint64_t offset = 0;
  };

  std::shared_ptr<IdStore> store_;
  IdTries tries_;
  IdFlushPlan plan_;
  uint64_t file_number_;
  PrefetchingBucketCursor cursor_;
  std::optional<IdPageWriter> writer_;
  std::vector<WrittenBucket> written_buckets_;
  bool is_adopted_ = false;
};

/// Flushes a store that needs no snapshot, and removes the new file at once. Its space is freed when it is closed.
void flush_ids_to_scratch_file(const std::shared_ptr<IdStore>& store, uint64_t buffer_size_max, uint64_t file_number);

}  // namespace proofledger
