#include "net/client_dispatcher.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace proofledger {
namespace {

TEST(TimeBudgetTest, ContinuousWorkGetsItsShareAfterTheBurst) {
  TimeBudget budget(/*share_divisor=*/4, /*burst_window=*/12ms);
  TimePoint now;
  Duration work_duration{};
  for (; now < TimePoint(1s); now += budget.get_delay(now)) {
    budget.charge_interval(now, now + 1ms);
    now += 1ms;
    work_duration += 1ms;
  }
  EXPECT_EQ(work_duration, 253ms);
}

TEST(TimeBudgetTest, SuspensionCausesABoundedDelay) {
  TimeBudget budget(/*share_divisor=*/2, /*burst_window=*/10ms);
  budget.charge_interval(TimePoint(), TimePoint(60s));
  EXPECT_EQ(budget.get_delay(TimePoint(60s)), TimeBudget::delay_max);
}

TEST(VirtualTimeQueueTest, ItemsGetEqualTimeWhateverTheirStepsCost) {
  VirtualTimeQueue<Duration> queue;
  queue.push_item(1ms);
  queue.push_item(10ms);
  std::map<Duration, Duration> durations_by_cost;
  for (int step = 0; step < 1100; ++step) {
    const Duration cost = queue.get_first_item();
    durations_by_cost[cost] += cost;
    queue.charge_first_item(cost, /*is_finished=*/false);
  }
  EXPECT_EQ(durations_by_cost[1ms], 1s);
  EXPECT_EQ(durations_by_cost[10ms], 1s);
}

TEST(VirtualTimeQueueTest, NewItemsDoNotStarveAnOldOne) {
  VirtualTimeQueue<bool> queue;
  queue.push_item(false);
  queue.push_item(true);
  int old_step_count = 0;
  for (int step = 0; step < 1000; ++step) {
    const bool is_new = queue.get_first_item();
    queue.charge_first_item(1ms, /*is_finished=*/is_new);
    if (is_new) queue.push_item(true);
    if (!is_new) ++old_step_count;
  }
  EXPECT_NEAR(old_step_count, 500, 2);
}

TEST(ClientDispatcherTest, OtherEventsAndSourcesOvertakeTheTasksOfOneSource) {
  constexpr int task_count = 100;
  EventLoop loop;
  ClientDispatcher dispatcher(loop);
  int finished_count = 0;
  int count_at_event = task_count;
  int count_at_other_source = task_count;
  for (int index = 0; index < task_count; ++index) {
    dispatcher.dispatch_task("first", [&] {
      std::this_thread::sleep_for(1ms);
      if (++finished_count == task_count) loop.stop();
      return false;
    });
  }
  dispatcher.dispatch_task("second", [&] {
    count_at_other_source = finished_count;
    return false;
  });
  loop.post([&] { count_at_event = finished_count; });
  loop.run();
  EXPECT_LE(count_at_event, 11);
  EXPECT_EQ(count_at_other_source, 1);
}

}  // namespace
}  // namespace proofledger
