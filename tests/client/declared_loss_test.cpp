#include "client/simulated_client.hpp"
#include "ledger/state_hash.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

/// Two payments become final, and a rollback loses the second. The chain runs on for `block_count` blocks, and a
/// generation then declares the loss. Only the certificate of the head is not void.
class DeclaredLossTest : public testing::Test {
 protected:
  void declare_loss(const std::vector<uint32_t>& producer_indexes = {}, size_t block_count = 30) {
    client.emplace(ClientSettings{.producer_indexes = producer_indexes, .submission_timeout = 10s});
    if (runs_before_loss) {
      ASSERT_TRUE(client->run_query(HeadQuery{make_test_hash(1)}));
    }
    FakeLedger& ledger = client->ledger;
    surviving_receipt = finalize_transfer(0);
    const Height common_height = ledger.get_finalized_height();
    lost_receipt = finalize_transfer(1);
    ledger.restore_backup(common_height);
    for (size_t index = 0; index < block_count; ++index) ledger.produce_block();
    ledger.is_halted = true;

    const Registry registry{.sequence = 1,
                            .currencies = client->chain.get_context().genesis.currencies,
                            .generations = {{.number = 9, .lock_height = lock_height}}};
    BlockHeader header =
        make_test_headers(ledger.prove_finality(ledger.get_finalized_height()).headers.back(), 1).front();
    header.state_root = hash_state_root(1, Hash(), hash_registry(registry));
    Vote vote = client->chain.make_finality_proof({header}).certificate.vote;
    vote.rank.view = vote.justify_rank.view = head_view;
    head = {{registry, 1, Hash()}, {{header}, client->chain.make_quorum_certificate(vote)}};
    for (uint32_t index = 0; index < SimulatedClient::producer_count; ++index) {
      client->behaviors.at(index).find_answer = std::bind_front(&DeclaredLossTest::find_honest_answer, this);
      client->get_producer_host(index).restart();
    }
  }

  Receipt finalize_transfer(Nonce nonce) {
    FakeLedger& ledger = client->ledger;
    ledger.append_transaction(client->make_transfer({.nonce = nonce}));
    for (Height count = 0; count <= ledger.finality_lag; ++count) ledger.produce_block();
    return ledger.make_receipt(ledger.find_final_location({0, nonce}).value());
  }

  std::optional<Answer> find_honest_answer(const Query& query) {
    if (const auto* head_query = std::get_if<HeadQuery>(&query))
      return certify_registry(client->chain, head_query->challenge, head);
    const auto* range = std::get_if<HeaderRangeQuery>(&query);
    if (range == nullptr) return std::nullopt;
    FinalityProof proof;
    for (Height height = range->first_height; height <= range->last_height; ++height) {
      const FinalityProof part =
          height == head.finality.headers.front().height ? head.finality : client->ledger.prove_finality(height);
      proof.headers.push_back(part.headers.front());
      proof.certificate = part.certificate;
    }
    return proof;
  }

  /// Producer 0 puts the lost receipt in its look-ups and status polls, and gives the lost header as its own.
  void replay_lost_receipt() {
    ProducerBehavior& liar = client->behaviors[0];
    liar.find_answer = [this](const Query& query) -> std::optional<Answer> {
      if (std::holds_alternative<LookupQuery>(query)) return LookupAnswer{.receipt = lost_receipt};
      const FinalityProof& lost = lost_receipt.proof.finality;
      const auto* range = std::get_if<HeaderRangeQuery>(&query);
      return range != nullptr && range->first_height == lost.headers.front().height ? lost : find_honest_answer(query);
    };
    liar.modify_response = [this](ClientResponse& response) {
      const auto* answer = std::get_if<QueryResponse>(&response);
      if (answer != nullptr && answer->request_id == status_poll_request_id)
        response = ReceiptNotice{lost_receipt.proof};
    };
  }

  /// The halted chain gives the repeated transaction no outcome.
  void expect_no_lost_receipt() {
    replay_lost_receipt();
    EXPECT_EQ(get_error_code(client->run_query(LookupQuery{{0, 1}}, 0)), "answer_unconfirmed");
    EXPECT_EQ(client->submit_and_wait(lost_receipt.transaction).status, SubmissionStatus::timed_out);
  }

  void expect_surviving_receipt() {
    EXPECT_EQ(client->submit_and_wait(surviving_receipt.transaction).status, SubmissionStatus::finalized);
    EXPECT_EQ(get_error_code(client->run_query(LookupQuery{{0, 0}})), "ok");
    EXPECT_EQ(client->get_core().get_statistics().invalid_response_count, 0U);
  }

  bool runs_before_loss = false;
  Height lock_height = 0;
  View head_view = 10;
  std::optional<SimulatedClient> client;
  Receipt surviving_receipt;
  Receipt lost_receipt;
  RegistryAnswer head;
};

TEST_F(DeclaredLossTest, NewClientTakesNoLostReceipt) {
  declare_loss();
  expect_no_lost_receipt();
}

TEST_F(DeclaredLossTest, ClientThatRanBeforeTheLossTakesNoLostReceipt) {
  runs_before_loss = true;
  declare_loss();
  expect_no_lost_receipt();
}

TEST_F(DeclaredLossTest, OnlyProducerCannotLinkALostReceipt) {
  declare_loss({0});
  expect_no_lost_receipt();
}

TEST_F(DeclaredLossTest, LockDoesNotConfirmALostReceipt) {
  lock_height = 40;
  for (const std::vector<uint32_t>& producer_indexes : {std::vector<uint32_t>{}, {0}}) {
    declare_loss(producer_indexes, 60);
    ASSERT_LT(lost_receipt.proof.finality.headers.back().height, lock_height);
    expect_no_lost_receipt();
  }
}

TEST_F(DeclaredLossTest, ReceiptAboveTheLockSurvivesWithItsOldCertificate) {
  lock_height = 1;
  for (const View view : {1, 10}) {
    head_view = view;
    for (const std::vector<uint32_t>& producer_indexes : {std::vector<uint32_t>{}, {0}}) {
      declare_loss(producer_indexes);
      ASSERT_GT(surviving_receipt.proof.finality.headers.front().height, lock_height);
      expect_surviving_receipt();
    }
  }
}

TEST_F(DeclaredLossTest, OnlyProducerNeedsNoLinkFarBelowTheLock) {
  lock_height = header_range_size_max + 40;
  declare_loss({0}, lock_height);
  client->behaviors[0].find_answer = [this](const Query& query) {
    EXPECT_FALSE(std::holds_alternative<HeaderRangeQuery>(query));
    return find_honest_answer(query);
  };
  expect_surviving_receipt();
}

TEST_F(DeclaredLossTest, NewClientTakesNoLostReceiptBeforeTheDeclaration) {
  declare_loss();
  head = client->ledger.prove_registry();
  expect_no_lost_receipt();
  expect_surviving_receipt();
}

TEST_F(DeclaredLossTest, SilentProducersDoNotHideAnOldReceiptBeforeTheDeclaration) {
  declare_loss();
  head = client->ledger.prove_registry();
  client->simulator.run_for(2s);
  ASSERT_TRUE(client->run_query(HeadQuery{make_test_hash(1)}));
  for (const uint32_t index : {1U, 2U, 3U}) client->get_producer_host(index).pause();
  EXPECT_EQ(get_error_code(client->run_query(LookupQuery{{0, 0}}, 0)), "ok");
}

TEST_F(DeclaredLossTest, OnlyProducerReplaysNoLostReceiptBeforeTheDeclaration) {
  declare_loss({0});
  head = client->ledger.prove_registry();
  replay_lost_receipt();
  const std::string code = get_error_code(client->run_query(LookupQuery{{0, 1}}, 0));
  expect_known_failure("the C++ client links no header of its only producer until a generation declares the loss",
                       [&] { EXPECT_NE(code, "ok"); });
}

TEST_F(DeclaredLossTest, SecondProducerConfirmsASurvivingReceiptWithoutALink) {
  declare_loss();
  for (ProducerBehavior& behavior : client->behaviors) {
    behavior.find_answer = [this](const Query& query) -> std::optional<Answer> {
      const auto* range = std::get_if<HeaderRangeQuery>(&query);
      EXPECT_TRUE(range == nullptr || range->first_height == range->last_height);
      return find_honest_answer(query);
    };
  }
  expect_surviving_receipt();
}

TEST_F(DeclaredLossTest, OnlyProducerLinksASurvivingReceiptOverSeveralRanges) {
  declare_loss({0}, header_range_size_max + 10);
  expect_surviving_receipt();
}

TEST_F(DeclaredLossTest, SilentProducersDoNotHideASurvivingReceipt) {
  declare_loss();
  client->simulator.run_for(2s);
  ASSERT_TRUE(client->run_query(HeadQuery{make_test_hash(1)}));
  for (const uint32_t index : {1U, 2U, 3U}) client->get_producer_host(index).pause();
  EXPECT_EQ(get_error_code(client->run_query(LookupQuery{{0, 0}}, 0)), "ok");
}

}  // namespace
}  // namespace proofledger
