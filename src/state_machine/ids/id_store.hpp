#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "base/sparse_array.hpp"
#include "chain/outcome.hpp"
#include "ids/id_trie.hpp"

namespace proofledger {

struct AccountSlot {
  AccountId account_id = 0;
  IdSlot slot;

  auto operator<=>(const AccountSlot&) const = default;
};

/// One call of IdView::set_state().
struct IdChange {
  AccountSlot key;
  uint8_t index = 0;
  AttemptState state = AttemptState::unused;
};

/// The id tries of all accounts. Copies share their nodes and the chunks of the table.
class IdTries {
 public:
  static constexpr size_t prefetch_count_max = 64;

  const IdNodePtr& get_root(AccountId account_id) const;
  /// Starts to load the table entries of `account_ids`, which should be at most prefetch_count_max.
  void prefetch_roots(std::span<const AccountId> account_ids) const;
  /// Returns the previous root.
  IdNodePtr set_root(AccountId account_id, IdNodePtr root);
  /// Returns the first account from `first_id` on whose trie is not empty.
  std::optional<AccountId> find_next_account(uint64_t first_id) const;
  /// Takes time proportional to the number of chunks.
  IdTries create_copy();

  IdTries() = default;
  IdTries(IdTries&&) = default;
  IdTries& operator=(IdTries&&) = default;

 private:
  using Roots = SparseArray<IdNodePtr>;
  /// After a copy, the first change of a chunk raises the reference count of each of its roots.
  static constexpr size_t chunk_account_count = 128;
  using Chunk = std::array<Roots, chunk_account_count / Roots::index_count>;

  /// Returns null if the chunk of `account_id` is null.
  const Roots* find_roots(AccountId account_id) const;

  /// A chunk without tries is null.
  std::vector<std::shared_ptr<Chunk>> chunks_;
  /// False for a chunk that a copy may use.
  std::vector<bool> is_exclusive_;
};

class IdPageDirectory;

/// Visits the buckets by ascending account and slot. The tries may change between calls.
class IdBucketCursor {
 public:
  /// Returns the next bucket, or null after the last one.
  IdBucketPtr advance(const IdTries& tries);
  /// Returns the account of the last returned bucket.
  AccountId get_account_id() const { return account_id_; }

 private:
  AccountId account_id_ = 0;
  std::optional<IdSlot> previous_bits_;
};

/// The finalized ids of one ledger state. Its executor reads them through an IdView, and its committer advances them
/// through the only IdTrieView. Thread-safe. An IdFlush moves its buffers to pages.
class IdStore {
 public:
  /// Without a `page_directory`, all ids stay in memory.
  explicit IdStore(IdTries tries = {}, std::shared_ptr<IdPageDirectory> page_directory = nullptr)
      : page_directory_(std::move(page_directory)), tries_(std::move(tries)) {}

  const std::shared_ptr<IdPageDirectory>& get_page_directory() const { return page_directory_; }
  /// Returns false if no read can block or fail.
  bool has_pages() const;
  /// Returns true once a read of a page has failed. The holder must then replace this state.
  bool has_failed() const;
  /// Returns true if the last IdFlush was abandoned with more than its buffer_size_max in the buffers.
  bool is_buffer_full() const { return is_buffer_full_; }

  IdNodePtr get_root(AccountId account_id) const;
  /// Returns a height up to which the store, and each of its IdReadSets, has all states. It is 0 at first.
  Height get_settled_height() const;
  /// Returns the current state, which later blocks do not change.
  IdTries pin_tries();

  /// Returns true if reading the states of `slots` would not block now.
  bool are_pages_cached(std::span<const AccountSlot> slots) const;
  /// Loads the pages of `slots` into the cache, so that reading and setting their states does not block. Blocking.
  /// It stops at a failed read, after which has_failed() holds.
  void prefetch_pages(std::span<const AccountSlot> slots) const;
  /// Loads what reading the states of `slots` needs into the processor's cache, with overlapping misses. Reads no page.
  void prefetch_states(std::span<const AccountSlot> slots) const;
  /// Returns the states of each of `slots`, and leaves their pages in the cache. It keeps many reads in flight.
  /// Blocking. Throws IdPageError.
  std::vector<AttemptStates> read_states(std::span<const AccountSlot> slots) const;
  /// Reads the pages of the next `bucket_count` buckets from their files. Returns false after the last bucket.
  /// Blocking. Throws IdPageError.
  bool scrub_pages(IdBucketCursor& cursor, size_t bucket_count) const;

 private:
  friend class IdFlush;
  friend class IdReadSet;
  friend class IdTrieView;

  /// Returns the current height. get_settled_height() does not exceed it until release_height().
  Height retain_height() const;
  void release_height(Height height) const;
  IdPage find_page(const AccountSlot& key) const;

  std::shared_ptr<IdPageDirectory> page_directory_;
  mutable std::mutex mutex_;
  /// Only the IdTrieView's thread changes a root, so that thread reads them without the mutex.
  IdTries tries_;
  /// Rises after `tries_` has all states up to that height.
  std::atomic<Height> height_ = 0;
  mutable std::multiset<Height> retained_heights_;
  std::atomic<bool> is_buffer_full_ = false;
};

}  // namespace proofledger
