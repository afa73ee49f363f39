#include "access/grant.hpp"

#include "access/opened_accounts.hpp"

namespace proofledger {

bool AccessGrant::can_read_account(AccountId account_id) const {
  return contains_account(accounts, account_id) || (opened_accounts && opened_accounts->contains(account_id));
}

std::optional<std::vector<AccountRange>> AccessGrant::list_accounts(size_t count_max) const {
  auto ranges = opened_accounts ? opened_accounts->list_ranges(count_max) : std::vector<AccountRange>();
  if (!ranges || accounts.size() > count_max) return std::nullopt;
  ranges->insert(ranges->end(), accounts.begin(), accounts.end());
  uint64_t count = 0;
  for (const AccountRange& range : *ranges) count += uint64_t{range.last} - range.first + 1;
  return count <= count_max ? ranges : std::nullopt;
}

}  // namespace proofledger
