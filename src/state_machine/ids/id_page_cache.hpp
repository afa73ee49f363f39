#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <mutex>

#include "ids/id_entry.hpp"

namespace proofledger {

using IdEntriesPtr = std::shared_ptr<const IdEntries>;

/// The most recently used pages, by file number and offset. Thread-safe.
class IdPageCache {
 public:
  using Key = std::pair<uint64_t, uint64_t>;

  explicit IdPageCache(uint64_t size_max) : size_max_(size_max) {}

  /// Returns null if the page is not cached.
  IdEntriesPtr find_page(const Key& key);
  void insert_page(const Key& key, IdEntriesPtr entries);

 private:
  struct CachedPage {
    IdEntriesPtr entries;
    std::list<Key>::iterator position;
    /// The value of `move_count_` when its key last became the first of `keys_`.
    uint64_t move_number = 0;
  };

  /// File numbers are random.
  struct KeyHash {
    size_t operator()(const Key& key) const { return key.first + key.second; }
  };

  uint64_t size_max_;
  std::mutex mutex_;
  uint64_t size_ = 0;
  /// The most recently used first.
  std::list<Key> keys_;
  uint64_t move_count_ = 0;
  boost::unordered_flat_map<Key, CachedPage, KeyHash> pages_;
};

}  // namespace proofledger
