#include "leadership/acknowledgement_table.hpp"

#include <gtest/gtest.h>

#include "support/test_chain.hpp"

namespace proofledger {
namespace {

class AcknowledgementTableTest : public testing::Test {
 protected:
  void acknowledge(std::initializer_list<uint32_t> holder_indexes, bool is_recovered) {
    for (const uint32_t index : holder_indexes) ASSERT_TRUE(table.set_acknowledgement(index, {{digest}, is_recovered}));
  }

  Membership membership = TestChain({.producer_count = 7}).get_context().membership;
  AcknowledgementTable table{membership};
  Hash digest = make_test_hash(1);
};

TEST_F(AcknowledgementTableTest, NeedsAReleaseQuorumInTwoFailureDomains) {
  acknowledge({0, 1, 2, 3}, true);
  EXPECT_FALSE(table.is_acknowledged(digest, false));
  acknowledge({4}, true);
  EXPECT_TRUE(table.is_acknowledged(digest, true));
  EXPECT_FALSE(table.is_acknowledged(make_test_hash(2), false));
  for (uint32_t index = 0; index < 5; ++index) membership.producers[index].failure_domain = 9;
  EXPECT_FALSE(table.is_acknowledged(digest, false));
}

TEST_F(AcknowledgementTableTest, RestartedHoldersOpenAnEndorsedViewOnlyAsAnEndorsementQuorum) {
  acknowledge({0, 1, 2, 3, 4}, false);
  EXPECT_TRUE(table.is_acknowledged(digest, false));
  EXPECT_FALSE(table.is_acknowledged(digest, true));
  acknowledge({5}, false);
  EXPECT_TRUE(table.is_acknowledged(digest, true));
}

TEST_F(AcknowledgementTableTest, RefusesTooManyDigests) {
  EXPECT_EQ(get_error_code(table.set_acknowledgement(0, {std::vector(acknowledged_ballot_count_max + 1, digest)})),
            "acknowledgement_invalid");
}

}  // namespace
}  // namespace proofledger
