#include "admission/page_read_budget.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

class PageReadBudgetTest : public testing::Test {
 protected:
  /// For 10 s, client `index` requests `request_counts[index]` reads, and blocks cause `other_read_count`, in each 50
  /// ms. Returns the admitted reads of each client.
  std::vector<uint64_t> run_load(const std::vector<uint32_t>& request_counts, uint32_t other_read_count) {
    std::vector<uint64_t> admitted_counts(request_counts.size());
    for (TimePoint now; now < TimePoint(10s); now += 50ms) {
      read_count += other_read_count;
      for (size_t index = 0; index < request_counts.size(); ++index) {
        for (uint32_t count = 0; count < request_counts[index]; ++count) {
          if (!budget.try_reserve_read(shares_client ? 0 : index, index, read_count, now)) continue;
          ++admitted_counts[index];
          ++read_count;
        }
      }
    }
    return admitted_counts;
  }

  PageReadBudget budget{10'000, /*hash_seed=*/1};
  /// True if all senders use one client.
  bool shares_client = false;
  uint64_t read_count = 0;
};

TEST_F(PageReadBudgetTest, LoadWithinTheRateIsAdmitted) {
  EXPECT_EQ(run_load({120}, 360), std::vector<uint64_t>{24'000});
}

TEST_F(PageReadBudgetTest, HeavyClientGetsWhatBlocksAndALightClientLeave) {
  EXPECT_EQ(run_load({2000, 10}, 200).at(1), 2000);
  EXPECT_NEAR(static_cast<double>(read_count), 100'000, 2000);
}

TEST_F(PageReadBudgetTest, LightSenderIsNotRefusedForAHeavyOneOfItsClient) {
  shares_client = true;
  EXPECT_EQ(run_load({2000, 10}, 200).at(1), 2000);
}

}  // namespace
}  // namespace proofledger
