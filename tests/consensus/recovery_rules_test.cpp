#include <gtest/gtest.h>

#include "consensus/voting_rules.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

constexpr View view_floor = 1000;

QuorumCertificate make_lock(uint64_t round) {
  return {.vote = {.rank = {2, round}}};
}

TEST(RecoveryRulesTest, EmptyDiskJoinsOnlyAboveTheViewFloorAndTheLock) {
  VotingRules rules(std::nullopt, {});
  ASSERT_TRUE(rules.rejoin_by_recovery({view_floor, make_lock(7)}));
  const auto join_view = [&](View view, uint64_t base_round) {
    return get_error_code(rules.accept_join({.view = view, .base_rank = {2, base_round}}, false));
  };
  EXPECT_EQ(join_view(view_floor - 1, 7), "view_left");
  EXPECT_EQ(join_view(view_floor, 7), "view_used");
  EXPECT_EQ(join_view(view_floor + 1, 6), "base_below_lock");
  EXPECT_EQ(join_view(view_floor + 1, 7), "ok");
}

TEST(RecoveryRulesTest, RecoveryLowersNoRecordAndAppliesOnce) {
  const VotingRecord record{.view = view_floor + 5, .lock = make_lock(9)};
  VotingRules rules(record, {});
  EXPECT_TRUE(rules.rejoin_by_recovery({view_floor, make_lock(7)}));
  EXPECT_FALSE(rules.rejoin_by_recovery({2 * view_floor, make_lock(10)}));
  EXPECT_EQ(rules.get_record(), record);
}

TEST(RecoveryRulesTest, OwnLockedBlockAboveThatOfTheRecoveryIsKept) {
  const VotingRecord record{.lock = make_lock(7), .locked_block = {.height = 5}, .locked_rank = {2, 8}};
  for (const Height height : {4U, 6U}) {
    VotingRules rules(record, {});
    ASSERT_TRUE(rules.rejoin_by_recovery({view_floor, make_lock(7), {}, {.key = {.height = height}}}));
    EXPECT_EQ(rules.get_record().locked_block.height, std::max<Height>(height, 5));
  }
}

TEST(RecoveryRulesTest, RecordOfALaterEpochIsNotReplaced) {
  VotingRules rules(VotingRecord{.lock = {.vote = {.epoch = 1}}}, {});
  EXPECT_FALSE(rules.rejoin_by_recovery({view_floor, make_lock(7)}));
  EXPECT_TRUE(rules.is_abstaining());
}

}  // namespace
}  // namespace proofledger
