#include "runtime/event_trace.hpp"

#include <gmock/gmock.h>

#include <thread>

namespace proofledger {
namespace {

uint64_t start_recording(Duration recording_time) {
  return read_trace_events(UINT64_MAX, 0, recording_time).first_index;
}

TEST(EventTraceTest, RecordsNothingAfterTheRecordingTime) {
  const uint64_t index = start_recording(0s);
  record_trace_event("late", 1);
  EXPECT_FALSE(is_tracing());
  EXPECT_THAT(read_trace_events(index, 10, 0s).events, testing::IsEmpty());
}

TEST(EventTraceTest, OverwritesTheOldestEvents) {
  const uint64_t index = start_recording(1h);
  for (uint64_t key = 0; key < trace_event_count_max + 5; ++key) record_trace_event("step", key);
  const TracePage page = read_trace_events(index, 2, 0s);
  EXPECT_EQ(page.first_index, index + 5);
  ASSERT_EQ(page.events.size(), 2);
  EXPECT_EQ(page.events[0].key, 5);
}

TEST(EventTraceTest, SpanSeparatesBlockedTimeFromCpuTime) {
  const uint64_t index = start_recording(1h);
  {
    const TraceSpan span("a name of over 23 characters");
    std::this_thread::sleep_for(50ms);
  }
  const TracePage page = read_trace_events(index, 10, 0s);
  ASSERT_EQ(page.events.size(), 1);
  EXPECT_STREQ(page.events[0].name.data(), "a name of over 23 chara");
  EXPECT_GE(page.events[0].duration - page.events[0].cpu_time, 40ms);
}

}  // namespace
}  // namespace proofledger
