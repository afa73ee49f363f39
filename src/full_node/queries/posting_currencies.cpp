#include "queries/posting_currencies.hpp"

#include "ledger/effects.hpp"

namespace proofledger {
namespace {

// A failed transaction may name any account, whose currency it must not reveal.
bool try_add_entry_currencies(const Executor& executor, OutcomeEntry& entry) {
  if (entry.record.outcome != Outcome::applied) return true;
  bool has_accounts = true;
  visit_postings(entry.record.sender, entry.operation, [&](const Posting& posting) {
    const auto currency =
        executor.find_currency(posting.debited_account.value_or(posting.credited_account.value_or(0)));
    has_accounts &= currency.has_value();
    entry.currencies.push_back(currency.value_or(CurrencyCode()));
  });
  return has_accounts;
}

}  // namespace

bool try_add_currencies(const Executor& executor, OutcomesAnswer& page) {
  const auto pause = executor.pause_execution();
  return std::ranges::all_of(page.entries,
                             [&](OutcomeEntry& entry) { return try_add_entry_currencies(executor, entry); });
}

bool try_add_currencies(const Executor& executor, StatementAnswer& page) {
  const auto pause = executor.pause_execution();
  return std::ranges::all_of(page.entries,
                             [&](StatementEntry& entry) { return try_add_entry_currencies(executor, entry.entry); });
}

}  // namespace proofledger
