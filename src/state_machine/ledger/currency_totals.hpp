#pragma once

#include <algorithm>
#include <map>

#include "ledger/transaction.hpp"

namespace proofledger {

/// The sum of balances in each currency. The sums cannot overflow.
class CurrencyTotals {
 public:
  void add_balance(const CurrencyCode& currency, Amount balance) {
    if (balance != 0) totals_[currency] += balance;
  }
  /// Adds what was issued, less what was redeemed, between two states.
  void add_supply_changes(const Registry& earlier, const Registry& later) {
    for (const Currency& currency : later.currencies) totals_[currency.code] += currency.supply;
    for (const Currency& currency : earlier.currencies) totals_[currency.code] -= currency.supply;
    std::erase_if(totals_, [](const auto& entry) { return entry.second == 0; });
  }
  bool exceeds_amount_max() const {
    return std::ranges::any_of(totals_, [](const auto& entry) { return entry.second > amount_max; });
  }
  bool exceeds_supply(const Registry& registry) const {
    return std::ranges::any_of(totals_, [&](const auto& entry) {
      const Currency* currency = registry.find_currency(entry.first);
      return currency == nullptr || entry.second > currency->supply;
    });
  }
  bool operator==(const CurrencyTotals&) const = default;

 private:
  std::map<CurrencyCode, unsigned __int128> totals_;
};

}  // namespace proofledger
