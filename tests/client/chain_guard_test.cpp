#include "client/chain_check.hpp"
#include "client/development_keys.hpp"
#include "client/payer.hpp"
#include "client/simulated_client.hpp"
#include "client/support/loopback_producer.hpp"
#include "ledger/state_hash.hpp"

namespace proofledger {
namespace {

class ChainGuardTest : public testing::Test {
 protected:
  /// Returns the height of the receipt.
  Height pay_nonce(Nonce nonce) { return client.submit_and_wait(client.make_transfer({.nonce = nonce})).get_height(); }

  /// The producers in `indexes` are down for `outage`, during which the ledger runs.
  void restart_producers(const std::vector<uint32_t>& indexes, const std::function<void()>& change_ledger,
                         Duration outage = {}) {
    for (const uint32_t index : indexes) client.get_producer_host(index).crash();
    change_ledger();
    client.simulator.run_for(outage);
    for (const uint32_t index : indexes) {
      client.behaviors.at(index).received.clear();
      client.get_producer_host(index).restart();
    }
  }

  void expect_no_further_payment() {
    for (const Nonce nonce : {10, 11}) {
      EXPECT_EQ(client.submit_and_wait(client.make_transfer({.nonce = nonce})).status,
                SubmissionStatus::chain_mismatch);
    }
    for (const ProducerBehavior& behavior : client.behaviors) EXPECT_EQ(behavior.received.size(), 0);
  }

  /// The producers in `indexes` have pruned the headers up to `height`. They report `state` if it is set.
  void prune_headers(const std::vector<uint32_t>& indexes, Height height,
                     const std::optional<RegistryAnswer>& state = {}) {
    for (const uint32_t index : indexes) {
      client.behaviors.at(index).find_answer = [=](const Query& query) -> std::optional<Answer> {
        if (state && std::holds_alternative<RegistryQuery>(query)) return *state;
        const auto* range = std::get_if<HeaderRangeQuery>(&query);
        if (range == nullptr || range->first_height > height) return std::nullopt;
        return QueryError{"pruned", "", false};
      };
    }
  }

  /// Returns a state far above `height`, whose generation has its lock at `lock_height`.
  RegistryAnswer make_restored_state(Height height, Height lock_height) {
    const Registry registry{.sequence = 1,
                            .currencies = client.chain.get_context().genesis.currencies,
                            .generations = {{.number = 9, .lock_height = lock_height}}};
    BlockHeader header = make_test_headers(client.ledger.prove_finality(height).headers.front(), 1000).back();
    header.state_root = hash_state_root(1, Hash(), hash_registry(registry));
    return {{registry, 1, Hash()}, client.chain.make_finality_proof({header})};
  }

  SimulatedClient client;
  const std::vector<uint32_t> all_indexes{0, 1, 2, 3};
};

TEST_F(ChainGuardTest, KeepsPayingAfterARestoreThatLostNoSeenBlock) {
  const Height height = pay_nonce(5);
  restart_producers(all_indexes, [&] { client.ledger.restore_backup(height); }, 5s);
  client.submit_rounds(1);
  client.expect_all_applied(30s);
}

TEST_F(ChainGuardTest, SendsNothingToAChainWithAnotherHeader) {
  const Height height = pay_nonce(5);
  restart_producers(all_indexes, [&] { client.ledger.restore_backup(height - 1); }, 5s);
  expect_no_further_payment();
}

TEST_F(ChainGuardTest, SendsNothingToAShorterChain) {
  client.simulator.run_for(100s);
  pay_nonce(5);
  restart_producers(all_indexes, [&] { client.ledger.restore_backup(1); });
  expect_no_further_payment();
  EXPECT_LT(client.ledger.get_finalized_height(), 1000);
}

TEST_F(ChainGuardTest, OneProducerThatReplaysTheLostHeaderDoesNotHideTheLoss) {
  client.simulator.run_for(100s);
  const FinalityProof lost = client.ledger.prove_finality(pay_nonce(5));
  client.behaviors[0].find_answer = [lost](const Query& query) {
    return std::holds_alternative<HeaderRangeQuery>(query) ? std::optional<Answer>(lost) : std::nullopt;
  };
  restart_producers(all_indexes, [&] { client.ledger.restore_backup(1); });
  client.simulator.run_for(10s);
  expect_no_further_payment();
}

TEST_F(ChainGuardTest, OneProducerThatReplaysAnOldStateStopsNothing) {
  const RegistryAnswer old_state = client.ledger.prove_registry();
  pay_nonce(5);
  client.behaviors[0].find_answer = [old_state](const Query& query) -> std::optional<Answer> {
    if (std::holds_alternative<HeaderRangeQuery>(query)) return QueryError{"not_found", "", true};
    return std::holds_alternative<RegistryQuery>(query) ? std::optional<Answer>(old_state) : std::nullopt;
  };
  for (const uint32_t index : {1, 2, 3}) client.get_producer_host(index).crash();
  restart_producers({0}, [] {});
  client.simulator.run_for(10s);
  for (const uint32_t index : {1, 2, 3}) client.get_producer_host(index).restart();
  client.submit_rounds(1);
  client.expect_all_applied(30s);
  EXPECT_EQ(client.behaviors[0].received.size(), 0);
}

TEST_F(ChainGuardTest, LostHeaderOfALiarOrOfStaleNodesStopsNothing) {
  const Height height = pay_nonce(5);
  const FinalityProof lost = client.chain.make_finality_proof(
      make_test_headers(client.ledger.prove_finality(height - 1).headers.front(), 100, /*branch=*/1));
  for (const uint32_t index : {0, 1, 2}) {
    client.behaviors.at(index).find_answer = [lost, index](const Query& query) -> std::optional<Answer> {
      if (std::holds_alternative<HeaderRangeQuery>(query)) return lost;
      if (index != 0 && std::holds_alternative<RegistryQuery>(query)) return QueryError{"not_ready", "", true};
      return std::nullopt;
    };
  }
  restart_producers({0, 1, 2}, [] {});
  client.simulator.run_for(10s);
  client.submit_rounds(1);
  client.expect_all_applied(30s);
  for (const uint32_t index : {0, 1, 2}) EXPECT_EQ(client.behaviors.at(index).received.size(), 0);
}

TEST_F(ChainGuardTest, ProducersThatPrunedTheHeaderDoNotHideTheLoss) {
  const Height height = pay_nonce(5);
  prune_headers({0, 1}, height + 10);
  restart_producers(all_indexes, [&] { client.ledger.restore_backup(height - 1); }, 5s);
  expect_no_further_payment();
}

TEST_F(ChainGuardTest, DeclaredLossStopsTheClientIfEveryProducerPrunedTheHeader) {
  const Height height = pay_nonce(5);
  prune_headers(all_indexes, height + 10, make_restored_state(height, height - 1));
  restart_producers(all_indexes, [] {}, 5s);
  expect_no_further_payment();
}

TEST_F(ChainGuardTest, PruningAloneStopsNothing) {
  for (const bool has_generation : {false, true}) {
    const Height height = pay_nonce(has_generation ? 6 : 5);
    prune_headers(all_indexes, height + 10,
                  has_generation ? std::optional(make_restored_state(height, height + 10)) : std::nullopt);
    client.get_producer_host(3).crash();
    restart_producers({0, 1, 2}, [] {}, 5s);
  }
  EXPECT_EQ(client.submit_and_wait(client.make_transfer({.nonce = 7})).status, SubmissionStatus::finalized);
}

TEST_F(ChainGuardTest, ComparesTheHeadersOfAnOpenConnection) {
  const Height height = pay_nonce(5);
  client.ledger.restore_backup(height - 1);
  client.simulator.run_for(1s);
  ASSERT_TRUE(client.run_query(HeaderRangeQuery{height, height}));
  for (ProducerBehavior& behavior : client.behaviors) behavior.received.clear();
  expect_no_further_payment();
}

TEST(SeenChain, StaysBoundedAndKeepsOldAndNewHeaders) {
  const TestChain chain;
  SeenChain seen;
  FinalityProof proof;
  for (const BlockHeader& header : make_test_headers(chain.get_context().genesis_header, 20'000)) {
    proof.headers = {header};
    proof.certificate.vote.justify_tip = make_reference(header);
    ASSERT_TRUE(seen.is_consistent(proof));
    seen.add_proof(proof);
  }
  EXPECT_LE(seen.get_header_hashes().size(), 4096);
  EXPECT_EQ(seen.get_header_hashes().begin()->first, 1);
  EXPECT_TRUE(seen.get_header_hashes().contains(19'000));
  proof.headers[0].parent_hash = {};
  EXPECT_FALSE(seen.is_consistent(proof));
}

class ChainCheckTest : public testing::Test {
 protected:
  PaymentResult pay_key(std::string_view key) {
    return Payer(*client, 0, {derive_development_key(producer.wallet_seed, 0)})
        .send_payment(
            make_keyed_payment(client->get_chain().chain_id, 0, key, Transfer{1, 5, {}, test_currency}).value());
  }

  void restore_backup(Height height) {
    producer.run_on_producer([&](FakeLedger& ledger, ProducerBehavior&) {
      const Height lost_height = ledger.get_executed_height();
      ledger.restore_backup(height);
      while (ledger.get_finalized_height() < lost_height) ledger.produce_block();
    });
    producer.disconnect_clients();
  }

  LoopbackProducer producer{2, 0, AccountMode::ids};
  std::unique_ptr<Client> client = producer.create_client();
};

TEST_F(ChainCheckTest, PayerStopsWithTheLastCommonHeight) {
  const Height kept_height = pay_key("kept").receipt.get_height();
  ASSERT_EQ(pay_key("lost").status, PaymentState::applied);
  restore_backup(kept_height);
  const Error error = pay_key("later").error.value();
  EXPECT_EQ(error.code.get_name(), "chain_mismatch");
  EXPECT_THAT(error.message, testing::HasSubstr(fmt::format("last common height is {}.", kept_height)));
  EXPECT_EQ(producer.get_account(1).balance, test_wallet_balance + 5);

  client = producer.create_client();
  EXPECT_TRUE(pay_key("kept").is_repeat);
  EXPECT_FALSE(pay_key("lost").is_repeat);
  EXPECT_EQ(producer.get_account(1).balance, test_wallet_balance + 10);
}

TEST_F(ChainCheckTest, ReadsOfTheStateFailOnceAVerifiedBlockIsLost) {
  const Height lost_height = pay_key("lost").receipt.get_height();
  restore_backup(lost_height - 1);
  EXPECT_EQ(get_error_code(client->prove_account(1)), "chain_mismatch");
  EXPECT_EQ(get_error_code(client->look_up_transaction({0, 0})), "chain_mismatch");
  EXPECT_EQ(get_error_code(client->prove_payments(0, std::array{PaymentId()})), "chain_mismatch");
  EXPECT_EQ(get_error_code(client->fetch_statuses(std::array{StatusRequest{{0, 0}}})), "chain_mismatch");
}

TEST_F(ChainCheckTest, ConfirmsOnlyAReceiptWhoseBlockSurvived) {
  const FinalityProof kept = pay_key("kept").receipt.proof->finality;
  const FinalityProof lost = pay_key("lost").receipt.proof->finality;
  const Height lost_height = lost.headers.front().height;
  restore_backup(lost_height - 1);
  client = producer.create_client();
  EXPECT_FALSE(compare_with_chain(*client, kept, 0).value());
  const ChainMismatch mismatch = compare_with_chain(*client, lost, 0).value().value();
  EXPECT_EQ(mismatch.lost_height, lost_height);
  EXPECT_EQ(mismatch.last_common_height, lost_height - 1);
}

}  // namespace
}  // namespace proofledger
