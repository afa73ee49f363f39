#include "ids/id_bucket_loader.hpp"

#include "base/prefetch.hpp"
#include "ids/id_page_file.hpp"

namespace proofledger {
namespace {

/// Binary searches that advance together. One loads about 6 cache lines of a page that has 60.
template <typename Context>
class EntrySearches {
 public:
  explicit EntrySearches(size_t bucket_count) { searches_.reserve(2 * bucket_count); }

  /// Searches the base and, if it is loaded, the page. `slot` must outlive this object.
  void add_searches(const LoadedIdBucket& loaded, const IdSlot& slot, Context context) {
    add_search(loaded.storage.get_base_entries(), slot, context);
    if (loaded.page_entries) add_search(*loaded.page_entries, slot, context);
  }

  /// Calls visit(entries, context) for each search, with the entries from the lower bound of its slot on.
  template <typename Visitor>
  void run_searches(const Visitor& visit) {
    for (bool is_running = true; std::exchange(is_running, false);) {
      for (Search& search : searches_) {
        if (search.count == 0) continue;
        // The probes are those of std::lower_bound(), which therefore finds them cached.
        const size_t half = search.count / 2;
        const size_t is_less = SlotLess()(search.entries[half].slot, *search.slot) ? 1 : 0;
        search.entries = search.entries.subspan(is_less * (half + 1));
        search.count = half - (is_less & ~search.count);
        search.prefetch_probe();
        is_running = true;
      }
    }
    for (const Search& search : searches_) visit(search.entries, search.context);
  }

 private:
  struct Search {
    IdEntrySpan entries;
    /// The lower bound is at most this far from the start of `entries`.
    size_t count;
    const IdSlot* slot;
    Context context;

    void prefetch_probe() const { prefetch_address(entries.data() + (count / 2)); }
  };

  void add_search(IdEntrySpan entries, const IdSlot& slot, Context context) {
    if (!entries.empty()) searches_.emplace_back(entries, entries.size(), &slot, context).prefetch_probe();
  }

  std::vector<Search> searches_;
};

}  // namespace

LoadedIdBucket LoadedIdBucket::create(const IdBucket* bucket) {
  return {.bucket = bucket, .storage = bucket == nullptr ? IdBucket::StorageView() : bucket->get_storage_view()};
}

IdEntrySpan LoadedIdBucket::read_page_entries() {
  if (!page_entries) {
    const IdPage& page = storage.get_page();
    if (!page.file) return {};
    page_entries = page.file->read_cached_page(page.offset, page.entry_count);
  }
  return *page_entries;
}

std::vector<LoadedIdBucket> load_id_buckets(std::span<const IdPathCursor> cursors) {
  std::vector<LoadedIdBucket> buckets;
  buckets.reserve(cursors.size());
  for (size_t begin = 0, end = 0; begin < cursors.size(); begin = end) {
    const SharedIdNode* node = cursors[begin].node;
    while (end < cursors.size() && cursors[end].node == node) ++end;
    if (node == nullptr) continue;
    buckets.push_back(LoadedIdBucket::create(get_bucket(*node)));
    buckets.back().cursors = cursors.subspan(begin, end - begin);
  }
  std::vector<IdPageCache::Lookup> lookups;
  for (LoadedIdBucket& loaded : buckets) {
    prefetch_bytes(loaded.storage.delta.data(), loaded.storage.delta.size_bytes());
    const IdPage& page = loaded.storage.get_page();
    if (!page.file) continue;
    lookups.reserve(buckets.size());
    lookups.push_back(page.file->create_lookup(page.offset, loaded.page_entries));
  }
  IdPageCache::find_pages(lookups);
  return buckets;
}

void read_missing_id_pages(std::span<LoadedIdBucket> buckets) {
  for (const LoadedIdBucket& loaded : buckets) {
    const IdPage& page = loaded.storage.get_page();
    if (page.file && !loaded.page_entries) page.file->start_read(page.offset, page.entry_count);
  }
  for (LoadedIdBucket& loaded : buckets) loaded.read_page_entries();
}

void find_id_states(std::span<const LoadedIdBucket> buckets, std::span<const IdPathCursor> cursors,
                    std::span<AttemptStates> states) {
  EntrySearches<size_t> searches(buckets.size());
  for (const LoadedIdBucket& loaded : buckets) {
    for (const IdPathCursor& cursor : loaded.cursors) {
      // A page that predates a split has old states of other buckets.
      if (!loaded.bucket->prefix.matches(*cursor.slot)) continue;
      const auto index = static_cast<size_t>(&cursor - cursors.data());
      states[index] = find_states(loaded.storage.delta, *cursor.slot);
      searches.add_searches(loaded, *cursor.slot, index);
    }
  }
  searches.run_searches([&](IdEntrySpan entries, size_t index) {
    if (!entries.empty() && entries.front().slot == *cursors[index].slot)
      states[index].add_states(entries.front().states);
  });
}

void prefetch_id_segments(std::span<const LoadedIdBucket> buckets) {
  for (const LoadedIdBucket& loaded : buckets)
    prefetch_bytes(loaded.bucket->get_segments().data(), loaded.bucket->get_segments().size_bytes());
  EntrySearches<size_t> searches(buckets.size());
  for (const LoadedIdBucket& loaded : buckets) {
    if (!loaded.storage.base) continue;
    std::span<const IdNode> segments = loaded.bucket->get_segments();
    for (const IdPathCursor& cursor : loaded.cursors) {
      const auto segment =
          std::ranges::find_if(segments, [&](const IdNode& node) { return node.prefix.matches(*cursor.slot); });
      if (segment == segments.end()) continue;
      searches.add_searches(loaded, segment->prefix.bits, segment->bucket_entry_count);
      segments = {std::next(segment), segments.end()};
    }
  }
  searches.run_searches([](IdEntrySpan entries, size_t entry_count) {
    prefetch_bytes(entries.data(), std::min(entries.size(), entry_count) * sizeof(IdEntry));
  });
}

}  // namespace proofledger
