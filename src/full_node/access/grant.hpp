#pragma once

#include <algorithm>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "ledger/account.hpp"

namespace proofledger {

using TokenId = FixedBytes<8, struct TokenIdTag>;

/// Both bounds are inclusive.
struct AccountRange {
  AccountId first = 0;
  AccountId last = std::numeric_limits<AccountId>::max();

  auto operator<=>(const AccountRange&) const = default;
};

/// The accounts that a registrar opens from a block on.
struct RegistrarScope {
  AccountId account_id = 0;
  /// At least 1.
  uint64_t first_height = 1;

  auto operator<=>(const RegistrarScope&) const = default;
};

class OpenedAccounts;

/// `ranges` are ascending.
inline bool contains_account(std::span<const AccountRange> ranges, AccountId account_id) {
  const auto range = std::ranges::lower_bound(ranges, account_id, {}, &AccountRange::last);
  return range != ranges.end() && range->first <= account_id;
}

/// What an authenticated client may do; see docs/operate/access-control.md.
struct AccessGrant {
  /// Empty for an anonymous client of a development cluster.
  std::optional<TokenId> token_id;
  /// Ascending, and neither overlapping nor adjacent.
  std::vector<AccountRange> accounts;
  bool is_read_only = false;
  /// At each producer. Empty for no limit other than the fair share.
  std::optional<uint32_t> submissions_per_second;
  std::optional<uint32_t> queries_per_second;
  /// Milliseconds since the Unix epoch.
  std::optional<uint64_t> expiry_time_ms;
  std::optional<RegistrarScope> registrar;
  /// Those of `registrar`. The node that authenticates the token sets it.
  std::shared_ptr<const OpenedAccounts> opened_accounts;

  bool operator==(const AccessGrant&) const = default;

  bool can_read_account(AccountId account_id) const;
  /// Returns the accounts in ranges that may overlap, or nothing if there are more than `count_max`.
  std::optional<std::vector<AccountRange>> list_accounts(size_t count_max) const;
  bool can_read_all() const { return accounts.size() == 1 && accounts.front() == AccountRange(); }
  /// Implies can_read_account(), because a submission is answered with the receipt of its nonce.
  bool can_submit_for(AccountId sender) const { return !is_read_only && can_read_account(sender); }
};

using GrantPtr = std::shared_ptr<const AccessGrant>;

inline GrantPtr make_account_grant(AccountId account_id) {
  return std::make_shared<const AccessGrant>(AccessGrant{.accounts = {{account_id, account_id}}});
}

/// Returns the grant for all accounts that an anonymous client of a development cluster has.
inline GrantPtr get_anonymous_grant() {
  static const auto grant = std::make_shared<const AccessGrant>(AccessGrant{.accounts = {AccountRange()}});
  return grant;
}

}  // namespace proofledger
