#pragma once

#include <atomic>
#include <mutex>

#include "chain/outcome.hpp"
#include "ids/id_trie.hpp"

namespace proofledger {

struct AccountSlot {
  AccountId account_id = 0;
  IdSlot slot;

  auto operator<=>(const AccountSlot&) const = default;
};

/// The id tries of all accounts. Copies share their nodes and the chunks of the table.
class IdTries {
 public:
  const IdNodePtr& get_root(AccountId account_id) const;
  void set_root(AccountId account_id, IdNodePtr root);
  /// Returns the first account from `first_id` on whose trie is not empty.
  std::optional<AccountId> find_next_account(uint64_t first_id) const;
  /// Takes time proportional to the number of chunks.
  IdTries create_copy();

  IdTries() = default;
  IdTries(IdTries&&) = default;
  IdTries& operator=(IdTries&&) = default;

 private:
  static constexpr size_t chunk_account_count = 1024;
  using Chunk = std::array<IdNodePtr, chunk_account_count>;

  /// A chunk without tries is null.
  std::vector<std::shared_ptr<Chunk>> chunks_;
  /// False for a chunk that a copy may use.
  std::vector<bool> is_exclusive_;
};

/// The finalized ids of one ledger state. Its executor reads them through an IdView, and its committer advances them
/// through the only IdTrieView. Thread-safe. It has no files of its own: snapshots move its buffers to pages.
class IdStore {
 public:
  explicit IdStore(IdTries tries = {}) : tries_(std::move(tries)) {}

  IdNodePtr get_root(AccountId account_id) const;
  /// Returns 0 until a block has been finalized.
  Height get_height() const { return height_; }
  /// Returns the current state, which later blocks do not change.
  IdTries pin_tries();

  /// Loads the pages of `slots` into the cache, so that reading and setting their states does not block. Blocking.
  /// Throws IdPageError.
  void prefetch_pages(std::span<const AccountSlot> slots) const;

 private:
  friend class IdTrieView;

  mutable std::mutex mutex_;
  /// Only the IdTrieView's thread changes a root, so that thread reads them without the mutex.
  IdTries tries_;
  /// Rises after `tries_` has all states up to that height.
  std::atomic<Height> height_ = 0;
};

}  // namespace proofledger
