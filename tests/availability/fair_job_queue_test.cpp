#include "availability/fair_job_queue.hpp"

#include <gtest/gtest.h>

#include "simulator/simulator.hpp"

namespace proofledger {
namespace {

TEST(FairJobQueueTest, BacklogOfOneSenderDelaysAnotherByOneTurn) {
  Simulator simulator(1);
  FairJobQueue queue(simulator.add_host(make_producer_id(0)).start_runtime().scheduler.create_job_queue("test", 1));
  std::vector<size_t> finished_jobs;
  const auto submit_job = [&](uint32_t sender_index, size_t job_index) {
    run_job(
        queue.get_sender_queue(sender_index), [job_index] { return job_index; },
        [&](size_t result) { finished_jobs.push_back(result); });
  };
  constexpr size_t backlog_count = 1000;
  for (size_t index = 0; index < backlog_count; ++index) submit_job(1, index);
  submit_job(2, backlog_count);
  simulator.run_for(1s);

  ASSERT_EQ(finished_jobs.size(), backlog_count + 1);
  EXPECT_LE(std::ranges::find(finished_jobs, backlog_count) - finished_jobs.begin(), FairJobQueue::turn_job_count_max);
  std::erase(finished_jobs, backlog_count);
  EXPECT_TRUE(std::ranges::is_sorted(finished_jobs));
}

}  // namespace
}  // namespace proofledger
