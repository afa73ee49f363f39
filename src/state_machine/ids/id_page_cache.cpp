#include "ids/id_page_cache.hpp"

namespace proofledger {
namespace {

/// The list node, the map node and the shared vector.
constexpr uint64_t page_overhead_size = 192;

uint64_t estimate_memory_size(const IdEntries& entries) {
  return page_overhead_size + (entries.size() * sizeof(IdEntry));
}

}  // namespace

IdEntriesPtr IdPageCache::find_page(const Key& key) {
  const std::lock_guard lock(mutex_);
  const auto position = positions_.find(key);
  if (position == positions_.end()) return nullptr;
  pages_.splice(pages_.begin(), pages_, position->second);
  return position->second->second;
}

void IdPageCache::insert_page(const Key& key, IdEntriesPtr entries) {
  const std::lock_guard lock(mutex_);
  const auto [position, is_new] = positions_.try_emplace(key);
  if (!is_new) return;
  size_ += estimate_memory_size(*entries);
  position->second = pages_.emplace(pages_.begin(), key, std::move(entries));
  for (; size_ > size_max_; pages_.pop_back()) {
    size_ -= estimate_memory_size(*pages_.back().second);
    positions_.erase(pages_.back().first);
  }
}

}  // namespace proofledger
