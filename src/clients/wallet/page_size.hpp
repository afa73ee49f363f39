#pragma once

// A query quota charges the requested size of a page, even if it is empty, so a scan begins with small pages.

#include <algorithm>

#include "api/history_messages.hpp"

namespace proofledger {

/// The largest page that costs one unit of a query quota.
inline constexpr uint32_t initial_page_size = 99;

/// `entry_count` is the number of entries that a query for `page_size` has returned.
constexpr uint32_t choose_next_page_size(uint32_t page_size, size_t entry_count) {
  constexpr size_t growth_factor = 10;
  return static_cast<uint32_t>(std::clamp<size_t>(growth_factor * entry_count, page_size, page_entry_count_max));
}

}  // namespace proofledger
