#pragma once

// The buckets of all id tries, ascending by account and slot, as a snapshot stores and transfers them.

#include "ids/id_store.hpp"

namespace proofledger {

/// The entries of one bucket.
struct BucketEntries {
  AccountId account_id = 0;
  IdEntries entries;
};

struct StoredPage {
  /// Describes the whole bucket, so that loading it reads no page.
  IdNode bucket;
  uint64_t file_number = 0;
  uint64_t offset = 0;
  uint8_t entry_count = 0;
};

struct StoredBucket {
  AccountId account_id = 0;
  std::optional<StoredPage> page;
  IdEntries buffer;

  size_t get_entry_count() const { return page ? page->bucket.bucket_entry_count : buffer.size(); }
};

/// Returns the buckets of stored ones. Blocking.
class BucketLoader {
 public:
  /// Opens the files. Throws IoError, or CorruptIdPageError if one is missing.
  BucketLoader(const std::shared_ptr<IdPageDirectory>& directory, std::span<const uint64_t> file_numbers);

  /// Reads no page. Fails with "corrupt" if `stored` is malformed, or its page is outside the files.
  Result<IdBucketPtr> load_bucket(StoredBucket stored) const;
  /// Likewise for many, which it hashes together. It takes their buffers. Thread-safe.
  Result<std::vector<IdBucketPtr>> load_buckets(std::span<StoredBucket> stored) const;

 private:
  Result<IdPage> find_page(const StoredBucket& stored) const;

  std::map<uint64_t, std::shared_ptr<IdPageFile>> files_;
};

/// Fails with "corrupt" unless `entries` are valid, and as many as a bucket can have.
Status validate_bucket_entries(IdEntrySpan entries);
/// Fails like validate_bucket_entries().
Result<IdNode> describe_bucket(IdEntrySpan entries);
/// Likewise for many, which it hashes together.
Result<std::vector<IdNode>> describe_buckets(std::span<const IdEntrySpan> buckets);

/// Joins buckets to tries. Its input is untrusted, and the caller must verify the roots.
class IdTriesBuilder {
 public:
  /// Without `keeps_nodes`, only the hashes of the resulting roots are valid, and memory does not grow with the ids.
  IdTriesBuilder(uint32_t account_count, bool keeps_nodes) : account_count_(account_count), keeps_nodes_(keeps_nodes) {}

  // The next two fail with "corrupt" unless the buckets ascend, belong to existing accounts, and are the largest
  // subtrees that fit in a bucket.
  Status append_bucket(AccountId account_id, IdNodePtr bucket);
  Result<IdTries> finish();

 private:
  struct Subtree {
    IdNodePtr root;
    uint64_t entry_count = 0;
    /// The length of the prefix that it shares with the previous subtree.
    uint8_t common_length = 0;
  };

  /// Joins the last subtrees while they share at least `common_length_min` bits.
  Status join_subtrees(uint32_t common_length_min);
  Status finish_account();

  uint32_t account_count_;
  bool keeps_nodes_;
  IdTries tries_;
  AccountId account_id_ = 0;
  /// The parts of the current account's trie. Their common_length ascends from the second one on.
  std::vector<Subtree> subtrees_;
};

}  // namespace proofledger
