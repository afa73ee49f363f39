#include "wallet/statement_check.hpp"

#include "ledger/effects.hpp"

namespace proofledger {
namespace {

constexpr ErrorCode error_code = "statement_inconsistent";

/// Returns the change modulo 2^64.
Amount compute_change(const OutcomeEntry& entry, AccountId account_id) {
  if (entry.record.outcome != Outcome::applied) return 0;
  return sum_postings(entry.record.sender, entry.operation, account_id);
}

auto get_range(const StatementAnswer& page) {
  return std::tuple(page.first_height, page.last_height, page.opening_balance, page.closing_balance);
}

}  // namespace

Status StatementCheck::add_page(const StatementAnswer& page) {
  if (!first_page_) {
    first_page_ = page;
    first_page_->entries = {};
    balance_ = page.opening_balance;
  }
  if (get_range(page) != get_range(*first_page_)) {
    return make_error(error_code, "the pages of the statement differ in their heights or balances");
  }
  for (const StatementEntry& entry : page.entries) PROOFLEDGER_RETURN_IF_ERROR(add_entry(entry));
  if (page.next_cursor || balance_ == page.closing_balance) return {};
  return make_error(error_code,
                    "the opening balance and the entries add up to {} minor units, but the closing balance is {}",
                    balance_, page.closing_balance);
}

Status StatementCheck::add_entry(const StatementEntry& entry) {
  const OutcomePosition& position = entry.entry.position;
  if (position <= last_position_ || position.height < first_page_->first_height ||
      position.height > first_page_->last_height) {
    return make_error(error_code, "entry {} of block {} is repeated or out of order", position.index, position.height);
  }
  const Amount change = compute_change(entry.entry, account_id_);
  balance_ += change;
  if (change != static_cast<Amount>(entry.change) || balance_ != entry.balance || balance_ > amount_max) {
    return make_error(error_code, "entry {} of block {} has the change {} and the balance {}, expected {} and {}",
                      position.index, position.height, entry.change, entry.balance, static_cast<int64_t>(change),
                      balance_);
  }
  last_position_ = position;
  ++entry_count_;
  return {};
}

}  // namespace proofledger
