#pragma once

#include "access/policy.hpp"
#include "access/token_bucket.hpp"
#include "net/http.hpp"
#include "queries/registrar_index.hpp"
#include "sessions/client_sessions.hpp"

namespace proofledger {

/// Authenticates sessions, and refuses the requests that exceed the scope or the quota of their token.
class RequestGate {
 public:
  RequestGate(Scheduler& scheduler, ClientSessions& sessions, RegistrarIndex& registrars);

  void set_policy_source(AccessPolicySource get_policy);

  Result<GrantPtr> authenticate_http(const HttpRequest& request);
  /// Opens the session of a link, with the grant of an anonymous client if there is one.
  void open_remote_session(NodeId client);
  NodeId open_local_session(GrantPtr grant, LocalSessionEvents events);
  /// After an invalid token, or a second one, the session's requests fail as unauthenticated.
  void authenticate_session(NodeId client, std::string_view token);

  /// Refuses the transactions that `client` may not submit now, and removes them from `transactions`.
  void filter_transactions(NodeId client, std::vector<Transaction>& transactions);
  /// Returns the error that answers `query` if `client` may not send it now.
  std::optional<QueryError> check_query(NodeId client, const Query& query);
  std::optional<QueryError> check_query(const AccessGrant& grant, const Query& query);
  /// Raises the charge of an admitted `query` to the number of transactions that it reads.
  void charge_transactions(NodeId client, const PaymentsQuery& query, size_t transaction_count);

  void add_status(NodeStatus& status) const;

 private:
  struct TokenUsage {
    TokenBucket submissions;
    TokenBucket queries;
  };

  /// Returns the grant with the accounts of its registrar.
  GrantPtr complete_grant(GrantPtr grant);
  /// Returns an error if the node cannot tell yet whether the token's registrar has opened `account_id`, or without
  /// one, which accounts it has.
  std::optional<QueryError> find_uncertainty(const AccessGrant& grant, std::optional<AccountId> account_id) const;
  void end_invalid_sessions();

  Scheduler& scheduler_;
  ClientSessions& sessions_;
  RegistrarIndex& registrars_;
  AccessPolicySource get_policy_;
  /// By the issued grant, which has a registrar.
  std::map<GrantPtr, GrantPtr> completed_grants_;
  /// The revision that all sessions were valid under. Empty if one may have become invalid in another way.
  std::optional<AccessPolicy::Revision> checked_revision_;
  /// Has only tokens that were issued with a quota.
  std::map<TokenId, TokenUsage> usage_by_token_;
};

}  // namespace proofledger
