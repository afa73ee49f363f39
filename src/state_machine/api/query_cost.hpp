#pragma once

// What a query counts against a token's queries_per_second. Producers charge it, and clients wait for the debt.

#include <algorithm>

#include "api/history_messages.hpp"

namespace proofledger {

/// For a query that reads up to a whole block, or a thousand headers.
inline constexpr size_t bulk_read_cost = 100;

inline size_t get_page_cost(uint32_t entry_count_max, bool includes_receipts = false) {
  constexpr size_t receipt_cost_factor = 10;
  const size_t cost = 1 + (std::min(entry_count_max, page_entry_count_max) * bulk_read_cost / page_entry_count_max);
  return includes_receipts ? cost * receipt_cost_factor : cost;
}

}  // namespace proofledger
