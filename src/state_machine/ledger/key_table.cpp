#include "ledger/key_table.hpp"

#include <cstring>
#include <map>
#include <mutex>

#include "base/prefault.hpp"

namespace proofledger {
namespace {

using Keys = FlatArray<PublicKey>;

/// The full chunks of all tables. Only their content decides what is shared, so no table can observe another.
class ChunkPool {
 public:
  /// Returns a chunk that equals `keys`. Takes `keys` only if there is none yet.
  std::shared_ptr<const Keys> intern_chunk(size_t chunk_index, std::unique_ptr<Keys>& keys) {
    const std::scoped_lock lock(mutex_);
    std::vector<std::weak_ptr<const Keys>>& candidates = chunks_by_index_[chunk_index];
    std::erase_if(candidates, [](const auto& candidate) { return candidate.expired(); });
    for (const auto& candidate : candidates) {
      auto chunk = candidate.lock();
      if (chunk && std::memcmp(chunk->data(), keys->data(), keys->get_span().size_bytes()) == 0) return chunk;
    }
    std::shared_ptr<const Keys> chunk = std::move(keys);
    candidates.emplace_back(chunk);
    return chunk;
  }

  /// Keeps a resident spare chunk for each index below `chunk_count` that no table has a chunk for.
  void reserve_chunks(size_t chunk_count) {
    const std::scoped_lock lock(mutex_);
    size_t missing_count = 0;
    for (size_t index = 0; index < chunk_count; ++index) {
      missing_count += std::ranges::all_of(chunks_by_index_[index], &std::weak_ptr<const Keys>::expired) ? 1 : 0;
    }
    std::vector<std::span<const std::byte>> regions;
    while (spare_chunks_.size() < missing_count) {
      Keys& keys = *spare_chunks_.emplace_back(std::make_unique<Keys>());
      keys.resize(KeyTable::chunk_key_count);
      regions.push_back(std::as_bytes(keys.get_span()));
    }
    prefault_regions(regions);
  }

  std::unique_ptr<Keys> create_chunk() {
    const std::scoped_lock lock(mutex_);
    if (spare_chunks_.empty()) return std::make_unique<Keys>();
    std::unique_ptr<Keys> keys = std::move(spare_chunks_.back());
    spare_chunks_.pop_back();
    return keys;
  }

 private:
  std::mutex mutex_;
  std::vector<std::unique_ptr<Keys>> spare_chunks_;
  std::map<size_t, std::vector<std::weak_ptr<const Keys>>> chunks_by_index_;
};

ChunkPool& get_chunk_pool() {
  static ChunkPool pool;
  return pool;
}

}  // namespace

void KeyTable::reserve_chunks(uint32_t key_count) {
  get_chunk_pool().reserve_chunks(key_count / chunk_key_count);
}

void KeyTable::append_key(const PublicKey& key) {
  const AccountId account_id = key_count_++;
  const size_t chunk_index = account_id / chunk_key_count;
  if (chunk_index == chunks_.size()) {
    chunks_.emplace_back();
    if (!open_keys_) open_keys_ = get_chunk_pool().create_chunk();
    // Only the first chunk grows in steps, which keeps small ledgers small.
    if (chunk_index != 0) open_keys_->resize(chunk_key_count);
  }
  Chunk& chunk = chunks_[chunk_index];
  if (!chunk.shared_keys) {
    open_keys_->resize((account_id % chunk_key_count) + 1);
    chunk.data = open_keys_->data();
  }
  set_key(account_id, key);
  if (!chunk.shared_keys && open_keys_->size() == chunk_key_count) share_chunk(chunk_index, open_keys_);
}

void KeyTable::set_key(AccountId account_id, const PublicKey& key) {
  const size_t offset = account_id % chunk_key_count;
  Chunk& chunk = chunks_[account_id / chunk_key_count];
  if (!chunk.shared_keys) {
    (*open_keys_)[offset] = key;
    return;
  }
  // The count then depends only on the state, so tables that see the same blocks replace a chunk with equal ones.
  if (key == chunk.data[offset]) {
    chunk.changed_keys.erase(account_id);
    return;
  }
  chunk.changed_keys[account_id] = key;
  if (chunk.changed_keys.size() < changed_key_count_max) return;
  auto keys = std::make_unique<Keys>();
  keys->resize(chunk_key_count);
  std::ranges::copy(chunk.shared_keys->get_span(), keys->data());
  for (const auto& [changed_id, changed_key] : chunk.changed_keys) (*keys)[changed_id % chunk_key_count] = changed_key;
  share_chunk(account_id / chunk_key_count, keys);
}

void KeyTable::share_chunk(size_t chunk_index, std::unique_ptr<Keys>& keys) {
  const std::shared_ptr<const Keys> shared_keys = get_chunk_pool().intern_chunk(chunk_index, keys);
  chunks_[chunk_index] = {.data = shared_keys->data(), .shared_keys = shared_keys};
}

void KeyTable::rotate_key(AccountId account_id, const PublicKey& key, Height height) {
  const Rotation& rotation =
      unfinalized_rotations_.emplace_back(Rotation{height, account_id, get_key(account_id), key});
  ++finalized_keys_.try_emplace(account_id, FinalizedKey{rotation.old_key}).first->second.unfinalized_rotation_count;
  set_key(account_id, rotation.new_key);
}

void KeyTable::revert_rotation() {
  const Rotation& rotation = unfinalized_rotations_.back();
  set_key(rotation.account_id, rotation.old_key);
  release_finalized_key(rotation.account_id);
  unfinalized_rotations_.pop_back();
}

void KeyTable::finalize(Height height) {
  for (; !unfinalized_rotations_.empty() && unfinalized_rotations_.front().height <= height;
       unfinalized_rotations_.pop_front()) {
    const Rotation& rotation = unfinalized_rotations_.front();
    finalized_keys_.at(rotation.account_id).key = rotation.new_key;
    release_finalized_key(rotation.account_id);
  }
}

void KeyTable::release_finalized_key(AccountId account_id) {
  if (--finalized_keys_.at(account_id).unfinalized_rotation_count == 0) finalized_keys_.erase(account_id);
}

}  // namespace proofledger
