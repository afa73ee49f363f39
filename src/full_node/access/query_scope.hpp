#pragma once

#include "access/grant.hpp"
#include "api/messages.hpp"

namespace proofledger {

/// What the answer to a query reveals, and what the query costs.
struct QueryScope {
  /// The accounts whose payment data the answer can contain.
  std::vector<AccountId> account_ids;
  /// True if it can contain that of any account.
  bool covers_all_accounts = false;
  /// Charged against queries_per_second.
  size_t cost = 1;
};

QueryScope get_query_scope(const Query& query);
/// Fails with "forbidden" if `scope` exceeds `grant`.
Status check_query_scope(const AccessGrant& grant, const QueryScope& scope);

}  // namespace proofledger
