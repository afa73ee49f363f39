#include "client/simulated_client.hpp"
#include "ledger/state_hash.hpp"

namespace proofledger {
namespace {

/// The head is at height 3. Its generation has the lock 1, and every certificate of the test chain precedes it.
class HeadVerifierTest : public testing::Test {
 protected:
  HeadAnswer make_head() {
    const Registry registry{.sequence = 1,
                            .currencies = chain.get_context().genesis.currencies,
                            .generations = {{.number = 9, .lock_height = 1}}};
    BlockHeader header = headers[2];
    header.state_root = hash_state_root(1, Hash(), hash_registry(registry));
    return certify_registry(chain, challenge, {{registry, 1, Hash()}, chain.make_finality_proof({header})});
  }

  std::string verify_height(Height height) {
    return get_error_code(verifier.verify_finality(chain.make_finality_proof({headers[height - 1]})));
  }

  const TestChain chain;
  const EpochHistory epochs{chain.get_shared_context()};
  size_t seen_count = 0;
  FinalityVerifier verifier{epochs, [this](const FinalityProof&) { ++seen_count; }};
  const std::vector<BlockHeader> headers = make_test_headers(chain.get_context().genesis_header, 4);
  const Hash challenge = make_test_hash(1);
};

TEST_F(HeadVerifierTest, RejectsEveryPartOfAReplay) {
  const auto replace_first_head = [&](HeadAnswer& answer, const BlockHeader& header, Height change_height = 0) {
    SignedHead& head = answer.certificate.heads[0] = {0, header.height, change_height};
    const Hash claim =
        hash_head_claim(chain.get_context().chain_id, hash_challenge(challenge), head, hash_header(header));
    head.signature = chain.get_signing_key(make_producer_id(0)).sign(claim.bytes);
  };
  const BlockHeader fork = make_test_headers(headers[0], 1, /*branch=*/1).front();
  const std::vector<std::function<void(HeadAnswer&)>> lies{
      [&](HeadAnswer& answer) { answer = certify_registry(chain, make_test_hash(2), answer.registry); },
      [](HeadAnswer& answer) { answer.certificate.heads.resize(2); },
      [](HeadAnswer& answer) { answer.certificate.heads[1] = answer.certificate.heads[0]; },
      [&](HeadAnswer& answer) { replace_first_head(answer, headers[3]); },
      [&](HeadAnswer& answer) { replace_first_head(answer, answer.registry.finality.headers[0], 4); },
      [&](HeadAnswer& answer) {
        replace_first_head(answer, headers[1]);
        answer.ancestors = {fork};
      }};
  for (const auto& modify : lies) {
    HeadAnswer answer = make_head();
    modify(answer);
    EXPECT_EQ(get_error_code(verifier.verify_head(challenge, answer)), "read_certificate_invalid");
  }
  EXPECT_EQ(seen_count, 0U);

  HeadAnswer answer = make_head();
  replace_first_head(answer, headers[1]);
  answer.ancestors = {headers[1]};
  EXPECT_EQ(get_error_code(verifier.verify_head(challenge, answer)), "ok");
}

TEST_F(HeadVerifierTest, OnlyHeaderHashesDecideAboutEarlierCertificates) {
  ASSERT_TRUE(verifier.verify_head(challenge, make_head()));
  for (const Height height : {1, 2, 4}) EXPECT_EQ(verify_height(height), "answer_unconfirmed");
  EXPECT_EQ(verify_height(3), "block_lost");
  verifier.confirm_headers(1, std::array{make_test_hash(7), hash_header(headers[1])});
  EXPECT_EQ(verify_height(1), "block_lost");
  EXPECT_EQ(verify_height(2), "ok");
}

TEST_F(HeadVerifierTest, HeadWhoseCertificatePrecedesItsGenerationIsCurrent) {
  const HeadAnswer head = make_head();
  for (int count = 0; count < 2; ++count) EXPECT_EQ(get_error_code(verifier.verify_head(challenge, head)), "ok");
  EXPECT_EQ(get_error_code(verifier.verify_registry(head.registry)), "ok");
}

TEST(ClientHead, OneProducerCannotReplayAnOldHeadToANewClient) {
  SimulatedClient client;
  const HeadAnswer old_head = client.ledger.certify_head(make_test_hash(1));
  client.simulator.run_for(1s);
  const Height height = client.ledger.get_finalized_height();
  ASSERT_GT(height, old_head.registry.finality.headers.front().height);
  client.behaviors[0].find_answer = [&](const Query& query) {
    return std::holds_alternative<HeadQuery>(query) ? std::optional<Answer>(old_head) : std::nullopt;
  };
  const HeadQuery query{make_test_hash(2)};
  EXPECT_EQ(get_error_code(client.run_query(query, 0)), "answer_invalid");
  EXPECT_GE(std::get<HeadAnswer>(client.run_query(query).value()).registry.finality.headers.front().height, height);
}

}  // namespace
}  // namespace proofledger
