#pragma once

#include "ledger/executor.hpp"

namespace proofledger {

/// Returns true if `transaction`, whose sender exists, is a reserve that the holders' memory has no room for. The
/// counts are those of the executed state, so the lanes' backlog can exceed them once.
inline bool exceeds_reservation_budget(const Executor& executor, const Transaction& transaction, uint64_t budget) {
  constexpr uint32_t count_max_at_budget = 1024;
  constexpr uint32_t count_max_at_double_budget = 4;
  if (find_kind<Reserve>(transaction.operation) == nullptr) return false;
  const uint64_t total_count = executor.get_reservation_total();
  const uint32_t count_max = total_count / 2 >= budget ? count_max_at_double_budget : count_max_at_budget;
  return total_count >= budget && executor.count_reservations(transaction.sender) >= count_max;
}

}  // namespace proofledger
