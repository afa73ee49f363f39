#include "leadership/proposal_deferral.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

class ProposalDeferralTest : public testing::Test {
 protected:
  void prove_blocks(size_t block_count, Duration delay) {
    for (size_t index = 0; index < block_count; ++index) {
      deferral_.record_proposal(++height_, now_);
      now_ += delay;
      deferral_.record_committable_height(height_, now_);
    }
  }

  std::optional<TimePoint> find_next_deadline() {
    deferral_.record_proposal(height_ + 1, now_);
    return deferral_.find_deadline(height_ + 1, 150ms);
  }

  ProposalDeferral deferral_;
  Height height_ = 0;
  TimePoint now_;
};

TEST_F(ProposalDeferralTest, NewLeaderDoesNotDefer) {
  prove_blocks(ProposalDeferral::sample_count - 1, 120ms);
  EXPECT_EQ(find_next_deadline(), std::nullopt);
}

TEST_F(ProposalDeferralTest, DeadlineCountsFromTheFirstProposalAndEndsWithTheProof) {
  prove_blocks(ProposalDeferral::sample_count, 120ms);
  const TimePoint deadline = now_ + 150ms;
  EXPECT_EQ(find_next_deadline(), deadline);
  now_ += 60ms;
  EXPECT_EQ(find_next_deadline(), deadline);
  deferral_.record_committable_height(height_ + 1, now_);
  EXPECT_EQ(find_next_deadline(), std::nullopt);
}

TEST_F(ProposalDeferralTest, OneSlowProofDisablesTheDeferralForAllSamples) {
  prove_blocks(1, 151ms);
  prove_blocks(ProposalDeferral::sample_count - 1, 120ms);
  EXPECT_EQ(find_next_deadline(), std::nullopt);
  prove_blocks(1, 120ms);
  EXPECT_NE(find_next_deadline(), std::nullopt);
}

}  // namespace
}  // namespace proofledger
