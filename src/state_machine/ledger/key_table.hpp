#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <memory>

#include "ledger/flat_array.hpp"
#include "ledger/transaction.hpp"

namespace proofledger {

/// The public keys of all accounts in two versions: current and finalized. They are stored in chunks. A full chunk is
/// immutable, and all tables of a process share one copy of equal chunks, so a second AccountStore adds no keys to the
/// memory. See journal/decisions/ledger/shared-keys.md.
class KeyTable {
 public:
  /// A full chunk is one huge page.
  static constexpr uint32_t chunk_key_count = uint32_t{1} << 16;
  /// A full chunk is replaced once this many of its keys have changed.
  static constexpr size_t changed_key_count_max = 2048;

  /// Makes the full chunks of `key_count` keys resident, for whichever table of the process appends them first.
  static void reserve_chunks(uint32_t key_count);
  /// Adds the key of the next account to both versions.
  void append_key(const PublicKey& key);
  /// Removes the last `count` accounts, which must have no unfinalized rotation.
  void remove_keys(uint32_t count) { key_count_ -= count; }
  /// Changes the current key of an account in the block at `height`.
  void rotate_key(AccountId account_id, const PublicKey& key, Height height);
  /// Undoes the last rotate_key(), which must be unfinalized.
  void revert_rotation();
  void finalize(Height height);

  // The next non-const call invalidates the results of these two.
  const PublicKey& get_key(AccountId account_id) const {
    const Chunk& chunk = chunks_[account_id / chunk_key_count];
    if (!chunk.changed_keys.empty()) [[unlikely]] {
      if (const auto entry = chunk.changed_keys.find(account_id); entry != chunk.changed_keys.end())
        return entry->second;
    }
    return chunk.data[account_id % chunk_key_count];
  }
  const PublicKey& get_finalized_key(AccountId account_id) const {
    if (!finalized_keys_.empty()) [[unlikely]] {
      if (const auto entry = finalized_keys_.find(account_id); entry != finalized_keys_.end()) return entry->second.key;
    }
    return get_key(account_id);
  }
  /// Returns where the key of an account is unless it has changed, without reading it.
  const PublicKey* get_prefetch_address(AccountId account_id) const {
    return chunks_[account_id / chunk_key_count].data + (account_id % chunk_key_count);
  }

 private:
  using Keys = FlatArray<PublicKey>;

  struct Chunk {
    /// The elements of `shared_keys`, or of `open_keys_` if that is null.
    const PublicKey* data = nullptr;
    /// The current keys that differ from `shared_keys`.
    boost::unordered_flat_map<AccountId, PublicKey> changed_keys;
    std::shared_ptr<const Keys> shared_keys;
  };
  struct Rotation {
    Height height = 0;
    AccountId account_id = 0;
    PublicKey old_key;
    PublicKey new_key;
  };
  struct FinalizedKey {
    PublicKey key;
    size_t unfinalized_rotation_count = 0;
  };

  void set_key(AccountId account_id, const PublicKey& key);
  /// Makes the full `keys` those of a chunk. Leaves `keys` null, or unchanged if an equal copy is used instead.
  void share_chunk(size_t chunk_index, std::unique_ptr<Keys>& keys);
  void release_finalized_key(AccountId account_id);

  std::vector<Chunk> chunks_;
  /// The keys of the last chunk until it is full. It may be null otherwise.
  std::unique_ptr<Keys> open_keys_;
  /// The chunks keep the keys of removed accounts beyond this count.
  uint32_t key_count_ = 0;
  std::deque<Rotation> unfinalized_rotations_;
  /// Only for the accounts of `unfinalized_rotations_`.
  boost::unordered_flat_map<AccountId, FinalizedKey> finalized_keys_;
};

}  // namespace proofledger
