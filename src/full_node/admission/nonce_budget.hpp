#pragma once

#include <map>

#include "ledger/executor.hpp"

namespace proofledger {

/// Limits the leaves that admitted transactions add to the nonce trees of all accounts. See
/// journal/decisions/ledger/nonce-tree.md.
class NonceBudget {
 public:
  explicit NonceBudget(uint64_t leaf_budget) : leaf_budget_(leaf_budget) {}

  /// Returns false if the sender may not add the leaves of `transaction`, which must have no skip reason.
  bool try_reserve_leaves(const Executor& executor, const Transaction& transaction);

 private:
  struct PageRange {
    AccountId sender = 0;
    uint64_t first_page = 0;
    uint64_t last_page = 0;

    auto operator<=>(const PageRange&) const = default;
  };
  /// The leaves of a transaction that is admitted but not executed.
  struct Reservation {
    Nonce nonce = 0;
    uint32_t leaf_count = 0;
    Height expiry_height = 0;
  };

  void release_reservations(const Executor& executor);

  uint64_t leaf_budget_;
  std::map<PageRange, Reservation> reservations_;
  std::map<AccountId, uint32_t> reserved_count_by_sender_;
  uint64_t reserved_count_ = 0;
  /// The executed height at the last release_reservations().
  Height release_height_ = 0;
};

}  // namespace proofledger
