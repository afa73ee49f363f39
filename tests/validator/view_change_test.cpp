#include <gtest/gtest.h>

#include "validator/consensus_cluster.hpp"

namespace proofledger {
namespace {

class ViewChangeTest : public testing::Test {
 protected:
  explicit ViewChangeTest(const TestChainOptions& options = {}) : cluster(options) {}

  void SetUp() override {
    cluster.add_blocks(2);
    ASSERT_TRUE(cluster.wait_until_final(1s));
  }

  std::string get_leader() const { return cluster.get_status(make_producer_id(3)).labels["leader"]; }

  /// Expects that no validator votes for what every producer offers, and that honest producers then recover.
  void expect_no_vote(const std::function<void(std::optional<ChainExtension>&)>& alter, const std::string& code) {
    for (uint32_t index = 0; index < 4; ++index) cluster.get_producer(index).alter_extension = alter;
    cluster.add_blocks(1);
    cluster.simulator.run_for(300ms);
    for (uint32_t index = 0; index < 4; ++index) {
      EXPECT_GT(cluster.get_number(make_validator_id(index), "proposals_rejected_" + code + "_total"), 0);
      EXPECT_EQ(cluster.get_number(make_validator_id(index), "last_vote_height"), 2);
    }
    EXPECT_EQ(cluster.get_highest_final_height(), 2);
    cluster.get_producer(2).alter_extension = nullptr;
    EXPECT_TRUE(cluster.wait_until_final(2s));
    EXPECT_EQ(get_leader(), "producer-2");
  }

  ViewRequest sign_request(uint32_t producer_index, View view) const {
    return sign_view_request(cluster.chain.get_context(), producer_index,
                             cluster.chain.get_signing_key(make_producer_id(producer_index)), view);
  }

  /// Sends a valid JoinRequest from producer 0, for the view of the first request.
  void send_join(const QuorumCertificate& base, const std::vector<ViewRequest>& view_requests,
                 const std::vector<NodeId>& receivers) {
    const ChainContext& context = cluster.chain.get_context();
    JoinRequest request{
        .join = {.view = view_requests[0].view, .base_rank = base.vote.rank, .base_tip = get_commit_tip(base.vote)},
        .attempt = 1,
        .base = base,
        .view_requests = view_requests};
    request.signature =
        cluster.chain.get_signing_key(make_producer_id(0)).sign(hash_join_request(context.chain_id, request).bytes);
    ASSERT_TRUE(verify_join_request(context, request));
    for (const NodeId receiver : receivers) {
      cluster.get_producer_host(0).get_runtime().transport.send(receiver, Channel::consensus,
                                                                encode_consensus_message(request));
    }
  }

  ConsensusCluster cluster;
};

class SevenProducerRestartTest : public ViewChangeTest {
 protected:
  SevenProducerRestartTest() : ViewChangeTest({.producer_count = 7}) {}

  /// Restarts three holders. Two others endorse every Join, and acknowledge nothing up to `last_silent_view`.
  void restart_beside_silent_holders(View last_silent_view) {
    for (const uint32_t index : {5U, 6U}) {
      cluster.filters[make_producer_id(index)] = [=, this](NodeId, ConsensusMessage& message) {
        if (cluster.get_producer(index).started_views.back().view > last_silent_view) return true;
        if (auto* status = std::get_if<ProducerStatus>(&message)) status->acknowledgement = {};
        return !std::holds_alternative<Acknowledgement>(message);
      };
    }
    // The endorsements precede the view certificate.
    for (uint32_t index = 0; index < 4; ++index)
      cluster.get_validator_host(index).settings.sync_duration = {100ms, 100ms};
    for (const uint32_t index : {0U, 3U, 4U}) cluster.get_producer_host(index).restart();
    cluster.add_blocks(1);
  }
};

TEST_F(SevenProducerRestartTest, RunningValidatorsNeedNoEndorsementQuorumOfAcknowledgements) {
  restart_beside_silent_holders(UINT64_MAX);
  // A silent holder that leads view 6 would count its own acknowledgement.
  EXPECT_TRUE(cluster.wait_until_final(3s));
}

TEST_F(SevenProducerRestartTest, RestartedValidatorsGetEndorsementsAgainAfterAViewWithoutThem) {
  restart_beside_silent_holders(2);
  for (uint32_t index = 0; index < 4; ++index) cluster.get_validator_host(index).restart();
  EXPECT_TRUE(cluster.wait_until_final(20s));
  EXPECT_GE(cluster.get_number(make_producer_id(1), "view"), 4);
}

TEST_F(ViewChangeTest, ClosedConnectionReplacesTheLeaderAtOnce) {
  cluster.get_producer_host(0).crash();
  cluster.add_blocks(1);
  EXPECT_TRUE(cluster.wait_until_final(200ms));
  EXPECT_EQ(get_leader(), "producer-1");
}

TEST_F(ViewChangeTest, SilentLeaderIsReplacedAndFollowsAfterwards) {
  cluster.get_producer_host(0).pause();
  cluster.ignored_nodes = {make_producer_id(0)};
  cluster.add_blocks(1);
  EXPECT_TRUE(cluster.wait_until_final(1s));
  cluster.get_producer_host(0).resume();
  cluster.ignored_nodes.clear();
  EXPECT_TRUE(cluster.wait_until_final(1s));
  EXPECT_EQ(cluster.get_status(make_producer_id(0)).labels["leader"], "producer-1");
}

TEST(SevenProducerViewChangeTest, DeadSuccessorIsSkipped) {
  ConsensusCluster cluster({.producer_count = 7});
  cluster.add_blocks(2);
  ASSERT_TRUE(cluster.wait_until_final(1s));
  for (uint32_t index = 0; index < 7; ++index) {
    ASSERT_EQ(cluster.get_number(make_producer_id(index), "subscriber_count"), index < 2 ? 4 : 0);
  }
  cluster.get_producer_host(1).crash();
  cluster.simulator.run_for(100ms);
  cluster.get_producer_host(0).crash();
  cluster.add_blocks(1);
  // Both upstreams of every validator are gone too.
  EXPECT_TRUE(cluster.wait_until_final(3s));
  EXPECT_EQ(cluster.get_producer(3).started_views.at(1).leader, 2);
}

TEST_F(ViewChangeTest, OneSuspicionChangesNothingAndLapses) {
  cluster.get_producer(2).get_consensus().suspect_leader("test");
  cluster.simulator.run_for(500ms);
  cluster.get_producer(3).get_consensus().suspect_leader("test");
  cluster.simulator.run_for(100ms);
  EXPECT_EQ(get_leader(), "producer-0");
  cluster.get_producer(2).get_consensus().suspect_leader("test");
  cluster.simulator.run_for(500ms);
  EXPECT_EQ(get_leader(), "producer-1");
}

TEST_F(ViewChangeTest, ForgedProofGetsNoVote) {
  expect_no_vote(
      [&](std::optional<ChainExtension>& extension) {
        const BlockHeader& parent = cluster.ledger.get_headers()[2];
        BlockHeader header = extension->headers.front();
        header.state_root = make_test_hash(9);
        extension = cluster.chain.make_extension(parent, {header});
        Proof& proof = extension->proofs[0];
        proof = sign_stand_in_proof(cluster.chain.get_context(), proof.statement, 0,
                                    cluster.chain.get_signing_key(make_producer_id(0)));
      },
      "proof_signature_invalid");
}

TEST_F(ViewChangeTest, MissingCustodyGetsNoVote) {
  expect_no_vote([](std::optional<ChainExtension>& extension) { extension->custody.attestations.resize(2); },
                 "custody_insufficient");
}

TEST_F(ViewChangeTest, TipWithoutExtensionGetsNoVote) {
  cluster.filters[make_producer_id(0)] = [&](NodeId, ConsensusMessage& message) {
    if (auto* signed_proposal = std::get_if<SignedProposal>(&message)) {
      signed_proposal->proposal.extension.reset();
      *signed_proposal = sign_proposal(cluster.chain.get_context(), cluster.chain.get_signing_key(make_producer_id(0)),
                                       signed_proposal->proposal);
    }
    return true;
  };
  cluster.add_blocks(1);
  EXPECT_TRUE(cluster.wait_until_final(1s));
  EXPECT_GT(cluster.sum_validator_numbers("proposals_rejected_range_unverified_total"), 0);
  EXPECT_EQ(get_leader(), "producer-1");
}

// Validators sign each Join of a view, so whoever sees their votes can assemble a certificate for any of them.
TEST_F(ViewChangeTest, CertificateOfAnotherJoinDoesNotMakeTheLeaderFaulty) {
  const NodeId misled = make_producer_id(3);
  bool is_replaced = false;
  const auto replace_base = [&](NodeId receiver, ConsensusMessage& message) {
    if (auto* certificate = std::get_if<ViewCertificate>(&message); certificate != nullptr && receiver == misled) {
      --certificate->join.base_rank.round;
      certificate->aggregate =
          cluster.chain.make_aggregate_signature(hash_join(cluster.chain.get_context().chain_id, certificate->join));
      is_replaced = true;
    }
    return true;
  };
  cluster.filters[make_producer_id(1)] = cluster.filters[make_producer_id(2)] = replace_base;
  cluster.get_producer_host(0).crash();
  cluster.run_load(1s);
  ASSERT_TRUE(is_replaced);
  EXPECT_EQ(cluster.get_status(misled).node_lists["faulty_producers"], std::vector<NodeId>());
  EXPECT_TRUE(cluster.wait_until_final(5s));
}

// A proposal can commit blocks without an extension if a certificate that it overtakes has finalized them.
TEST_F(ViewChangeTest, BlocksThatAProducerCannotVerifyDoNotMakeTheLeaderFaulty) {
  cluster.filters[make_producer_id(0)] = [&](NodeId receiver, ConsensusMessage& message) {
    if (auto* signed_proposal = std::get_if<SignedProposal>(&message);
        signed_proposal != nullptr && receiver == make_producer_id(3)) {
      signed_proposal->proposal.extension.reset();
      *signed_proposal = sign_proposal(cluster.chain.get_context(), cluster.chain.get_signing_key(make_producer_id(0)),
                                       signed_proposal->proposal);
    }
    return true;
  };
  cluster.run_load(500ms);
  EXPECT_EQ(cluster.get_status(make_producer_id(3)).node_lists["faulty_producers"], std::vector<NodeId>());
}

TEST_F(ViewChangeTest, LeaderThatLeavesBlocksOutIsReplaced) {
  cluster.get_producer(0).alter_extension = [](std::optional<ChainExtension>& extension) { extension.reset(); };
  cluster.add_blocks(1);
  EXPECT_TRUE(cluster.wait_until_final(1500ms));
  EXPECT_EQ(get_leader(), "producer-1");
}

TEST_F(ViewChangeTest, EquivocationIsKeptAsEvidence) {
  const SigningKey leader_key = cluster.chain.get_signing_key(make_producer_id(0));
  cluster.filters[make_producer_id(0)] = [&](NodeId receiver, ConsensusMessage& message) {
    auto* signed_proposal = std::get_if<SignedProposal>(&message);
    if (signed_proposal != nullptr && receiver.index >= 2) {
      signed_proposal->proposal.challenge_root = make_test_hash(1);
      *signed_proposal = sign_proposal(cluster.chain.get_context(), leader_key, signed_proposal->proposal);
    }
    return true;
  };
  cluster.add_blocks(1);
  EXPECT_TRUE(cluster.wait_until_final(1s));
  EXPECT_EQ(get_leader(), "producer-1");

  const DiskImage disk = cluster.get_producer_host(1).get_file_system().copy_durable_image();
  Reader reader(disk.files.at("/data/consensus/equivocation-producer-0.evidence"));
  EXPECT_EQ(reader.read<uint32_t>(), 2);
  EXPECT_EQ(reader.read<Epoch>(), 0);
  const std::array proposals{reader.read<SignedProposal>(), reader.read<SignedProposal>()};
  EXPECT_TRUE(reader.finish());
  EXPECT_EQ(proposals[0].proposal.rank, proposals[1].proposal.rank);
  EXPECT_NE(proposals[0].proposal.challenge_root, proposals[1].proposal.challenge_root);
}

/// The highest certificate orders two blocks, and `proof` is valid for the first.
class LockProofTest : public ViewChangeTest {
 protected:
  void SetUp() override {
    ViewChangeTest::SetUp();
    for (uint32_t index = 0; index < 4; ++index) cluster.get_validator_host(index).crash();
    cluster.add_blocks(2);
    const BlockDescriptor tip = cluster.ledger.list_descriptors(2, 0).back();
    const std::vector links{make_block_link(tip)};
    keys = list_linked_keys({3, tip.parent_ordering_id}, links);
    const Vote vote{.rank = {2, 1},
                    .tip = {keys.back().height, {}, keys.back().ordering_id},
                    .justify_tip = make_reference(cluster.ledger.get_headers().at(2))};
    proof = {cluster.chain.make_quorum_certificate(vote),
             {keys.front(), links},
             cluster.chain.make_custody_certificate(keys.back()).attestations};
    for (uint32_t index = 0; index < 4; ++index) ASSERT_EQ(deliver_message(index, proof.justify), "ok");
    cluster.simulator.run_for(100ms);
  }

  std::string deliver_message(uint32_t receiver_index, const ConsensusMessage& message) {
    return get_error_code(cluster.get_producer(receiver_index)
                              .on_message(make_producer_id((receiver_index + 1) % 4), Channel::consensus,
                                          *encode_consensus_message(message)));
  }

  /// Returns the number of producers that have evidence for the first block after 1 s.
  size_t count_informed_producers() {
    cluster.simulator.run_for(1s);
    size_t count = 0;
    for (uint32_t index = 0; index < 4; ++index) {
      if (std::ranges::count(cluster.get_producer(index).locked_blocks, keys.front()) != 0) ++count;
    }
    return count;
  }

  std::vector<BlockKey> keys;
  LockProof proof;
};

TEST_F(LockProofTest, LongestProofReachesAllProducers) {
  const LockProof shorter{proof.justify, {keys.back()}, proof.attestations};
  ASSERT_EQ(deliver_message(0, shorter), "ok");
  EXPECT_EQ(count_informed_producers(), 0);
  ASSERT_EQ(deliver_message(0, proof), "ok");
  ASSERT_EQ(deliver_message(0, shorter), "ok");
  EXPECT_EQ(count_informed_producers(), 4);
}

TEST_F(LockProofTest, LinksMustEndAtTheOrderTip) {
  proof.block.links = {make_test_hash(3)};
  EXPECT_EQ(deliver_message(0, proof), "custody_block_mismatch");
  EXPECT_EQ(count_informed_producers(), 0);
}

TEST_F(LockProofTest, AttestationsMustCertifyTheOrderTip) {
  proof.attestations = cluster.chain.make_custody_certificate(keys.front()).attestations;
  EXPECT_EQ(deliver_message(0, proof), "custody_signature_invalid");
  EXPECT_EQ(count_informed_producers(), 0);
}

TEST_F(LockProofTest, JustifyMustBeSigned) {
  proof.justify.vote.challenge_root = make_test_hash(4);
  EXPECT_EQ(deliver_message(0, proof), "ok");
  EXPECT_EQ(count_informed_producers(), 0);
}

class LockClaimTest : public LockProofTest {
 protected:
  LockClaim make_claim(uint32_t validator_index, const LinkedBlock& block, const Rank& rank = {2, 1}) const {
    LockClaim claim{rank, validator_index, block};
    claim.signature = cluster.chain.get_signing_key(make_validator_id(validator_index))
                          .sign(hash_lock_claim(cluster.chain.get_context(), claim).bytes);
    return claim;
  }
};

TEST_F(LockClaimTest, ThirdOfTheStakeMustClaimTheBlockOrADescendant) {
  ASSERT_EQ(deliver_message(0, make_claim(0, proof.block)), "ok");
  ASSERT_EQ(deliver_message(0, make_claim(0, proof.block)), "ok");
  ASSERT_EQ(deliver_message(0, make_claim(1, {{keys.back().height, make_test_hash(9)}})), "ok");
  ASSERT_EQ(deliver_message(0, make_claim(2, proof.block, {1, 1})), "ok");
  EXPECT_EQ(count_informed_producers(), 0);
  ASSERT_EQ(deliver_message(0, make_claim(3, {keys.back()})), "ok");
  EXPECT_EQ(count_informed_producers(), 1);
  EXPECT_EQ(cluster.get_producer(0).locked_blocks, std::vector{keys.front()});
}

TEST_F(LockClaimTest, ClaimMustBeSignedByItsValidator) {
  LockClaim claim = make_claim(0, proof.block);
  claim.validator_index = 1;
  EXPECT_EQ(deliver_message(0, claim), "lock_claim_invalid");
  claim.validator_index = UINT32_MAX;
  EXPECT_EQ(deliver_message(1, claim), "lock_claim_invalid");
}

TEST_F(ViewChangeTest, NewLeaderRetriesWithTheValidatorsLock) {
  // Only the validators see what the first leader certifies from now on. It does not wait for true acknowledgements.
  Acknowledgement forged;
  for (uint32_t index = 1; index < 4; ++index) {
    cluster.filters[make_producer_id(index)] = [&](NodeId receiver, ConsensusMessage& message) {
      auto* status = std::get_if<ProducerStatus>(&message);
      if (status != nullptr && receiver == make_producer_id(0)) status->acknowledgement = forged;
      return true;
    };
  }
  const auto acknowledge = [&] {
    for (uint32_t index = 1; index < 4; ++index) {
      EXPECT_TRUE(cluster.get_producer(0).on_message(make_producer_id(index), Channel::consensus,
                                                     *encode_consensus_message(forged)));
    }
  };
  cluster.filters[make_producer_id(0)] = [&](NodeId receiver, const ConsensusMessage& message) {
    if (const auto* sent = std::get_if<SignedProposal>(&message)) {
      const ChainContext& chain = cluster.chain.get_context();
      forged.digests = {hash_vote(chain.chain_id, make_vote(chain, sent->proposal))};
      cluster.simulator.schedule(0s, acknowledge);
    }
    return receiver.role == NodeRole::validator || std::holds_alternative<ProducerStatus>(message);
  };
  cluster.add_blocks(1);
  ASSERT_TRUE(cluster.simulator.run_until(
      [&] { return cluster.get_number(make_validator_id(0), "last_header_height") == 3; }, 200ms));
  ASSERT_EQ(cluster.get_number(make_producer_id(1), "certified_height"), 2);
  cluster.get_producer_host(0).crash();
  // The holders get the header from a validator, and so finalize it before the view starts.
  cluster.simulator.run_for(490ms);
  EXPECT_TRUE(cluster.wait_until_final(10ms));
  EXPECT_EQ(cluster.get_producer(3).started_views.back().view, 2);
  EXPECT_EQ(cluster.get_producer(3).started_views.back().base.height, 3);
}

TEST_F(ViewChangeTest, HolderEndorsesNoSecondStartOfAnAcknowledgedView) {
  const ChainContext& chain = cluster.chain.get_context();
  const NodeId holder = make_producer_id(3);
  std::optional<JoinRequest> request;
  bool is_proposed = false;
  cluster.filters[make_producer_id(1)] = [&](NodeId receiver, const ConsensusMessage& message) {
    if (const auto* sent = std::get_if<JoinRequest>(&message)) request = *sent;
    is_proposed = is_proposed || std::holds_alternative<SignedProposal>(message);
    return !is_proposed || receiver == holder;
  };
  cluster.get_producer_host(0).crash();
  ASSERT_TRUE(cluster.simulator.run_until([&] { return is_proposed; }, 1s));
  cluster.simulator.run_for(50ms);
  ASSERT_EQ(request.value().join.view, 2);

  std::set<Hash> endorsed_digests;
  cluster.filters[holder] = [&](NodeId, const ConsensusMessage& message) {
    const auto* status = std::get_if<ProducerStatus>(&message);
    if (status != nullptr && status->endorsed_join) endorsed_digests.insert(status->endorsed_join->join_digest);
    return true;
  };
  for (SimulatedHost* host : cluster.simulator.get_hosts()) {
    if (host->get_id() != holder) cluster.filters[host->get_id()] = [](NodeId, ConsensusMessage&) { return false; };
  }
  cluster.get_producer_host(holder.index).restart();
  cluster.simulator.run_for(500ms);
  const auto is_endorsed = [&](View view) {
    const NodeId leader = make_producer_id(chain.get_leader(view));
    request->endorsements.clear();
    request->join.view = view;
    request->join.challenge_root = make_test_hash(1);
    request->view_requests = {sign_request(0, view), sign_request(1, view)};
    request->signature = cluster.chain.get_signing_key(leader).sign(hash_join_request(chain.chain_id, *request).bytes);
    const SharedBytes message = encode_consensus_message(*request);
    EXPECT_EQ(get_error_code(cluster.get_producer(holder.index).on_message(leader, Channel::consensus, *message)),
              "ok");
    cluster.simulator.run_for(200ms);
    return endorsed_digests.contains(hash_join(chain.chain_id, request->join));
  };
  EXPECT_FALSE(is_endorsed(2));
  EXPECT_TRUE(is_endorsed(3));
}

TEST_F(ViewChangeTest, BackoffLetsASlowNetworkFinalize) {
  for (uint32_t index = 0; index < 4; ++index) cluster.get_validator_host(index).settings.job_duration = {700ms, 900ms};
  cluster.add_blocks(1);
  EXPECT_TRUE(cluster.wait_until_final(120s));
}

TEST_F(ViewChangeTest, FalseRefusalDoesNotLetOneProducerKeepTheLeadership) {
  // Producer 0 leads views 1, 5, 9 and so on, and never proposes. It claims that validators are in a far higher view,
  // and makes only producer 2 suspect it. That one request and its own let it start any view up to the requested one.
  View lying_view = 1;
  ViewRequest honest_request;
  cluster.ignored_nodes = {make_producer_id(0)};
  cluster.filters[make_producer_id(0)] = [&](NodeId receiver, ConsensusMessage& message) {
    if (!std::holds_alternative<ProducerStatus>(message)) return std::holds_alternative<JoinRequest>(message);
    message = ProducerStatus{.view = lying_view, .is_leading = receiver.index != 2, .refused_view = View{1} << 40};
    return true;
  };
  cluster.filters[make_producer_id(2)] = [&](NodeId, const ConsensusMessage& message) {
    const auto* status = std::get_if<ProducerStatus>(&message);
    if (status != nullptr && status->view_request && status->view_request->view > honest_request.view) {
      honest_request = *status->view_request;
    }
    return true;
  };
  cluster.add_blocks(1);
  for (int step_count = 0; step_count < 60 && !cluster.wait_until_final(500ms); ++step_count) {
    if (honest_request.view < lying_view + 4) continue;
    lying_view += 4;
    send_join(make_genesis_certificate(cluster.chain.get_context()), {sign_request(0, lying_view), honest_request},
              {make_producer_id(1), make_producer_id(2), make_producer_id(3)});
  }
  EXPECT_EQ(cluster.get_highest_final_height(), cluster.ledger.get_height());
}

TEST_F(ViewChangeTest, ProducersReachAViewThatOnlyValidatorsHaveJoined) {
  // A validator that has voted in its view no longer has the requests to report.
  for (uint32_t index = 0; index < 4; ++index) {
    cluster.filters[make_validator_id(index)] = [](NodeId, const ConsensusMessage& message) {
      return !std::holds_alternative<ViewReport>(message);
    };
  }
  const Validator& validator = cluster.get_validator_host(0).get_node<Validator>();
  constexpr View view = 1001;
  const auto proof = validator.get_header_store().read_finality_proof(2, 1);
  ASSERT_TRUE(proof);
  send_join(proof->certificate, {sign_request(0, view), sign_request(1, view)},
            {make_validator_id(0), make_validator_id(1), make_validator_id(2), make_validator_id(3)});
  cluster.simulator.run_for(100ms);
  cluster.get_producer_host(0).crash();
  cluster.add_blocks(1);
  EXPECT_TRUE(cluster.wait_until_final(10s));
  EXPECT_GT(cluster.get_number(make_producer_id(1), "view"), view);
}

class SixteenProducerViewChangeTest : public ViewChangeTest {
 protected:
  SixteenProducerViewChangeTest() : ViewChangeTest({.producer_count = 16}) {}

  /// Only the validators join high_view, and its leader crashes.
  void join_high_view(Height base_height) {
    const Validator& validator = cluster.get_validator_host(0).get_node<Validator>();
    std::vector<ViewRequest> requests(get_view_request_threshold(cluster.chain.get_context()));
    for (uint32_t index = 0; index < requests.size(); ++index) requests[index] = sign_request(index, high_view);
    send_join(validator.get_header_store().read_finality_proof(base_height, 1).value().certificate, requests,
              {make_validator_id(0), make_validator_id(1), make_validator_id(2), make_validator_id(3)});
    cluster.simulator.run_for(100ms);
    cluster.get_producer_host(0).crash();
  }

  void expect_finality_in_high_view() {
    cluster.add_blocks(1);
    EXPECT_TRUE(cluster.wait_until_final(10s));
    EXPECT_GE(cluster.get_number(make_producer_id(1), "view"), high_view);
  }

  static constexpr View high_view = 1601;
};

TEST_F(SixteenProducerViewChangeTest, ViewThatOnlyValidatorsHaveJoinedIsReachedWithoutBackoff) {
  join_high_view(2);
  expect_finality_in_high_view();
}

TEST_F(SixteenProducerViewChangeTest, ViewThatOnlyRestartedValidatorsHaveJoinedIsReachedWithoutBackoff) {
  const uint64_t join_count = cluster.sum_validator_numbers("joins_total");
  cluster.simulator.run_for(1s);
  cluster.add_blocks(1);
  ASSERT_TRUE(cluster.wait_until_final(1s));
  join_high_view(3);
  ASSERT_EQ(cluster.sum_validator_numbers("joins_total"), join_count + 4);
  for (uint32_t index = 0; index < 4; ++index) cluster.get_validator_host(index).restart();
  expect_finality_in_high_view();
}

TEST_F(ViewChangeTest, HugeViewFromLyingProducersIsNotJoined) {
  constexpr View view = (View{1} << 60) + 1;
  send_join(make_genesis_certificate(cluster.chain.get_context()), {sign_request(0, view), sign_request(1, view)},
            {make_producer_id(1), make_validator_id(0), make_validator_id(1)});
  cluster.add_blocks(1);
  EXPECT_TRUE(cluster.wait_until_final(300ms));
  EXPECT_EQ(cluster.get_number(make_producer_id(1), "view"), 1);
}

}  // namespace
}  // namespace proofledger
