#pragma once

#include <algorithm>
#include <list>
#include <memory>
#include <mutex>

namespace proofledger {

/// Keeps the few most recently used values, for any number of threads. A look-up is linear in the capacity.
template <typename Key, typename Value>
class SharedLruCache {
 public:
  using ValuePtr = std::shared_ptr<const Value>;

  explicit SharedLruCache(size_t capacity) : capacity_(capacity) {}

  /// Returns null if `key` has no value.
  ValuePtr find_value(const Key& key) {
    const std::lock_guard lock(mutex_);
    const auto entry = std::ranges::find(entries_, key, &Entry::key);
    if (entry == entries_.end()) return nullptr;
    entries_.splice(entries_.begin(), entries_, entry);
    return entry->value;
  }

  void insert_value(const Key& key, ValuePtr value) {
    const std::lock_guard lock(mutex_);
    std::erase_if(entries_, [&](const Entry& entry) { return entry.key == key; });
    entries_.push_front({key, std::move(value)});
    if (entries_.size() > capacity_) entries_.pop_back();
  }

 private:
  struct Entry {
    Key key;
    ValuePtr value;
  };

  size_t capacity_;
  std::mutex mutex_;
  /// The most recently used one first.
  std::list<Entry> entries_;
};

}  // namespace proofledger
