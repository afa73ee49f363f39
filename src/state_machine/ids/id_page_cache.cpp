#include "ids/id_page_cache.hpp"

namespace proofledger {
namespace {

/// The list node, the map entry and the shared vector.
constexpr uint64_t page_overhead_size = 192;

uint64_t estimate_memory_size(const IdEntries& entries) {
  return page_overhead_size + (entries.size() * sizeof(IdEntry));
}

}  // namespace

IdEntriesPtr IdPageCache::find_page(const Key& key) {
  const std::lock_guard lock(mutex_);
  const auto found = pages_.find(key);
  if (found == pages_.end()) return nullptr;
  CachedPage& page = found->second;
  // Several stages read a page for one key. A move misses the processor's cache, so the newest quarter stays in order.
  if (move_count_ - page.move_number > pages_.size() / 4) {
    keys_.splice(keys_.begin(), keys_, page.position);
    page.move_number = ++move_count_;
  }
  return page.entries;
}

void IdPageCache::insert_page(const Key& key, IdEntriesPtr entries) {
  const std::lock_guard lock(mutex_);
  const auto [page, is_new] = pages_.try_emplace(key);
  if (!is_new) return;
  size_ += estimate_memory_size(*entries);
  page->second = {std::move(entries), keys_.insert(keys_.begin(), key), ++move_count_};
  for (; size_ > size_max_; keys_.pop_back()) {
    const auto oldest = pages_.find(keys_.back());
    size_ -= estimate_memory_size(*oldest->second.entries);
    pages_.erase(oldest);
  }
}

}  // namespace proofledger
