#include "recovery/id_download.hpp"

#include "ids/id_flush_plan.hpp"

namespace proofledger {

IdDownload::IdDownload(FileSystem& file_system, const std::filesystem::path& directory, const SnapshotInfo& info,
                       uint64_t file_number)
    : pages_(file_system, directory, file_number),
      builder_(info.account_count, /*keeps_nodes=*/false),
      missing_entry_count_(info.id_entry_count) {}

Status IdDownload::append_chunk(ByteSpan chunk, SnapshotWriter& snapshot) {
  std::vector<BucketEntries> buckets;
  for (Reader reader(chunk); reader.get_remaining_size() != 0;) {
    reader.read(buckets.emplace_back());
    if (reader.has_failed() || buckets.back().entries.size() > missing_entry_count_) {
      return make_error("corrupt", "an id bucket is malformed, or has more than the {} missing entries",
                        missing_entry_count_);
    }
    missing_entry_count_ -= buckets.back().entries.size();
  }
  std::vector<IdEntrySpan> entry_lists(buckets.size());
  std::ranges::transform(buckets, entry_lists.begin(), &BucketEntries::entries);
  const Result<std::vector<IdNode>> nodes = describe_buckets(entry_lists);
  PROOFLEDGER_RETURN_IF_ERROR(nodes);
  for (size_t index = 0; index < buckets.size(); ++index) {
    auto& [account_id, entries] = buckets[index];
    const IdNode& node = (*nodes)[index];
    PROOFLEDGER_RETURN_IF_ERROR(builder_.append_bucket(account_id, create_id_stub(node)));
    if (entries.size() <= inline_entry_count_max) {
      snapshot.append_id_bucket({.account_id = account_id, .buffer = std::move(entries)});
    } else {
      const StoredPage page{node, pages_.get_number(), pages_.append_page(entries), node.bucket_entry_count};
      snapshot.append_id_bucket({.account_id = account_id, .page = page});
    }
  }
  if (missing_entry_count_ != 0 || roots_) return {};
  Result<IdTries> roots = builder_.finish();
  PROOFLEDGER_RETURN_IF_ERROR(roots);
  pages_.commit();
  roots_ = std::move(*roots);
  return {};
}

}  // namespace proofledger
