#include "http_api/subscription_hub.hpp"

#include "sessions/responses.hpp"

namespace proofledger {
namespace {

/// Below the default limit of authenticated connections. A token holds at most four times what remains free.
constexpr size_t subscription_count_max = 65'536;
/// For one token. It bounds how often that token has each outcome formatted.
constexpr size_t equal_subscription_count_max = 64;
/// For one token. Its other subscriptions wait, so that reconnecting together does not overflow the query queue.
constexpr size_t running_query_count_max = 64;
/// Below the idle timeout of common proxies.
constexpr Duration heartbeat_interval = 45s;
constexpr Duration check_interval = 250ms;
/// A shorter loss of readiness only delays the events.
constexpr Duration unready_duration_max = 2s;

QueryError make_unready_error() {
  return make_retryable_error("not_ready", "the node is catching up, or cannot confirm that its state is current");
}

}  // namespace

Status SubscriptionHub::start_subscription(const HttpExchangePtr& exchange, HttpParameters& parameters) {
  const SubscriptionOptions options{take_stream_start(parameters, service_.get_heights().finalized_height + 1),
                                    parameters.take_account_id("account"), parameters.take_boolean("receipts")};
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  const std::optional<TokenId> token_id = exchange->get_grant().token_id;
  const auto known_owner = owners_.find(token_id);
  const auto owner = known_owner != owners_.end() ? known_owner->second : std::make_shared<Owner>();
  if (const auto refusal = find_refusal(*owner, options.account_id)) {
    exchange->finish_with_error(*refusal);
    return {};
  }
  owners_[token_id] = owner;
  ++owner->subscription_count;
  ++owner->counts_by_account[options.account_id];
  const auto subscription =
      std::make_shared<OutcomeSubscription>(exchange, options, [owner](std::function<void(Callback)> start_query) {
        owner->waiting_queries.push_back(std::move(start_query));
        start_queries(owner);
      });
  last_ready_time_ = scheduler_.get_time();
  const auto entry = entries_.insert(entries_.end(), {subscription, last_ready_time_ + heartbeat_interval});
  subscription->start([this, entry, owner, token_id, account_id = options.account_id] {
    entries_.erase(entry);
    if (--owner->counts_by_account[account_id] == 0) owner->counts_by_account.erase(account_id);
    if (--owner->subscription_count == 0) owners_.erase(token_id);
  });
  schedule_check();
  return {};
}

std::optional<QueryError> SubscriptionHub::find_refusal(const Owner& owner, std::optional<AccountId> account_id) const {
  if (!service_.get_heights().is_ready) return make_unready_error();
  // A subscription that ends while it waits leaves its query in the queue.
  const size_t held_count = std::max(owner.subscription_count, owner.waiting_queries.size());
  if (entries_.size() + held_count / 4 >= subscription_count_max) {
    return make_retryable_error("overloaded", "the node has {} subscriptions, and the token {} of them",
                                entries_.size(), owner.subscription_count);
  }
  const auto equal = owner.counts_by_account.find(account_id);
  if (equal == owner.counts_by_account.end() || equal->second < equal_subscription_count_max) return std::nullopt;
  return make_retryable_error("overloaded", "the token has {} subscriptions to the same accounts, the most allowed",
                              equal->second);
}

void SubscriptionHub::start_queries(const std::shared_ptr<Owner>& owner) {
  // The turn of an ended subscription ends at once, which must not recurse.
  if (std::exchange(owner->is_starting_queries, true)) return;
  while (owner->running_query_count < running_query_count_max && !owner->waiting_queries.empty()) {
    const auto start_query = std::move(owner->waiting_queries.front());
    owner->waiting_queries.pop_front();
    ++owner->running_query_count;
    start_query([owner] {
      --owner->running_query_count;
      start_queries(owner);
    });
  }
  owner->is_starting_queries = false;
}

void SubscriptionHub::schedule_check() {
  if (entries_.empty() || std::exchange(is_check_scheduled_, true)) return;
  scheduler_.schedule(check_interval, [this] {
    is_check_scheduled_ = false;
    check_subscriptions();
    schedule_check();
  });
}

void SubscriptionHub::check_subscriptions() {
  const TimePoint now = scheduler_.get_time();
  if (service_.get_heights().is_ready) last_ready_time_ = now;
  while (!entries_.empty() && now - last_ready_time_ >= unready_duration_max) {
    entries_.front().subscription->end_subscription(make_unready_error());
  }
  while (!entries_.empty() && entries_.front().heartbeat_time <= now) {
    entries_.splice(entries_.end(), entries_, entries_.begin());
    entries_.back().heartbeat_time = now + heartbeat_interval;
    entries_.back().subscription->send_heartbeat();
  }
}

}  // namespace proofledger
