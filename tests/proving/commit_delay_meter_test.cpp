#include "proving/commit_delay_meter.hpp"

#include <gmock/gmock.h>

namespace proofledger {
namespace {

using testing::ElementsAre;

TEST(CommitDelayMeterTest, AveragesReportsAndCountsTheOldestUnreportedBlock) {
  const TimePoint start_time;
  CommitDelayMeter meter;
  meter.add_block(1, start_time);
  meter.add_block(2, start_time + 50ms);
  meter.handle_report(0, 1, start_time + 10ms);
  meter.handle_report(0, 2, start_time + 80ms);
  EXPECT_EQ(meter.estimate_delay(0, start_time + 100ms), 20ms);
  EXPECT_EQ(meter.estimate_delay(1, start_time + 100ms), 100ms);
}

TEST(CommitDelayMeterTest, ReportOfAFutureHeightCoversNoLaterGrant) {
  const TimePoint start_time;
  CommitDelayMeter meter;
  meter.handle_report(0, UINT64_MAX, start_time);
  meter.add_block(1, start_time);
  EXPECT_EQ(meter.estimate_delay(0, start_time + 100ms), 100ms);
}

TEST(AssignLesseesTest, LendsOnlyWhileTheBorrowerStaysFaster) {
  EXPECT_THAT(assign_lessees({10ms, 12ms, 13ms, 11ms}, 4ms), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(assign_lessees({10ms, 12ms, 40ms, std::nullopt}, 4ms), ElementsAre(0, 1, 1, 0));
  EXPECT_THAT(assign_lessees({10ms, 20ms, 30ms, 40ms}, 4ms), ElementsAre(0, 1, 0, 0));
  EXPECT_THAT(assign_lessees({std::nullopt, std::nullopt}, 4ms), ElementsAre(std::nullopt, std::nullopt));
}

}  // namespace
}  // namespace proofledger
