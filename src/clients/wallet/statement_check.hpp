#pragma once

#include "api/history_messages.hpp"

namespace proofledger {

/// Checks that the pages of a statement, which are claims of producers, add up.
class StatementCheck {
 public:
  explicit StatementCheck(AccountId account_id) : account_id_(account_id) {}

  /// Fails with "statement_inconsistent" unless the page has the range and balances of the first, its entries continue
  /// in ledger order, each changes the balance as its operation says, and the last page ends at the closing balance.
  Status add_page(const StatementAnswer& page);

  uint64_t get_entry_count() const { return entry_count_; }

 private:
  Status add_entry(const StatementEntry& entry);

  AccountId account_id_;
  /// Without its entries.
  std::optional<StatementAnswer> first_page_;
  std::optional<OutcomePosition> last_position_;
  Amount balance_ = 0;
  uint64_t entry_count_ = 0;
};

}  // namespace proofledger
