#include "queries/posting_currencies.hpp"

#include "ledger/effects.hpp"

namespace proofledger {
namespace {

// A failed transaction may name any account, whose currency it must not reveal.
void add_entry_currencies(const Executor& executor, OutcomeEntry& entry) {
  if (entry.record.outcome != Outcome::applied) return;
  visit_postings(entry.record.sender, entry.operation, [&](const Posting& posting) {
    const AccountId account_id = posting.debited_account.value_or(posting.credited_account.value_or(0));
    entry.currencies.push_back(executor.find_currency(account_id).value());
  });
}

}  // namespace

void add_currencies(const Executor& executor, OutcomesAnswer& page) {
  const auto pause = executor.pause_execution();
  for (OutcomeEntry& entry : page.entries) add_entry_currencies(executor, entry);
}

void add_currencies(const Executor& executor, StatementAnswer& page) {
  const auto pause = executor.pause_execution();
  for (StatementEntry& entry : page.entries) add_entry_currencies(executor, entry.entry);
}

}  // namespace proofledger
