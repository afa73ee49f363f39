// Runs the real validators and the producers' consensus in the simulator, on the links of the reference deployment, and
// prints one CSV row. Latency runs from a block's proof being ready to its finality at a producer in another failure
// domain than the first leader. All times are virtual.

#include <CLI/CLI.hpp>
#include <deque>

#include "aggregator/aggregator.hpp"
#include "modelled_link.hpp"
#include "overlay/topology.hpp"
#include "simulator/simulator.hpp"
#include "validator/fake_producer.hpp"
#include "validator/validator.hpp"

namespace proofledger {
namespace {

constexpr uint32_t producer_count = 16;
constexpr uint32_t validators_per_address = 10;
constexpr uint32_t observer_index = 15;
constexpr Duration timeout = 120s;
constexpr const char* csv_header =
    "validators,proof_kib,seed,p50_ms,p99_ms,unfinalized_blocks,views,votes_per_s,fetches_per_s,producer_out_mbit_s,"
    "producer_connections,relay_up_mbit_s,relay_up_max_mbit_s,validator_down_mbit_s,validator_signature_cpu_percent,"
    "relay_signature_cpu_percent,round_mean_ms,round_max_ms,producer_in_mbit_s,aggregator_out_mbit_s,"
    "aggregator_signature_cpu_percent";

struct Options {
  uint32_t validator_count = 4000;
  uint32_t aggregator_count = 8;
  uint32_t proof_kib = 1;
  uint32_t offline_percent = 0;
  double loss_percent = 0;
  bool has_proof_per_block = false;
  uint32_t block_interval_ms = 50;
  uint32_t warm_up_seconds = 4;
  uint32_t duration_seconds = 10;
  uint64_t seed = 1;
  /// With either count, the run measures a hand-over. Added validators stay offline.
  uint32_t added_count = 0;
  uint32_t removed_count = 0;
  /// "none", "crash" or "partition": what hits the leader, fault_delay_ms after the epoch's last block is proven.
  std::string leader_fault = "none";
  uint32_t fault_delay_ms = 0;
  /// "none", "crash", "partition" or "slow_link": what hits a failure domain when the measurement begins.
  std::string domain_fault = "none";
  /// From the start of a view of the new epoch until its first block is ordered and proven.
  uint32_t first_block_delay_ms = 300;
  ConsensusSettings settings;
};

TestChainOptions make_chain_options(const Options& options) {
  TestChainOptions chain_options{.producer_count = producer_count, .validator_count = options.validator_count};
  for (uint32_t index = 0; index < options.validator_count; index += validators_per_address)
    chain_options.relay_indexes.push_back(index);
  chain_options.aggregator_count = options.aggregator_count;
  chain_options.proof_profile.proof_size = options.proof_kib * 1024;
  return chain_options;
}

/// Cumulative counters of one node, or their rates per second.
struct Usage {
  double sent_mbit = 0;
  double received_mbit = 0;
  double cpu_percent = 0;
  double vote_count = 0;
  double fetch_count = 0;
};

class FanOutRun {
 public:
  explicit FanOutRun(const Options& options)
      : options_(options), chain_(make_chain_options(options)), ledger_(chain_), simulator_(options.seed) {
    simulator_.get_network().default_link_settings.latency = {1us, 1us};
    for (uint32_t index = 0; index < producer_count; ++index) start_producer(index);
    for (uint32_t index = 0; index < options.validator_count; ++index) start_validator(index);
    for (uint32_t index = 0; index < options.aggregator_count; ++index) start_aggregator(index);
  }

  void run_load() {
    simulator_.run_for(4s);
    for (SimulatedHost* host : simulator_.get_hosts()) {
      if (host->get_id().role == NodeRole::validator &&
          simulator_.get_random().draw_index(100) < options_.offline_percent)
        host->crash();
    }
    network_.loss_percent = options_.loss_percent;
    ballot_count_ = get_number(make_producer_id(0), "ballots_total");
    add_blocks_for(options_.warm_up_seconds * 1s);
    first_measured_height_ = ledger_.get_height() + 1;
    inject_domain_fault();
    const std::map<NodeId, Usage> initial_usage = read_usage();
    add_blocks_for(options_.duration_seconds * 1s);
    for (auto [node, usage] : read_usage()) {
      for (const auto field :
           {&Usage::sent_mbit, &Usage::received_mbit, &Usage::cpu_percent, &Usage::vote_count, &Usage::fetch_count}) {
        rates_[node].*field = (usage.*field - initial_usage.at(node).*field) / options_.duration_seconds;
      }
    }
    for (Duration elapsed{}; elapsed < timeout && !ready_times_.empty(); elapsed += 1ms) run_step();
  }

  void run_handover() {
    simulator_.run_for(4s);
    add_blocks_for(options_.warm_up_seconds * 1s);
    const uint64_t link_count = network_.validator_link_count;
    ledger_.add_last_block(make_delta());
    finality_gap_max_ = {};
    add_blocks_for(options_.fault_delay_ms * 1ms);
    SimulatedHost& leader = simulator_.get_host(make_producer_id(0));
    if (options_.leader_fault == "crash") leader.crash();
    if (options_.leader_fault == "partition") simulator_.get_network().isolate({&leader});
    add_blocks_for(options_.duration_seconds * 1s);
    uint64_t abstaining_count = 0;
    for (uint32_t index = options_.removed_count; index < options_.validator_count; ++index) {
      abstaining_count += get_number(make_validator_id(index), "abstaining");
    }
    const NodeId observer = make_producer_id(observer_index);
    fmt::print(
        "leader_fault,fault_delay_ms,finality_gap_max_ms,epoch,view,new_validator_links,abstaining\n{},{},{},{},{},{},{"
        "}\n",
        options_.leader_fault, options_.fault_delay_ms, finality_gap_max_ / 1ms, get_number(observer, "epoch"),
        get_number(observer, "view"), network_.validator_link_count - link_count, abstaining_count);
  }

  void print_row() {
    const Topology topology(chain_.get_context());
    std::vector<Usage> producers;
    std::vector<Usage> relays;
    std::vector<Usage> members;
    std::vector<Usage> aggregators;
    uint64_t connection_count = 0;
    for (const auto& [node, rate] : rates_) {
      const bool is_producer = node.role == NodeRole::producer;
      std::vector<Usage>& others = node.role == NodeRole::aggregator ? aggregators : members;
      (is_producer ? producers : topology.is_relay(node) ? relays : others).push_back(rate);
      if (is_producer) connection_count = std::max(connection_count, get_number(node, "subscriber_count"));
    }
    std::ranges::sort(latencies_);
    fmt::print(
        "{},{},{},{},{},{},{},{:.1f},{:.2f},{:.1f},{},{:.2f},{:.2f},{:.2f},{:.1f},{:.1f},{:.1f},{},{:.1f},{:.0f},{:.0f}"
        "\n",
        options_.validator_count, options_.proof_kib, options_.seed, get_latency_ms(50), get_latency_ms(99),
        ready_times_.size(), get_number(make_producer_id(observer_index), "view"),
        get_mean(members, &Usage::vote_count), get_mean(members, &Usage::fetch_count),
        get_maximum(producers, &Usage::sent_mbit), connection_count, get_mean(relays, &Usage::sent_mbit),
        get_maximum(relays, &Usage::sent_mbit), get_mean(members, &Usage::received_mbit),
        get_mean(members, &Usage::cpu_percent), get_mean(relays, &Usage::cpu_percent),
        round_sum_ / 1.0ms / std::max(round_count_, 1U), round_max_ / 1ms,
        get_maximum(producers, &Usage::received_mbit), get_maximum(aggregators, &Usage::sent_mbit),
        get_maximum(aggregators, &Usage::cpu_percent));
  }

 private:
  MembershipDelta make_delta() const {
    MembershipDelta delta;
    for (uint32_t index = 0; index < options_.removed_count; ++index) delta.validators.push_back({.index = index});
    for (uint32_t index = options_.validator_count; index < options_.validator_count + options_.added_count; ++index) {
      delta.validators.push_back({index, make_test_validator(index, 1, index % validators_per_address == 0)});
    }
    return delta;
  }

  static double get_mean(const std::vector<Usage>& nodes, double Usage::* field) {
    double mean = 0;
    for (const Usage& node : nodes) mean += node.*field / static_cast<double>(nodes.size());
    return mean;
  }

  static double get_maximum(const std::vector<Usage>& nodes, double Usage::* field) {
    return nodes.empty() ? 0 : std::ranges::max(nodes, {}, field).*field;
  }

  /// Returns an empty string if too few blocks became final.
  std::string get_latency_ms(size_t percentile) const {
    const size_t index = (latencies_.size() + ready_times_.size()) * percentile / 100;
    return index < latencies_.size() ? std::to_string(latencies_[index] / 1ms) : "";
  }

  SimulatedHost& add_host(NodeId node, const NodeLink& link) {
    network_.links[node] = link;
    return simulator_.add_host(node, {.job_duration = {20us, 100us},
                                      .charges_signatures = true,
                                      .decorate_transport = [this, node](Runtime& runtime) {
                                        return std::make_unique<ModelledTransport>(runtime, network_, node);
                                      }});
  }

  void start_producer(uint32_t index) {
    add_host(make_producer_id(index), {}).start([this, index](Runtime& runtime) {
      auto producer = std::make_unique<FakeProducer>(runtime, chain_, options_.settings, index, ledger_);
      producer->alter_extension = [this, &views = producer->started_views, view_count = size_t{0},
                                   view_time = TimePoint()](std::optional<ChainExtension>& extension) mutable {
        if (std::exchange(view_count, views.size()) != views.size()) view_time = simulator_.get_time();
        if (extension && extension->headers.front().epoch != 0 &&
            simulator_.get_time() < view_time + options_.first_block_delay_ms * 1ms) {
          extension.reset();
        }
        if (extension) shape_extension(*extension);
      };
      return producer;
    });
  }

  void start_validator(uint32_t index) {
    const NodeId node = make_validator_id(index);
    SimulatedHost& host = add_host(node, {.round_trip = simulator_.get_random().draw_duration({40ms, 120ms}),
                                          .up_mbit_per_second = 10,
                                          .down_mbit_per_second = 50});
    const ValidatorOptions options{index, chain_.get_key_seed(node), "/data", options_.settings};
    const Status status = Validator::initialize(host.get_file_system(), chain_.get_context(), options);
    PROOFLEDGER_ASSERT(status, "{}", status.error().message);
    host.start([this, options](Runtime& runtime) {
      return Validator::create(runtime, chain_.get_context(), options).value();
    });
  }

  void start_aggregator(uint32_t index) {
    const NodeId node = make_aggregator_id(index);
    add_host(node, {.up_mbit_per_second = 10'000, .down_mbit_per_second = 10'000})
        .start([this, node](Runtime& runtime) {
          return create_aggregator(runtime, chain_.get_context(),
                                   {node.index, chain_.get_key_seed(node), "/data", options_.settings})
              .value();
        });
  }

  /// Keeps only the attestations that the policy requires, as producers do, and splits the proof if the options say so.
  void shape_extension(ChainExtension& extension) const {
    if (options_.has_proof_per_block && extension.headers.size() <= extension_proof_count_max) {
      extension.proofs.clear();
      for (const BlockHeader& header : extension.headers)
        extension.proofs.push_back(chain_.make_proof(ledger_.get_headers()[header.height - 1], header));
    }
    extension.custody.attestations.resize(chain_.get_context().membership.custody_policy.signer_count_min);
  }

  uint64_t get_number(NodeId node, const std::string& name) const {
    const SimulatedHost& host = simulator_.get_host(node);
    NodeStatus status = node.role == NodeRole::producer ? host.get_node<FakeProducer>().get_status()
                                                        : host.get_node<Node>().get_status();
    return status.numbers[name];
  }

  std::map<NodeId, Usage> read_usage() const {
    std::map<NodeId, Usage> usage;
    for (const auto& [node, link] : network_.links) {
      const SimulatedHost& host = simulator_.get_host(node);
      if (!host.is_running()) continue;
      usage[node] = {.sent_mbit = static_cast<double>(link.sent_size) * 8e-6,
                     .received_mbit = static_cast<double>(link.received_size) * 8e-6,
                     .cpu_percent = 100 * std::chrono::duration<double>(host.get_signature_cpu_time()).count(),
                     .vote_count = static_cast<double>(get_number(node, "votes_total")),
                     .fetch_count = static_cast<double>(get_number(node, "fetches_total"))};
    }
    return usage;
  }

  void add_blocks_for(Duration duration) {
    for (int64_t elapsed_ms = 0; elapsed_ms < duration / 1ms; ++elapsed_ms) {
      if (elapsed_ms % options_.block_interval_ms == 0) add_block();
      run_step();
    }
  }

  void add_block() {
    ledger_.add_blocks(1);
    if (first_measured_height_ != 0) ready_times_.push_back(simulator_.get_time());
    for (uint32_t index = 0; index < producer_count; ++index) {
      const SimulatedHost& host = simulator_.get_host(make_producer_id(index));
      if (host.is_running()) host.get_node<FakeProducer>().execute_blocks();
    }
  }

  /// A round lasts from the first leader's proposal to its certificate.
  void measure_rounds() {
    const NodeId leader = make_producer_id(0);
    if (!simulator_.get_host(leader).is_running()) return;
    const TimePoint now = simulator_.get_time();
    if (const uint64_t round = get_number(leader, "certified_round"); round > certified_round_) {
      for (; certified_round_ < round && !proposal_times_.empty(); ++certified_round_, proposal_times_.pop_front()) {
        if (first_measured_height_ == 0 || !rates_.empty()) continue;
        ++round_count_;
        round_sum_ += now - proposal_times_.front();
        round_max_ = std::max(round_max_, now - proposal_times_.front());
      }
      certified_round_ = round;
    }
    for (const uint64_t count = get_number(leader, "ballots_total"); ballot_count_ < count; ++ballot_count_) {
      proposal_times_.push_back(now);
    }
  }

  /// Hits failure domain 1, which has neither the first leader nor the observer.
  void inject_domain_fault() {
    std::vector<SimulatedHost*> hosts;
    for (uint32_t index = 1; index < producer_count; index += 4) {
      hosts.push_back(&simulator_.get_host(make_producer_id(index)));
      if (options_.domain_fault == "crash") hosts.back()->crash();
      if (options_.domain_fault == "slow_link") network_.links[make_producer_id(index)].round_trip = 120ms;
    }
    if (options_.domain_fault == "partition") simulator_.get_network().isolate(hosts);
  }

  void run_step() {
    simulator_.run_for(1ms);
    measure_rounds();
    const Height final_height = get_number(make_producer_id(observer_index), "finalized_height");
    finality_gap_max_ = std::max(finality_gap_max_, simulator_.get_time() - finality_time_);
    if (std::exchange(final_height_, final_height) != final_height) finality_time_ = simulator_.get_time();
    while (!ready_times_.empty() && first_measured_height_ + latencies_.size() <= final_height) {
      latencies_.push_back(simulator_.get_time() - ready_times_.front());
      ready_times_.pop_front();
    }
  }

  Options options_;
  TestChain chain_;
  FakeLedger ledger_;
  NetworkModel network_;
  Simulator simulator_;
  /// 0 during the warm-up.
  Height first_measured_height_ = 0;
  /// Of the measured blocks that are not final.
  std::deque<TimePoint> ready_times_;
  std::vector<Duration> latencies_;
  std::map<NodeId, Usage> rates_;
  /// At the first leader.
  std::deque<TimePoint> proposal_times_;
  uint64_t ballot_count_ = 0;
  uint64_t certified_round_ = 0;
  uint32_t round_count_ = 0;
  Duration round_sum_{};
  Duration round_max_{};
  /// At the observer.
  Height final_height_ = 0;
  TimePoint finality_time_;
  Duration finality_gap_max_{};
};

/// Each key of the table [consensus] becomes an option, such as --redundant_push.
void add_setting_options(CLI::App& app, ConsensusSettings& settings) {
  settings.visit_settings([&]<typename Value>(const std::string& name, Value& value, auto...) {
    app.add_option_function<uint32_t>("--" + name, [&value](uint32_t number) {
      if constexpr (std::is_same_v<Value, Duration>) {
        value = number * 1ms;
      } else {
        value = number;
      }
    });
  });
}

int run_benchmark(int argc, char** argv) {
  Options options;
  CLI::App app("Simulates finality with many validators");
  app.add_option("--validators", options.validator_count)->check(CLI::PositiveNumber);
  app.add_option("--aggregators", options.aggregator_count)->check(CLI::Range(0UL, aggregator_count_max));
  app.add_option("--proof-kib", options.proof_kib)->check(CLI::Range(1, 1024));
  app.add_option("--offline-percent", options.offline_percent);
  app.add_option("--loss-percent", options.loss_percent);
  app.add_flag("--proof-per-block", options.has_proof_per_block);
  app.add_option("--block-interval-ms", options.block_interval_ms)->check(CLI::PositiveNumber);
  app.add_option("--warm-up-seconds", options.warm_up_seconds);
  app.add_option("--seconds", options.duration_seconds)->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed);
  auto* added = app.add_option("--added-validators", options.added_count)->check(CLI::Range(1, 64));
  app.add_option("--removed-validators", options.removed_count)->check(CLI::Range(1, 1000))->excludes(added);
  app.add_option("--leader-fault", options.leader_fault)->check(CLI::IsMember({"none", "crash", "partition"}));
  app.add_option("--domain-fault", options.domain_fault)
      ->check(CLI::IsMember({"none", "crash", "partition", "slow_link"}));
  app.add_option("--fault-delay-ms", options.fault_delay_ms);
  app.add_option("--first-block-delay-ms", options.first_block_delay_ms);
  add_setting_options(app, options.settings);
  CLI11_PARSE(app, argc, argv);
  FanOutRun run(options);
  if (options.added_count + options.removed_count != 0) {
    run.run_handover();
    return 0;
  }
  run.run_load();
  fmt::print("{}\n", csv_header);
  run.print_row();
  return 0;
}

}  // namespace
}  // namespace proofledger

int main(int argc, char** argv) {
  try {
    return proofledger::run_benchmark(argc, argv);
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    return 1;
  }
}
