#include <gmock/gmock.h>

#include "availability/messages.hpp"
#include "simulation/degradation/reference_cluster.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

constexpr uint32_t producer_count = 8;
/// In transfers a second.
constexpr uint32_t capacity = 4000;
/// Account 0 sends half of the transfers. The accounts of each bit width up to this one send an equal part of the rest.
constexpr uint32_t sender_bit_width_max = 12;
/// The accounts from this one on send at most 5 transfers a second at twice the capacity.
constexpr AccountId light_sender_min = 64;
constexpr Duration calibration_duration = 2s;

/// The defaults are the goals under overload.
struct OverloadLimits {
  int64_t goodput_percent_min = 95;
  int64_t light_p99_ms_max = 1000;
  int64_t light_refusal_count_max = 0;
  uint64_t view_change_count_max = 0;
  uint64_t ordered_percent_max = 101;
  int64_t final_p99_ms_max = 650;
};

struct OverloadFigures {
  /// The lower of the rates during the overload and during its drain.
  int64_t goodput = 0;
  int64_t light_p99_ms = 0;
  int64_t light_refusal_count = 0;
  /// The ordered transactions, duplicates included, as a percentage of the transfers.
  uint64_t ordered_percent = 0;
  int64_t final_p99_ms = 0;
  uint64_t view_change_count = 0;

  bool is_within(const OverloadLimits& limits) const {
    return goodput >= capacity * limits.goodput_percent_min / 100 && light_p99_ms <= limits.light_p99_ms_max &&
           light_refusal_count <= limits.light_refusal_count_max && ordered_percent < limits.ordered_percent_max &&
           final_p99_ms <= limits.final_p99_ms_max && view_change_count <= limits.view_change_count_max;
  }
};

/// A reference cluster of 8 producers, whose load doubles after one resource was limited to `capacity`. The environment
/// variable PROOFLEDGER_OVERLOAD_SECONDS selects the duration of the overload.
class OverloadScenario {
 public:
  explicit OverloadScenario(uint64_t offset = 0) : seed_offset(offset) {}

  OverloadFigures saturate_provers() {
    start_cluster(producer_count * 1'000'000 / capacity);
    return measure_overload();
  }

  OverloadFigures saturate_protocol_threads() {
    start_cluster();
    for (SimulatedHost* host : producers) {
      host->settings.job_duration = {1us, 1us};
      consume_cpu_time(*host);
    }
    // A refusal costs as much as an execution.
    cluster->get_network().add_observer([this](const SentMessage& message) {
      size_t count = 0;
      if (message.channel == Channel::bulk) {
        const auto sent = decode_alternative<BulkMessage, LaneBatch>(*message.bytes);
        if (sent) count = sent->batch.transactions.size();
      } else if (message.channel == Channel::client && message.sender.get_id().role == NodeRole::client) {
        const auto sent = decode_alternative<ClientRequest, SubmitRequest>(*message.bytes);
        if (sent) count = sent->transactions.size();
      }
      due_cpu_times[&message.receiver] += Duration(count * Duration::period::den / capacity);
    });
    return measure_overload();
  }

  OverloadFigures saturate_uplinks() {
    start_cluster();
    LinkBottleneck bottleneck(cluster->get_simulator());
    run_load(capacity, calibration_duration);
    for (const SimulatedHost* host : producers) bottleneck.limit_uplink(*host, 100);
    return measure_overload();
  }

  OverloadFigures saturate_disks() {
    start_cluster();
    const SimulatedFileSystem& disk = producers.front()->get_file_system();
    run_load(capacity, 200ms);
    const uint64_t initial_size = disk.get_used_size();
    run_load(capacity, calibration_duration);
    for (SimulatedHost* host : producers)
      host->settings.disk_bytes_per_second = (disk.get_used_size() - initial_size) / (calibration_duration / 1s);
    return measure_overload();
  }

 protected:
  void start_cluster(uint32_t transfer_cpu_us = 100) {
    const auto modify_options = [](ClusterOptions& options) {
      options.chain.producer_count = options.chain.prover_count = producer_count;
      options.chain.proof_profile.merged_child_cpu_us = 200;
      options.account_count = 1U << sender_bit_width_max;
      // As at peak, most bytes of a batch are those of its transactions.
      options.settings.producer.batch_interval = 20ms;
    };
    cluster = std::make_unique<ReferenceCluster>(
        "", std::vector<uint32_t>(),
        LoadScale{.transfer_cpu_us = transfer_cpu_us, .modify_options = modify_options, .seed_offset = seed_offset});
    cluster->get_load().set_sender_distribution([&random = cluster->get_simulator().get_random()] {
      const size_t first_sender = size_t{1} << random.draw_index(sender_bit_width_max);
      return static_cast<AccountId>(random.draw_chance(50) ? 0 : first_sender + random.draw_index(first_sender));
    });
    for (uint32_t index = 0; index < producer_count; ++index)
      producers.push_back(&cluster->get_member(make_producer_id(index)).host);
  }

  void run_load(uint32_t transfers_per_second, Duration duration) {
    cluster->get_load().schedule_transfers(transfers_per_second, duration);
    cluster->run_for(duration);
  }

  /// Pauses `host` for the CPU time of the transactions that were sent to it since its last pause.
  void consume_cpu_time(SimulatedHost& host) {
    const Duration duration = std::exchange(due_cpu_times[&host], {});
    host.pause();
    cluster->get_simulator().schedule(std::max<Duration>(duration, 1ms) - 10us, [this, &host] {
      host.resume();
      cluster->get_simulator().schedule(10us, [this, &host] { consume_cpu_time(host); });
    });
  }

  /// Returns the p99 in milliseconds of the transfers that match `filter`.
  int64_t compute_p99_ms(const std::function<bool(const TimedTransfer&)>& filter) const {
    std::vector<Duration> latencies;
    for (const TimedTransfer& transfer : cluster->get_load().get_transfers()) {
      if (filter(transfer)) latencies.push_back(transfer.receipt_time.value() - transfer.submit_time);
    }
    std::ranges::sort(latencies);
    return latencies.at(latencies.size() * 99 / 100) / 1ms;
  }

  OverloadFigures measure_overload() {
    const char* seconds =
        std::getenv("PROOFLEDGER_OVERLOAD_SECONDS");  // NOLINT(concurrency-mt-unsafe): never modified.
    const Duration duration = (seconds != nullptr ? std::stoi(seconds) : 6) * 1s;
    const Simulator& simulator = cluster->get_simulator();
    const std::vector<TimedTransfer>& transfers = cluster->get_load().get_transfers();
    run_load(capacity / 10, 2s);
    const View view = cluster->get_view();
    const TimePoint start_time = simulator.get_time();
    const TimePoint end_time = start_time + duration;
    run_load(2 * capacity, duration);
    const auto is_excess = [&](const auto& transfer) {
      return transfer.submit_time < end_time && !transfer.receipt_time;
    };
    while (std::ranges::any_of(transfers, is_excess)) run_load(capacity / 10, 250ms);
    const TimePoint drain_time = simulator.get_time();
    run_load(capacity / 10, 2s);
    cluster->wait_until("every transfer has a receipt", [&] { return cluster->get_load().is_complete(); });

    const auto compute_goodput = [&](TimePoint first_time, TimePoint last_time) {
      const auto count = std::ranges::count_if(transfers, [&](const auto& transfer) {
        return transfer.receipt_time > first_time && transfer.receipt_time <= last_time;
      });
      return count * 1s / (last_time - first_time);
    };
    const auto is_light = [&](const TimedTransfer& transfer) {
      return transfer.sender >= light_sender_min && transfer.submit_time >= start_time;
    };
    const int64_t goodput = compute_goodput(start_time + 1s, end_time + 1s);
    const int64_t drain_goodput = compute_goodput(end_time + 1s, std::max(drain_time - 1s, end_time + 2s));
    const int64_t light_p99_ms = compute_p99_ms(is_light);
    const auto light_refusal_count =
        std::ranges::count_if(transfers, [&](const auto& transfer) { return is_light(transfer) && transfer.refusal; });
    const int64_t final_p99_ms =
        compute_p99_ms([&](const auto& transfer) { return transfer.submit_time > drain_time; });
    const uint64_t ordered_count = cluster->get_leader().get_number("finalized_transfers_total");
    fmt::print(
        "goodput {}, {} in the drain; light p99 {} ms, {} refused; {} transfers, {} ordered, {} resent; {} view "
        "changes; p99 after the drain {} ms\n",
        goodput, drain_goodput, light_p99_ms, light_refusal_count, transfers.size(), ordered_count,
        cluster->get_load().count_resends(), cluster->get_view() - view, final_p99_ms);
    return {.goodput = std::min(goodput, drain_goodput),
            .light_p99_ms = light_p99_ms,
            .light_refusal_count = light_refusal_count,
            .ordered_percent = (ordered_count + 1) * 100 / transfers.size(),
            .final_p99_ms = final_p99_ms,
            .view_change_count = cluster->get_view() - view};
  }

  uint64_t seed_offset;
  std::map<const SimulatedHost*, Duration> due_cpu_times;
  std::unique_ptr<ReferenceCluster> cluster;
  HostList producers;
};

// These miss the goals in the first seconds; see journal/decisions/ordering/admission.md. The wider limits only rule
// out a collapse.
constexpr OverloadLimits protocol_thread_limits{
    .goodput_percent_min = 60, .light_p99_ms_max = 5000, .light_refusal_count_max = 1200};
constexpr OverloadLimits uplink_limits{.goodput_percent_min = 70,
                                       .light_p99_ms_max = 5000,
                                       .light_refusal_count_max = 1200,
                                       .view_change_count_max = 2,
                                       .ordered_percent_max = 103,
                                       .final_p99_ms_max = 750};
constexpr OverloadLimits disk_limits{.goodput_percent_min = 85, .light_p99_ms_max = 2000};

void expect_missed_goals(const OverloadFigures& figures) {
  expect_known_failure("an overload misses the goals for goodput or light senders",
                       [&] { EXPECT_TRUE(figures.is_within({})); });
}

TEST(OverloadTest, ProversAreTheLimit) {
  EXPECT_TRUE(OverloadScenario().saturate_provers().is_within({}));
}

TEST(OverloadTest, SaturatedProtocolThreadsCauseNoCollapse) {
  const OverloadFigures figures = OverloadScenario().saturate_protocol_threads();
  EXPECT_TRUE(figures.is_within(protocol_thread_limits));
  expect_missed_goals(figures);
}

TEST(OverloadTest, UplinksAreTheLimit) {
  const OverloadFigures figures = OverloadScenario().saturate_uplinks();
  EXPECT_TRUE(figures.is_within(uplink_limits));
  expect_missed_goals(figures);
}

TEST(OverloadTest, SaturatedDisksCauseNoCollapse) {
  const OverloadFigures figures = OverloadScenario().saturate_disks();
  EXPECT_TRUE(figures.is_within(disk_limits));
  expect_missed_goals(figures);
}

TEST(LongRunningOverloadTest, LimitsHoldWithOtherSeeds) {
  for (const auto& [saturate_resource, limits] :
       {std::pair(&OverloadScenario::saturate_provers, OverloadLimits()),
        std::pair(&OverloadScenario::saturate_protocol_threads, protocol_thread_limits),
        std::pair(&OverloadScenario::saturate_disks, disk_limits)}) {
    bool is_within_limits = true;
    for (uint64_t seed_offset = 1; is_within_limits && seed_offset < 20; ++seed_offset) {
      is_within_limits = std::invoke(saturate_resource, OverloadScenario(seed_offset)).is_within(limits);
    }
    expect_known_failure("an overload exceeds its limits with some seeds", [&] { EXPECT_TRUE(is_within_limits); });
  }
}

}  // namespace
}  // namespace proofledger
