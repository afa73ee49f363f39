#include "bench/read_load.hpp"

#include <boost/json/value_from.hpp>
#include <deque>
#include <future>
#include <thread>

#include "base/parallel.hpp"
#include "bench/http_connection.hpp"
#include "bench/latency_histogram.hpp"
#include "bench/report_json.hpp"
#include "bench/traffic_generator.hpp"

namespace proofledger {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t reads_per_second_per_thread = 7'000;
/// The connections suffice for responses that take this long.
constexpr Duration expected_latency_max = 100ms;
constexpr size_t thread_connection_count_min = 16;
constexpr Duration tick_interval = 1ms;
constexpr Duration reconnect_delay = 100ms;
constexpr Duration drain_timeout = 5s;

struct ReadTotals {
  /// Of the verified reads.
  LatencyHistogram latencies;
  uint64_t scheduled_count = 0;
  uint64_t response_size_total = 0;
  /// From the start of the schedule to the last verified response.
  Duration duration{};
  std::map<std::string, uint64_t> event_counts;
};

/// A thread with a share of the schedule and of the connections. A failed read is not repeated.
class ReadWorker {
 public:
  /// The references outlive the worker.
  struct Dependencies {
    const ChainContext& chain;
    const std::vector<HttpEndpoint>& endpoints;
    const HttpCredentials& credentials;
    /// With this worker's rate.
    ReadLoadOptions options;
    TrafficGenerator traffic;
  };

  explicit ReadWorker(const Dependencies& dependencies) : dependencies_(dependencies) {
    const size_t count = thread_connection_count_min + (dependencies.options.rate * expected_latency_max / 1s);
    while (connections_.size() < count) connections_.emplace_back(*this, connections_.size()).connect();
    thread_ = std::thread([this] {
      set_thread_name("reads");
      loop_.run();
    });
  }

  ~ReadWorker() {
    loop_.stop();
    thread_.join();
    loop_.shut_down();
  }

  std::future<ReadTotals> start_reads(Duration duration) {
    std::future<ReadTotals> totals = promise_.get_future();
    loop_.post([this, duration] {
      start_time_ = Clock::now();
      totals_.scheduled_count = dependencies_.options.rate * duration / 1s;
      handle_tick();
    });
    return totals;
  }

 private:
  struct OpenRead {
    PlannedRead plan;
    Duration due_time;
  };

  class Connection final : public HttpConnection {
   public:
    Connection(ReadWorker& worker, size_t index)
        : HttpConnection(worker.loop_, worker.dependencies_.credentials, index), worker_(worker), index_(index) {}

    void connect() {
      const std::vector<HttpEndpoint>& endpoints = worker_.dependencies_.endpoints;
      connect_to(endpoints[index_++ % endpoints.size()], "/healthz");
    }

    void send_read(const OpenRead& read) {
      read_ = read;
      send_get(worker_.checker_.format_target(read.plan));
    }

   private:
    void handle_response(unsigned status, std::string& body, bool is_complete) override {
      if (!is_complete) return;
      if (read_) worker_.record_response(*std::exchange(read_, std::nullopt), status, body);
      worker_.idle_connections_.push_back(this);
    }

    void handle_close() override {
      if (std::exchange(read_, std::nullopt)) worker_.record_failure("connection_lost");
      std::erase(worker_.idle_connections_, this);
      worker_.loop_.schedule(reconnect_delay, [this] { connect(); });
    }

    ReadWorker& worker_;
    size_t index_;
    std::optional<OpenRead> read_;
  };

  Duration get_time() const { return std::chrono::duration_cast<Duration>(Clock::now() - start_time_); }
  Duration get_due_time(uint64_t index) const { return Duration(Duration(1s) * index / dependencies_.options.rate); }

  void handle_tick() {
    const Duration now = get_time();
    if (finished_count_ == totals_.scheduled_count || now > get_due_time(totals_.scheduled_count) + drain_timeout) {
      return promise_.set_value(totals_);
    }
    while (sent_count_ < totals_.scheduled_count && get_due_time(sent_count_) <= now && !idle_connections_.empty()) {
      Connection* connection = idle_connections_.front();
      idle_connections_.pop_front();
      const AccountId account_id = dependencies_.traffic.draw_transfer().recipient;
      connection->send_read({checker_.plan_read(account_id), get_due_time(sent_count_++)});
    }
    loop_.schedule(tick_interval, [this] { handle_tick(); });
  }

  void record_response(const OpenRead& read, unsigned status, std::string_view body) {
    if (status != 200) return record_failure(fmt::format("status_{}", status));
    if (!checker_.verify_response(read.plan, body)) return record_failure("invalid_response");
    ++finished_count_;
    totals_.duration = get_time();
    totals_.latencies.add_sample(totals_.duration - read.due_time);
    totals_.response_size_total += body.size();
  }

  void record_failure(const std::string& event) {
    ++finished_count_;
    ++totals_.event_counts[event];
  }

  Dependencies dependencies_;
  EventLoop loop_;
  ReadChecker checker_{dependencies_.chain, dependencies_.options.kind, dependencies_.options.omits_known_finality};
  std::deque<Connection> connections_;
  /// The longest idle one is first, so that all are in use.
  std::deque<Connection*> idle_connections_;
  Clock::time_point start_time_;
  uint64_t sent_count_ = 0;
  uint64_t finished_count_ = 0;
  ReadTotals totals_;
  std::promise<ReadTotals> promise_;
  std::thread thread_;
};

boost::json::object format_report(const ReadTotals& totals, const ReadLoadOptions& options) {
  const auto format_quantile = [&](double fraction) {
    const std::optional<Duration> latency = totals.latencies.get_quantile(fraction);
    return latency ? boost::json::value(convert_to_ms(*latency)) : nullptr;
  };
  const uint64_t verified_count = totals.latencies.finite_count;
  return {{"kind", read_kind_names.at(static_cast<size_t>(options.kind))},
          {"scheduled", totals.scheduled_count},
          {"verified", verified_count},
          {"verified_per_second", verified_count * Duration(1s) / std::max(totals.duration, Duration(1s))},
          {"latency_ms", {{"p50", format_quantile(0.5)}, {"p99", format_quantile(0.99)}, {"max", format_quantile(1)}}},
          {"response_bytes_mean", totals.response_size_total / std::max<uint64_t>(verified_count, 1)},
          {"events", boost::json::value_from(totals.event_counts)}};
}

class ThreadedReadLoad final : public ReadLoad {
 public:
  ThreadedReadLoad(const ChainContext& chain, std::vector<HttpEndpoint> endpoints, HttpCredentials credentials,
                   const ReadLoadOptions& options, const TrafficGenerator& traffic)
      : endpoints_(std::move(endpoints)), credentials_(std::move(credentials)), options_(options) {
    const uint64_t thread_count =
        std::min<uint64_t>(((options.rate - 1) / reads_per_second_per_thread) + 1, (get_core_count() / 2) + 1);
    for (uint64_t index = 0; index < thread_count; ++index) {
      ReadWorker::Dependencies dependencies{chain, endpoints_, credentials_, options, traffic};
      dependencies.options.rate = (options.rate + index) / thread_count;
      dependencies.traffic.reseed_draws(index);
      workers_.emplace_back(dependencies);
    }
  }

  void start_reads(Duration duration) override {
    if (!results_.empty()) return;
    for (ReadWorker& worker : workers_) results_.push_back(worker.start_reads(duration));
  }

  ReadLoadResult finish_reads() override {
    ReadTotals totals;
    for (std::future<ReadTotals>& result : results_) {
      const ReadTotals share = result.get();
      totals.latencies.merge_from(share.latencies);
      totals.scheduled_count += share.scheduled_count;
      totals.response_size_total += share.response_size_total;
      totals.duration = std::max(totals.duration, share.duration);
      for (const auto& [event, count] : share.event_counts) totals.event_counts[event] += count;
    }
    totals.latencies.infinite_count = totals.scheduled_count - totals.latencies.finite_count;
    return {format_report(totals, options_), totals.latencies.infinite_count == 0};
  }

 private:
  const std::vector<HttpEndpoint> endpoints_;
  const HttpCredentials credentials_;
  const ReadLoadOptions options_;
  std::deque<ReadWorker> workers_;
  std::vector<std::future<ReadTotals>> results_;
};

}  // namespace

Result<std::unique_ptr<ReadLoad>> ReadLoad::open(const ChainContext& chain, const HttpTargets& targets,
                                                 const ReadLoadOptions& options, uint32_t wallet_count, uint64_t seed) {
  if (wallet_count < 2) {
    return make_error("wallet_count_invalid", "the load has {} wallets, expected at least 2", wallet_count);
  }
  auto endpoints = resolve_endpoints(targets.urls);
  PROOFLEDGER_RETURN_IF_ERROR(endpoints);
  return std::make_unique<ThreadedReadLoad>(chain, std::move(*endpoints), targets.credentials, options,
                                            TrafficGenerator(wallet_count, 1, seed));
}

}  // namespace proofledger
