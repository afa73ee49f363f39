#include "ids/id_flush_plan.hpp"

#include <bit>

#include "base/prefetch.hpp"
#include "ids/id_page_file.hpp"
#include "ids/stored_bucket.hpp"

namespace proofledger {
namespace {

/// The cost of a later read of a page, whatever its size, in entries. It keeps the smallest buckets in memory longest.
constexpr size_t page_overhead_entry_count = 16;
/// This many files whose used sizes are within a factor of 8 are merged, so the count grows logarithmically.
constexpr size_t merged_file_count_min = 8;
/// A file with more used bytes is not merged for its size.
constexpr uint64_t merged_size_max = uint64_t{1} << 30;

size_t get_size_class(uint64_t size) {
  return std::bit_width(size) / 3;
}

}  // namespace

IdBucketPtr PrefetchingBucketCursor::advance(const IdTries& tries) {
  constexpr uint64_t prefetch_distance = 128;
  const uint64_t end = std::min<uint64_t>(get_account_id() + prefetch_distance, UINT32_MAX);
  for (prefetched_end_ = std::max<uint64_t>(prefetched_end_, get_account_id()); prefetched_end_ < end;
       ++prefetched_end_) {
    if (const IdNodePtr& root = tries.get_root(static_cast<AccountId>(prefetched_end_))) {
      prefetch_bytes(root.get(), sizeof(IdBucket) + sizeof(IdEntry));
    }
  }
  return cursor_.advance(tries);
}

IdFlushPlan::IdFlushPlan(const IdTries& tries, const IdFlushLimits& limits)
    : keeps_inline_entries_(limits.keeps_inline_entries) {
  PriorityClasses classes;
  for (PrefetchingBucketCursor cursor; const IdBucketPtr bucket = cursor.advance(tries);) {
    entry_count_ += bucket->bucket_entry_count;
    bucket_size_max_ += sizeof(StoredBucket);
    if (is_inline(*bucket, bucket->get_page())) {
      bucket_size_max_ += bucket->bucket_entry_count * sizeof(IdEntry);
      continue;
    }
    const IdBucket::Storage storage = bucket->get_storage();
    const uint64_t page_size = compute_id_page_size(bucket->bucket_entry_count);
    if (!storage.buffer.empty()) {
      PriorityClass& priority_class = classes.at(compute_priority(*bucket, storage.buffer.size()));
      priority_class.buffer_size += storage.buffer.size() * sizeof(IdEntry);
      priority_class.page_size += page_size;
    }
    if (const auto& file = storage.page.file) {
      files_.try_emplace(file->get_number(), FileUse{file}).first->second.used_size += page_size;
    }
  }
  plan_buffers(classes, limits.buffer_size_max);
  plan_compaction(limits);
}

uint32_t IdFlushPlan::compute_priority(const IdBucket& bucket, size_t buffered_count) {
  const size_t priority =
      size_t{2} * priority_max * buffered_count / (bucket.bucket_entry_count + page_overhead_entry_count);
  return static_cast<uint32_t>(std::min<size_t>(priority, priority_max));
}

void IdFlushPlan::plan_buffers(const PriorityClasses& classes, uint64_t buffer_size_max) {
  uint64_t buffer_size = 0;
  for (const PriorityClass& priority_class : classes) buffer_size += priority_class.buffer_size;
  exceeds_buffer_limit_ = buffer_size > buffer_size_max;
  buffer_allowance_ = buffer_size_max;
  for (; threshold_priority_ < priority_max && classes.at(threshold_priority_).buffer_size <= buffer_allowance_;
       ++threshold_priority_) {
    buffer_allowance_ -= classes.at(threshold_priority_).buffer_size;
  }
  bucket_size_max_ += buffer_size_max - buffer_allowance_;
  if (threshold_priority_ == priority_max) buffer_allowance_ = 0;
  bucket_size_max_ += buffer_allowance_;
  for (const PriorityClass& selected : std::span(classes).subspan(threshold_priority_)) {
    page_size_max_ += selected.page_size;
  }
}

void IdFlushPlan::plan_compaction(const IdFlushLimits& limits) {
  uint64_t size_max = std::max(limits.compaction_size_min, page_size_max_);
  std::map<size_t, size_t> class_file_counts;
  std::vector<FileUse*> uses;
  for (auto& [number, use] : files_) {
    ++class_file_counts[get_size_class(use.used_size)];
    uses.push_back(&use);
  }
  std::ranges::stable_sort(uses, {}, &FileUse::used_size);
  for (FileUse* use : uses) {
    const bool is_mostly_unused = use->used_size < use->file->get_size() / 2;
    const bool is_merged =
        use->used_size <= merged_size_max && class_file_counts[get_size_class(use->used_size)] >= merged_file_count_min;
    uint64_t size = use->used_size;
    if (!limits.replaces_removed_files || use->file->is_at_path()) {
      size = is_mostly_unused || is_merged ? std::min(size, size_max) : 0;
      size_max -= size;
    }
    use->compaction_size = static_cast<int64_t>(size);
    use->is_retained = size < use->used_size;
    if (size != 0) page_size_max_ += size + compute_id_page_size(id_bucket_entry_count_max);
  }
}

bool IdFlushPlan::select_bucket(const IdBucket& bucket, const IdBucket::Storage& storage) {
  if (storage.page.file) {
    if (int64_t& size = files_.at(storage.page.file->get_number()).compaction_size; size > 0) {
      size -= static_cast<int64_t>(compute_id_page_size(bucket.bucket_entry_count));
      return true;
    }
  }
  if (storage.buffer.empty() || is_inline(bucket, storage.page)) return false;
  const uint32_t priority = compute_priority(bucket, storage.buffer.size());
  if (priority != threshold_priority_) return priority > threshold_priority_;
  const uint64_t buffer_size = storage.buffer.size() * sizeof(IdEntry);
  if (buffer_size > buffer_allowance_) return true;
  buffer_allowance_ -= buffer_size;
  return false;
}

std::vector<uint64_t> IdFlushPlan::list_retained_files() const {
  std::vector<uint64_t> numbers;
  for (const auto& [number, use] : files_) {
    if (use.is_retained) numbers.push_back(number);
  }
  return numbers;
}

}  // namespace proofledger
