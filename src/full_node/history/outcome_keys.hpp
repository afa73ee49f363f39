#pragma once

// The keys of the outcome database. They are big-endian, so that their byte order is their numeric order.

#include <rocksdb/db.h>

#include <boost/endian/arithmetic.hpp>

#include "history/block_summary.hpp"

namespace proofledger {

inline constexpr const char* metadata_key = "m";
/// Absent unless a block was skipped.
inline constexpr const char* gap_key = "g";
/// Absent until the first pruning.
inline constexpr const char* pruned_height_key = "p";

struct AccountKey {
  char prefix = 'a';
  boost::endian::big_uint32_t account_id{};
  boost::endian::big_uint64_t height{};
  boost::endian::big_uint16_t chunk_index{};
};

/// Its value is SlotRow::entries.
struct SlotKey {
  char prefix = 'i';
  boost::endian::big_uint32_t account_id{};
  boost::endian::big_uint32_t time{};
  boost::endian::big_uint64_t fingerprint{};
  boost::endian::big_uint64_t last_height{};
};

struct RunKey {
  char prefix = 'n';
  boost::endian::big_uint32_t sender{};
  boost::endian::big_uint64_t last_nonce{};
};

struct RunValue {
  /// last_nonce - first_nonce, which is mostly 0 and compresses well.
  uint64_t nonce_distance = 0;
  uint16_t chunk_index = 0;
  Height height = 0;
};

/// Its value is PageRow::entries.
struct PageKey {
  char prefix = 'o';
  boost::endian::big_uint32_t sender{};
  boost::endian::big_uint64_t page_index{};
  boost::endian::big_uint64_t last_height{};
};

struct OutlineKey {
  char prefix = 'r';
  boost::endian::big_uint64_t height{};
};

inline AccountKey make_account_key(AccountId account_id, const ChunkLocation& location) {
  return {.account_id = account_id,
          .height = location.height,
          .chunk_index = static_cast<uint16_t>(std::min<uint32_t>(location.chunk_index, UINT16_MAX))};
}

inline SlotKey make_slot_key(const SlotPrefix& slot, Height last_height) {
  return {
      .account_id = slot.account_id, .time = slot.time, .fingerprint = slot.fingerprint, .last_height = last_height};
}

template <typename Key>
rocksdb::Slice as_slice(const Key& key) {
  static_assert(std::has_unique_object_representations_v<Key>);
  return {reinterpret_cast<const char*>(&key), sizeof(key)};
}

/// Returns nothing if `bytes` is a key of another type.
template <typename Key>
std::optional<Key> parse_key(const rocksdb::Slice& bytes) {
  Key key;
  if (bytes.size() != sizeof(key) || bytes[0] != key.prefix) return std::nullopt;
  std::memcpy(&key, bytes.data(), sizeof(key));
  return key;
}

/// Creates every iterator of the index.
inline std::unique_ptr<rocksdb::Iterator> create_iterator(rocksdb::DB& database, rocksdb::ReadOptions options = {}) {
  // The index has none, and the code of RocksDB 7.8 that handles them drops an error at a boundary between tables.
  options.ignore_range_deletions = true;
  return std::unique_ptr<rocksdb::Iterator>(database.NewIterator(options));
}

}  // namespace proofledger
