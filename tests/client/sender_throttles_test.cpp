#include "client/sender_throttles.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

constexpr AccountId sender = 1;
constexpr uint32_t backlog_size = 100'000;

/// Producer 0 has refused the sender at 101 unanswered attempts.
class SenderThrottlesTest : public testing::Test {
 protected:
  SenderThrottlesTest() {
    while (throttles.get_attempt_count(sender, 0) <= 100) throttles.add_attempt(sender, 0);
    throttles.record_refusal(sender, 0, TimePoint(), 100ms);
  }

  /// Returns the number of unanswered attempts.
  uint32_t send_backlog(uint32_t producer_index) {
    for (uint32_t count = 0; count < backlog_size && throttles.can_send(sender, producer_index); ++count) {
      throttles.add_attempt(sender, producer_index);
    }
    return throttles.get_attempt_count(sender, producer_index);
  }

  SenderThrottles throttles;
};

TEST_F(SenderThrottlesTest, WindowGrowsByAFractionWhileNoRefusalArrives) {
  uint32_t size = send_backlog(0);
  for (Duration elapsed = 100ms; elapsed <= 1500ms; elapsed += 100ms) {
    throttles.handle_tick(TimePoint() + elapsed);
    const uint32_t previous_size = std::exchange(size, send_backlog(0));
    EXPECT_LE(size, previous_size * 5 / 4);
  }
  EXPECT_GE(size, 500);
}

TEST_F(SenderThrottlesTest, AnotherProducerDoesNotGetTheWholeBacklog) {
  EXPECT_EQ(send_backlog(1), 100);
}

}  // namespace
}  // namespace proofledger
