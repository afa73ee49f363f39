#include "history/snapshot_ids.hpp"

namespace proofledger {
namespace {

Result<IdEntries> read_bucket_entries(const IdBucket& bucket) try {
  return bucket.read_uncached_entries();
} catch (const CorruptIdPageError& error) {
  return make_error("corrupt", "{}", error.what());
}

Status verify_bucket(AccountId account_id, const IdBucket& bucket) {
  const Result<IdNode> node = read_bucket_entries(bucket).and_then(describe_bucket);
  PROOFLEDGER_RETURN_IF_ERROR(node);
  if (*node == bucket.get_node()) return {};
  return make_error("corrupt", "the entries of a bucket of account {} do not match its hash", account_id);
}

}  // namespace

Result<SnapshotBucketReader> SnapshotBucketReader::open(SnapshotReader& reader,
                                                        const std::shared_ptr<IdPageDirectory>& directory) try {
  return SnapshotBucketReader(reader, BucketLoader(directory, reader.get_page_files()));
} catch (const CorruptIdPageError& error) {
  return make_error("corrupt", "{}", error.what());
}

Result<StoredBucket> StoredBucketReader::read_bucket() {
  if (buckets_.empty()) {
    const auto chunk = reader_->read_chunk();
    PROOFLEDGER_RETURN_IF_ERROR(chunk);
    Reader input(*chunk);
    do {
      input.read(buckets_.emplace_back());
    } while (input.get_remaining_size() != 0);
    if (!input.finish()) return make_error("corrupt", "a chunk of id buckets is malformed");
  }
  StoredBucket bucket = std::move(buckets_.front());
  buckets_.pop_front();
  const uint64_t entry_count = bucket.get_entry_count();
  if (entry_count > missing_entry_count_ || (entry_count == missing_entry_count_ && !buckets_.empty())) {
    return make_error("corrupt", "the id buckets have over {} entries", reader_->get_info().id_entry_count);
  }
  missing_entry_count_ -= entry_count;
  return bucket;
}

Result<std::pair<AccountId, IdBucketPtr>> SnapshotBucketReader::read_bucket() {
  Result<StoredBucket> stored = buckets_.read_bucket();
  PROOFLEDGER_RETURN_IF_ERROR(stored);
  const AccountId account_id = stored->account_id;
  auto bucket = loader_.load_bucket(std::move(*stored));
  PROOFLEDGER_RETURN_IF_ERROR(bucket);
  return std::pair(account_id, std::move(*bucket));
}

Result<BucketEntries> SnapshotBucketReader::read_entries() {
  const auto bucket = read_bucket();
  PROOFLEDGER_RETURN_IF_ERROR(bucket);
  auto entries = read_bucket_entries(*bucket->second);
  PROOFLEDGER_RETURN_IF_ERROR(entries);
  return BucketEntries{bucket->first, std::move(*entries)};
}

Result<IdTries> read_snapshot_ids(SnapshotReader& reader, const std::shared_ptr<IdPageDirectory>& directory,
                                  const IdReadOptions& options) {
  auto buckets = SnapshotBucketReader::open(reader, directory);
  PROOFLEDGER_RETURN_IF_ERROR(buckets);
  IdTriesBuilder builder(reader.get_info().account_count, options.keeps_nodes);
  while (!buckets->is_at_end()) {
    const auto next = buckets->read_bucket();
    PROOFLEDGER_RETURN_IF_ERROR(next);
    const auto& [account_id, bucket] = *next;
    if (options.verifies_pages) PROOFLEDGER_RETURN_IF_ERROR(verify_bucket(account_id, *bucket));
    PROOFLEDGER_RETURN_IF_ERROR(builder.append_bucket(account_id, bucket));
  }
  return builder.finish();
}

}  // namespace proofledger
