#include "execution/commit_queue.hpp"

#include <gmock/gmock.h>

#include "execution/rewind_cost_meter.hpp"
#include "simulator/simulator.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using Kind = CommitCall::Kind;

class CommitQueueTest : public testing::Test {
 protected:
  CommitQueueTest() {
    host.settings.adjust_job_duration = [](std::string_view, Duration) { return CommitQueue::backlog_delay_min; };
  }

  void submit(const std::string& name, const CommitCall& call) {
    queue.submit(call, [name] { return name; }, [this](const std::string& result) { names.push_back(result); });
  }

  /// Returns the names of the calls in the order of their completion.
  std::vector<std::string> run_calls() {
    simulator.run_for(10s);
    return std::exchange(names, {});
  }

  Simulator simulator{1};
  SimulatedHost& host = simulator.add_host(make_producer_id(0));
  CommitQueue queue{host.start_runtime().scheduler};
  std::vector<std::string> names;
};

TEST_F(CommitQueueTest, WitnessWaitsOnlyForAppendsAndForCommitsOfLowerBlocks) {
  submit("running", {});
  submit("finalize", {Kind::finalized_state});
  submit("commit 4", {Kind::commit, 4});
  submit("append", {Kind::append});
  submit("commit 5", {Kind::commit, 5});
  submit("read", {Kind::finalized_state});
  submit("witness 5", {Kind::witness, 5, 100});
  EXPECT_THAT(run_calls(), ElementsAre("running", "commit 4", "append", "witness 5", "finalize", "commit 5", "read"));
}

TEST_F(CommitQueueTest, WitnessesRunByPosition) {
  submit("running", {});
  submit("6", {Kind::witness, 6, 0});
  submit("5 at 9", {Kind::witness, 5, 9});
  submit("5 at 3", {Kind::witness, 5, 3});
  EXPECT_THAT(run_calls(), ElementsAre("running", "5 at 3", "5 at 9", "6"));
}

TEST_F(CommitQueueTest, NoCallCrossesABarrier) {
  submit("running", {});
  submit("finalize", {Kind::finalized_state});
  submit("rollback", {Kind::barrier});
  submit("witness", {Kind::witness, 5, 0});
  EXPECT_THAT(run_calls(), ElementsAre("running", "finalize", "rollback", "witness"));
}

TEST_F(CommitQueueTest, WitnessesDoNotStarveFinalization) {
  submit("running", {});
  submit("finalize", {Kind::finalized_state});
  for (uint32_t index = 0; index < 1000; ++index) submit("witness", {Kind::witness, 5, index});
  const std::vector<std::string> order = run_calls();
  const auto index = std::ranges::find(order, "finalize") - order.begin();
  EXPECT_GT(index, 1);
  EXPECT_LE(index, CommitQueue::overtaken_delay_max / CommitQueue::backlog_delay_min);
}

TEST(RewindCostMeterTest, FollowsTheUsualCostOfLargeBlocks) {
  RewindCostMeter meter;
  Duration cursor_time{};
  const auto add_blocks = [&](int block_count, uint64_t transaction_count, Duration duration) {
    for (int index = 0; index < block_count; ++index) meter.add_block(cursor_time += duration, transaction_count);
  };
  add_blocks(20, 1, 100us);
  EXPECT_EQ(meter.get_cost(), RewindCostMeter::cost_min);
  add_blocks(20, 10'000, 50ms);
  EXPECT_EQ(meter.get_cost(), 5us);
  add_blocks(2, 10'000, 600ms);
  EXPECT_EQ(meter.get_cost(), 5us);
  add_blocks(20, 10'000, 1ms);
  EXPECT_EQ(meter.get_cost(), RewindCostMeter::cost_min);
}

}  // namespace
}  // namespace proofledger
