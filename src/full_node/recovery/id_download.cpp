#include "recovery/id_download.hpp"

namespace proofledger {

IdDownload::IdDownload(FileSystem& file_system, const std::filesystem::path& directory, const SnapshotInfo& info,
                       uint64_t file_number)
    : pages_(file_system, directory, file_number),
      builder_(info.account_count, /*keeps_nodes=*/false),
      missing_entry_count_(info.id_entry_count) {}

Status IdDownload::append_chunk(ByteSpan chunk, SnapshotWriter& snapshot) {
  for (Reader reader(chunk); reader.get_remaining_size() != 0;) {
    const auto [account_id, entries] = reader.read<BucketEntries>();
    if (reader.has_failed() || entries.size() > missing_entry_count_) {
      return make_error("corrupt", "an id bucket is malformed, or has more than the {} missing entries",
                        missing_entry_count_);
    }
    const Result<IdNode> node = describe_bucket(entries);
    PROOFLEDGER_RETURN_IF_ERROR(node);
    PROOFLEDGER_RETURN_IF_ERROR(builder_.append_bucket(account_id, create_id_stub(*node)));
    const StoredPage page{*node, pages_.get_number(), pages_.append_page(entries), node->bucket_entry_count};
    snapshot.append_id_bucket({.account_id = account_id, .page = page});
    missing_entry_count_ -= entries.size();
  }
  if (missing_entry_count_ != 0 || roots_) return {};
  Result<IdTries> roots = builder_.finish();
  PROOFLEDGER_RETURN_IF_ERROR(roots);
  pages_.commit();
  roots_ = std::move(*roots);
  return {};
}

}  // namespace proofledger
