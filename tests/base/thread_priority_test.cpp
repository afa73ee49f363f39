#include "base/thread_priority.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <thread>

namespace proofledger {
namespace {

TEST(ThreadPriorityTest, LowersOnlyTheCallingThreadAndOnlyOnce) {
  const int initial_nice = getpriority(PRIO_PROCESS, 0);
  std::thread([&] {
    for (int call_index = 0; call_index < 2; ++call_index) {
      lower_thread_priority();
      EXPECT_EQ(getpriority(PRIO_PROCESS, 0), std::min(initial_nice + 10, 19));
    }
  }).join();
  EXPECT_EQ(getpriority(PRIO_PROCESS, 0), initial_nice);
}

}  // namespace
}  // namespace proofledger
