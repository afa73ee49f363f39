#include "ids/id_page_cache.hpp"

#include "base/prefetch.hpp"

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
  return found == pages_.end() ? nullptr : use_page(found->second);
}

void IdPageCache::find_pages(std::span<const Lookup> lookups) {
  // A lock waits for all earlier loads, so none may be taken between the lookups. Ascending addresses avoid a deadlock.
  std::vector<IdPageCache*> caches;
  for (const Lookup& lookup : lookups) {
    if (std::ranges::find(caches, lookup.cache) == caches.end()) caches.push_back(lookup.cache);
  }
  std::ranges::sort(caches);
  std::vector<CachedPage*> pages(lookups.size());
  std::vector<std::unique_lock<std::mutex>> locks;
  locks.reserve(caches.size());
  for (IdPageCache* cache : caches) locks.emplace_back(cache->mutex_);

  for (size_t index = 0; index < lookups.size(); ++index) {
    auto& cached_pages = lookups[index].cache->pages_;
    if (const auto found = cached_pages.find(lookups[index].key); found != cached_pages.end())
      pages[index] = &found->second;
  }
  for (size_t index = 0; index < lookups.size(); ++index) {
    if (pages[index] == nullptr) continue;
    prefetch_address(pages[index]->entries.get());
    if (lookups[index].cache->needs_move(*pages[index])) prefetch_address(&*pages[index]->position);
  }
  for (size_t index = 0; index < lookups.size(); ++index) {
    if (pages[index] == nullptr || !lookups[index].cache->needs_move(*pages[index])) continue;
    const std::list<Key>& keys = lookups[index].cache->keys_;
    const auto position = pages[index]->position;
    if (position != keys.begin()) prefetch_address(&*std::prev(position));
    if (std::next(position) != keys.end()) prefetch_address(&*std::next(position));
  }
  for (size_t index = 0; index < lookups.size(); ++index) {
    if (pages[index] != nullptr) *lookups[index].result = lookups[index].cache->use_page(*pages[index]);
  }
}

const IdEntriesPtr& IdPageCache::use_page(CachedPage& page) {
  if (needs_move(page)) {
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
