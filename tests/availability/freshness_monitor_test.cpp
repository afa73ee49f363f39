#include "availability/freshness_monitor.hpp"

#include <gtest/gtest.h>

#include "simulator/simulator.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

class FreshnessMonitorTest : public testing::Test {
 protected:
  const TestChain chain;
  Simulator simulator{1};
  Runtime& runtime = simulator.add_host(make_producer_id(0)).start_runtime();
  const SigningKey key = chain.get_signing_key(make_producer_id(0));
  PeerTable peers{runtime, 4, 0};
  const HolderContext context{runtime, chain.get_shared_context(), 0, key, peers, [] {}};
  const BlockTree tree{{0, chain.get_context().chain_id}};
  const std::unique_ptr<HeaderStore> header_store =
      HeaderStore::open(runtime.file_system, "/headers", chain.get_context()).value();
  const CustodyTracker custody{context, tree};
  ReleaseTracker releases{context, tree, *header_store};
  FreshnessMonitor monitor{context, *header_store, custody, releases};
};

TEST_F(FreshnessMonitorTest, ReadAwaitsTheHeightThatASilentHolderWasGranted) {
  monitor.set_heights({.finalized = 5, .known_final = 5, .finalizable = 5});
  std::optional<bool> confirmation;
  monitor.request_confirmation([&](bool is_confirmed) { confirmation = is_confirmed; });
  simulator.run_for(10ms);
  for (const uint32_t sender_index : {1, 2}) {
    ASSERT_TRUE(monitor.handle_report(sender_index, {.final_height = 5, .granted_heights = {5, 5, 5, 6}}));
  }
  simulator.run_for(10ms);
  EXPECT_EQ(confirmation, std::nullopt);

  monitor.set_heights({.finalized = 6, .known_final = 6, .finalizable = 6});
  simulator.run_for(10ms);
  EXPECT_EQ(confirmation, true);
}

/// Holder 0 has three final headers, and has sent two challenges with probe 0.
class ReadChallengeTest : public FreshnessMonitorTest {
 protected:
  void start_round(std::optional<Height> signed_height_min = 0) {
    header_store->append(chain.make_finality_proof(headers));
    monitor.set_heights({.finalized = 2, .known_final = 3, .finalizable = 2, .signed_min = signed_height_min});
    for (const Hash& challenge : challenges) {
      monitor.request_certificate(challenge, [&](const auto& certificate) { certificates.push_back(certificate); });
    }
    simulator.run_for(1ms);
  }

  void report_head(uint32_t index, const BlockHeader& header, Height change_height = 0) {
    SignedHead head{index, header.height, change_height};
    const Hash claim = hash_head_claim(chain.get_context().chain_id, challenge_root, head, hash_header(header));
    head.signature = chain.get_signing_key(make_producer_id(index)).sign(claim.bytes);
    ASSERT_TRUE(monitor.handle_report(index, {.signed_head = head}));
    simulator.run_for(1ms);
  }

  void finalize_last_header() {
    monitor.set_heights({.finalized = 3, .known_final = 3, .finalizable = 3});
    simulator.run_for(1ms);
  }

  void expect_failure_without_own_head() {
    report_head(1, headers[1]);
    report_head(2, headers[1]);
    finalize_last_header();
    simulator.run_for(freshness_timeout + holder_status_interval);
    ASSERT_EQ(certificates.size(), 2U);
    EXPECT_FALSE(certificates[0]);
  }

  const std::vector<BlockHeader> headers = make_test_headers(chain.get_context().genesis_header, 3);
  const std::array<Hash, 2> challenges{make_test_hash(1), make_test_hash(2)};
  const Hash challenge_root = MerkleTree({hash_challenge(challenges[0]), hash_challenge(challenges[1])}).get_root();
  std::vector<std::optional<ReadCertificate>> certificates;
};

TEST_F(ReadChallengeTest, ChallengesShareHeadsThatTheStateHasReached) {
  start_round();
  report_head(1, headers[0]);
  report_head(2, headers[1]);
  report_head(3, headers[1], /*change_height=*/3);
  EXPECT_TRUE(certificates.empty());

  finalize_last_header();
  ASSERT_EQ(certificates.size(), 2U);
  const ReadCertificate& certificate = certificates[1].value();
  EXPECT_EQ(certificate.challenge_index, 1U);
  EXPECT_EQ(certificate.siblings, std::vector{hash_challenge(challenges[0])});
  ASSERT_EQ(certificate.heads.size(), 3U);
  EXPECT_TRUE(verify_signed_head(chain.get_context(), challenge_root, certificate.heads[0], hash_header(headers[2])));
}

TEST_F(ReadChallengeTest, HeadOfAnotherBranchCountsLikeSilence) {
  start_round();
  finalize_last_header();
  report_head(1, make_test_headers(headers[0], 1, /*branch=*/1).front());
  report_head(2, headers[1]);
  EXPECT_TRUE(certificates.empty());

  report_head(3, headers[1]);
  ASSERT_EQ(certificates.size(), 2U);
  EXPECT_EQ(certificates[0].value().heads[1].holder_index, 2U);
}

TEST_F(ReadChallengeTest, HolderSignsNoHeadBeforeItHasCaughtUp) {
  start_round(/*signed_height_min=*/4);
  expect_failure_without_own_head();
}

TEST_F(ReadChallengeTest, HolderSignsNoHeadWhileAGenerationIsPending) {
  start_round(/*signed_height_min=*/std::nullopt);
  expect_failure_without_own_head();
}

}  // namespace
}  // namespace proofledger
