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

  struct Lookup {
    IdPageCache* cache = nullptr;
    Key key;
    IdEntriesPtr* result = nullptr;
  };

  explicit IdPageCache(uint64_t size_max) : size_max_(size_max) {}

  /// Returns null if the page is not cached.
  IdEntriesPtr find_page(const Key& key);
  /// Sets the result of each lookup whose page is cached. The processor's cache misses of all lookups overlap.
  static void find_pages(std::span<const Lookup> lookups);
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

  /// Several stages read a page for one key. A move misses the processor's cache, so the newest quarter stays in order.
  bool needs_move(const CachedPage& page) const { return move_count_ - page.move_number > pages_.size() / 4; }
  /// Records a use of `page`, and returns its entries.
  const IdEntriesPtr& use_page(CachedPage& page);

  uint64_t size_max_;
  std::mutex mutex_;
  uint64_t size_ = 0;
  /// The most recently used first.
  std::list<Key> keys_;
  uint64_t move_count_ = 0;
  boost::unordered_flat_map<Key, CachedPage, KeyHash> pages_;
};

}  // namespace proofledger
