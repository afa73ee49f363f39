#include "overlay/vote_set.hpp"

#include <gtest/gtest.h>

#include "support/test_chain.hpp"

namespace proofledger {
namespace {

/// One group of six, in index order. A quorum needs five.
class VoteSetTest : public testing::Test {
 protected:
  /// Claims `members`, and has the signatures of `signers`.
  ReceivedPart make_part(uint32_t sender, MemberMask members, MemberMask signers, uint8_t weight = 0) const {
    const BlsSignature signature =
        chain.make_aggregate_signature(digest, topology.list_validators(0, signers)).signature;
    return {make_validator_id(sender),
            {.members = members, .signature = BlsSignatureSum::decompress(signature)->serialize()},
            weight};
  }

  ReceivedPart make_part(uint32_t sender, MemberMask members) const { return make_part(sender, members, members); }

  VoteSet make_vote_set(bool is_collector) const { return {chain.get_context(), topology, digest, is_collector}; }

  TestChain chain{{.validator_count = 6}};
  Topology topology{chain.get_context()};
  Hash digest = make_test_hash(1);
};

TEST_F(VoteSetTest, ForwarderMergesValidPartsAndNamesTheInvalidSenders) {
  ReceivedPart undecodable = make_part(4, 0b10000);
  undecodable.part.signature = {};
  const VoteSet::Update update = make_vote_set(false).add_parts(
      {make_part(0, 0b1), make_part(1, 0b10, 0b1), make_part(2, 0b100), make_part(3, 0b1000, 0b1100), undecodable});
  EXPECT_EQ(update.invalid_senders, (std::set{make_validator_id(1), make_validator_id(3), make_validator_id(4)}));
  ASSERT_EQ(update.aggregates.size(), 1);
  EXPECT_EQ(update.aggregates[0].members, 0b101);
  EXPECT_EQ(update.aggregates[0].signature, make_part(0, 0b101).part.signature);
}

TEST_F(VoteSetTest, SingleSignaturesCompleteOverlappingAggregates) {
  VoteSet votes = make_vote_set(true);
  EXPECT_FALSE(votes.add_parts({make_part(0, 0b00111), make_part(1, 0b11100)}).quorum);
  EXPECT_FALSE(votes.add_parts({make_part(1, 0b01000)}).quorum);
  const VoteSet::Update update = votes.add_parts({make_part(1, 0b10000)});
  ASSERT_TRUE(update.quorum);
  EXPECT_TRUE(verify_quorum_signature(chain.get_context(), digest, *update.quorum));
}

TEST_F(VoteSetTest, InvalidLargerPartDoesNotSupersedeValidOnes) {
  const VoteSet::Update update =
      make_vote_set(true).add_parts({make_part(0, 0b111), make_part(1, 0b111111, 0b1), make_part(2, 0b11000)});
  EXPECT_EQ(update.invalid_senders, std::set{make_validator_id(1)});
  EXPECT_TRUE(update.quorum);
}

TEST_F(VoteSetTest, OverlappingAggregateDoesNotSupersedeAnIndividualVote) {
  VoteSet votes = make_vote_set(true);
  ASSERT_FALSE(votes.add_parts({make_part(0, 0b01111)}).quorum);
  ReceivedPart individual = make_part(4, 0b10000);
  individual.part.is_individual = true;
  EXPECT_TRUE(votes.add_parts({make_part(1, 0b11000), individual}).quorum);
}

TEST_F(VoteSetTest, WeightsExposePartsThatCancel) {
  const VoteSet::Update update =
      make_vote_set(false).add_parts({make_part(0, 0b1, 0b10, 3), make_part(1, 0b10, 0b1, 4)});
  EXPECT_EQ(update.invalid_senders.size(), 2);
  EXPECT_TRUE(update.aggregates.empty());
}

TEST_F(VoteSetTest, PartsThatCancelByChanceNeverReachACertificate) {
  VoteSet votes = make_vote_set(true);
  ASSERT_TRUE(votes.add_parts({make_part(0, 0b1, 0b10), make_part(1, 0b10, 0b1)}).invalid_senders.empty());
  // The aggregate displaces one of the two.
  const VoteSet::Update update = votes.add_parts({make_part(2, 0b111110)});
  EXPECT_EQ(update.invalid_senders, std::set{make_validator_id(0)});
  ASSERT_TRUE(update.quorum);
  EXPECT_FALSE(update.quorum->signers.contains(0));
  EXPECT_TRUE(verify_quorum_signature(chain.get_context(), digest, *update.quorum));
}

}  // namespace
}  // namespace proofledger
