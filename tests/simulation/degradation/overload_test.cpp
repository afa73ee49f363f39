#include <gmock/gmock.h>

#include "availability/messages.hpp"
#include "simulation/degradation/commit_cost.hpp"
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
/// The receipts of a vote round arrive together. This covers two rounds.
constexpr Duration receipt_averaging_duration = 500ms;

/// The defaults are the goals under overload.
struct OverloadLimits {
  int64_t goodput_percent_min = 95;
  /// Applies to the receipts where goodput counts bytes.
  int64_t receipt_percent_min = 85;
  int64_t drain_goodput_percent_min = 95;
  int64_t light_p99_ms_max = 1000;
  int64_t light_refusal_count_max = 0;
  uint64_t view_change_count_max = 0;
  uint64_t ordered_percent_max = 101;
  int64_t final_p99_ms_max = 650;
};

std::optional<Duration> find_overload_duration() {
  const char* seconds = std::getenv("PROOFLEDGER_OVERLOAD_SECONDS");  // NOLINT(concurrency-mt-unsafe): never modified.
  return seconds != nullptr ? std::optional<Duration>(std::stoi(seconds) * 1s) : std::nullopt;
}

struct OverloadFigures {
  int64_t goodput = 0;
  int64_t receipt_rate = 0;
  int64_t drain_goodput = 0;
  int64_t light_p99_ms = 0;
  int64_t light_refusal_count = 0;
  /// Of the light senders' transfers too.
  int64_t not_ready_count = 0;
  /// The ordered transactions, duplicates included, as a percentage of the transfers.
  uint64_t ordered_percent = 0;
  int64_t final_p99_ms = 0;
  uint64_t view_change_count = 0;

  bool is_within(const OverloadLimits& limits) const {
    return goodput >= capacity * limits.goodput_percent_min / 100 &&
           receipt_rate >= capacity * limits.receipt_percent_min / 100 &&
           drain_goodput >= capacity * limits.drain_goodput_percent_min / 100 &&
           light_p99_ms <= limits.light_p99_ms_max && light_refusal_count <= limits.light_refusal_count_max &&
           ordered_percent < limits.ordered_percent_max && final_p99_ms <= limits.final_p99_ms_max &&
           view_change_count <= limits.view_change_count_max;
  }
};

/// A reference cluster of 8 producers, whose load doubles after one resource was limited to `capacity`. The environment
/// variable PROOFLEDGER_OVERLOAD_SECONDS selects the duration of the overload.
class OverloadScenario {
 public:
  explicit OverloadScenario(uint64_t offset = 0, SiteProfile profile = SiteProfile::regional)
      : seed_offset(offset), site_profile(profile) {}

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
    cluster->get_network().add_observer([this](const SentMessage& message) {
      if (message.channel == Channel::bulk && has_alternative_tag<BulkMessage, LaneBatch>(*message.bytes))
        sent_batch_size += message.bytes->size();
    });
    calibrate_resource([this] { return sent_batch_size; });
    for (const SimulatedHost* host : producers) bottleneck.limit_uplink(*host, 100);
    return measure_overload();
  }

  OverloadFigures saturate_disks() {
    start_cluster();
    const SimulatedFileSystem& disk = producers.front()->get_file_system();
    run_load(capacity, 200ms);
    calibrate_resource([&disk] { return disk.get_used_size(); });
    for (SimulatedHost* host : producers) host->settings.disk_bytes_per_second = resource_bytes_per_second;
    return measure_overload();
  }

  /// Two seconds into the overload, every disk writes something else for `stall_duration`, as in a flush of the index.
  OverloadFigures stall_saturated_disks(Duration stall_duration) {
    default_overload_duration = 12s;
    on_overload_start = [=, this] {
      const TimePoint start_time = cluster->get_simulator().get_time() + 2s;
      for (SimulatedHost* host : producers) {
        host->settings.adjust_job_duration = [=, this](std::string_view queue_name, Duration duration) {
          const TimePoint now = cluster->get_simulator().get_time();
          const bool is_stalled = queue_name == "block-write" && now >= start_time;
          return duration + (is_stalled ? std::max<Duration>(start_time + stall_duration - now, 0s) : 0s);
        };
      }
    };
    return saturate_disks();
  }

  /// Two-thirds of the producers commit at least `capacity`. Their rates differ by `step_percent` from one to the next.
  OverloadFigures saturate_commit_threads(uint32_t step_percent) {
    start_cluster();
    CommitCost commit_cost(*cluster);
    for (uint32_t index = 0; index < producer_count; ++index) {
      const uint32_t rank = ((3 * index) + 7) % producer_count;
      commit_cost.limit_rate(cluster->get_member(make_producer_id(index)),
                             capacity * (100 + (rank * step_percent) - (2 * step_percent)) / 100);
    }
    return measure_overload(receipt_averaging_duration);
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
        LoadScale{.transfer_cpu_us = transfer_cpu_us,
                  .modify_options = modify_options,
                  .seed_offset = seed_offset,
                  .site_profile = site_profile,
                  // The heaviest sender waits for about twice the duration.
                  .added_submission_timeout = 2 * find_overload_duration().value_or(0s)});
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

  /// Measures the bytes a second that `capacity` takes of a resource. `get_size` returns those that it has carried.
  void calibrate_resource(std::function<uint64_t()> get_size) {
    get_resource_size = std::move(get_size);
    const uint64_t initial_size = get_resource_size();
    run_load(capacity, calibration_duration);
    resource_bytes_per_second = (get_resource_size() - initial_size) / (calibration_duration / 1s);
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

  /// Returns the mean number of receipts over the `averaging_duration` whose midpoint is `time`.
  double count_receipts(TimePoint time, Duration averaging_duration) const {
    double count = 0;
    for (const TimedTransfer& transfer : cluster->get_load().get_transfers()) {
      const std::chrono::duration<double, Duration::period> age = time - transfer.receipt_time.value();
      count += averaging_duration == 0s ? static_cast<double>(age >= 0s)
                                        : std::clamp((age / averaging_duration) + 0.5, 0.0, 1.0);
    }
    return count;
  }

  /// The rates of receipts are differences of count_receipts() with `averaging_duration`.
  OverloadFigures measure_overload(Duration averaging_duration = 0s) {
    const Duration duration = find_overload_duration().value_or(default_overload_duration);
    const Simulator& simulator = cluster->get_simulator();
    const std::vector<TimedTransfer>& transfers = cluster->get_load().get_transfers();
    run_load(capacity / 10, 2s);
    const View view = cluster->get_view();
    const TimePoint start_time = simulator.get_time();
    const TimePoint end_time = start_time + duration;
    std::vector<uint64_t> resource_sizes;
    for (const Duration delay : {Duration(500ms), duration}) {
      if (get_resource_size)
        cluster->get_simulator().schedule(delay, [&] { resource_sizes.push_back(get_resource_size()); });
    }
    if (on_overload_start) on_overload_start();
    run_load(2 * capacity, duration);
    const auto is_excess = [&](const auto& transfer) {
      return transfer.submit_time < end_time && !transfer.receipt_time;
    };
    while (std::ranges::any_of(transfers, is_excess)) run_load(capacity / 10, 250ms);
    const TimePoint drain_time = simulator.get_time();
    run_load(capacity / 10, 2s);
    cluster->wait_until("every transfer has a receipt", [&] { return cluster->get_load().is_complete(); });

    const auto compute_goodput = [&](TimePoint first_time, TimePoint last_time) {
      const auto count = static_cast<int64_t>(count_receipts(last_time, averaging_duration) -
                                              count_receipts(first_time, averaging_duration));
      return count * 1s / (last_time - first_time);
    };
    const auto is_light = [&](const TimedTransfer& transfer) {
      return transfer.sender >= light_sender_min && transfer.submit_time >= start_time;
    };
    const int64_t receipt_rate = compute_goodput(start_time + 1s, end_time + 1s);
    // The light senders that go first take more bytes for a transfer than the calibrating load, half of which has one
    // sender and so one public key. A byte rate therefore counts by the share of it that carried transactions.
    const int64_t goodput = get_resource_size ? static_cast<int64_t>((resource_sizes.at(1) - resource_sizes.at(0)) *
                                                                     capacity / resource_bytes_per_second) *
                                                    1s / (duration - 500ms)
                                              : receipt_rate;
    const int64_t drain_goodput = compute_goodput(end_time + 1s, std::max(drain_time - 1s, end_time + 2s));
    const int64_t light_p99_ms = compute_p99_ms(is_light);
    const auto light_refusal_count =
        std::ranges::count_if(transfers, [&](const auto& transfer) { return is_light(transfer) && transfer.refusal; });
    const int64_t final_p99_ms =
        compute_p99_ms([&](const auto& transfer) { return transfer.submit_time > drain_time; });
    const uint64_t ordered_count = cluster->get_leader().get_number("finalized_transfers_total");
    fmt::print(
        "goodput {}, {} receipts, {} in the drain; light p99 {} ms, {} refused; {} transfers, {} ordered, {} resent; "
        "{} view "
        "changes; p99 after the drain {} ms\n",
        goodput, receipt_rate, drain_goodput, light_p99_ms, light_refusal_count, transfers.size(), ordered_count,
        cluster->get_load().count_resends(), cluster->get_view() - view, final_p99_ms);
    return {
        .goodput = goodput,
        .receipt_rate = receipt_rate,
        .drain_goodput = drain_goodput,
        .light_p99_ms = light_p99_ms,
        .light_refusal_count = light_refusal_count,
        .not_ready_count = std::ranges::count_if(
            transfers,
            [&](const auto& transfer) { return is_light(transfer) && transfer.refusal == RefusalReason::not_ready; }),
        .ordered_percent = (ordered_count + 1) * 100 / transfers.size(),
        .final_p99_ms = final_p99_ms,
        .view_change_count = cluster->get_view() - view};
  }

  std::function<uint64_t()> get_resource_size;
  Duration default_overload_duration = 6s;
  Callback on_overload_start;
  uint64_t resource_bytes_per_second = 0;
  uint64_t sent_batch_size = 0;
  uint64_t seed_offset;
  SiteProfile site_profile;
  std::map<const SimulatedHost*, Duration> due_cpu_times;
  std::unique_ptr<ReferenceCluster> cluster;
  HostList producers;
};

// The wider limits apply beside the expected failures. See journal/decisions/ordering/admission-credits.md.
constexpr OverloadLimits protocol_thread_limits{.drain_goodput_percent_min = 80, .light_p99_ms_max = 1300};
constexpr OverloadLimits uplink_limits{.goodput_percent_min = 90,
                                       .receipt_percent_min = 70,
                                       .drain_goodput_percent_min = 70,
                                       .light_p99_ms_max = 1500,
                                       .light_refusal_count_max = 50,
                                       .view_change_count_max = 1,
                                       .final_p99_ms_max = 750};

TEST(OverloadTest, ProversAreTheLimit) {
  EXPECT_TRUE(OverloadScenario().saturate_provers().is_within({}));
}

using CommitOverloadTest = testing::TestWithParam<uint32_t>;

// The first queue is longer than the target, because nothing shows the capacity earlier.
TEST_P(CommitOverloadTest, SlowerProducersKeepServingLightSenders) {
  const OverloadFigures figures = OverloadScenario(7).saturate_commit_threads(GetParam());
  EXPECT_TRUE(figures.is_within({.light_p99_ms_max = 2000, .light_refusal_count_max = 60, .final_p99_ms_max = 750}));
  EXPECT_EQ(figures.not_ready_count, 0);
}

INSTANTIATE_TEST_SUITE_P(StepPercent, CommitOverloadTest, testing::Values(0, 10));

// Light senders miss their goal with every seed that was tried. With this one, the drain misses its goal too.
TEST(OverloadTest, UnequalCommitThreadsAreTheLimit) {
  const OverloadFigures figures = OverloadScenario(11).saturate_commit_threads(10);
  expect_known_failure("an overload of the commit threads delays light senders, and can drain below the capacity",
                       [&] { EXPECT_TRUE(figures.is_within({})); });
}

using Bottleneck = OverloadFigures (OverloadScenario::*)();

/// Single seeds can meet the goals. `figures` are those of the first.
bool do_all_seeds_meet_goals(Bottleneck saturate_resource, const OverloadFigures& figures) {
  bool meets_goals = figures.is_within({});
  for (uint64_t seed_offset = 1; meets_goals && seed_offset < 20; ++seed_offset)
    meets_goals = std::invoke(saturate_resource, OverloadScenario(seed_offset)).is_within({});
  return meets_goals;
}

TEST(OverloadTest, ProversMeetTheGoalsWithOtherSeeds) {
  const OverloadFigures figures = OverloadScenario(1).saturate_provers();
  const bool meets_goals = do_all_seeds_meet_goals(&OverloadScenario::saturate_provers, figures);
  expect_known_failure("an overload of the provers misses a goal with some seeds", [&] { EXPECT_TRUE(meets_goals); });
}

TEST(OverloadTest, LightSendersStayFastAcrossContinents) {
  const OverloadFigures figures = OverloadScenario(0, SiteProfile::global).saturate_provers();
  EXPECT_LE(figures.light_p99_ms, 3500);
  expect_known_failure("an overload across continents delays light senders by over 1 s",
                       [&] { EXPECT_LE(figures.light_p99_ms, OverloadLimits().light_p99_ms_max); });
}

TEST(OverloadTest, DisksAreTheLimit) {
  const OverloadFigures figures = OverloadScenario().saturate_disks();
  EXPECT_TRUE(figures.is_within({}));
  const bool meets_goals = do_all_seeds_meet_goals(&OverloadScenario::saturate_disks, figures);
  expect_known_failure("an overload of the disks misses a latency goal with some seeds",
                       [&] { EXPECT_TRUE(meets_goals); });
}

// The stall takes 26% of the measured time.
TEST(OverloadTest, StallOfAllSaturatedDisksReplacesNoLeader) {
  const OverloadFigures figures = OverloadScenario().stall_saturated_disks(3s);
  EXPECT_EQ(figures.view_change_count, 0);
  EXPECT_GE(figures.goodput, capacity * 68 / 100);
  EXPECT_GE(figures.drain_goodput, capacity * OverloadLimits().drain_goodput_percent_min / 100);
}

TEST(OverloadTest, ProtocolThreadsAreTheLimit) {
  const OverloadFigures figures = OverloadScenario().saturate_protocol_threads();
  EXPECT_TRUE(figures.is_within(protocol_thread_limits));
  expect_known_failure("refusals take over 5% of saturated threads while one sender's backlog drains",
                       [&] { EXPECT_TRUE(figures.is_within({})); });
}

TEST(OverloadTest, UplinksAreTheLimit) {
  const OverloadFigures figures = OverloadScenario().saturate_uplinks();
  EXPECT_TRUE(figures.is_within(uplink_limits));
  const bool meets_goals = do_all_seeds_meet_goals(&OverloadScenario::saturate_uplinks, figures);
  expect_known_failure("the first second of an overload of the uplinks delays light senders by over 1 s",
                       [&] { EXPECT_TRUE(meets_goals); });
}

constexpr std::array bottlenecks{&OverloadScenario::saturate_provers, &OverloadScenario::saturate_disks,
                                 &OverloadScenario::saturate_protocol_threads, &OverloadScenario::saturate_uplinks};
using OverloadCase = std::tuple<Bottleneck, SiteProfile, uint64_t>;

/// See journal/bugs/load/global-overload-exceeds-collapse-limits.md.
constexpr std::array<OverloadCase, 4> known_failure_cases{{
    {&OverloadScenario::saturate_protocol_threads, SiteProfile::global, 0},
    {&OverloadScenario::saturate_protocol_threads, SiteProfile::global, 4},
    {&OverloadScenario::saturate_uplinks, SiteProfile::global, 1},
    {&OverloadScenario::saturate_uplinks, SiteProfile::global, 2},
}};

using LongRunningOverloadTest = testing::TestWithParam<OverloadCase>;

// Every seed is a test of its own, so one miss hides no other.
TEST_P(LongRunningOverloadTest, NoSeedCollapses) {
  const auto [saturate_resource, site_profile, seed_offset] = GetParam();
  const bool is_global = site_profile == SiteProfile::global;
  const OverloadFigures figures = std::invoke(saturate_resource, OverloadScenario(seed_offset, site_profile));
  OverloadLimits limits{.goodput_percent_min = is_global ? 75 : 85,
                        .receipt_percent_min = 70,
                        .drain_goodput_percent_min = 70,
                        .light_p99_ms_max = 3500,
                        .light_refusal_count_max = 500,
                        .view_change_count_max = 1,
                        .ordered_percent_max = 103,
                        .final_p99_ms_max = is_global ? 2000 : 750};
  if (std::ranges::count(known_failure_cases, GetParam()) != 0) {
    expect_known_failure("across continents, an overload of threads or uplinks can exceed the limits of a collapse",
                         [&] { EXPECT_TRUE(figures.is_within(limits)); });
    // Beside the expected failure, a case has wider values only for the limits that it misses.
    if (saturate_resource == &OverloadScenario::saturate_uplinks && seed_offset == 2) {
      limits.view_change_count_max = 5;
    } else {
      limits.light_p99_ms_max = 5000;
    }
    if (seed_offset == 0) limits.goodput_percent_min = 74;
  }
  EXPECT_TRUE(figures.is_within(limits));
}

std::string format_case_name(const testing::TestParamInfo<LongRunningOverloadTest::ParamType>& parameter) {
  constexpr std::array names{"provers", "disks", "threads", "uplinks"};
  const auto [saturate_resource, site_profile, seed_offset] = parameter.param;
  return fmt::format("{}_{}_{}", names.at(std::ranges::find(bottlenecks, saturate_resource) - bottlenecks.begin()),
                     get_site_profile_name(site_profile), seed_offset);
}

INSTANTIATE_TEST_SUITE_P(LongRunningSeeds, LongRunningOverloadTest,
                         testing::Combine(testing::ValuesIn(bottlenecks),
                                          testing::Values(SiteProfile::regional, SiteProfile::global),
                                          testing::Range<uint64_t>(0, 6)),
                         format_case_name);

// CTest runs these, because their names do not begin with LongRunning.
INSTANTIATE_TEST_SUITE_P(KnownFailures, LongRunningOverloadTest, testing::ValuesIn(known_failure_cases),
                         format_case_name);

}  // namespace
}  // namespace proofledger
