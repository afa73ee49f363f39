#include "consensus/voting_rules.hpp"

#include <gtest/gtest.h>

#include "consensus/header_tree.hpp"
#include "overlay/challenge_router.hpp"
#include "simulator/simulated_file_system.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

/// Certificates here have no signatures: the rules receive only verified ones.
QuorumCertificate make_certificate(Rank rank, const BlockReference& tip, Rank justify_rank = {}, Hash root = {}) {
  return {.vote = {.rank = rank, .tip = tip, .justify_rank = justify_rank, .justify_tip = tip, .challenge_root = root}};
}

/// Returns a certificate that commits `commit_tip` and orders `order_tip`.
QuorumCertificate make_order_certificate(Rank rank, const BlockReference& commit_tip, const BlockReference& order_tip) {
  return {.vote = {.rank = rank, .tip = {order_tip.height, {}, order_tip.ordering_id}, .justify_tip = commit_tip}};
}

class VotingRulesTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(challenge.add_path(make_producer_id(0), covering_path)); }

  /// Returns the tips of a branch from the genesis, by height. Each `variant` has other headers for the same blocks.
  std::vector<BlockReference> add_branch(uint64_t branch, bool is_verified, uint64_t variant = 0) {
    std::vector<BlockReference> tips{genesis.vote.tip};
    for (BlockHeader header = chain.get_context().genesis_header; header.height < 4;) {
      const BlockDescriptor descriptor{header.ordering_id, header.height + 1, branch};
      header = make_test_headers(header, 1, variant).front();
      header.ordering_id = compute_ordering_id(descriptor);
      descriptors[header.ordering_id] = descriptor;
      headers.add_header(header);
      if (is_verified) headers.add_verified_header(header, 0);
      if (is_verified) headers.add_custody({.block = {header.height, header.ordering_id}});
      tips.push_back(make_reference(header));
    }
    return tips;
  }

  Join make_join(View view, const QuorumCertificate& base) const {
    return {.view = view,
            .base_rank = base.vote.rank,
            .base_tip = get_commit_tip(base.vote),
            .challenge_root = covering_root};
  }

  /// Makes the validator vote in view 1, through the mass-restart rule.
  void enter_first_view() {
    ASSERT_EQ(join(view_join, true), "ok");
    ASSERT_TRUE(rules.rejoin_by_view_certificate(challenge, view_join));
  }

  std::string join(const Join& request, bool is_stalled = false) {
    return get_error_code(rules.accept_join(request, is_stalled));
  }

  std::string vote(Rank rank, const BlockReference& commit_tip, const QuorumCertificate& justify,
                   const std::optional<BlockReference>& order_tip = {}) {
    Proposal proposal{rank, commit_tip, justify};
    for (Hash id = order_tip.value_or(commit_tip).ordering_id; id != commit_tip.ordering_id;) {
      proposal.links.insert(proposal.links.begin(), make_block_link(descriptors.at(id)));
      id = descriptors.at(id).parent_ordering_id;
    }
    const VotingRecord previous_record = rules.get_record();
    const Status status =
        rules.accept_vote(make_vote(chain.get_context(), proposal), proposal, justify, view_join, headers);
    EXPECT_EQ(status.has_value(), rules.get_record() != previous_record);
    return get_error_code(status);
  }

  TestChain chain;
  SimulatedFileSystem file_system;
  std::unique_ptr<HeaderStore> store = HeaderStore::open(file_system, "/headers", chain.get_context()).value();
  HeaderTree headers{*store};
  QuorumCertificate genesis = make_genesis_certificate(chain.get_context());
  std::map<Hash, BlockDescriptor> descriptors;
  std::vector<BlockReference> trunk = add_branch(0, true);
  std::vector<BlockReference> fork = add_branch(1, true);
  RestartChallenge challenge{make_test_hash(1)};
  ChallengePath covering_path{.challenge = challenge.get_value(), .leaf_count = 1};
  Hash covering_root = compute_challenge_root(covering_path).value();
  Join view_join = make_join(1, genesis);
  VotingRules rules{VotingRecord{.lock = genesis}, genesis};
};

TEST_F(VotingRulesTest, VoteRaisesLockAndLastVote) {
  enter_first_view();
  const QuorumCertificate justify = make_order_certificate({1, 2}, trunk[1], trunk[2]);
  EXPECT_EQ(vote({1, 3}, trunk[2], justify), "ok");
  EXPECT_EQ(rules.get_record().lock, justify);
  EXPECT_EQ(rules.get_record().last_vote_tip, trunk[2]);
}

TEST_F(VotingRulesTest, LowerJustifyKeepsTheLock) {
  enter_first_view();
  ASSERT_EQ(vote({1, 3}, trunk[2], make_certificate({1, 2}, trunk[2])), "ok");
  // The signers of the view certificate did not have this validator's lock.
  const QuorumCertificate base = make_certificate({1, 1}, trunk[0]);
  view_join = make_join(2, base);
  EXPECT_EQ(vote({2, 1}, fork[1], base), "lock_not_extended");
  EXPECT_EQ(vote({2, 1}, trunk[3], base), "ok");
  EXPECT_EQ(rules.get_record().lock.vote.rank, (Rank{1, 2}));
  EXPECT_EQ(rules.get_record().view, 2);
}

TEST_F(VotingRulesTest, RankIsUsedOnce) {
  enter_first_view();
  ASSERT_EQ(vote({1, 2}, trunk[1], genesis), "ok");
  EXPECT_EQ(vote({1, 2}, trunk[2], genesis), "rank_used");
  EXPECT_EQ(vote({1, 1}, trunk[1], genesis), "rank_used");
}

TEST_F(VotingRulesTest, TipExtendsTheJustify) {
  enter_first_view();
  const std::vector<BlockReference> forged = add_branch(0, true, 1);
  EXPECT_EQ(vote({1, 2}, forged[2], make_order_certificate({1, 1}, trunk[1], trunk[2])), "justify_not_extended");
  EXPECT_EQ(vote({1, 2}, trunk[1], make_certificate({1, 1}, trunk[2]), trunk[2]), "justify_not_extended");
  EXPECT_EQ(vote({1, 2}, fork[2], make_certificate({1, 1}, trunk[1])), "order_not_extended");
}

TEST_F(VotingRulesTest, TipExtendsTheLastVoteOfTheView) {
  enter_first_view();
  ASSERT_EQ(vote({1, 1}, trunk[0], genesis, trunk[1]), "ok");
  EXPECT_EQ(vote({1, 2}, fork[2], genesis), "last_vote_not_extended");
  EXPECT_EQ(vote({1, 2}, trunk[0], genesis), "last_vote_not_extended");
  EXPECT_EQ(vote({1, 2}, trunk[0], genesis, fork[2]), "last_vote_not_extended");
  EXPECT_EQ(vote({1, 2}, trunk[2], genesis), "ok");
}

TEST_F(VotingRulesTest, VoteLocksOnlyWhatItsJustifyOrders) {
  enter_first_view();
  ASSERT_EQ(vote({1, 1}, trunk[1], genesis, trunk[3]), "ok");
  EXPECT_EQ(rules.get_record().locked_block, trunk[0]);
  const QuorumCertificate justify = make_order_certificate({1, 1}, trunk[1], trunk[3]);
  EXPECT_EQ(vote({1, 2}, trunk[4], justify), "order_not_extended");
  EXPECT_EQ(vote({1, 2}, trunk[2], justify, trunk[4]), "ok");
  EXPECT_EQ(rules.get_record().locked_block, trunk[2]);
}

TEST_F(VotingRulesTest, LockedHeaderIsReleasedOnlyByALaterCertificate) {
  enter_first_view();
  const std::vector<BlockReference> forged = add_branch(0, true, 1);
  const QuorumCertificate justify = make_order_certificate({1, 1}, trunk[0], trunk[2]);
  ASSERT_EQ(vote({1, 2}, trunk[1], justify, trunk[2]), "ok");
  EXPECT_EQ(vote({1, 3}, forged[2], justify), "lock_not_extended");
  view_join = make_join(2, justify);
  for (const BlockReference& tip : {trunk[0], fork[2], forged[1], forged[2]}) {
    EXPECT_EQ(vote({2, 1}, tip, justify), "lock_not_extended");
  }
  const QuorumCertificate later = make_order_certificate({1, 2}, trunk[0], trunk[2]);
  view_join = make_join(3, later);
  EXPECT_EQ(vote({3, 1}, fork[2], later), "ok");
}

TEST_F(VotingRulesTest, OrderedBlocksAreDroppedOnlyAfterASkippedRound) {
  enter_first_view();
  const QuorumCertificate justify = make_order_certificate({1, 1}, trunk[0], trunk[2]);
  EXPECT_EQ(vote({1, 2}, trunk[0], justify, fork[1]), "order_not_extended");
  EXPECT_EQ(vote({1, 3}, fork[1], justify), "order_not_extended");
  const VotingRules initial_rules = rules;
  EXPECT_EQ(vote({1, 3}, trunk[0], justify, fork[1]), "ok");
  rules = initial_rules;
  ASSERT_EQ(vote({1, 2}, trunk[0], justify, trunk[2]), "ok");
  EXPECT_EQ(vote({1, 3}, trunk[0], justify, fork[1]), "last_vote_not_extended");
}

TEST_F(VotingRulesTest, LinkLeadsToABlockOnlyFromItsParent) {
  for (const RulesVersion version : {RulesVersion::version_1, current_rules_version}) {
    const BlockDescriptor block{.parent_ordering_id = trunk[1].ordering_id, .height = 2, .rules_version = version};
    const BlockKey key{block.height, compute_ordering_id(block)};
    EXPECT_EQ(compute_child_key(get_block_key(trunk[1]), make_block_link(block)), key);
    EXPECT_NE(compute_child_key(get_block_key(fork[1]), make_block_link(block)), key);
  }
}

TEST_F(VotingRulesTest, EveryBlockAfterTheJustifyIsVerified) {
  enter_first_view();
  const std::vector<BlockReference> unverified = add_branch(2, false);
  headers.add_verified_header(*headers.find_header(HeaderTree::get_key(unverified[2])), 0);
  EXPECT_EQ(vote({1, 1}, unverified[2], genesis), "range_unverified");
  BlockReference other_data = trunk[1];
  other_data.ordering_id = make_test_hash(5);
  EXPECT_EQ(vote({1, 1}, other_data, genesis), "range_unverified");
  const QuorumCertificate justify = make_order_certificate({1, 1}, unverified[1], unverified[3]);
  EXPECT_EQ(vote({1, 2}, unverified[2], justify, unverified[3]), "custody_missing");
  headers.add_custody({.block = get_block_key(unverified[3])});
  EXPECT_EQ(vote({1, 2}, unverified[3], justify), "range_unverified");
  EXPECT_EQ(vote({1, 2}, unverified[2], justify, unverified[3]), "ok");
}

TEST_F(VotingRulesTest, StoredCertificateWithAProvenTipCommitsThatTip) {
  enter_first_view();
  const QuorumCertificate base{.vote = {.rank = {1, 5}, .tip = trunk[2], .justify_tip = trunk[1]}};
  view_join = make_join(2, base);
  EXPECT_EQ(vote({2, 1}, trunk[1], base), "justify_not_extended");
  EXPECT_EQ(vote({2, 1}, trunk[2], base), "ok");
}

TEST_F(VotingRulesTest, RecoveredValidatorKeepsTheLockedBlockButNotTheOrderTip) {
  const QuorumCertificate lock = make_order_certificate({1, 5}, trunk[0], trunk[4]);
  ASSERT_TRUE(rules.rejoin_by_recovery({8, lock, {}, {get_block_key(trunk[2])}}));
  view_join = make_join(9, lock);
  EXPECT_EQ(vote({9, 1}, trunk[1], lock), "lock_not_extended");
  EXPECT_EQ(vote({9, 1}, fork[3], lock), "lock_not_extended");
  EXPECT_EQ(vote({9, 1}, trunk[2], lock), "ok");
}

TEST_F(VotingRulesTest, CertificateTwoRoundsAboveTheRecoverysLockReleasesItsBlock) {
  ASSERT_TRUE(
      rules.rejoin_by_recovery({8, make_order_certificate({1, 5}, trunk[0], trunk[4]), {}, {get_block_key(trunk[2])}}));
  const QuorumCertificate next = make_order_certificate({1, 6}, trunk[0], trunk[4]);
  view_join = make_join(9, next);
  EXPECT_EQ(vote({9, 1}, fork[1], next), "lock_not_extended");
  const QuorumCertificate dropping = make_certificate({1, 7}, trunk[0]);
  view_join = make_join(10, dropping);
  EXPECT_EQ(vote({10, 1}, fork[1], dropping), "ok");
}

TEST_F(VotingRulesTest, RecoveryThatStartsAGenerationRevokesEarlierCustody) {
  ASSERT_TRUE(rules.rejoin_by_recovery({8, genesis, {}, {get_block_key(trunk[0])}, /*starts_generation=*/true}));
  view_join = make_join(9, genesis);
  EXPECT_EQ(vote({9, 1}, trunk[1], genesis), "range_unverified");
  const BlockHeader header = headers.find_header(HeaderTree::get_key(trunk[1])).value();
  headers.add_verified_header(header, 7);
  EXPECT_EQ(vote({9, 1}, trunk[1], genesis), "range_unverified");
  headers.add_verified_header(header, 8);
  EXPECT_EQ(vote({9, 1}, trunk[1], genesis), "ok");

  QuorumCertificate next_genesis = genesis;
  next_genesis.vote.epoch = 1;
  EXPECT_EQ(VotingRules(rules.get_record(), next_genesis).get_record().custody_generation_min, 8);
}

TEST_F(VotingRulesTest, JustifyIsAtMostTwoRoundsBack) {
  enter_first_view();
  const QuorumCertificate justify = make_certificate({1, 5}, trunk[1]);
  EXPECT_EQ(vote({1, 3}, trunk[1], genesis), "justify_not_recent");
  EXPECT_EQ(vote({1, 5}, trunk[1], justify), "justify_not_recent");
  EXPECT_EQ(vote({1, 8}, trunk[1], justify), "justify_not_recent");
  EXPECT_EQ(vote({1, 7}, trunk[1], justify), "ok");
}

TEST_F(VotingRulesTest, JustifyOfAnEarlierViewIsTheCertifiedBase) {
  enter_first_view();
  const QuorumCertificate base = make_certificate({1, 5}, trunk[2]);
  EXPECT_EQ(vote({2, 1}, trunk[2], base), "justify_not_recent");
  view_join = make_join(2, base);
  EXPECT_EQ(vote({2, 1}, trunk[2], make_certificate({1, 4}, trunk[1])), "justify_not_recent");
  EXPECT_EQ(vote({2, 0}, trunk[2], base), "justify_not_recent");
  EXPECT_EQ(vote({2, 1}, trunk[2], base), "ok");
}

TEST_F(VotingRulesTest, OnlyAJustifyOfTheSameViewFinalizes) {
  EXPECT_TRUE(make_certificate({2, 2}, trunk[1], {2, 1}).is_finalizing());
  EXPECT_FALSE(make_certificate({2, 1}, trunk[1], {1, 9}).is_finalizing());
}

TEST_F(VotingRulesTest, JoinEndsLowerViews) {
  enter_first_view();
  ASSERT_EQ(join(make_join(3, genesis)), "ok");
  EXPECT_EQ(vote({1, 1}, trunk[1], genesis), "view_left");
  EXPECT_EQ(join(make_join(2, genesis)), "view_left");
}

TEST_F(VotingRulesTest, JoinBaseReachesTheLockAndPrecedesTheView) {
  enter_first_view();
  const QuorumCertificate lock = make_certificate({1, 2}, trunk[1]);
  ASSERT_EQ(vote({1, 3}, trunk[1], lock), "ok");
  EXPECT_EQ(join(make_join(2, make_certificate({1, 1}, trunk[1]))), "base_below_lock");
  EXPECT_EQ(join(make_join(2, make_certificate({2, 1}, trunk[1]))), "base_below_lock");
  EXPECT_EQ(rules.get_record().view, 1);
  EXPECT_EQ(join(make_join(2, lock)), "ok");
  EXPECT_EQ(join(make_join(2, make_certificate({1, 3}, trunk[1]))), "ok");
}

TEST_F(VotingRulesTest, ViewIsJoinedForOneLeaderProcess) {
  enter_first_view();
  Join restarted_join = view_join;
  restarted_join.leader_incarnation = make_test_hash(2);
  EXPECT_EQ(join(restarted_join), "view_used");
  ASSERT_EQ(vote({1, 1}, trunk[1], genesis), "ok");
  EXPECT_EQ(join(view_join), "view_used");
}

TEST_F(VotingRulesTest, RestartedValidatorAbstains) {
  EXPECT_EQ(vote({1, 1}, trunk[1], genesis), "abstaining");
  EXPECT_EQ(join(view_join), "abstaining");
}

TEST_F(VotingRulesTest, RejoinNeedsCoverageAndFinalityMoreThanTwoRoundsLater) {
  const QuorumCertificate finality = make_certificate({1, 8}, trunk[2], {1, 7});
  challenge.observe_certificate(make_certificate({1, 4}, trunk[1], {1, 3}, make_test_hash(9)));
  EXPECT_FALSE(rules.rejoin_by_finality(challenge, finality));
  challenge.observe_certificate(make_certificate({1, 5}, trunk[1], {1, 4}, covering_root));
  EXPECT_FALSE(rules.rejoin_by_finality(challenge, make_certificate({1, 7}, trunk[2], {1, 6})));
  EXPECT_FALSE(rules.rejoin_by_finality(challenge, make_certificate({2, 1}, trunk[2], {1, 7})));
  EXPECT_TRUE(rules.is_abstaining());

  ASSERT_TRUE(rules.rejoin_by_finality(challenge, finality));
  EXPECT_EQ(rules.get_record().lock, finality);
  EXPECT_EQ(vote({1, 8}, trunk[2], make_certificate({1, 7}, trunk[2])), "rank_used");
  EXPECT_EQ(vote({1, 9}, trunk[2], finality), "ok");
}

TEST_F(VotingRulesTest, ViewCertificateEndsAbstentionOnlyAfterJoiningAndIfItCovers) {
  EXPECT_FALSE(rules.rejoin_by_view_certificate(challenge, view_join));
  ASSERT_EQ(join(view_join, true), "ok");
  EXPECT_EQ(vote({1, 1}, trunk[1], genesis), "abstaining");
  Join uncovering_join = view_join;
  uncovering_join.challenge_root = make_test_hash(9);
  EXPECT_FALSE(rules.rejoin_by_view_certificate(challenge, uncovering_join));
  EXPECT_TRUE(rules.rejoin_by_view_certificate(challenge, view_join));
}

TEST_F(VotingRulesTest, EndorsedBaseBindsLaterViews) {
  const QuorumCertificate base = make_certificate({1, 4}, trunk[2], {1, 3});
  view_join = make_join(2, base);
  ASSERT_EQ(join(view_join, true), "ok");
  rules.adopt_endorsed_base(base);
  ASSERT_TRUE(rules.rejoin_by_view_certificate(challenge, view_join));
  view_join = make_join(3, genesis);
  EXPECT_EQ(join(view_join), "base_below_lock");
  EXPECT_EQ(vote({3, 1}, fork[2], genesis), "lock_not_extended");
}

TEST_F(VotingRulesTest, ViewWithoutACertificateLeavesTheNextOneToAnotherEndorsement) {
  enter_first_view();
  rules.update_views(0, 1);
  EXPECT_FALSE(rules.is_abstaining());
  rules.update_views(0, 2);
  view_join = make_join(2, genesis);
  EXPECT_EQ(vote({2, 1}, trunk[1], genesis), "abstaining");
  EXPECT_EQ(join(view_join), "abstaining");
  rules.discard_unused_record();
  enter_first_view();
  rules.update_views(2, 3);
  EXPECT_EQ(join(make_join(3, genesis)), "ok");
}

TEST_F(VotingRulesTest, RecoveryReleasesOnlyALostBlockOfAnEarlierRecord) {
  const auto is_released = [&](View view_floor, uint64_t lock_round, Height recovery_height) {
    VotingRecord record{.view = 5, .lock = genesis, .locked_block = {.height = 3}, .locked_rank = {5, 3}};
    record.lock.vote.rank = {5, 2};
    HaltRecovery recovery{.view_floor = view_floor, .lock = genesis, .locked_block = {.key = {recovery_height}}};
    recovery.lock.vote.rank = {5, lock_round};
    VotingRules holder_rules(record, genesis);
    holder_rules.release_lost_block(recovery);
    return holder_rules.get_record().locked_block.height != 3;
  };
  EXPECT_TRUE(is_released(6, 2, 2));
  EXPECT_FALSE(is_released(5, 2, 2));
  EXPECT_FALSE(is_released(6, 1, 2));
  EXPECT_FALSE(is_released(6, 2, 3));
}

TEST_F(VotingRulesTest, EmptyDiskRejoinsOnlyByFinality) {
  rules = VotingRules(std::nullopt, genesis);
  EXPECT_EQ(join(view_join, true), "abstaining");
  EXPECT_FALSE(rules.rejoin_by_view_certificate(challenge, view_join));
  challenge.observe_certificate(make_certificate({1, 1}, trunk[1], {}, covering_root));
  const QuorumCertificate finality = make_certificate({2, 2}, trunk[1], {2, 1});
  EXPECT_FALSE(rules.rejoin_by_finality(challenge, finality)) << "the covering tip may end the epoch";
  challenge.note_ordinary_tip();
  ASSERT_TRUE(rules.rejoin_by_finality(challenge, finality));
  EXPECT_EQ(join(make_join(3, genesis)), "base_below_lock");
  EXPECT_EQ(join(make_join(3, finality)), "ok");
}

TEST_F(VotingRulesTest, PathOfAnotherChallengeCoversNothing) {
  const ChallengePath path{.challenge = make_test_hash(2), .leaf_count = 1};
  EXPECT_FALSE(challenge.add_path(make_producer_id(0), path));
  EXPECT_FALSE(challenge.is_covered_by(compute_challenge_root(path).value()));
  EXPECT_FALSE(challenge.is_covered_by(Hash{}));
}

TEST_F(VotingRulesTest, RecordOfALaterEpochForbidsEverySignature) {
  rules = VotingRules(VotingRecord{.lock = {.vote = {.epoch = 1}}}, genesis);
  EXPECT_EQ(join(view_join, true), "abstaining");
  challenge.observe_certificate(make_certificate({1, 1}, trunk[1], {}, covering_root));
  EXPECT_FALSE(rules.rejoin_by_finality(challenge, make_certificate({2, 2}, trunk[2], {2, 1})));
  rules.rejoin_as_first_process();
  EXPECT_TRUE(rules.is_abstaining());
}

TEST_F(VotingRulesTest, RecordOfAnEarlierEpochStartsAnewAndAbstains) {
  const QuorumCertificate base{.vote = {.epoch = 1}};
  rules = VotingRules(VotingRecord{.view = 9, .lock = genesis, .last_vote_rank = {9, 9}}, base);
  EXPECT_EQ(rules.get_record(), VotingRecord{.lock = base});
  EXPECT_TRUE(rules.is_abstaining());
}

}  // namespace
}  // namespace proofledger
