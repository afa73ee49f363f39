#include "overlay/vote_participation.hpp"

#include <gtest/gtest.h>

#include "support/test_chain.hpp"

namespace proofledger {
namespace {

class VoteParticipationTest : public testing::Test {
 protected:
  void note_vote(uint32_t index) {
    participation.note_part(make_validator_id(index),
                            {.group = topology.get_group(index), .members = topology.get_member_bit(index)});
  }

  TestChain chain;
  const size_t validator_count = chain.get_context().membership.validators.size();
  Topology topology{chain.get_context()};
  VoteParticipation participation{topology, validator_count};
  const TimePoint start_time{100s};
};

TEST(RelayParticipationTest, RelayIsUnreachableOnlyWhileItsGroupVotesWithoutIt) {
  const TestChain chain({.validator_count = 6, .relay_indexes = {0, 1}});
  const Topology topology(chain.get_context());
  VoteParticipation participation(topology, 6);
  TimePoint now{100s};
  const auto run_periods = [&](const std::vector<std::pair<uint32_t, uint32_t>>& senders_and_voters) {
    for (int period = 0; period < 5; ++period) {
      participation.note_ballot(now += 3s);
      for (const auto& [sender, voter] : senders_and_voters) {
        participation.note_part(make_validator_id(sender), {.members = topology.get_member_bit(voter)});
      }
    }
    return participation.list_unreachable_relays();
  };
  EXPECT_TRUE(run_periods({{0, 0}, {1, 1}}).empty());
  EXPECT_EQ(run_periods({{0, 0}, {1, 1}, {1, 4}}), std::vector{make_validator_id(0)});
  EXPECT_TRUE(run_periods({{0, 0}, {0, 4}, {1, 1}, {1, 4}}).empty());
  EXPECT_TRUE(run_periods({{1, 1}, {1, 4}}).empty());
}

TEST_F(VoteParticipationTest, ValidatorIsAbsentOnlyAfterItMissesBallot) {
  participation.note_ballot(start_time);
  note_vote(0);
  note_vote(1);
  EXPECT_TRUE(participation.get_voters(start_time + 1h).contains(1));

  participation.note_ballot(start_time + 1h);
  note_vote(0);
  EXPECT_TRUE(participation.get_voters(start_time + 1h + 1s).contains(1));
  EXPECT_FALSE(participation.get_voters(start_time + 1h + 3s).contains(1));
  EXPECT_TRUE(participation.get_voters(start_time + 1h + 3s).contains(0));
}

TEST_F(VoteParticipationTest, ValidatorThatStopsWithinPeriodIsAbsentWithoutFurtherBallot) {
  participation.note_ballot(start_time);
  note_vote(1);
  participation.note_ballot(start_time + 1s);
  note_vote(0);
  EXPECT_TRUE(participation.get_voters(start_time + 3s).contains(1));
  EXPECT_FALSE(participation.get_voters(start_time + 4s).contains(1));
  EXPECT_TRUE(participation.get_voters(start_time + 4s).contains(0));
}

TEST_F(VoteParticipationTest, PeerReportCountsUntilNextPeriodAndIsNotPassedOn) {
  SignerSet voters = SignerSet::create_empty(validator_count);
  voters.insert(2);
  participation.note_ballot(start_time);
  ASSERT_TRUE(participation.set_peer_voters(1, voters, start_time + 1s));
  EXPECT_TRUE(participation.get_voters(start_time + 5s).contains(2));
  EXPECT_FALSE(participation.get_local_voters(start_time + 5s).contains(2));

  participation.note_ballot(start_time + 5s);
  EXPECT_FALSE(participation.get_voters(start_time + 8s).contains(2));
}

TEST_F(VoteParticipationTest, RejectsReportOfAnotherSize) {
  EXPECT_EQ(participation.set_peer_voters(1, SignerSet::create_empty(validator_count + 8), start_time).error().code,
            ErrorCode("voters_invalid"));
}

}  // namespace
}  // namespace proofledger
