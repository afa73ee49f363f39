#include "overlay/claim_set.hpp"

#include <gmock/gmock.h>

#include <bit>

#include "support/test_chain.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// One group of six with stake 1 each.
class ClaimSetTest : public testing::Test {
 protected:
  void add_claim(uint32_t sender, MemberMask members, bool is_individual = false) {
    claims.add_part({make_producer_id(sender), {.members = members, .is_individual = is_individual}});
  }

  std::vector<MemberMask> take_masks(bool includes_incomplete_groups = true) {
    std::vector<MemberMask> masks;
    for (const ReceivedPart& received : claims.take_selected_parts(includes_incomplete_groups)) {
      masks.push_back(received.part.members);
    }
    return masks;
  }

  TestChain chain{{.validator_count = 6}};
  Topology topology{chain.get_context()};
  ClaimSet claims{topology};
};

TEST_F(ClaimSetTest, VerifiesOnlyTheLargestAggregateAndTheSignaturesThatCompleteIt) {
  for (const MemberMask members : {0b1, 0b11, 0b1111}) add_claim(0, members);
  for (const MemberMask members : {0b100, 0b11100}) add_claim(1, members);
  for (const MemberMask members : {0b1, 0b100, 0b10000}) add_claim(2, members, true);
  EXPECT_EQ(claims.get_selected_stake(), 5U);
  EXPECT_THAT(take_masks(), ElementsAre(0b1111, 0b10000));
  EXPECT_FALSE(claims.has_selected_parts());
}

TEST_F(ClaimSetTest, IncompleteGroupWaitsUnlessRequested) {
  add_claim(0, 0b11111);
  EXPECT_THAT(take_masks(false), IsEmpty());
  add_claim(0, 0b111111);
  EXPECT_THAT(take_masks(false), ElementsAre(0b111111));
}

TEST_F(ClaimSetTest, TrueClaimsOutliveAFalseOneThatCoversThem) {
  add_claim(0, 0b111);
  add_claim(1, 0b111111);
  EXPECT_THAT(take_masks(), ElementsAre(0b111111));
  add_claim(1, 0b111110);
  add_claim(2, 0b1000, true);

  claims.remove_sender(make_producer_id(1));
  claims.set_verified_members(0, 0);
  EXPECT_EQ(claims.get_selected_members(0), 0b1111U);
  EXPECT_THAT(take_masks(), ElementsAre(0b111, 0b1000));
}

TEST_F(ClaimSetTest, ClaimReplacesVerifiedMembersOnlyIfItIsLarger) {
  claims.set_verified_members(0, 0b111);
  add_claim(0, 0b11100);
  EXPECT_THAT(take_masks(), IsEmpty());
  add_claim(0, 0b111100);
  EXPECT_EQ(claims.get_selected_stake(), 4U);
  EXPECT_THAT(take_masks(), ElementsAre(0b111100));
}

// A faulty relay can make an honest producer forward many valid aggregates, none of which contains another.
TEST(ClaimSetLimitTest, UnselectedAggregatesDoNotExcludeAnIndividualSignatureOfTheirSender) {
  const TestChain chain({.validator_count = 16});
  const Topology topology(chain.get_context());
  ASSERT_EQ(topology.get_group_count(), 1);
  constexpr MemberMask last_member = 0x8000;
  ClaimSet claims(topology);
  claims.set_verified_members(0, last_member - 1);
  for (MemberMask members = 0; members < last_member; ++members) {
    if (std::popcount(members) == 3) claims.add_part({make_producer_id(0), {.members = members | last_member}});
  }
  ASSERT_FALSE(claims.has_selected_parts());
  claims.add_part({make_producer_id(0), {.members = last_member, .is_individual = true}});
  EXPECT_TRUE(claims.has_selected_parts());
  EXPECT_EQ(claims.get_selected_members(0), topology.get_full_mask(0));
}

}  // namespace
}  // namespace proofledger
