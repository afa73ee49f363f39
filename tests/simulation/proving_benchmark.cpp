#include "simulation/proving_benchmark.hpp"

#include <numeric>
#include <ranges>

#include "api/messages.hpp"
#include "faults/forwarding_transport.hpp"
#include "proving/messages.hpp"
#include "simulation/check.hpp"
#include "simulation/cluster_member.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

constexpr uint32_t producer_count = 16;
constexpr uint32_t failure_domain_count = 4;
constexpr uint32_t accounts_per_client = 64;

/// Sends transfers from its own accounts to one producer, and ignores the responses.
class LoadClient final : public TransportHandler {
 public:
  LoadClient(const Runtime& runtime, const ChainContext& chain, uint32_t index, Duration send_interval,
             const double& transactions_per_second)
      : runtime_(runtime), chain_(chain), index_(index), credit_(static_cast<double>(index) / producer_count) {
    runtime.transport.connect(make_producer_id(index));
    runtime.scheduler.schedule_periodic(send_interval, [this, send_interval, &transactions_per_second] {
      credit_ += transactions_per_second * std::chrono::duration<double>(send_interval).count();
      send_transactions();
    });
  }

  void on_connected(NodeId) override {}
  void on_disconnected(NodeId) override {}
  Status on_message(NodeId, Channel, ByteSpan) override { return {}; }

 private:
  void send_transactions() {
    SubmitRequest request;
    for (; credit_ >= 1; --credit_, ++sent_count_) {
      const auto recipient = static_cast<AccountId>(runtime_.random.draw_uint64() % chain_.genesis.account_count);
      request.transactions.push_back(sign_test_transaction(
          chain_.chain_id, {.sender = (index_ * accounts_per_client) + (sent_count_ % accounts_per_client),
                            .nonce = sent_count_ / accounts_per_client,
                            .expiry_height = UINT64_MAX,
                            .operation = Transfer{.recipient = recipient, .amount = 1}}));
    }
    if (request.transactions.empty()) return;
    runtime_.transport.send(make_producer_id(index_), Channel::client,
                            encode_shared(ClientRequest(std::move(request))));
  }

  Runtime runtime_;
  const ChainContext& chain_;
  uint32_t index_;
  double credit_;
  uint32_t sent_count_ = 0;
};

class GrantFilter final : public ForwardingTransport {
 public:
  GrantFilter(Transport& inner, const bool& drops_grants) : ForwardingTransport(inner), drops_grants_(drops_grants) {}

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (drops_grants_ && channel == Channel::proving && decode_alternative<ProvingMessage, LeaseGrant>(message))
      return {};
    return ForwardingTransport::on_message(peer, channel, message);
  }

 private:
  const bool& drops_grants_;
};

/// Running totals of transactions at the observed producer.
struct Sample {
  uint64_t ordered_count = 0;
  uint64_t proven_count = 0;
  uint64_t finalized_count = 0;
};

struct ProverTime {
  double segment_seconds = 0;
  double merge_seconds = 0;

  double get_total_seconds() const { return segment_seconds + merge_seconds; }
};

TestChainOptions make_chain_options(const ProvingBenchmarkOptions& options) {
  ProofProfile profile = find_proof_profile(options.profile_name).value();
  if (options.transfer_cpu_us != 0) profile.transfer_cpu_us = options.transfer_cpu_us;
  profile.transfer_cpu_us *= options.scale;
  TestChainOptions chain{
      .producer_count = producer_count, .prover_count = options.prover_count, .proof_profile = profile};
  if (options.has_relays) chain.relay_indexes = {0, 1};
  return chain;
}

NodeSettings make_node_settings(const ProvingBenchmarkOptions& options) {
  NodeSettings settings{.producer = options.producer, .prover = {.thread_count = options.prover_thread_count}};
  scale_transaction_limits(settings.producer, options.scale);
  // A relay here sends one copy of a proof, and one in a group of 20 sends nine.
  settings.consensus.relay_uplink_kbit_s /= 9;
  return settings;
}

DurationRange get_latency(NodeId first, NodeId second, Duration validator_latency) {
  if (first.role == NodeRole::validator || second.role == NodeRole::validator) {
    return {validator_latency - 10ms, validator_latency + 10ms};
  }
  const bool is_local = first.index % failure_domain_count == second.index % failure_domain_count;
  return is_local ? DurationRange{100us, 300us} : DurationRange{10ms, 10500us};
}

class ProvingBenchmark {
 public:
  explicit ProvingBenchmark(const ProvingBenchmarkOptions& options)
      : options_(options),
        accounts_(make_test_accounts(producer_count * accounts_per_client)),
        chain_(make_test_chain_options(accounts_, make_chain_options(options))),
        deployment_{chain_.get_context(), accounts_, make_node_settings(options)},
        simulator_(options.seed),
        leader_index_(deployment_.chain.get_leader(1)) {
    for (const NodeRole role : {NodeRole::producer, NodeRole::prover, NodeRole::validator}) {
      for (uint32_t index = 0; index < deployment_.chain.get_member_count(role); ++index) {
        members_.emplace_back(simulator_.add_host({role, index}), deployment_).restart();
      }
    }
    if (options.fault == ProvingFault::idle_lessee) {
      get_faulty_lessee().settings.decorate_transport = [this](Runtime& runtime) {
        return std::make_unique<GrantFilter>(runtime.transport, is_fault_started_);
      };
      get_faulty_lessee().restart();
    }
    simulator_.get_network().add_observer([this](const SentMessage& message) {
      const NodeId receiver = message.receiver.get_id();
      if (receiver.role == NodeRole::validator) validator_byte_counts_[receiver.index] += message.bytes->size();
    });
    for (uint32_t index = 0; index < producer_count; ++index) {
      simulator_.add_host({NodeRole::client, index}).start([this, index](Runtime& runtime) {
        return std::make_unique<LoadClient>(runtime, deployment_.chain, index, 5 * options_.sample_interval,
                                            client_rate_);
      });
    }
    for (const SimulatedHost* first : simulator_.get_hosts()) {
      for (const SimulatedHost* second : simulator_.get_hosts()) {
        simulator_.get_network().set_link_settings(
            *first, *second, {.latency = get_latency(first->get_id(), second->get_id(), options.validator_latency)});
      }
    }
  }
  ~ProvingBenchmark() { simulator_.stop_all_hosts(); }

  ProvingBenchmarkReport run() {
    if (options_.fault == ProvingFault::slow_prover || options_.fault == ProvingFault::slow_and_paused_provers) {
      get_prover(leader_index_ + 5).host.settings.cpu_slowdown = 3;
    }
    if (options_.fault == ProvingFault::contended_provers) {
      for (uint32_t index = 0; index < options_.prover_count; ++index) get_prover(index).host.settings.cpu_slowdown = 3;
    }
    run_until("all producers are ready", [&] {
      return std::all_of(members_.begin(), members_.begin() + producer_count,
                         [](const ClusterMember& member) { return member.get_status().is_ready; });
    });
    shared_hosts_.emplace(simulator_, options_.hosts, options_.seed,
                          SharedHosts::Sizes{.scale = options_.scale,
                                             .block_size = static_cast<uint32_t>(options_.transfers_per_second *
                                                                                 options_.producer.block_interval / 1s),
                                             .core_count = options_.prover_thread_count});
    client_rate_ = static_cast<double>(options_.transfers_per_second) / options_.scale / producer_count;
    run_for(options_.warm_up_duration);
    const size_t first_index = samples_.size() - 1;
    ProvingBenchmarkReport report = measure_interval();
    const size_t last_index = samples_.size() - 1;
    client_rate_ = 0;
    const TimePoint load_end_time = simulator_.get_time();
    run_for(300ms);
    run_until("all transfers are final",
              [&] { return samples_.back().finalized_count == samples_.back().ordered_count; });
    report.drain_ms = static_cast<double>((simulator_.get_time() - load_end_time) / 1ms);

    const std::vector<double> latencies = compute_sorted_latencies(first_index, last_index, &Sample::proven_count);
    PROOFLEDGER_CHECK(!latencies.empty(), "no transfer was ordered in {} ms", options_.duration / 1ms);
    report.latency_p50_ms = latencies[latencies.size() / 2];
    report.latency_p99_ms = latencies[latencies.size() * 99 / 100];
    report.delayed_load_ms = static_cast<double>(latencies.end() - std::ranges::upper_bound(latencies, 230.0)) * 1000 *
                             options_.scale / options_.transfers_per_second;
    const std::vector<double> finality = compute_sorted_latencies(first_index, last_index, &Sample::finalized_count);
    report.finality_p50_ms = finality[finality.size() / 2];
    report.finality_p99_ms = finality[finality.size() * 99 / 100];
    for (const Sample& sample : samples_) {
      report.peak_tail_size =
          std::max(report.peak_tail_size, (sample.ordered_count - sample.finalized_count) * options_.scale);
    }
    const ProverTime total = sum_prover_time(0, 1);
    report.merge_overhead_percent = 100 * total.merge_seconds / total.segment_seconds;
    report.repeated_core_seconds =
        std::max(total.segment_seconds - get_segment_seconds(samples_.back().finalized_count), 0.0);
    report.step_means_ms = compute_step_means();
    return report;
  }

 private:
  std::map<std::string, double> compute_step_means() const {
    std::map<std::string, double> means;
    std::map<std::string, uint64_t> counts;
    for (const ClusterMember& member : members_) {
      if (!member.host.is_running()) continue;
      for (const auto& [name, histogram] : member.get_status().histograms) {
        if (!name.starts_with("proving_")) continue;
        means[name] += 1000 * histogram.sum_seconds;
        counts[name] += std::reduce(histogram.bucket_counts.begin(), histogram.bucket_counts.end());
      }
    }
    for (auto& [name, mean] : means) mean /= static_cast<double>(counts[name]);
    return means;
  }

  ClusterMember& get_prover(uint32_t index) { return members_[producer_count + (index % options_.prover_count)]; }

  double get_segment_seconds(uint64_t transaction_count) const {
    return static_cast<double>(transaction_count * deployment_.chain.genesis.proof_profile.transfer_cpu_us) / 1e6;
  }

  /// Sums over every `stride`-th prover.
  ProverTime sum_prover_time(uint32_t first_index, uint32_t stride) {
    const uint64_t child_cpu_us = deployment_.chain.genesis.proof_profile.merged_child_cpu_us;
    ProverTime time;
    for (uint32_t index = first_index; index < options_.prover_count; index += stride) {
      const ClusterMember& prover = get_prover(index);
      time.segment_seconds += get_segment_seconds(prover.get_number("proven_transfers_total"));
      time.merge_seconds += static_cast<double>(prover.get_number("merged_children_total") * child_cpu_us) / 1e6;
    }
    return time;
  }

  bool is_leader_killed() const {
    return options_.fault == ProvingFault::killed_leader || options_.fault == ProvingFault::erased_leader;
  }

  void run_for(Duration duration) {
    const ClusterMember& observed = members_[is_leader_killed() ? deployment_.chain.get_leader(2) : leader_index_];
    for (; duration > 0s; duration -= options_.sample_interval) {
      simulator_.run_for(options_.sample_interval);
      auto numbers = observed.get_status().numbers;
      const uint64_t finalized_count = numbers["finalized_transfers_total"];
      const uint64_t ordered_count = finalized_count + numbers["unfinalized_transfers"];
      samples_.push_back({ordered_count, ordered_count - numbers["unproven_transfers"], finalized_count});
    }
  }

  void run_until(std::string_view description, const std::function<bool()>& predicate) {
    for (const TimePoint deadline = simulator_.get_time() + 120s + options_.warm_up_duration; !predicate();
         run_for(10ms)) {
      PROOFLEDGER_CHECK(simulator_.get_time() < deadline, "timeout while waiting until {}", description);
    }
  }

  SimulatedHost& get_faulty_lessee() { return members_[(leader_index_ + 6) % producer_count].host; }

  void start_fault() {
    using enum ProvingFault;
    is_fault_started_ = true;
    const ProvingFault fault = options_.fault;
    SimulatedHost& lessee = get_faulty_lessee();
    SimulatedNetwork& network = simulator_.get_network();
    if (is_leader_killed()) members_[leader_index_].host.crash();
    if (fault == erased_leader) {
      members_[leader_index_].restore_disk({});
      simulator_.schedule(1s, [this] { members_[leader_index_].restart(); });
    }
    if (fault == paused_prover || fault == slow_and_paused_provers) get_prover(leader_index_ + 10).host.pause();
    if (fault == paused_lessee) lessee.pause();
    if (fault == slow_lessee) lessee.settings.job_duration = {5ms, 15ms};
    HostList domain;
    for (ClusterMember& member : members_) {
      const NodeId id = member.get_id();
      if (fault == slow_link && id.role == NodeRole::prover) {
        LinkSettings settings = network.get_link_settings(lessee, member.host);
        settings.bytes_per_second = 150 * options_.transfers_per_second / options_.scale / options_.prover_count;
        network.set_link_settings(lessee, member.host, settings);
      }
      if (id.role != NodeRole::validator && (id.index - lessee.get_id().index) % failure_domain_count == 0)
        domain.push_back(&member.host);
    }
    if (fault == isolated_domain) network.isolate(domain);
  }

  ProvingBenchmarkReport measure_interval() {
    validator_byte_counts_.clear();
    const uint64_t initial_finalized_count = samples_.back().finalized_count;
    const double initial_seconds = sum_prover_time(0, 1).get_total_seconds();
    const double initial_leader_seconds = sum_prover_time(leader_index_, producer_count).get_total_seconds();
    const uint64_t initial_ordered_count = samples_.back().ordered_count;
    const uint64_t initial_count = samples_.back().proven_count;
    run_for(options_.duration / 4);
    start_fault();
    run_for(options_.duration * 3 / 4);

    const double seconds = std::chrono::duration<double>(options_.duration).count();
    const double busy_seconds = sum_prover_time(0, 1).get_total_seconds() - initial_seconds;
    const double leader_seconds =
        sum_prover_time(leader_index_, producer_count).get_total_seconds() - initial_leader_seconds;
    const double thread_seconds = seconds * options_.prover_count * options_.prover_thread_count;
    return {
        .utilization_percent = 100 * busy_seconds / thread_seconds,
        .goodput = static_cast<double>((samples_.back().proven_count - initial_count) * options_.scale) / seconds,
        .leader_utilization_percent = 100 * leader_seconds * producer_count / thread_seconds,
        .finalized_rate =
            static_cast<double>((samples_.back().finalized_count - initial_finalized_count) * options_.scale) / seconds,
        .validator_mbit_s =
            8e-6 * static_cast<double>(std::ranges::max(std::views::values(validator_byte_counts_))) / seconds,
        .ordered_rate =
            static_cast<double>((samples_.back().ordered_count - initial_ordered_count) * options_.scale) / seconds};
  }

  /// Returns the milliseconds until `end_count` includes it, for each transaction that was ordered between the two
  /// samples.
  std::vector<double> compute_sorted_latencies(size_t first_index, size_t last_index,
                                               uint64_t Sample::* end_count) const {
    std::vector<double> latencies;
    size_t ordered_index = first_index;
    size_t end_index = first_index;
    const uint64_t last_count = std::min(samples_[last_index].ordered_count, samples_.back().proven_count);
    for (uint64_t count = samples_[first_index].ordered_count + 1; count <= last_count; ++count) {
      while (samples_[ordered_index].ordered_count < count) ++ordered_index;
      while (samples_[end_index].*end_count < count) ++end_index;
      latencies.push_back(static_cast<double>((end_index - ordered_index) * (options_.sample_interval / 1ms)));
    }
    std::ranges::sort(latencies);
    return latencies;
  }

  ProvingBenchmarkOptions options_;
  std::vector<Account> accounts_;
  TestChain chain_;
  Deployment deployment_;
  Simulator simulator_;
  std::optional<SharedHosts> shared_hosts_;
  uint32_t leader_index_;
  /// Producers, then provers, then validators.
  std::deque<ClusterMember> members_;
  double client_rate_ = 0;
  bool is_fault_started_ = false;
  std::map<uint32_t, size_t> validator_byte_counts_;
  std::vector<Sample> samples_{Sample()};
};

}  // namespace

ProvingBenchmarkReport run_proving_benchmark(const ProvingBenchmarkOptions& options) {
  return ProvingBenchmark(options).run();
}

}  // namespace proofledger
