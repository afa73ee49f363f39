#include "bench/connection_load.hpp"

#include <boost/json/serialize.hpp>

#include "base/parallel.hpp"
#include "bench/connection_worker.hpp"
#include "bench/traffic_generator.hpp"

namespace proofledger {
namespace {

constexpr Duration connect_timeout = 60s;
constexpr size_t connections_per_thread_min = 1000;

/// They follow the traffic's distribution, so the busiest recipients are among them.
std::vector<AccountId> list_first_recipients(uint32_t wallet_count, uint64_t seed, size_t count) {
  TrafficGenerator traffic(wallet_count, 1, seed);
  std::set<AccountId> recipients;
  while (recipients.size() < count) recipients.insert(traffic.draw_transfer().recipient);
  return {recipients.begin(), recipients.end()};
}

class ThreadedConnectionLoad final : public ConnectionLoad {
 public:
  ThreadedConnectionLoad(const ChainContext& chain, std::vector<HttpEndpoint> endpoints, HttpCredentials credentials,
                         const ConnectionLoadOptions& options, const std::vector<AccountId>& subscribed_accounts)
      : endpoints_(std::move(endpoints)),
        credentials_(std::move(credentials)),
        options_(options),
        record_(options.connection_count + options.subscription_count, subscribed_accounts) {
    const size_t total_count = options.connection_count + options.subscription_count;
    const size_t thread_count = std::min(
        {(total_count / connections_per_thread_min) + 1, size_t{(get_core_count() / 3) + 1}, options.connection_count});
    while (workers_.size() < thread_count)
      workers_.emplace_back(ConnectionWorker::Dependencies{chain, endpoints_, credentials_, record_});
    record_.record_connection_start();
    for (size_t index = 0; index < total_count; ++index) {
      const bool is_subscription = index < subscribed_accounts.size();
      workers_[index % thread_count].add_connection(
          index, is_subscription ? std::optional(subscribed_accounts[index]) : std::nullopt);
    }
  }

  void submit(std::span<const Submission> submissions, const ResultHandler& on_results) override {
    const auto now = ConnectionRecord::Clock::now();
    if (submitted_count_ == 0) start_time_ = now;
    if (options_.reconnect_second && now >= start_time_ + std::chrono::seconds(*options_.reconnect_second)) {
      options_.reconnect_second.reset();
      record_.record_connection_start();
      for (ConnectionWorker& worker : workers_) worker.reconnect_all();
    }
    std::vector<std::vector<Submission>> shares(workers_.size());
    for (const Submission& submission : submissions) shares[submitted_count_++ % shares.size()].push_back(submission);
    for (size_t index = 0; index < shares.size(); ++index) {
      if (!shares[index].empty()) workers_[index].submit(std::move(shares[index]), on_results);
    }
  }

  bool wait_for_completion(Duration timeout) override {
    return record_.wait_for_connections(timeout) && record_.wait_for_pushed_outcomes(timeout);
  }

  boost::json::object format_report() override { return record_.format_report(); }

 private:
  const std::vector<HttpEndpoint> endpoints_;
  const HttpCredentials credentials_;
  ConnectionLoadOptions options_;
  ConnectionRecord record_;
  std::deque<ConnectionWorker> workers_;
  uint64_t submitted_count_ = 0;
  ConnectionRecord::Clock::time_point start_time_;
};

}  // namespace

Result<std::unique_ptr<ConnectionLoad>> ConnectionLoad::open(const ChainContext& chain, const HttpTargets& targets,
                                                             const ConnectionLoadOptions& options,
                                                             uint32_t wallet_count, uint64_t seed) {
  if (wallet_count < std::max<size_t>(2 * options.subscription_count, 2)) {
    return make_error("wallet_count_invalid",
                      "the load has {} wallets, expected at least 2, and 2 for each subscription", wallet_count);
  }
  const size_t total_count = options.connection_count + options.subscription_count;
  if (total_count > get_inbound_descriptor_limit()) {
    return make_error("connect_failed", "the descriptor limit (RLIMIT_NOFILE) allows {} connections instead of {}",
                      get_inbound_descriptor_limit(), total_count);
  }
  auto endpoints = resolve_endpoints(targets.urls);
  PROOFLEDGER_RETURN_IF_ERROR(endpoints);
  auto load =
      std::make_unique<ThreadedConnectionLoad>(chain, std::move(*endpoints), targets.credentials, options,
                                               list_first_recipients(wallet_count, seed, options.subscription_count));
  if (load->wait_for_completion(connect_timeout)) return load;
  return make_error("connect_failed", "not all {} connections opened within {} s: {}", total_count,
                    connect_timeout / 1s, boost::json::serialize(load->format_report().at("events")));
}

}  // namespace proofledger
