#include "ledger/nonce_list.hpp"

#include "base/assert.hpp"

namespace proofledger {
namespace {

/// Returns the index of the first range that ends at or above `nonce`. The search has no data-dependent branch: with a
/// hot sender's unordered nonces, std::lower_bound mispredicts half of its steps.
size_t find_range_index(std::span<const NonceRange> ranges, Nonce nonce) {
  if (ranges.empty()) return 0;
  size_t index = 0;
  for (size_t count = ranges.size(); count > 1; count -= count / 2) {
    index += ranges[index + count / 2 - 1].last < nonce ? count / 2 : 0;
  }
  return index + (ranges[index].last < nonce ? 1 : 0);
}

/// Where an unused range belongs among the used ranges, and which neighbors it is adjacent to.
struct InsertionPoint {
  size_t index = 0;
  bool joins_previous = false;
  bool joins_next = false;
};

InsertionPoint find_insertion_point(std::span<const NonceRange> ranges, NonceRange range) {
  const size_t index = find_range_index(ranges, range.first);
  return {.index = index,
          .joins_previous = index > 0 && ranges[index - 1].last + 1 == range.first,
          .joins_next = index < ranges.size() && range.last + 1 == ranges[index].first};
}

}  // namespace

bool is_any_nonce_used(Nonce next_nonce, std::span<const NonceRange> used_ranges, NonceRange range) {
  if (range.first < next_nonce) return true;
  const size_t index = find_range_index(used_ranges, range.first);
  return index < used_ranges.size() && used_ranges[index].first <= range.last;
}

bool can_insert_nonces(Nonce next_nonce, std::span<const NonceRange> used_ranges, NonceRange range) {
  if (used_ranges.size() < nonce_range_count_max || range.first == next_nonce) return true;
  const InsertionPoint point = find_insertion_point(used_ranges, range);
  return point.joins_previous || point.joins_next;
}

void insert_nonces(Nonce& next_nonce, std::vector<NonceRange>& used_ranges, NonceRange range) {
  const InsertionPoint point = find_insertion_point(used_ranges, range);
  auto next = used_ranges.begin() + static_cast<ptrdiff_t>(point.index);
  const bool joins_prefix = range.first == next_nonce;
  if (!joins_prefix && !point.joins_previous) {
    if (point.joins_next) {
      next->first = range.first;
    } else {
      used_ranges.insert(next, range);
    }
    return;
  }
  const Nonce merged_last = point.joins_next ? next->last : range.last;
  if (joins_prefix) {
    next_nonce = merged_last + 1;
  } else {
    std::prev(next)->last = merged_last;
  }
  if (point.joins_next) used_ranges.erase(next);
}

void erase_nonces(Nonce& next_nonce, std::vector<NonceRange>& used_ranges, NonceRange range) {
  if (range.last < next_nonce) {
    if (range.last + 1 < next_nonce) used_ranges.insert(used_ranges.begin(), {range.last + 1, next_nonce - 1});
    next_nonce = range.first;
    return;
  }
  const auto containing = used_ranges.begin() + static_cast<ptrdiff_t>(find_range_index(used_ranges, range.last));
  PROOFLEDGER_ASSERT(containing != used_ranges.end() && containing->first <= range.first,
                     "nonces {} to {} are not all used", range.first, range.last);
  const NonceRange original = *containing;
  if (original == range) {
    used_ranges.erase(containing);
  } else if (original.last == range.last) {
    containing->last = range.first - 1;
  } else {
    containing->first = range.last + 1;
    if (original.first < range.first) used_ranges.insert(containing, {original.first, range.first - 1});
  }
}

}  // namespace proofledger
