#include "ids/id_flush.hpp"

namespace proofledger {

IdFlush::IdFlush(std::shared_ptr<IdStore> store, IdTries tries, const IdFlushLimits& limits, uint64_t file_number)
    : store_(std::move(store)), tries_(std::move(tries)), plan_(tries_, limits), file_number_(file_number) {}

std::vector<uint64_t> IdFlush::list_files() const {
  std::vector<uint64_t> numbers = plan_.list_retained_files();
  if (plan_.get_page_size_max() != 0) numbers.push_back(file_number_);
  return numbers;
}

std::vector<StoredBucket> IdFlush::write_buckets(uint64_t size_max) {
  if (!writer_ && plan_.get_page_size_max() != 0) {
    const IdPageDirectory& directory = *store_->get_page_directory();
    writer_.emplace(directory.get_file_system(), directory.get_path(), file_number_);
  }
  std::vector<StoredBucket> buckets;
  // By index in `buckets`. Their old pages are read in a second loop, so that many reads are in flight.
  std::vector<std::pair<size_t, IdBucketPtr>> selected_buckets;
  for (uint64_t written_size = 0; written_size < size_max;) {
    const IdBucketPtr bucket = cursor_.advance(tries_);
    if (!bucket) break;
    IdBucket::Storage storage = bucket->get_storage();
    const IdPage& page = storage.page;
    StoredBucket& stored = buckets.emplace_back(StoredBucket{.account_id = cursor_.get_account_id()});
    if (plan_.select_bucket(*bucket, storage)) {
      if (page.file) page.file->start_read(page.offset, page.entry_count);
      selected_buckets.emplace_back(buckets.size() - 1, bucket);
      written_size += compute_id_page_size(bucket->bucket_entry_count);
    } else {
      if (page.file) stored.page = {bucket->get_node(), page.file->get_number(), page.offset, page.entry_count};
      stored.buffer = std::move(storage.buffer);
    }
    written_size += sizeof(StoredBucket) + (stored.buffer.size() * sizeof(IdEntry));
  }
  for (const auto& [index, bucket] : selected_buckets) {
    const uint64_t offset = writer_.value().append_page(bucket->read_uncached_entries());
    written_buckets_.push_back({buckets[index].account_id, bucket, offset});
    buckets[index].page = {bucket->get_node(), file_number_, offset, bucket->bucket_entry_count};
  }
  if (!buckets.empty()) return buckets;
  // The pinned tries keep every node alive that later blocks have replaced.
  tries_ = {};
  if (writer_) writer_->commit();
  return buckets;
}

void IdFlush::sync() {
  if (writer_) writer_->sync();
}

void IdFlush::adopt_pages() {
  const auto file =
      written_buckets_.empty() ? nullptr : std::make_shared<IdPageFile>(store_->get_page_directory(), file_number_);
  for (const auto& [account_id, bucket, offset] : written_buckets_) {
    adopt_id_page(*store_->get_root(account_id), *bucket, {file, offset, bucket->bucket_entry_count});
  }
  is_adopted_ = true;
}

void flush_ids_to_scratch_file(const std::shared_ptr<IdStore>& store, uint64_t buffer_size_max, uint64_t file_number) {
  constexpr uint64_t step_size = uint64_t{1} << 20;
  const IdPageDirectory& directory = *store->get_page_directory();
  const auto remove_file = [&, path = get_id_page_file_path(directory.get_path(), file_number)] {
    if (directory.get_file_system().exists(path)) directory.get_file_system().remove_file(path);
  };
  IdFlush flush(store, store->pin_tries(), {.buffer_size_max = buffer_size_max, .replaces_removed_files = false},
                file_number);
  try {
    while (!flush.write_buckets(step_size).empty()) continue;
    flush.adopt_pages();
  } catch (const IoError&) {
    remove_file();
    throw;
  }
  remove_file();
}

}  // namespace proofledger
