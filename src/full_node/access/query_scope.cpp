#include "access/query_scope.hpp"

#include "api/query_cost.hpp"

namespace proofledger {
namespace {

constexpr Height short_header_range_size = 16;

// There is no overload for an arbitrary type, so a query that is missing here does not compile.

QueryScope get_scope(const StatusQuery&) {
  return {};
}

QueryScope get_scope(const RegistryQuery&) {
  return {};
}

QueryScope get_scope(const HeadQuery&) {
  return {};
}

QueryScope get_scope(const LookupQuery& query) {
  return {.account_ids = {query.key.sender}};
}

QueryScope get_scope(const AccountsQuery& query) {
  return {.account_ids = query.account_ids, .cost = std::max<size_t>(query.account_ids.size(), 1)};
}

QueryScope get_scope(const AccountProofQuery& query) {
  return {.account_ids = {query.account_id}};
}

QueryScope get_scope(const HeadersQuery&) {
  return {.cost = bulk_read_cost};
}

QueryScope get_scope(const HeaderRangeQuery& query) {
  return {.cost = query.last_height - query.first_height < short_header_range_size ? 1 : bulk_read_cost};
}

QueryScope get_scope(const ConflictReport&) {
  return {};
}

QueryScope get_scope(const BlockQuery&) {
  return {.covers_all_accounts = true, .cost = bulk_read_cost};
}

QueryScope get_scope(const BulkLookupQuery& query) {
  QueryScope scope{.cost = std::max<size_t>(query.keys.size(), 1)};
  std::ranges::transform(query.keys, std::back_inserter(scope.account_ids), &TransactionKey::sender);
  return scope;
}

QueryScope get_scope(const PaymentsQuery& query) {
  // The states of consecutive ids are in one entry. The receipts are charged once their number is known.
  const auto get_slot_start = [](const PaymentId& id) {
    return replace_payment_number(id, get_payment_number(id) - get_state_index(id));
  };
  size_t slot_count = 1;
  for (size_t index = 1; index < query.ids.size(); ++index)
    slot_count += get_slot_start(query.ids[index - 1]) == get_slot_start(query.ids[index]) ? 0 : 1;
  return {.account_ids = {query.account_id}, .cost = slot_count};
}

QueryScope get_scope(const StatementQuery& query) {
  return {.account_ids = {query.account_id}, .cost = get_page_cost(query.entry_count_max)};
}

QueryScope get_scope(const OutcomesQuery& query) {
  QueryScope scope{.covers_all_accounts = !query.account_id && !query.selects_granted_accounts,
                   .cost = get_page_cost(query.entry_count_max, query.includes_receipts)};
  if (query.account_id) scope.account_ids = {*query.account_id};
  return scope;
}

}  // namespace

QueryScope get_query_scope(const Query& query) {
  return std::visit([](const auto& alternative) { return get_scope(alternative); }, query);
}

Status check_query_scope(const AccessGrant& grant, const QueryScope& scope) {
  if (grant.can_read_all()) return {};
  if (scope.covers_all_accounts) return make_error("forbidden", "the query requires a token for all accounts");
  for (const AccountId account_id : scope.account_ids) {
    if (!grant.can_read_account(account_id)) {
      return make_error("forbidden", "account {} is outside the scope of the token", account_id);
    }
  }
  return {};
}

}  // namespace proofledger
