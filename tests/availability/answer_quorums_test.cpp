#include "availability/answer_quorums.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

Membership make_membership(size_t holder_count) {
  Membership membership;
  membership.producers.resize(holder_count);
  for (ProducerMember& holder : membership.producers) holder.identity_key.bytes[0] = 1;
  membership.custody_policy = make_default_custody_policy(membership.producers);
  return membership;
}

TEST(AnswerQuorumsTest, DefaultPolicyToleratesLiarsAndLeavesReadsWithAQuarterDown) {
  for (size_t holder_count = 3; holder_count <= producer_count_max; ++holder_count) {
    SCOPED_TRACE(holder_count);
    const AnswerQuorums quorums = compute_answer_quorums(make_membership(holder_count));
    const size_t fault_count = (holder_count - 1) / 3;
    EXPECT_GT(quorums.release_count + quorums.read_count, holder_count + fault_count);
    EXPECT_LE(std::max(quorums.release_count, quorums.read_count), holder_count - fault_count);
    EXPECT_LE(quorums.read_count, holder_count * 3 / 4);
  }
}

TEST(AnswerQuorumsTest, ReadAndReleaseQuorumsShareAnHonestHolderUnderEveryPolicy) {
  for (size_t holder_count = 3; holder_count <= producer_count_max; ++holder_count) {
    Membership membership = make_membership(holder_count);
    for (uint32_t signer_count = 3; signer_count <= holder_count; ++signer_count) {
      membership.custody_policy.signer_count_min = signer_count;
      const AnswerQuorums quorums = compute_answer_quorums(membership);
      ASSERT_GT(quorums.read_count + quorums.release_count, holder_count + (holder_count - 1) / 3);
      ASSERT_LT(quorums.read_count, holder_count);
    }
  }
}

}  // namespace
}  // namespace proofledger
