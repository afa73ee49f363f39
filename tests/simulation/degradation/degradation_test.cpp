// Each test prints its figures, which are in virtual time.

#include <gmock/gmock.h>

#include "simulation/degradation/reference_cluster.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

struct HostFault {
  std::string name;
  std::function<void(ReferenceCluster&, SimulatedHost&)> inject;
  /// A name from faults/faults.hpp, if the fault is a lie.
  std::string_view behavior;
  /// If set, it replaces `inject` and gets all victims at once.
  std::function<void(ReferenceCluster&, const HostList&)> inject_together;
};

struct Victims {
  std::string name;
  /// Producer 0 leads the first view.
  std::vector<uint32_t> indexes;
  LoadScale scale;
  bool includes_provers = false;
};

Victims make_peak_victims(const Victims& victims) {
  return {victims.name + "_at_peak", victims.indexes, peak_scale, /*includes_provers=*/victims.indexes.size() > 1};
}

HostFault make_link_fault(int percent) {
  return {fmt::format("link_at_{}_percent", percent), [percent](auto& cluster, auto& host) {
            cluster.get_bottleneck().limit_uplink(host, percent);
            cluster.get_bottleneck().limit_downlink(host, percent);
          }};
}

HostFault make_disk_fault(Duration duration) {
  return {fmt::format("syncs_of_{}_ms", duration / 1ms),
          [duration](auto&, auto& host) { host.settings.sync_duration = {duration / 2, duration * 3 / 2}; }};
}

HostFault make_lie(std::string name, std::string_view behavior) {
  return {std::move(name), [](auto&, auto& host) { ReferenceCluster::trigger_fault(host); }, behavior};
}

const HostFault throttling{"throttled", [](auto& cluster, auto& host) { cluster.throttle_host(host, 90ms, 100ms); }};
const HostFault isolation{"isolated", [](auto& cluster, auto& host) { cluster.get_network().isolate({&host}); }};
const HostFault partition{.name = "partitioned", .inject_together = [](auto& cluster, auto& hosts) {
                            cluster.partition_gradually(hosts, 100ms);
                          }};
const HostFault withholding = make_lie("withholding", "withhold-data");
const HostFault proposal_omission = make_lie("omitting_proposals", "omit-proposals");
const HostFault lease_omission = make_lie("omitting_leases", "omit-leases");
const HostFault head_splitting = make_lie("splitting_heads", "split-heads");
const HostFault slow_jobs{"slow_jobs", [](auto&, auto& host) { host.settings.job_duration = {5ms, 15ms}; }};
const HostFault high_latency{"high_latency", [](auto& cluster, auto& host) { cluster.add_latency(host, 100ms); }};

const std::vector<HostFault> host_faults{
    {"crashed", [](auto&, auto& host) { host.crash(); }},
    {"paused", [](auto&, auto& host) { host.pause(); }},
    isolation,
    partition,
    make_link_fault(75),
    make_link_fault(10),
    {"slow_uplink", [](auto& cluster, auto& host) { cluster.get_bottleneck().limit_uplink(host, 50); }},
    {"slow_downlink", [](auto& cluster, auto& host) { cluster.get_bottleneck().limit_downlink(host, 50); }},
    high_latency,
    make_disk_fault(400ms),
    make_disk_fault(5s),
    throttling,
    slow_jobs,
    withholding,
    make_lie("forging", "forge-proof"),
    make_lie("equivocating", "equivocate")};

/// These leaders sign nothing invalid, and answer all probes.
const std::vector<HostFault> leader_lies{make_lie("idle", "send-only-heartbeats"),
                                         proposal_omission,
                                         lease_omission,
                                         make_lie("censoring_a_lane", "censor-lane"),
                                         head_splitting,
                                         make_lie("misleading_one_holder", "mislead-one-holder"),
                                         make_lie("forging_transactions", "forge-transaction"),
                                         make_lie("inventing_state", "invent-state"),
                                         make_lie("forking_privately", "order-private-forks"),
                                         make_lie("flooding_leases", "flood-leases")};

const Victims leader{"leader", {0}};
const Victims successor{"successor", {1}};
const Victims leader_and_successor{"leader_and_successor", {0, 1}};
const Victims leader_domain{"leader_domain", {0, 4, 8, 12}};
const Victims successor_domain{"successor_domain", {1, 5, 9, 13}};

/// The defaults are the targets.
struct Latencies {
  int64_t gap_ms = 1000;
  int64_t slowest_ms = 2000;
  int64_t late_p99_ms = 1000;

  bool is_within(const Latencies& limits) const {
    return gap_ms <= limits.gap_ms && slowest_ms <= limits.slowest_ms && late_p99_ms <= limits.late_p99_ms;
  }
};

Latencies measure_latencies(const Victims& victims, const HostFault& fault) {
  ReferenceCluster cluster(fault.behavior, victims.indexes, victims.scale);
  EXPECT_EQ(cluster.get_view(), 1);
  TimePoint fault_time;
  const auto inject_fault = [&] {
    fault_time = cluster.get_simulator().get_time();
    HostList hosts;
    for (const uint32_t index : victims.indexes) {
      hosts.push_back(&cluster.get_member(make_producer_id(index)).host);
      if (victims.includes_provers) hosts.push_back(&cluster.get_member(make_prover_id(index)).host);
    }
    if (fault.inject_together) return fault.inject_together(cluster, hosts);
    for (SimulatedHost* host : hosts) fault.inject(cluster, *host);
  };
  cluster.run_load(inject_fault, 7s);
  const ClientLoad& load = cluster.get_load();
  const int64_t gap_ms = load.get_finality_gap() / 1ms;
  const int64_t slowest_ms = load.get_latency(100) / 1ms;
  const int64_t late_p99_ms = load.get_latency(99, fault_time + 5s) / 1ms;
  fmt::print("{} {}: gap {} ms, slowest {} ms, p99 after 5 s {} ms, view {}\n", victims.name, fault.name, gap_ms,
             slowest_ms, late_p99_ms, cluster.get_view());
  return {gap_ms, slowest_ms, late_p99_ms};
}

class DegradationTest : public testing::TestWithParam<std::tuple<Victims, HostFault>> {};

TEST_P(DegradationTest, TransfersStayFast) {
  EXPECT_TRUE(std::apply(measure_latencies, GetParam()).is_within({}));
}

// The first seed misses the target, by little.
TEST(ThrottledDomainTest, TransfersStayFastAtPeak) {
  Victims victims = make_peak_victims(leader_domain);
  const int64_t target_ms = Latencies().slowest_ms;
  Latencies latencies{.slowest_ms = 0};
  for (; latencies.slowest_ms <= target_ms && victims.scale.seed_offset < 20; ++victims.scale.seed_offset) {
    latencies = measure_latencies(victims, throttling);
    EXPECT_TRUE(latencies.is_within({.slowest_ms = target_ms * 5 / 4}));
  }
  expect_known_failure("throttling the leader's domain at peak delays a transfer by over 2 s",
                       [&] { EXPECT_LE(latencies.slowest_ms, target_ms); });
}

class ManySeedsTest : public DegradationTest {};

TEST_P(ManySeedsTest, TransfersStayFast) {
  auto [victims, fault] = GetParam();
  for (; victims.scale.seed_offset < 20; ++victims.scale.seed_offset)
    EXPECT_TRUE(measure_latencies(victims, fault).is_within({})) << "seed_offset " << victims.scale.seed_offset;
}

/// These are the closest to the targets.
const std::vector<DegradationTest::ParamType> hardest_cases{
    {make_peak_victims(leader_domain), withholding},
    {leader_and_successor, make_link_fault(50)},
    {leader_and_successor, make_lie("colluding", "collude-withholding")},
    {leader_and_successor, throttling}};

std::vector<DegradationTest::ParamType> list_peak_cases() {
  std::vector<DegradationTest::ParamType> cases;
  for (const Victims& victims : {leader, successor, leader_domain, successor_domain}) {
    for (const HostFault& fault : host_faults) {
      // ThrottledDomainTest has that case.
      if (victims.name == leader_domain.name && fault.name == throttling.name) continue;
      cases.emplace_back(make_peak_victims(victims), fault);
    }
  }
  return cases;
}

std::string get_test_name(const testing::TestParamInfo<DegradationTest::ParamType>& test) {
  return std::get<Victims>(test.param).name + "_" + std::get<HostFault>(test.param).name;
}

INSTANTIATE_TEST_SUITE_P(Regression, DegradationTest,
                         testing::Values(std::tuple(leader, make_link_fault(75)), std::tuple(leader, throttling),
                                         std::tuple(leader, withholding), std::tuple(leader_domain, isolation),
                                         std::tuple(leader, proposal_omission), std::tuple(leader, lease_omission),
                                         std::tuple(leader, head_splitting), std::tuple(successor_domain, isolation),
                                         std::tuple(successor_domain, make_disk_fault(5s)),
                                         std::tuple(successor_domain, withholding)),
                         get_test_name);
INSTANTIATE_TEST_SUITE_P(Hardest, DegradationTest, testing::ValuesIn(hardest_cases), get_test_name);
// These take over ten minutes of CPU time, so ctest leaves them out. Run them with --gtest_filter='LongRunning*'.
INSTANTIATE_TEST_SUITE_P(LongRunning, ManySeedsTest, testing::ValuesIn(hardest_cases), get_test_name);
INSTANTIATE_TEST_SUITE_P(LongRunningBenchmark, DegradationTest,
                         testing::Combine(testing::Values(leader, successor, leader_domain, successor_domain),
                                          testing::ValuesIn(host_faults)),
                         get_test_name);
INSTANTIATE_TEST_SUITE_P(LongRunningPeak, DegradationTest, testing::ValuesIn(list_peak_cases()), get_test_name);
INSTANTIATE_TEST_SUITE_P(LongRunningLeaderLies, DegradationTest,
                         testing::Combine(testing::Values(leader, leader_domain, make_peak_victims(leader)),
                                          testing::ValuesIn(leader_lies)),
                         get_test_name);

}  // namespace
}  // namespace proofledger
