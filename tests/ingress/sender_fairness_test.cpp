#include "ingress/ingress_fixture.hpp"

namespace proofledger {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

using SenderFairnessTest = IngressTest;

TEST_F(SenderFairnessTest, LightSenderOvertakesTheBacklogOfItsOwnSession) {
  window_size = 100;
  submit(first_client, make_transfers(0, 1000));
  const Transaction transfer = make_transfer({.sender = 2});
  submit(first_client, {transfer});
  ++window_size;
  run_for(1s);
  ASSERT_THAT(lane, SizeIs(101));
  EXPECT_EQ(lane.back(), transfer);
  EXPECT_THAT(take_refusal_reasons(first_client), testing::AllOf(SizeIs(900), Each(RefusalReason::overloaded)));
  EXPECT_EQ(get_status_number("ingress_waiting_transactions"), 0);
}

TEST_F(SenderFairnessTest, NearlyFullLaneTakesTheLightSendersOfABusySession) {
  lane_capacity = 500;
  for (int attempt = 0; attempt < 3; ++attempt) submit(first_client, make_transfers(0, 1000));
  EXPECT_THAT(take_refusal_reasons(first_client), testing::Contains(RefusalReason::overloaded));
  submit(first_client, make_transfers(2, 20));
  EXPECT_EQ(std::ranges::count(lane, 2, &Transaction::sender), 20);
  // However many there are, they leave room for another client.
  for (AccountId sender = 3; sender < accounts.size(); ++sender) submit(first_client, make_transfers(sender, 100));
  submit(second_client, make_transfers(1, 20));
  EXPECT_EQ(std::ranges::count(lane, 1, &Transaction::sender), 20);
}

TEST_F(SenderFairnessTest, RankAndWaitingQueueCountWeights) {
  window_size = 0;
  std::vector<Transaction> transactions;
  transactions.reserve(20);
  for (Nonce nonce = 0; nonce < 20; ++nonce) {
    transactions.push_back(sign_test_transaction(
        chain.get_context().chain_id,
        {.nonce = nonce, .expiry_height = 100, .operation = AtomicTransfer{std::vector(16, Leg{0, 1, 1})}}));
  }
  submit(first_client, transactions);
  submit(first_client, make_transfers(2, 30));
  EXPECT_EQ(get_status_number("ingress_waiting_transactions"), (20 * 16) + 30);
  window_size = 32;
  run_for();
  EXPECT_EQ(std::ranges::count(lane, 2, &Transaction::sender), 30);
}

TEST_F(SenderFairnessTest, LightSenderIsVerifiedBeforeTheBurstOfItsOwnSession) {
  settings.verifier_thread_count = 1;
  restart_service();
  std::vector<Transaction> transfers = make_transfers(0, 1000);
  transfers.push_back(make_transfer({.sender = 2}));
  submit(first_client, transfers);
  ASSERT_THAT(lane, SizeIs(transfers.size()));
  EXPECT_LT(std::ranges::find(lane, transfers.back()) - lane.begin(), settings.verifier_batch_size);
}

TEST_F(SenderFairnessTest, HeavySenderIsRefusedWithoutASignatureCheck) {
  window_size = 0;
  submit(first_client, make_transfers(0, 1000));
  run_for();
  submit(second_client, {make_transfer({.nonce = 1000})});
  EXPECT_THAT(take_refusal_reasons(second_client), ElementsAre(RefusalReason::overloaded));
  EXPECT_EQ(get_status_number("ingress_signature_checks_total"), 1000);
}

TEST_F(SenderFairnessTest, FailingTransfersOfAllSendersHaveOneShare) {
  window_size = 0;
  std::vector<Transaction> transfers;
  for (AccountId sender = 1; sender < accounts.size(); ++sender) {
    for (Nonce nonce = 0; nonce < 64; ++nonce)
      transfers.push_back(make_transfer({.sender = sender, .amount = accounts[sender].balance + 1, .nonce = nonce}));
  }
  std::ranges::copy(make_transfers(0, 64), std::back_inserter(transfers));
  submit(first_client, transfers);
  window_size = 128;
  run_for();
  EXPECT_EQ(std::ranges::count(lane, 0, &Transaction::sender), 64);
}

// The token of the sender may not read the debited account, whose owner has not signed either.
TEST_F(SenderFairnessTest, RefusalDoesNotDependOnTheBalanceOfAnotherAccount) {
  window_size = 0;
  submit(first_client, make_transfers(0, 1000));
  run_for();
  const auto submit_debit = [&](Amount amount) {
    submit(second_client, {{.sender = 0, .expiry_height = 100, .operation = AtomicTransfer{{{2, 0, amount}}}}});
    return take_refusal_reasons(second_client);
  };
  const std::vector<RefusalReason> reasons = submit_debit(accounts[2].balance);
  ASSERT_THAT(reasons, SizeIs(1));
  EXPECT_EQ(submit_debit(accounts[2].balance + 1), reasons);
}

TEST_F(SenderFairnessTest, ForgedTransfersDoNotRaiseASendersRank) {
  window_size = 100;
  std::vector<Transaction> transfers = make_transfers(2, 2000);
  for (Transaction& forged : transfers) forged.signature.bytes[0] ^= 1;
  submit(second_client, transfers);
  submit(second_client, make_transfers(0, 200));
  submit(first_client, {make_transfer({.sender = 2})});
  ++window_size;
  run_for();
  EXPECT_EQ(lane.back().sender, 2);
}

TEST_F(SenderFairnessTest, BurstLeavesRoomInTheVerificationQueueForOtherSenders) {
  settings.verifier_thread_count = 1;
  restart_service();
  scheduler->pause_queue("verify");
  submit(first_client, std::vector(submit_transaction_count_max, make_transfer()));
  submit(first_client, {make_transfer({.sender = 2})});
  EXPECT_THAT(take_refusals(first_client), IsEmpty());
  submit(first_client, {make_transfer()});
  EXPECT_THAT(take_refusals(first_client), SizeIs(1));
}

// Each wallet of the busy client is as light a sender as that of the other client.
TEST_F(SenderFairnessTest, ClientWithManyWalletsLeavesAShareToAnotherClient) {
  window_size = 0;
  std::vector<Transaction> transfers;
  for (AccountId sender = 1; sender < accounts.size(); ++sender) transfers.push_back(make_transfer({.sender = sender}));
  submit(first_client, transfers);
  submit(second_client, {make_transfer()});
  window_size = 4;
  run_for(5s);
  ASSERT_THAT(lane, SizeIs(window_size));
  const std::vector<RefusalReason> reasons = take_refusal_reasons(second_client);
  EXPECT_THAT(reasons, IsEmpty());
}

}  // namespace
}  // namespace proofledger
