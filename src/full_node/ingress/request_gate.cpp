#include "ingress/request_gate.hpp"

#include "access/http_authentication.hpp"
#include "access/query_scope.hpp"

namespace proofledger {
namespace {

/// An open session outlives the revocation or the expiry of its token by at most this time.
constexpr Duration session_check_interval = 250ms;

const AccessPolicy& get_in_process_policy() {
  static const AccessPolicy policy({}, /*allows_anonymous_clients=*/true);
  return policy;
}

}  // namespace

RequestGate::RequestGate(Scheduler& scheduler, ClientSessions& sessions, RegistrarIndex& registrars)
    : scheduler_(scheduler), sessions_(sessions), registrars_(registrars), get_policy_(get_in_process_policy) {}

void RequestGate::set_policy_source(AccessPolicySource get_policy) {
  get_policy_ = std::move(get_policy);
  scheduler_.schedule_periodic(session_check_interval, [this] { end_invalid_sessions(); });
}

Result<GrantPtr> RequestGate::authenticate_http(const HttpRequest& request) {
  return authenticate_http_request(get_policy_(), request, scheduler_.get_wall_time_ms())
      .map(std::bind_front(&RequestGate::complete_grant, this));
}

void RequestGate::open_remote_session(NodeId client) {
  sessions_.open_remote_session(client, {.grant = get_policy_().authenticate_anonymous_client()});
}

NodeId RequestGate::open_local_session(GrantPtr grant, LocalSessionEvents events) {
  const bool is_current = get_policy_().is_current(*grant, scheduler_.get_wall_time_ms());
  const NodeId client = sessions_.open_local_session(std::move(grant), std::move(events));
  if (!is_current) sessions_.end_local_session(client);
  return client;
}

void RequestGate::authenticate_session(NodeId client, std::string_view token) {
  checked_revision_.reset();
  SessionIdentity& identity = sessions_.get_identity(client);
  if (std::exchange(identity.has_token, true)) {
    identity.grant = make_error("unauthenticated", "the client sent a second token, expected one for each link");
  } else {
    identity.grant = get_policy_()
                         .authenticate_token(token, scheduler_.get_wall_time_ms())
                         .map(std::bind_front(&RequestGate::complete_grant, this));
  }
}

void RequestGate::filter_transactions(NodeId client, std::vector<Transaction>& transactions) {
  const Result<GrantPtr> identity = sessions_.get_identity(client).grant;
  if (!identity) {
    return sessions_.send_refusals(client, std::exchange(transactions, {}), RefusalReason::unauthenticated);
  }
  const AccessGrant& grant = **identity;
  std::erase_if(transactions, [&](const Transaction& transaction) {
    if (!grant.registrar || grant.is_read_only || !find_uncertainty(grant, transaction.sender)) return false;
    sessions_.send_refusals(client, {&transaction, 1}, RefusalReason::not_ready);
    return true;
  });
  const auto is_forbidden = [&](const Transaction& transaction) {
    // Whoever salts an account may be able to compute its salt.
    return !grant.can_submit_for(transaction.sender) ||
           (std::holds_alternative<SaltAccounts>(transaction.operation) && !grant.can_read_all());
  };
  std::vector<Transaction> forbidden;
  std::ranges::copy_if(transactions, std::back_inserter(forbidden), is_forbidden);
  sessions_.send_refusals(client, forbidden, RefusalReason::forbidden);
  std::erase_if(transactions, is_forbidden);

  if (!grant.submissions_per_second) return;
  TokenBucket& bucket = usage_by_token_[grant.token_id.value()].submissions;
  const TimePoint now = scheduler_.get_time();
  size_t count = 0;
  while (count < transactions.size() && bucket.take_up_to(1, *grant.submissions_per_second, now) == 1) {
    bucket.charge_units(get_weight(transactions[count++]) - 1);
  }
  sessions_.send_refusals(client, std::span(transactions).subspan(count), RefusalReason::quota_exceeded);
  transactions.resize(count);
}

std::optional<QueryError> RequestGate::check_query(NodeId client, const Query& query) {
  // It holds no payment data, and clients judge a producer's health by it.
  if (std::holds_alternative<StatusQuery>(query)) return {};
  const Result<GrantPtr>& identity = sessions_.get_identity(client).grant;
  if (!identity) {
    return QueryError{identity.error().code, identity.error().message, identity.error().code == "token_not_received"};
  }
  return check_query(**identity, query);
}

std::optional<QueryError> RequestGate::check_query(const AccessGrant& grant, const Query& query) {
  const QueryScope scope = get_query_scope(query);
  for (const AccountId account_id : scope.account_ids) {
    if (auto error = find_uncertainty(grant, account_id)) return error;
  }
  if (const auto* outcomes = std::get_if<OutcomesQuery>(&query); outcomes != nullptr && !outcomes->account_id) {
    if (auto error = find_uncertainty(grant, std::nullopt)) return error;
  }
  if (const Status status = check_query_scope(grant, scope); !status) {
    return QueryError{status.error().code, status.error().message};
  }
  if (!grant.queries_per_second) return {};
  TokenBucket& bucket = usage_by_token_[grant.token_id.value()].queries;
  if (bucket.take_all(scope.cost, *grant.queries_per_second, scheduler_.get_time())) return {};
  return make_retryable_error("quota_exceeded", "the token exceeds its quota of {} queries a second",
                              *grant.queries_per_second);
}

void RequestGate::charge_transactions(NodeId client, const PaymentsQuery& query, size_t transaction_count) {
  if (!sessions_.is_open(client)) return;
  const Result<GrantPtr>& identity = sessions_.get_identity(client).grant;
  if (!identity || !(*identity)->queries_per_second) return;
  const size_t charged_count = std::min(get_query_scope(query).cost, transaction_count);
  usage_by_token_[(*identity)->token_id.value()].queries.charge_units(transaction_count - charged_count);
}

void RequestGate::add_status(NodeStatus& status) const {
  status.numbers["token_registry_outdated"] = get_policy_().is_outdated() ? 1 : 0;
}

GrantPtr RequestGate::complete_grant(GrantPtr grant) {
  if (!grant->registrar) return grant;
  GrantPtr& completed = completed_grants_[grant];
  if (completed) return completed;
  AccessGrant copy = *grant;
  copy.opened_accounts = registrars_.track_scope(*grant->registrar);
  return completed = std::make_shared<const AccessGrant>(std::move(copy));
}

std::optional<QueryError> RequestGate::find_uncertainty(const AccessGrant& grant,
                                                        std::optional<AccountId> account_id) const {
  if (!grant.registrar || grant.can_read_all() || (account_id && grant.can_read_account(*account_id)))
    return std::nullopt;
  return registrars_.find_uncertainty(*grant.registrar, account_id);
}

void RequestGate::end_invalid_sessions() {
  const AccessPolicy& policy = get_policy_();
  const uint64_t wall_time_ms = scheduler_.get_wall_time_ms();
  const AccessPolicy::Revision revision = policy.get_revision(wall_time_ms);
  if (std::exchange(checked_revision_, revision) == revision) return;
  completed_grants_.clear();
  // The history that an unused token needs may be pruned by the time of its first request.
  for (const RegistrarScope& scope : policy.list_registrar_scopes()) registrars_.track_scope(scope);
  // A link whose token was refused ends too: the client presents it again, and the registry may have it by then.
  sessions_.end_sessions_if([&](const SessionIdentity& identity) {
    return identity.has_token && (!identity.grant || !policy.is_current(**identity.grant, wall_time_ms));
  });
}

}  // namespace proofledger
