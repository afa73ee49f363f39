#include "queries/state_checks.hpp"

#include "ledger/executor.hpp"
#include "sessions/responses.hpp"

namespace proofledger {

QueryError make_unknown_account_error(AccountId account_id, Height height) {
  return make_retryable_error("unknown_account", "account {} does not exist at finalized height {}", account_id,
                              height);
}

QueryError make_no_certificate_error() {
  return make_retryable_error("not_ready", "the finalized height is 0, which has no certificate");
}

QueryError make_unconfirmed_error(const Executor& executor) {
  return make_retryable_error("not_ready", "too few holders confirm that finalized height {} is current",
                              executor.get_finalized_height());
}

std::optional<QueryError> check_caught_up(const IngressHost& host, bool allows_stale_state) {
  if (allows_stale_state ? host.has_final_state() : host.has_caught_up()) return {};
  return make_retryable_error("not_ready", "the producer is catching up, at finalized height {}",
                              host.get_executor().get_finalized_height());
}

std::optional<QueryError> check_proof_privacy(const Executor& executor, const AccessGrant& grant,
                                              AccountId account_id) {
  if (grant.can_read_all()) return {};
  const std::optional<AccountId> exposed_id = executor.find_exposed_account(account_id);
  if (!exposed_id) return {};
  return QueryError{"forbidden", fmt::format("the proof of account {} would expose account {}, which has no salt; the "
                                             "operator must run `proofledger salt-accounts` once",
                                             account_id, *exposed_id)};
}

std::optional<QueryError> check_account_proof(const Executor& executor, const AccessGrant& grant,
                                              AccountId account_id) {
  const Height height = executor.get_finalized_height();
  if (!executor.find_finalized_key(account_id)) return make_unknown_account_error(account_id, height);
  if (auto error = check_proof_privacy(executor, grant, account_id)) return error;
  return height == 0 ? std::optional(make_no_certificate_error()) : std::nullopt;
}

}  // namespace proofledger
