#pragma once

// The tables of the keys with the most signatures, which all threads share.

#include <list>
#include <memory>
#include <mutex>

#include "crypto/simd/multiples.hpp"

namespace proofledger::simd {
namespace {

/// Keeps the most recently used tables. Each takes 516 KiB.
class KeyTableCache {
 public:
  using TablePtr = std::shared_ptr<const PublicTable>;

  /// Returns null if `key` has no table.
  TablePtr find_table(const EncodedPoint& key) {
    const std::lock_guard lock(mutex_);
    const auto entry = std::ranges::find(entries_, key, &Entry::key);
    if (entry == entries_.end()) return nullptr;
    entries_.splice(entries_.begin(), entries_, entry);
    return entry->table;
  }

  void insert_table(const EncodedPoint& key, TablePtr table) {
    const std::lock_guard lock(mutex_);
    std::erase_if(entries_, [&](const Entry& entry) { return entry.key == key; });
    entries_.push_front({key, std::move(table)});
    if (entries_.size() > entry_count_max) entries_.pop_back();
  }

 private:
  static constexpr size_t entry_count_max = 16;

  struct Entry {
    EncodedPoint key;
    TablePtr table;
  };

  std::mutex mutex_;
  /// The most recently used one first.
  std::list<Entry> entries_;
};

}  // namespace
}  // namespace proofledger::simd
