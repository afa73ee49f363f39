#include "ledger/effects.hpp"

#include <algorithm>

namespace proofledger {

std::vector<AccountId> list_cosigners(AccountId sender, const Operation& operation) {
  std::vector<AccountId> account_ids;
  visit_postings(sender, operation, [&](const Posting& posting) {
    if (posting.is_reserved) return;
    if (posting.debited_account && *posting.debited_account != sender) account_ids.push_back(*posting.debited_account);
  });
  std::ranges::sort(account_ids);
  account_ids.erase(std::ranges::unique(account_ids).begin(), account_ids.end());
  return account_ids;
}

BalanceChange sum_postings(AccountId sender, const Operation& operation, AccountId account_id, size_t posting_count) {
  BalanceChange change = 0;
  size_t index = 0;
  visit_postings(sender, operation, [&](const Posting& posting) {
    if (index++ >= posting_count) return;
    if (posting.debited_account == account_id) change -= posting.amount;
    if (posting.credited_account == account_id) change += posting.amount;
  });
  return change;
}

void list_statement_accounts(const OutcomeRecord& record, const Transaction& transaction,
                             std::vector<AccountId>& account_ids) {
  account_ids.clear();
  const auto add_account = [&](AccountId account_id) {
    if (std::ranges::find(account_ids, account_id) == account_ids.end()) account_ids.push_back(account_id);
  };
  visit_modified_accounts(transaction, record.outcome, add_account);
  // The signature of a salting must not reach the salted accounts' owners, who could derive their neighbors' salts.
  visit_attribute_changes(transaction, [&](AccountId account_id, Attribute attribute) {
    if (attribute == Attribute::salt && account_id != record.sender) std::erase(account_ids, account_id);
  });
  if (opens_account(transaction, record.outcome)) add_account(record.opened_account);
  for (const Cosignature& cosignature : get_cosignatures(transaction.operation)) add_account(cosignature.account_id);
}

}  // namespace proofledger
