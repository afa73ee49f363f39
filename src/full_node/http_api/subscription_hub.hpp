#pragma once

#include <deque>
#include <list>

#include "http_api/outcome_subscription.hpp"

namespace proofledger {

/// Serves GET /v1/outcomes/events. It bounds the subscriptions and their queries, sends their heartbeats, and ends them
/// when the node falls behind. It must outlive the scheduler's callbacks.
class SubscriptionHub {
 public:
  SubscriptionHub(Scheduler& scheduler, ClientService& service) : scheduler_(scheduler), service_(service) {}

  Status start_subscription(const HttpExchangePtr& exchange, HttpParameters& parameters);

 private:
  /// The subscriptions of one token, or of all anonymous clients.
  struct Owner {
    size_t subscription_count = 0;
    std::map<std::optional<AccountId>, size_t> counts_by_account;
    size_t running_query_count = 0;
    std::deque<std::function<void(Callback)>> waiting_queries;
    bool is_starting_queries = false;
  };
  struct Entry {
    std::shared_ptr<OutcomeSubscription> subscription;
    TimePoint heartbeat_time;
  };

  std::optional<QueryError> find_refusal(const Owner& owner, std::optional<AccountId> account_id) const;
  static void start_queries(const std::shared_ptr<Owner>& owner);
  void schedule_check();
  void check_subscriptions();

  Scheduler& scheduler_;
  ClientService& service_;
  std::map<std::optional<TokenId>, std::shared_ptr<Owner>> owners_;
  /// In ascending order of heartbeat_time.
  std::list<Entry> entries_;
  bool is_check_scheduled_ = false;
  TimePoint last_ready_time_;
};

}  // namespace proofledger
