#include "proving/lease_scheduler.hpp"

#include <gmock/gmock.h>

#include "proving/proving_fixture.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::Pair;

class LeaseSchedulerTest : public ProvingFixture {
 protected:
  explicit LeaseSchedulerTest(uint32_t count = 4) : ProvingFixture(count) {
    for (uint32_t index = 0; index < peers.get_count(); ++index)
      peers.set_status(index, {.view = 1, .prover_thread_count = 16});
  }

  /// Orders a block, and returns the number of its segments that each producer must prove.
  std::map<uint32_t, uint32_t> schedule_block(uint32_t transaction_count) {
    append_block(transaction_count);
    leases.clear();
    table.update();
    scheduler.update(0);
    std::map<uint32_t, uint32_t> segment_counts;
    for (const Lease& lease : leases) {
      segment_counts[lease.producer_index] += (lease.range.get_size() + lease.segment_size - 1) / lease.segment_size;
    }
    return segment_counts;
  }

  void run_for(Duration duration) {
    for (; duration > 0s; duration -= 10ms) {
      simulator.run_for(10ms);
      table.handle_tick();
    }
  }

  LeaseTable table{proving};
  BlockMerger merger{proving};
  std::vector<Lease> leases;
  LeaseScheduler scheduler{proving, table, merger, 1, [this](const LeaseGrant& grant) {
                             leases.insert(leases.end(), grant.leases.begin(), grant.leases.end());
                           }};
};

TEST_F(LeaseSchedulerTest, LeaderProvesASmallBlockItselfOnAllItsThreads) {
  EXPECT_THAT(schedule_block(400), ElementsAre(Pair(0, 16)));
}

TEST_F(LeaseSchedulerTest, AvoidsAProducerWhoseLeaseTakesLongerThanExpected) {
  EXPECT_THAT(schedule_block(1), ElementsAre(Pair(0, 1)));
  run_for(10ms);
  EXPECT_THAT(schedule_block(1), ElementsAre(Pair(0, 1)));
  run_for(50ms);
  EXPECT_THAT(schedule_block(1), ElementsAre(Pair(1, 1)));
}

TEST_F(LeaseSchedulerTest, SpreadsABlockByTheWeightOfItsTransactions) {
  std::vector<Transaction> transactions(120, {.operation = AtomicTransfer{.legs = std::vector<Leg>(16)}});
  append_batches({hash_batch({.transactions = transactions})});
  scheduler.update(0);
  ASSERT_EQ(leases.size(), 4);
  for (const Lease& lease : leases) {
    EXPECT_EQ(lease.range.get_size(), 30);
    EXPECT_EQ(table.get_leased_count(lease.producer_index), 30 * 16);
  }
}

TEST_F(LeaseSchedulerTest, SpreadsEachBlockAsOneWave) {
  const auto one_wave = ElementsAre(Pair(0, 16), Pair(1, 16), Pair(2, 16), Pair(3, 16));
  EXPECT_THAT(schedule_block(64 * 30), one_wave);
  run_for(50ms);
  EXPECT_THAT(schedule_block(64 * 30), one_wave);
}

TEST_F(LeaseSchedulerTest, SizesLeasesByThePaceOfTheirLessees) {
  table.handle_announcement(2, 0, 0, {.pace_percent = 200});
  ASSERT_EQ(schedule_block(56 * 40).size(), 4);
  for (const Lease& lease : leases) EXPECT_EQ(lease.segment_size, lease.producer_index == 2 ? 20 : 40);
}

TEST_F(LeaseSchedulerTest, RepeatsAllLeasesOfALesseeAtItsFirstTimeout) {
  table.add_lease(append_block(400)->block->get_key(), {{0, 400}, 3, 25});
  run_for(150ms);
  table.add_lease(append_block(400)->block->get_key(), {{0, 400}, 3, 25});
  scheduler.update(0);
  EXPECT_THAT(leases, testing::IsEmpty());

  run_for(10ms);
  scheduler.update(0);
  EXPECT_EQ(scheduler.get_repeated_transaction_count(), 800);
  for (const Lease& lease : leases) EXPECT_EQ(lease.producer_index == 3, lease.is_probe);
}

TEST_F(LeaseSchedulerTest, RepeatsTheLeaseOfALesseeThatLagsBehindMostProducers) {
  ASSERT_EQ(schedule_block(2000).size(), 4);
  run_for(90ms);
  for (const uint32_t index : {0, 1, 2}) peers.raise_durable_height(index, 2);
  scheduler.update(0);
  EXPECT_GT(scheduler.get_repeated_transaction_count(), 0);
}

TEST_F(LeaseSchedulerTest, RenewsInheritedLeasesWithoutBlamingTheirLessees) {
  schedule_block(64 * 30);
  run_for(400ms);
  table.start_view();
  leases.clear();
  scheduler.renew_leases(0);
  EXPECT_EQ(leases.size(), 4);
  run_for(50ms);
  EXPECT_EQ(schedule_block(64 * 30).size(), 4);
  EXPECT_EQ(scheduler.get_repeated_transaction_count(), 0);
}

TEST_F(LeaseSchedulerTest, LeaderWithoutLesseesTakesOnlyTheWindowOfItsOwnProvers) {
  for (uint32_t index = 0; index < peers.get_count(); ++index) peers.set_status(index, {.view = 1});
  for (uint32_t index = 0; index < 8; ++index)
    ASSERT_TRUE(provers.handle_message(index, encode(ProverResponse(ProverCapacity{1}))));
  schedule_block(3000);
  EXPECT_GT(table.get_leased_count(0), 0);
  EXPECT_LT(table.get_leased_count(0), 2 * costs.get_window_size(2));
}

TEST_F(LeaseSchedulerTest, RepeatsNoLeaseSoonerThanTheRewindOfItsStateTreeWouldTake) {
  table.add_lease(append_block(1)->block->get_key(), {{0, 1}, 3, 1});
  for (Height height = 2; height <= 3; ++height) {
    append_block(40'000);
    proofs.publish_proof(make_proof(get_boundary(height - 1), get_boundary(height)));
  }
  run_for(110ms);
  ASSERT_TRUE(table.get_lessees().is_late(3));
  scheduler.update(0);
  EXPECT_EQ(scheduler.get_repeated_transaction_count(), 0);
  run_for(10ms);
  scheduler.update(0);
  EXPECT_EQ(scheduler.get_repeated_transaction_count(), 1);
}

TEST_F(LeaseSchedulerTest, PrefersAProducerThatHasStoredTheRecentBlocks) {
  for (int index = 0; index < 5; ++index) append_block(100);
  peers.set_status(0, {.view = 1});
  peers.raise_durable_height(2, 3);
  append_block(1);
  scheduler.update(5);
  ASSERT_EQ(leases.size(), 1);
  EXPECT_EQ(leases.front().producer_index, 2);
}

TEST_F(LeaseSchedulerTest, SpreadsCheapProofsOverAllLesseesBeforeItFillsTheirSlots) {
  costs = CostModel({.transfer_cpu_us = 20, .merged_child_cpu_us = 2000}, 0, 4);
  EXPECT_THAT(schedule_block(12 * 640), ElementsAre(Pair(0, 3), Pair(1, 3), Pair(2, 3), Pair(3, 3)));
}

TEST_F(LeaseSchedulerTest, LeasesNoBlockFromWhichARepeatWouldRewindTooFar) {
  costs = CostModel({.transfer_cpu_us = 1}, 0, 4);
  ASSERT_FALSE(schedule_block(1).empty());
  const std::vector<Transaction> transactions(4000, {.operation = AtomicTransfer{.legs = std::vector<Leg>(16)}});
  while (pipeline.count_transactions() * RewindCostMeter::cost_min <= rewind_wait_max) {
    append_batches({hash_batch({.transactions = transactions})});
    const Height height = pipeline.get_executed_height();
    proofs.publish_proof(make_proof(get_boundary(height - 1), get_boundary(height)));
  }
  EXPECT_THAT(schedule_block(1), testing::IsEmpty());
  scheduler.update(pipeline.get_executed_height() - 1);
  EXPECT_EQ(leases.size(), 1);
}

TEST_F(LeaseSchedulerTest, ReportedQueueShrinksTheNextLease) {
  schedule_block(64 * 30);
  const Lease first = leases.at(2);
  simulator.run_for(50ms);
  table.handle_announcement(first.producer_index, 1, first.range.begin, {.pace_percent = 100, .queue_ms = 30});
  ASSERT_EQ(schedule_block(64 * 30).size(), 4);
  for (const Lease& lease : leases) EXPECT_EQ(lease.segment_size < 25, lease.producer_index == first.producer_index);
}

/// Producers 1 and 5 share a failure domain.
/// A clock that advances within an event, as a real one does.
class AdvancingClock final : public Scheduler {
 public:
  explicit AdvancingClock(Scheduler& scheduler) : scheduler_(scheduler) {}

  /// Adds an hour to the time of all reads after the next `read_count`.
  void advance_after_reads(int read_count) { remaining_read_count_ = read_count; }
  bool has_advanced() const { return remaining_read_count_ < 0; }

  TimePoint get_time() const override { return scheduler_.get_time() + (--remaining_read_count_ < 0 ? 1h : 0h); }
  uint64_t get_wall_time_ms() const override { return scheduler_.get_wall_time_ms(); }
  void schedule(Duration delay, Callback callback) override { scheduler_.schedule(delay, std::move(callback)); }
  JobQueue& create_job_queue(std::string_view name, unsigned thread_count) override {
    return scheduler_.create_job_queue(name, thread_count);
  }

 private:
  Scheduler& scheduler_;
  mutable int remaining_read_count_ = INT_MAX;
};

TEST_F(LeaseSchedulerTest, LeasesABlockWhileTheLivenessTimeoutOfItsLesseesExpires) {
  append_block(400);
  bool has_expired = true;
  for (int read_count = 0; has_expired; ++read_count) {
    AdvancingClock clock(runtime.scheduler);
    const Runtime peer_runtime{clock,          transport,          runtime.file_system,
                               runtime.random, runtime.cpu_burner, runtime.logger};
    PeerTable expiring_peers(peer_runtime, producer_count, 0);
    for (uint32_t index = 0; index < producer_count; ++index) expiring_peers.set_status(index, peers.get_status(index));
    HolderContext holder{runtime, context.chain, 0, key, expiring_peers, [] {}};
    ProvingContext expiring_context{holder, costs, pipeline, provers, proofs};
    LeaseTable empty_table(expiring_context);
    size_t lease_count = 0;
    LeaseScheduler leader(expiring_context, empty_table, merger, 1,
                          [&](const LeaseGrant& grant) { lease_count += grant.leases.size(); });
    clock.advance_after_reads(read_count);
    leader.update(0);
    EXPECT_GT(lease_count, 0) << "read_count " << read_count;
    has_expired = clock.has_advanced();
  }
}

class LendingTest : public LeaseSchedulerTest {
 protected:
  LendingTest() : LeaseSchedulerTest(8) {}

  /// Leases a block, which producer 1 commits `delay` after the others. Returns the next lease for its provers.
  Lease measure_delay(Duration delay) {
    schedule_block(128 * 30);
    for (const uint32_t index : {0, 2, 3, 4, 5, 6, 7}) scheduler.handle_commit_report(index, 1);
    simulator.run_for(delay);
    scheduler.handle_commit_report(1, 1);
    simulator.run_for(50ms - delay);
    schedule_block(128 * 30);
    return find_lease_for_provers(1);
  }

  Lease find_lease_for_provers(uint32_t owner_index) const {
    const auto lease = std::ranges::find_if(
        leases, [&](const Lease& other) { return other.get_owner_index() == owner_index && !other.is_probe; });
    return lease == leases.end() ? Lease() : *lease;
  }
};

TEST_F(LendingTest, ProducerKeepsItsProversDespiteASmallDelay) {
  EXPECT_EQ(measure_delay(2ms).producer_index, 1);
}

TEST_F(LendingTest, ProversOfASlowProducerGetAFullShareFromItsNeighbor) {
  const Lease lease = measure_delay(20ms);
  EXPECT_EQ(lease.producer_index, 5);
  EXPECT_EQ(lease.range.get_size(), 16 * 30);
  EXPECT_EQ(find_lease_for_provers(5).producer_index, 5);
}

TEST_F(LendingTest, OverdueLeaseMakesOnlyItsBorrowerLate) {
  table.add_lease(append_block(400)->block->get_key(),
                  {.range = {0, 400}, .producer_index = 5, .segment_size = 25, .lender_index = 1});
  run_for(200ms);
  EXPECT_TRUE(table.get_lessees().is_late(5));
  EXPECT_FALSE(table.get_lessees().is_late(1));

  schedule_block(128 * 30);
  for (const Lease& lease : leases) EXPECT_EQ(lease.producer_index == 5, lease.is_probe);
  EXPECT_EQ(find_lease_for_provers(5).producer_index, 1);
}

class SlowLesseeTest : public LeaseSchedulerTest {
 protected:
  /// Has producer 0, whose proofs this fixture can publish, deliver leases of one transaction after `duration`.
  void deliver_leases(Duration duration, int lease_count) {
    for (int index = 0; index < lease_count; ++index) {
      const BlockKey block_key = append_block(1)->block->get_key();
      table.add_lease(block_key, {.range = {0, 1}, .producer_index = 0, .segment_size = 1});
      simulator.run_for(duration);
      proofs.publish_proof(make_proof(get_boundary(block_key.height - 1), get_boundary(block_key.height)));
      table.update();
    }
    refresh_statuses();
  }

  void refresh_statuses() {
    for (uint32_t index = 0; index < peers.get_count(); ++index)
      peers.set_status(index, {.view = 1, .durable_height = 1000, .prover_thread_count = 16});
  }

  const Lease& find_lease(uint32_t producer_index) const {
    return *std::ranges::find(leases, producer_index, &Lease::producer_index);
  }
};

TEST_F(SlowLesseeTest, GetsSmallerSegments) {
  deliver_leases(9ms, 40);
  ASSERT_EQ(schedule_block(2000).size(), 4);
  EXPECT_NEAR(find_lease(1).segment_size - find_lease(0).segment_size, 8, 2);
}

TEST_F(SlowLesseeTest, GetsNoShareButIsProbedWithADuplicate) {
  deliver_leases(90ms, 20);
  EXPECT_EQ(schedule_block(1500).count(0), 0);

  for (uint32_t index = 1; index < peers.get_count(); ++index) peers.set_connected(index, false);
  table.update();
  simulator.run_for(400ms);
  for (uint32_t index = 1; index < peers.get_count(); ++index) peers.set_connected(index, true);
  refresh_statuses();
  leases.clear();
  scheduler.update(0);
  ASSERT_EQ(leases.size(), 4);
  EXPECT_EQ(leases[3].producer_index, 0);
  EXPECT_TRUE(leases[3].is_probe);
  EXPECT_EQ(leases[3].range, leases[2].range);
}

TEST_F(LeaseSchedulerTest, UsesFullSegmentsBehindAQueue) {
  schedule_block(8000);
  ASSERT_FALSE(schedule_block(2000).empty());
  for (const Lease& lease : leases) EXPECT_EQ(lease.segment_size, costs.get_segment_size());
}

}  // namespace
}  // namespace proofledger
