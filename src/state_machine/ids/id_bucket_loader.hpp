#pragma once

// Loads the entries that many slots need, in steps over all of them, so that their cache misses overlap.

#include "ids/id_page_cache.hpp"
#include "ids/id_trie.hpp"

namespace proofledger {

/// A bucket's storage and page, which are looked up once for all uses. It is valid while the bucket exists.
struct LoadedIdBucket {
  /// Null for an empty subtree.
  const IdBucket* bucket = nullptr;
  IdBucket::StorageView storage;
  /// Null if there is no page, or if it was not cached and has not been read.
  IdEntriesPtr page_entries;
  /// The consecutive cursors that have ended at the bucket.
  std::span<const IdPathCursor> cursors;

  /// Looks up no page.
  static LoadedIdBucket create(const IdBucket* bucket);
  /// Returns no entries if there is no page. Blocking. Throws IdPageError.
  IdEntrySpan read_page_entries();
};

/// Returns the buckets of `cursors` after descend_id_paths(), in their order. Reads no page.
std::vector<LoadedIdBucket> load_id_buckets(std::span<const IdPathCursor> cursors);

/// Reads the missing pages of `buckets` into the cache, with all reads in flight. Blocking. Throws IdPageError.
void read_missing_id_pages(std::span<LoadedIdBucket> buckets);

/// Sets `states[i]` for each `cursors[i]` that has a bucket. `buckets` are those of `cursors`. It lacks the states of a
/// page that has not been loaded.
void find_id_states(std::span<const LoadedIdBucket> buckets, std::span<const IdPathCursor> cursors,
                    std::span<AttemptStates> states);

/// Starts to load the entries of the segments that the cursors of `buckets` change.
void prefetch_id_segments(std::span<const LoadedIdBucket> buckets);

}  // namespace proofledger
