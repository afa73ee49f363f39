#include "ids/stored_bucket.hpp"

#include "ids/id_hash_batch.hpp"
#include "ids/id_page_file.hpp"

namespace proofledger {
namespace {

bool is_valid_entry_count(size_t count) {
  return count != 0 && count <= id_bucket_entry_count_max;
}

}  // namespace

BucketLoader::BucketLoader(const std::shared_ptr<IdPageDirectory>& directory, std::span<const uint64_t> file_numbers) {
  for (const uint64_t number : file_numbers) files_[number] = std::make_shared<IdPageFile>(directory, number);
}

Result<IdBucketPtr> BucketLoader::load_bucket(StoredBucket stored) const {
  return load_buckets({&stored, 1}).map([](const std::vector<IdBucketPtr>& buckets) { return buckets.front(); });
}

Result<std::vector<IdBucketPtr>> BucketLoader::load_buckets(std::span<StoredBucket> stored) const {
  std::vector<IdEntrySpan> buffers;
  for (const StoredBucket& bucket : stored) {
    if (!bucket.page) buffers.emplace_back(bucket.buffer);
  }
  const Result<std::vector<IdNode>> nodes = describe_buckets(buffers);
  PROOFLEDGER_RETURN_IF_ERROR(nodes);
  auto next_node = nodes->begin();
  std::vector<IdBucketPtr> buckets;
  buckets.reserve(stored.size());
  for (StoredBucket& bucket : stored) {
    Result<IdPage> page = bucket.page ? find_page(bucket) : IdPage();
    PROOFLEDGER_RETURN_IF_ERROR(page);
    buckets.push_back(IdBucket::create(bucket.page ? bucket.page->bucket : *next_node++,
                                       IdBucket::Storage{std::move(*page), std::move(bucket.buffer)}));
  }
  return buckets;
}

Result<IdPage> BucketLoader::find_page(const StoredBucket& stored) const {
  const StoredPage& page = *stored.page;
  if (!is_valid_entry_count(page.bucket.bucket_entry_count) || !page.bucket.prefix.is_valid() ||
      !are_valid_entries(stored.buffer)) {
    return make_error("corrupt", "a bucket of account {} is malformed", stored.account_id);
  }
  const auto file = files_.find(page.file_number);
  if (file == files_.end() || file->second->get_size() - std::min(file->second->get_size(), page.offset) <
                                  compute_id_page_size(page.entry_count)) {
    return make_error("corrupt", "page file {} has no page at offset {}", page.file_number, page.offset);
  }
  return IdPage{file->second, page.offset, page.entry_count};
}

Status validate_bucket_entries(IdEntrySpan entries) {
  if (is_valid_entry_count(entries.size()) && are_valid_entries(entries)) return {};
  return make_error("corrupt", "a bucket has {} entries, expected 1 to {} used ones by ascending slot", entries.size(),
                    id_bucket_entry_count_max);
}

Result<IdNode> describe_bucket(IdEntrySpan entries) {
  return describe_buckets({&entries, 1}).map([](const std::vector<IdNode>& nodes) { return nodes.front(); });
}

Result<std::vector<IdNode>> describe_buckets(std::span<const IdEntrySpan> buckets) {
  std::vector<IdNode> nodes(buckets.size());
  IdHashBatch batch;
  for (size_t index = 0; index < buckets.size(); ++index) {
    const IdEntrySpan entries = buckets[index];
    PROOFLEDGER_RETURN_IF_ERROR(validate_bucket_entries(entries));
    nodes[index].prefix = compute_common_prefix(entries);
    nodes[index].bucket_entry_count = static_cast<uint8_t>(entries.size());
    batch.add_subtree(entries, nodes[index].hash);
  }
  batch.compute_hashes();
  return nodes;
}

Status IdTriesBuilder::append_bucket(AccountId account_id, IdNodePtr bucket) {
  if (account_id < account_id_ || account_id >= account_count_) {
    return make_error("corrupt", "a bucket of account {} follows one of account {}, among {} accounts", account_id,
                      account_id_, account_count_);
  }
  if (account_id != account_id_) PROOFLEDGER_RETURN_IF_ERROR(finish_account());
  account_id_ = account_id;
  Subtree subtree{.entry_count = bucket->bucket_entry_count};
  if (!subtrees_.empty()) {
    const IdPrefix& previous = subtrees_.back().root->prefix;
    subtree.common_length = previous.truncate_to_match(bucket->prefix.bits).length;
    if (subtree.common_length >= std::min(previous.length, bucket->prefix.length) ||
        bucket->prefix.bits < previous.bits) {
      return make_error("corrupt", "the buckets of account {} overlap or do not ascend", account_id);
    }
    PROOFLEDGER_RETURN_IF_ERROR(join_subtrees(subtree.common_length));
  }
  subtree.root = keeps_nodes_ ? std::move(bucket) : create_id_stub(*bucket);
  subtrees_.push_back(std::move(subtree));
  return {};
}

Result<IdTries> IdTriesBuilder::finish() {
  PROOFLEDGER_RETURN_IF_ERROR(finish_account());
  return std::move(tries_);
}

Status IdTriesBuilder::join_subtrees(uint32_t common_length_min) {
  while (subtrees_.size() > 1 && subtrees_.back().common_length >= common_length_min) {
    const Subtree right = std::move(subtrees_.back());
    subtrees_.pop_back();
    Subtree& left = subtrees_.back();
    left.entry_count += right.entry_count;
    if (left.entry_count <= id_bucket_entry_count_max) {
      return make_error("corrupt", "account {} has a branch of only {} entries", account_id_, left.entry_count);
    }
    left.root =
        create_id_branch(IdPrefix::from_slot(right.root->prefix.bits, right.common_length), left.root, right.root);
    if (!keeps_nodes_) left.root = create_id_stub(*left.root);
  }
  return {};
}

Status IdTriesBuilder::finish_account() {
  PROOFLEDGER_RETURN_IF_ERROR(join_subtrees(0));
  if (!subtrees_.empty()) tries_.set_root(account_id_, std::move(subtrees_.front().root));
  subtrees_.clear();
  return {};
}

}  // namespace proofledger
