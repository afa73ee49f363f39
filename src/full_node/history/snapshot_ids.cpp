#include "history/snapshot_ids.hpp"

namespace proofledger {
namespace {

/// Fewer entries load in about ten milliseconds.
constexpr uint64_t parallel_entry_count_min = 32768;
constexpr size_t chunk_count_per_thread = 4;
/// The entries of this many pages fit in the CPU cache.
constexpr size_t verified_batch_size = 32;
/// Pages are scattered over their files, and one read at a time yields about 12 MB/s.
constexpr size_t prefetched_bucket_count = 512;

Result<IdEntries> read_bucket_entries(const IdBucket& bucket) try {
  return bucket.read_uncached_entries();
} catch (const CorruptIdPageError& error) {
  return make_error("corrupt", "{}", error.what());
}

Result<BucketLoader> open_page_files(const SnapshotReader& reader,
                                     const std::shared_ptr<IdPageDirectory>& directory) try {
  return BucketLoader(directory, reader.get_page_files());
} catch (const CorruptIdPageError& error) {
  return make_error("corrupt", "{}", error.what());
}

/// Returns none if `chunk` is malformed.
std::vector<StoredBucket> decode_buckets(ByteSpan chunk) {
  std::vector<StoredBucket> buckets;
  Reader input(chunk);
  while (input.get_remaining_size() != 0) input.read(buckets.emplace_back());
  if (!input.finish()) buckets.clear();
  return buckets;
}

/// `buckets` are those of `stored`. The hash of one without a page has been computed from its entries.
Status verify_pages(std::span<const StoredBucket> stored, std::span<const IdBucketPtr> buckets) {
  std::vector<size_t> paged_indexes;
  for (size_t index = 0; index < stored.size(); ++index) {
    if (!stored[index].page) continue;
    paged_indexes.push_back(index);
    const IdPage page = buckets[index]->get_page();
    page.file->start_read(page.offset, page.entry_count);
  }
  for (size_t offset = 0; offset < paged_indexes.size(); offset += verified_batch_size) {
    const auto indexes =
        std::span(paged_indexes).subspan(offset, std::min(verified_batch_size, paged_indexes.size() - offset));
    std::vector<IdEntries> entry_lists;
    for (const size_t index : indexes) {
      auto entries = read_bucket_entries(*buckets[index]);
      PROOFLEDGER_RETURN_IF_ERROR(entries);
      entry_lists.push_back(std::move(*entries));
    }
    const auto nodes = describe_buckets(std::vector<IdEntrySpan>(entry_lists.begin(), entry_lists.end()));
    PROOFLEDGER_RETURN_IF_ERROR(nodes);
    for (size_t index = 0; index < indexes.size(); ++index) {
      const StoredBucket& bucket = stored[indexes[index]];
      if ((*nodes)[index] == bucket.page.value().bucket) continue;
      return make_error("corrupt", "the entries of a bucket of account {} do not match its hash", bucket.account_id);
    }
  }
  return {};
}

}  // namespace

Result<std::vector<std::vector<StoredBucket>>> StoredBucketReader::read_chunks(size_t count_max, WorkerPool& workers) {
  auto chunks = reader_->read_chunks(count_max);
  PROOFLEDGER_RETURN_IF_ERROR(chunks);
  if (chunks->empty()) return make_error("corrupt", "the id buckets lack {} entries", missing_entry_count_);
  std::vector<std::vector<StoredBucket>> decoded(chunks->size());
  workers.run_tasks(decoded.size(), [&](size_t index) { decoded[index] = decode_buckets((*chunks)[index]); });
  size_t chunk_count = 0;
  for (; chunk_count < decoded.size() && missing_entry_count_ != 0; ++chunk_count) {
    if (decoded[chunk_count].empty()) return make_error("corrupt", "a chunk of id buckets is malformed");
    for (const StoredBucket& bucket : decoded[chunk_count]) {
      if (missing_entry_count_ == 0 || bucket.get_entry_count() > missing_entry_count_) {
        return make_error("corrupt", "the id buckets have over {} entries", reader_->get_info().id_entry_count);
      }
      missing_entry_count_ -= bucket.get_entry_count();
    }
  }
  // Only the entry counts tell where the accounts start.
  for (; chunks->size() > chunk_count; chunks->pop_back()) reader_->unread_chunk(chunks->back());
  decoded.resize(chunk_count);
  return decoded;
}

Result<StoredBucket> StoredBucketReader::read_bucket() {
  if (buckets_.empty()) {
    WorkerPool calling_thread(1);
    auto chunks = read_chunks(1, calling_thread);
    PROOFLEDGER_RETURN_IF_ERROR(chunks);
    std::ranges::move(chunks->at(0), std::back_inserter(buckets_));
  }
  StoredBucket bucket = std::move(buckets_.front());
  buckets_.pop_front();
  return bucket;
}

Result<SnapshotBucketReader> SnapshotBucketReader::open(SnapshotReader& reader,
                                                        const std::shared_ptr<IdPageDirectory>& directory) {
  Result<BucketLoader> loader = open_page_files(reader, directory);
  PROOFLEDGER_RETURN_IF_ERROR(loader);
  return SnapshotBucketReader(reader, std::move(*loader));
}

Result<std::pair<AccountId, IdBucketPtr>> SnapshotBucketReader::read_bucket() {
  return buckets_.read_bucket().and_then([this](const StoredBucket& stored) {
    return loader_.load_bucket(stored).map(
        [&](const IdBucketPtr& bucket) { return std::pair(stored.account_id, bucket); });
  });
}

void SnapshotBucketReader::prefetch_pages() {
  const std::deque<StoredBucket>& decoded = buckets_.get_decoded_buckets();
  for (; prefetched_count_ < std::min(decoded.size(), prefetched_bucket_count); ++prefetched_count_) {
    if (!decoded[prefetched_count_].page) continue;
    // read_entries() reports an invalid bucket when it reaches it.
    if (const auto bucket = loader_.load_bucket(decoded[prefetched_count_])) {
      const IdPage page = (*bucket)->get_page();
      page.file->start_read(page.offset, page.entry_count);
    }
  }
}

Result<BucketEntries> SnapshotBucketReader::read_entries() {
  Result<StoredBucket> stored = buckets_.read_bucket();
  PROOFLEDGER_RETURN_IF_ERROR(stored);
  if (prefetched_count_ != 0) --prefetched_count_;
  prefetch_pages();
  const AccountId account_id = stored->account_id;
  if (!stored->page) {
    PROOFLEDGER_RETURN_IF_ERROR(validate_bucket_entries(stored->buffer));
    return BucketEntries{account_id, std::move(stored->buffer)};
  }
  const auto bucket = loader_.load_bucket(std::move(*stored));
  PROOFLEDGER_RETURN_IF_ERROR(bucket);
  auto entries = read_bucket_entries(**bucket);
  PROOFLEDGER_RETURN_IF_ERROR(entries);
  return BucketEntries{account_id, std::move(*entries)};
}

Result<IdTries> read_snapshot_ids(SnapshotReader& reader, const std::shared_ptr<IdPageDirectory>& directory,
                                  const IdReadOptions& options) {
  const Result<BucketLoader> loader = open_page_files(reader, directory);
  PROOFLEDGER_RETURN_IF_ERROR(loader);
  const unsigned thread_count = reader.get_info().id_entry_count >= parallel_entry_count_min ? get_core_count() : 1;
  WorkerPool workers(thread_count);
  IdTriesBuilder builder(reader.get_info().account_count, options.keeps_nodes);
  for (StoredBucketReader stored_reader(reader); !stored_reader.is_at_end();) {
    auto chunks = stored_reader.read_chunks(thread_count == 1 ? 1 : chunk_count_per_thread * thread_count, workers);
    PROOFLEDGER_RETURN_IF_ERROR(chunks);
    std::vector<Result<std::vector<IdBucketPtr>>> loaded(chunks->size());
    workers.run_tasks(chunks->size(), [&](size_t index) {
      loaded[index] = loader->load_buckets((*chunks)[index]);
      if (!loaded[index] || !options.verifies_pages) return;
      if (const Status status = verify_pages((*chunks)[index], *loaded[index]); !status) {
        loaded[index] = tl::unexpected(status.error());
      }
    });
    for (size_t index = 0; index < loaded.size(); ++index) {
      PROOFLEDGER_RETURN_IF_ERROR(loaded[index]);
      auto stored = (*chunks)[index].begin();
      for (IdBucketPtr& bucket : *loaded[index]) {
        PROOFLEDGER_RETURN_IF_ERROR(builder.append_bucket((stored++)->account_id, std::move(bucket)));
      }
    }
  }
  return builder.finish();
}

}  // namespace proofledger
