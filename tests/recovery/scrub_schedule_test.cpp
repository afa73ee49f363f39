#include "recovery/scrub_schedule.hpp"

#include <gtest/gtest.h>

#include "simulator/simulator.hpp"

namespace proofledger {
namespace {

constexpr const char* progress_path = "/scrub-progress";
/// Each block costs 10,000, so the base rate is 10 blocks a second, and the progress is saved every 100.
constexpr BlockHeader header{.transaction_count = 9980};
constexpr size_t checkpoint_block_count = 100;

class ScrubScheduleTest : public testing::Test {
 protected:
  /// Crashes the holder, starts it again after `downtime`, and returns the heights that it reads before it is ready.
  std::vector<Height> restart_holder(Duration downtime = 0s) {
    host.crash();
    simulator.run_for(downtime);
    const Runtime& runtime = host.start_runtime();
    schedule.emplace(runtime, runtime.scheduler.create_job_queue("history", 1),
                     ScrubSchedule::Options{{progress_path}, 10s, /*has_indexed_blocks=*/true});
    std::vector<Height> heights;
    for (schedule->update({}, missing_heights); !schedule->is_caught_up(); schedule->update({}, missing_heights)) {
      if (const auto height = read_block()) heights.push_back(*height);
    }
    simulator.run_for(50ms);
    return heights;
  }

  std::optional<Height> read_block() {
    const auto height = schedule->take_height(0, last_height);
    if (!height) return std::nullopt;
    const bool is_hashed = schedule->is_hash_due();
    hashed_count += is_hashed ? 1 : 0;
    schedule->handle_read(header, is_hashed);
    return height;
  }

  /// Returns the heights that are read while `block_rate` blocks a second, a multiple of 20, become final.
  std::vector<Height> run_holder(Duration duration, Height block_rate = 0) {
    std::vector<Height> heights;
    for (; duration > 0s; duration -= 50ms) {
      for (Height count = 0; count < block_rate / 20; ++count, ++last_height) schedule->handle_finalized(header);
      schedule->update({}, missing_heights);
      while (const auto height = read_block()) heights.push_back(*height);
      simulator.run_for(50ms);
    }
    return heights;
  }

  size_t count_distinct_heights(const std::vector<Height>& heights) const {
    return std::set(heights.begin(), heights.end()).size();
  }

  Simulator simulator{1};
  SimulatedHost& host = simulator.add_host(make_producer_id(0));
  std::optional<ScrubSchedule> schedule;
  Height last_height = 1000;
  HeightSet missing_heights;
  size_t hashed_count = 0;
};

TEST_F(ScrubScheduleTest, ReadsOfARestartDoNotGrowWithTheHistory) {
  for (last_height = 1000; last_height <= 100'000; last_height *= 10) {
    host.get_file_system().erase();
    EXPECT_EQ(count_distinct_heights(restart_holder()), last_height);
    EXPECT_EQ(restart_holder().size(), checkpoint_block_count + 1);
  }
}

TEST_F(ScrubScheduleTest, RestartReadsTheBlocksOfItsDowntimeAndAtMostTwoPasses) {
  restart_holder();
  run_holder(30s);
  EXPECT_GE(restart_holder(60s).size(), checkpoint_block_count + 600);
  const std::vector<Height> heights = restart_holder(24h);
  EXPECT_EQ(count_distinct_heights(heights), last_height);
  EXPECT_LE(heights.size(), 2 * last_height);
}

TEST_F(ScrubScheduleTest, RepeatedRestartsSkipNoBlock) {
  restart_holder();
  std::vector<Height> heights;
  for (size_t count = 0; count < last_height / checkpoint_block_count; ++count) {
    std::ranges::copy(restart_holder(), std::back_inserter(heights));
  }
  EXPECT_EQ(count_distinct_heights(heights), last_height);
}

TEST_F(ScrubScheduleTest, KnownDamageIsReadFirstAfterARestart) {
  restart_holder();
  missing_heights += HeightInterval(777, 778);
  run_holder(100ms);
  missing_heights.clear();
  EXPECT_EQ(restart_holder().front(), 777);
}

TEST_F(ScrubScheduleTest, CopiedOrCorruptProgressOrAnEarlierClockCostsAWholePass) {
  SimulatedFileSystem& disk = host.get_file_system();
  restart_holder();
  disk.restore_image(disk.copy_files());
  EXPECT_EQ(count_distinct_heights(restart_holder()), last_height);
  disk.flip_bit(progress_path, uint64_t{150} * 8);
  EXPECT_EQ(count_distinct_heights(restart_holder()), last_height);
  host.settings.wall_clock_offset = -1h;
  EXPECT_EQ(count_distinct_heights(restart_holder()), last_height);
}

TEST_F(ScrubScheduleTest, OutpacesEveryRateOfFinalization) {
  last_height = 100'000;
  restart_holder();
  run_holder(10s);
  for (const Height block_rate : {0, 20, 60, 100}) {
    EXPECT_NEAR(static_cast<double>(run_holder(60s, block_rate).size()), 60.0 * static_cast<double>(block_rate + 10),
                20);
  }
}

TEST_F(ScrubScheduleTest, HashesAllBlocksOfAStartAndThenOnlyAtTheBaseRate) {
  last_height = 100'000;
  const size_t start_count = restart_holder().size();
  EXPECT_EQ(hashed_count, start_count);
  run_holder(10s);
  for (const Height block_rate : {0, 100}) {
    hashed_count = 0;
    run_holder(60s, block_rate);
    EXPECT_NEAR(static_cast<double>(hashed_count), 600, 20);
  }
}

}  // namespace
}  // namespace proofledger
