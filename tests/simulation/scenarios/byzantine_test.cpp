#include "leadership/evidence_file.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {
namespace {

using ObservedProposal = VoteChecker::ObservedProposal;

class ByzantineTest : public LoadedClusterTest {
 protected:
  /// The last validator has 33% of the stake, and all others are needed for a quorum without it.
  ByzantineTest() : LoadedClusterTest({.chain = {.stakes = {23, 22, 22, 33}}}) {}

  void restart_producers(std::string_view fault_name) {
    for (const uint32_t index : cluster.get_chain().leader_candidates) {
      cluster.get_member(make_producer_id(index)).restart(fault_name);
    }
  }

  /// Returns the number of evidence files on all producers, after it has verified each one.
  size_t count_equivocation_evidence() {
    const ChainContext& chain = cluster.get_chain();
    size_t file_count = 0;
    for (const ClusterMember& member : cluster.get_members()) {
      for (const auto& [path, contents] : member.host.get_file_system().copy_durable_image("/data/consensus").files) {
        if (path.extension() != ".evidence") continue;
        const auto evidence = decode<EquivocationEvidence>(ByteSpan(contents).subspan(4)).value();
        const std::array proposals{evidence.first, evidence.second};
        EXPECT_EQ(proposals[0].proposal.rank, proposals[1].proposal.rank);
        EXPECT_NE(make_vote(chain, proposals[0].proposal), make_vote(chain, proposals[1].proposal));
        for (const auto& [proposal, signature] : proposals) {
          EXPECT_TRUE(verify_leader_signature(chain, proposal.rank.view, hash_proposal(chain, proposal), signature));
        }
        ++file_count;
      }
    }
    return file_count;
  }

  /// Returns the proposals that reached a validator and whose extension fails verification with `error_code`.
  std::vector<ObservedProposal> find_invalid_proposals(std::string_view error_code) {
    const ChainContext& chain = cluster.get_chain();
    const LedgerChecker& ledger = cluster.get_checker().get_ledger();
    FakeCpuBurner cpu_burner;
    const auto verifier = create_proof_verifier(chain, cpu_burner);
    std::vector<ObservedProposal> proposals;
    for (const auto& [digest, observed] : cluster.get_checker().get_votes().get_proposals()) {
      const auto& extension = observed.proposal.extension;
      if (!extension || observed.receivers.empty()) continue;
      const Height parent_height = extension->headers.front().height - 1;
      if (parent_height <= ledger.get_height() &&
          get_error_code(verify_extension(chain, *verifier, ledger.get_header(parent_height), *extension,
                                          extension->custody.block)) == error_code) {
        proposals.push_back(observed);
      }
    }
    return proposals;
  }

  void expect_proposals_without_votes(std::string_view error_code) {
    const auto proposals = find_invalid_proposals(error_code);
    EXPECT_FALSE(proposals.empty()) << "no validator received a proposal that fails with " << error_code;
    for (const ObservedProposal& observed : proposals) EXPECT_THAT(observed.voters, testing::IsEmpty());
  }
};

TEST_F(ByzantineTest, ForgingLeaderGetsNoVoteAndIsReplaced) {
  const ClusterMember& forger = install_faulty_leader("forge-proof");
  wait_for_progress();
  EXPECT_NE(cluster.get_leader().get_id(), forger.get_id());
  cluster.finish();
  expect_proposals_without_votes("proof_signature_invalid");
}

TEST_F(ByzantineTest, NothingFinalizesWhileAllProducersForge) {
  cluster.get_member(make_validator_id(3)).restart("vote-unconditionally");
  restart_producers("forge-proof");
  cluster.run_for(5s);
  const Height height = cluster.get_finalized_height();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_finalized_height(), height);
  restart_producers({});
  cluster.finish();
  expect_proposals_without_votes("proof_signature_invalid");
}

TEST_F(ByzantineTest, WithholdingLeaderGetsNoVoteAndIsReplaced) {
  const ClusterMember& withholder = install_faulty_leader("withhold-data");
  cluster.wait_until("another producer leads", [&] { return &cluster.get_leader() != &withholder; }, 10s);
  wait_for_progress();
  cluster.finish();
  expect_proposals_without_votes("custody_insufficient");
}

TEST_F(ByzantineTest, EquivocatingLeaderCausesNoFork) {
  cluster.get_member(make_validator_id(3)).restart("vote-unconditionally");
  install_faulty_leader("equivocate");
  cluster.run_for(5s);
  cluster.finish();
  std::map<Rank, size_t> proposal_counts;
  for (const auto& [digest, observed] : cluster.get_checker().get_votes().get_proposals()) {
    ++proposal_counts[observed.proposal.rank];
  }
  EXPECT_THAT(proposal_counts, testing::Contains(testing::Pair(testing::_, 2)));
}

TEST_F(ByzantineTest, AllProducersEquivocateWithoutForkAndLeaveSignedEvidence) {
  cluster.get_member(make_validator_id(3)).restart("vote-unconditionally");
  restart_producers("equivocate");
  cluster.run_for(15s);
  restart_producers({});
  wait_for_progress(30s);
  cluster.finish();
  EXPECT_GT(count_equivocation_evidence(), 0);
}

TEST_F(ByzantineTest, UnprovableBlockIsDroppedAndItsValidTransfersPayOnce) {
  const View view = cluster.get_view();
  cluster.get_member(make_producer_id(cluster.get_chain().get_leader(view + 1))).restart("forge-transaction");
  cluster.wait_until("the leader drops a block",
                     [&] { return cluster.get_leader().get_number("dropped_blocks_total") > 0; });
  wait_for_progress();
  const uint64_t dropped_count = cluster.get_leader().get_number("dropped_blocks_total");
  cluster.run_for(3s);
  cluster.finish();
  EXPECT_EQ(cluster.get_leader().get_number("dropped_blocks_total"), dropped_count);
  EXPECT_EQ(cluster.get_view(), view);
}

}  // namespace
}  // namespace proofledger
