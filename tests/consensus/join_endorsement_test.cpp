#include "consensus/join_endorsement.hpp"

#include <gtest/gtest.h>

#include "support/test_chain.hpp"

namespace proofledger {
namespace {

std::vector<JoinEndorsement> sign_endorsements(uint32_t holder_count, bool is_recovered) {
  std::vector<JoinEndorsement> endorsements(holder_count);
  for (uint32_t index = 0; index < holder_count; ++index) {
    const SigningKey key(make_test_key_seed(make_producer_id(index)));
    endorsements[index] = sign_join_endorsement(make_test_hash(1), index, key, is_recovered);
  }
  return endorsements;
}

/// Holder i is in the failure domain `domains[i]`, and the holders endorse in ascending order.
uint32_t find_quorum_size(const std::vector<uint32_t>& domains, bool is_recovered) {
  Membership membership = make_test_genesis({.producer_count = static_cast<uint32_t>(domains.size())}).membership;
  for (size_t index = 0; index < domains.size(); ++index) membership.producers[index].failure_domain = domains[index];
  uint32_t count = 0;
  while (!has_endorsement_quorum(membership, sign_endorsements(count, is_recovered))) ++count;
  return count;
}

TEST(JoinEndorsementTest, QuorumOutnumbersARolledBackDomainOrMinority) {
  const std::vector<uint32_t> sixteen_holders{0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3};
  EXPECT_EQ(find_quorum_size({0, 1, 2, 3}, false), 3);
  EXPECT_EQ(find_quorum_size({0, 0, 1, 2}, false), 4);
  EXPECT_EQ(find_quorum_size({0, 1, 2, 3, 4, 5, 6}, false), 6);
  EXPECT_EQ(find_quorum_size({0, 0, 0, 0, 0, 1, 2}, false), 7);
  EXPECT_EQ(find_quorum_size(sixteen_holders, false), 13);
  EXPECT_EQ(find_quorum_size({0, 0, 1, 2}, true), 2);
  EXPECT_EQ(find_quorum_size(sixteen_holders, true), 6);
}

TEST(JoinEndorsementTest, NeedsDistinctHoldersThatSignedTheJoinAndTheirState) {
  const TestChain chain;
  const auto verify_quorum = [&](const std::vector<JoinEndorsement>& endorsements, uint64_t join_number = 1) {
    return verify_endorsement_quorum(chain.get_context(), make_test_hash(join_number), endorsements).has_value();
  };
  const std::vector<JoinEndorsement> valid = sign_endorsements(3, false);
  EXPECT_TRUE(verify_quorum(valid));
  EXPECT_FALSE(verify_quorum(valid, 2));
  EXPECT_FALSE(verify_quorum({valid[0], valid[1]}));
  EXPECT_FALSE(verify_quorum({valid[0], valid[1], valid[1]}));
  EXPECT_FALSE(verify_quorum({{0, true, valid[0].signature}, {1, true, valid[1].signature}}));
  EXPECT_FALSE(verify_quorum(sign_endorsements(5, false)));
}

}  // namespace
}  // namespace proofledger
