#include "ingress/ingress_fixture.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using testing::UnorderedElementsAreArray;
using enum RefusalReason;

using DeliveryTest = IngressTest;

TEST_F(DeliveryTest, EachClientGetsOneNoticePerFinalBlockWithOnlyItsOutcomes) {
  const auto first_transfers = make_transfers(0, 100);
  const Transaction failing = make_transfer({.sender = 2, .amount = test_wallet_balance + 1});
  submit(first_client, first_transfers);
  submit(second_client, {failing});
  lane.push_back(make_transfer({.sender = 3}));
  execute_lane();
  execute_block({});
  run_for();
  EXPECT_THAT(transport.responses, IsEmpty());

  finalize_blocks();
  run_for();
  EXPECT_THAT(transport.responses[first_client], SizeIs(1));
  EXPECT_THAT(take_receipt_hashes(first_client), UnorderedElementsAreArray(hash_transactions(first_transfers)));
  const ReceiptNotice notice = take_receipt_notices(second_client).at(0);
  ASSERT_THAT(notice.proof.records, SizeIs(1));
  EXPECT_EQ(notice.proof.records[0].outcome, Outcome::insufficient_funds);
  EXPECT_THAT(notice.other_transactions, IsEmpty());
  EXPECT_EQ(get_status_number("ingress_receipts_total"), 101);
}

TEST_F(DeliveryTest, PendingNoticeIsSentOnRequestAndOnlyForTheSubmittedBytes) {
  submit(first_client, {make_transfer({.nonce = 0}), make_transfer({.nonce = 1})}, true);
  submit(second_client, {make_transfer({.nonce = 0})});
  execute_block({make_transfer({.nonce = 0}), make_transfer({.amount = 2, .nonce = 1})});
  const auto notices = take_responses<PendingNotice>(first_client);
  ASSERT_THAT(notices, SizeIs(1));
  EXPECT_EQ(encode(notices[0]), encode(PendingNotice{1, {{{0, 0}, Outcome::applied}}}));
  EXPECT_THAT(transport.responses[second_client], IsEmpty());
}

TEST_F(DeliveryTest, ConflictIsAnsweredWithTheTransactionThatConsumedTheNonce) {
  const Transaction winner = make_transfer({.amount = 2});
  submit(first_client, {make_transfer()});
  commit_block({winner});
  EXPECT_THAT(take_receipt_notices(first_client).at(0).other_transactions, ElementsAre(winner));
  commit_block(lane);
  EXPECT_THAT(transport.responses[first_client], IsEmpty());
}

TEST_F(DeliveryTest, SkippedTransactionIsRefusedOnlyOnceItsBlockIsFinal) {
  submit(first_client, {make_transfer({.expiry_height = 1})});
  execute_block({});
  execute_lane();
  run_for();
  EXPECT_THAT(take_refusals(first_client), IsEmpty());
  finalize_blocks();
  run_for();
  EXPECT_THAT(take_refusal_reasons(first_client), ElementsAre(expired));
}

TEST_F(DeliveryTest, SkipOfADifferentTransactionWithTheSameKeyIsNotAnAnswer) {
  submit(first_client, {make_transfer()});
  commit_block({make_transfer({.expiry_height = 0})});
  EXPECT_THAT(transport.responses[first_client], IsEmpty());
  commit_block(lane);
  EXPECT_THAT(take_receipt_hashes(first_client), ElementsAre(hash_transaction(make_transfer())));
}

TEST_F(DeliveryTest, SkippedTransactionWhoseNonceIsPendingWaitsForThatReceipt) {
  submit(first_client, {make_transfer({.expiry_height = 1})});
  execute_block({});
  execute_lane();
  execute_block({make_cancellation(0, 3)});
  finalize_blocks();
  run_for();
  EXPECT_THAT(take_refusals(first_client), IsEmpty());
  EXPECT_THAT(take_receipt_hashes(first_client), ElementsAre(hash_transaction(make_cancellation(0, 3))));
}

TEST_F(DeliveryTest, NonceInACancelledRangeGetsTheCancellationsReceiptAtEveryStage) {
  const Transaction cancellation = make_cancellation(0, 1'000'000'000);
  const auto expect_cancellation = [&](NodeId client) {
    const auto notices = take_receipt_notices(client);
    ASSERT_THAT(notices, SizeIs(1));
    EXPECT_THAT(notices[0].other_transactions, ElementsAre(cancellation));
  };
  submit(first_client, {make_transfer({.nonce = 5})});
  execute_block({cancellation});
  submit(second_client, {make_transfer({.nonce = 6}), make_transfer({.nonce = 1'000'000'000})});
  EXPECT_THAT(lane, SizeIs(1));
  commit_block(lane);
  expect_cancellation(first_client);
  expect_cancellation(second_client);
  submit(first_client, {make_transfer({.nonce = 7})});
  expect_cancellation(first_client);
  EXPECT_EQ(get_status_number("ingress_subscriptions"), 0);
}

TEST_F(DeliveryTest, ResubmissionOfAPendingNonceIsNotOrderedAndWaitsForFinality) {
  execute_block({make_transfer()});
  submit(first_client, {make_transfer()});
  EXPECT_THAT(lane, IsEmpty());
  EXPECT_THAT(transport.responses[first_client], IsEmpty());
  commit_block({});
  EXPECT_THAT(take_receipt_hashes(first_client), SizeIs(1));
}

TEST_F(DeliveryTest, DroppedPendingNonceIsRefusedSoThatTheClientResubmits) {
  execute_block({make_transfer({.nonce = 0})});
  execute_block({make_transfer({.nonce = 1})});
  submit(first_client, make_transfers(0, 2));
  roll_back(1);
  run_for();
  const auto refusals = take_refusals(first_client);
  ASSERT_THAT(refusals, SizeIs(1));
  EXPECT_EQ(refusals[0].key.nonce, 1);
  EXPECT_TRUE(is_retryable(refusals[0].reason));
  commit_block({});
  EXPECT_THAT(take_receipt_hashes(first_client), ElementsAre(hash_transaction(make_transfer())));
}

TEST_F(DeliveryTest, ResubmissionAfterExpiryKeyRotationAndRestartGetsTheOriginalReceipt) {
  const Transaction transfer = make_transfer({.expiry_height = 1});
  commit_block({transfer, sign_test_transaction(chain.get_context().chain_id,
                                                {.nonce = 1, .expiry_height = 1, .operation = RotateKey{{{7}}}})});
  commit_block({});
  restart_service();
  submit(first_client, {transfer});
  const ReceiptNotice notice = take_receipt_notices(first_client).at(0);
  EXPECT_EQ(notice.proof.records.at(0).transaction_hash, hash_transaction(transfer));
  EXPECT_THAT(notice.other_transactions, IsEmpty());
  EXPECT_THAT(lane, IsEmpty());
}

TEST_F(DeliveryTest, ResubmissionOfAFinalTransactionThatIngressWouldRefuseGetsItsReceipt) {
  const Transaction rotation =
      sign_test_transaction(chain.get_context().chain_id, {.expiry_height = 1, .operation = RotateKey{PublicKey{}}});
  commit_block({rotation});
  submit(first_client, {rotation});
  EXPECT_THAT(take_receipt_hashes(first_client), ElementsAre(hash_transaction(rotation)));
}

TEST_F(DeliveryTest, ResubmissionBetweenFinalizationAndIndexingWaitsForTheIndex) {
  scheduler->pause_queue("index");
  commit_block({make_transfer()});
  submit(first_client, {make_transfer()});
  EXPECT_EQ(service->get_index_backlog(), 1);
  EXPECT_THAT(transport.responses[first_client], IsEmpty());
  scheduler->resume_queue("index");
  run_for();
  EXPECT_THAT(take_receipt_hashes(first_client), SizeIs(1));
  EXPECT_EQ(service->get_index_backlog(), 0);
}

TEST_F(DeliveryTest, BacklogOfTheIndexCountsWeights) {
  scheduler->pause_queue("index");
  commit_block({sign_test_transaction(
      chain.get_context().chain_id, {.expiry_height = 1, .operation = AtomicTransfer{std::vector(16, Leg{0, 1, 1})}})});
  EXPECT_EQ(service->get_index_backlog(), 16);
}

TEST_F(DeliveryTest, StalledIndexStillServesOldReceiptsAndRefusesNewOnesAsRetryable) {
  commit_block({make_transfer({.nonce = 0})});
  scheduler->pause_queue("index");
  commit_block({make_transfer({.nonce = 1})});
  submit(first_client, make_transfers(0, 2));
  run_for(1s);
  EXPECT_THAT(take_receipt_hashes(first_client), ElementsAre(hash_transaction(make_transfer())));
  EXPECT_THAT(take_refusal_reasons(first_client), ElementsAre(not_ready));
}

TEST_F(DeliveryTest, ResubmissionStormReadsEachChunkOncePerBatch) {
  std::vector<Transaction> transfers;
  for (AccountId sender = 0; sender < 4; ++sender) {
    const auto block = make_transfers(sender, 200);
    commit_block(block);
    transfers.insert(transfers.end(), block.begin(), block.end());
  }
  // The timestamp index has read one block for its rules version.
  EXPECT_EQ(std::exchange(block_store.read_transaction_count, 0), 200);
  settings.reader_thread_count = 1;
  restart_service();
  for (const NodeId client : {first_client, second_client}) {
    submit(client, transfers);
    EXPECT_LE(transport.responses[client].size(), 20);
    size_t expected_count = 0;
    for (const ClientResponse& response : transport.responses[client]) {
      std::set<uint32_t> chunk_starts;
      for (const uint32_t index : std::get<ReceiptNotice>(response).proof.indexes) {
        chunk_starts.insert(index - (index % chunk_record_count));
      }
      for (const uint32_t start : chunk_starts) expected_count += std::min(chunk_record_count, 200 - start);
    }
    // expected_count follows from the responses, so it needs a bound that does not.
    EXPECT_LT(expected_count, 2 * transfers.size());
    EXPECT_EQ(std::exchange(block_store.read_transaction_count, 0), expected_count);
    EXPECT_THAT(take_receipt_hashes(client), UnorderedElementsAreArray(hash_transactions(transfers)));
  }
}

TEST_F(DeliveryTest, CorruptBlockIsReportedForRepairAndServedAfterwards) {
  commit_block({make_transfer()});
  restart_service();
  block_store.is_corrupt = true;
  submit(first_client, {make_transfer()});
  EXPECT_THAT(take_refusal_reasons(first_client), ElementsAre(not_ready));
  EXPECT_THAT(repair_requests, ElementsAre(ledger.block_keys[1]));
  block_store.is_corrupt = false;
  submit(first_client, {make_transfer()});
  EXPECT_THAT(take_receipt_hashes(first_client), SizeIs(1));
}

TEST_F(DeliveryTest, SubscriptionEndsOnDisconnectionOrWithARefusalAfterItsTimeout) {
  submit(first_client, {make_transfer({.nonce = 0})});
  submit(second_client, {make_transfer({.nonce = 1}), make_transfer({.nonce = 2})});
  service->on_disconnected(second_client);
  commit_block({make_transfer({.nonce = 1})});
  run_for(settings.subscription_timeout - 1s);
  EXPECT_THAT(transport.responses, IsEmpty());
  run_for(10s);
  EXPECT_THAT(take_refusal_reasons(first_client), ElementsAre(overloaded));
  EXPECT_THAT(transport.responses[second_client], IsEmpty());
  EXPECT_EQ(get_status_number("ingress_subscriptions"), 0);
}

TEST_F(DeliveryTest, PendingTransactionOutlastsTheSubscriptionTimeout) {
  submit(first_client, {make_transfer()});
  execute_lane();
  run_for(settings.subscription_timeout + 10s);
  EXPECT_THAT(transport.responses[first_client], IsEmpty());
  finalize_blocks();
  run_for();
  EXPECT_THAT(take_receipt_hashes(first_client), ElementsAre(hash_transaction(make_transfer())));
}

TEST_F(DeliveryTest, FullSendQueueDelaysReceiptsAndStopsAdmission) {
  submit(first_client, {make_transfer()});
  transport.full_peers.insert(first_client);
  commit_block(std::exchange(lane, {}));
  submit(first_client, {make_transfer({.nonce = 1})});
  EXPECT_THAT(lane, IsEmpty());
  transport.full_peers.clear();
  run_for();
  EXPECT_THAT(take_receipt_hashes(first_client), SizeIs(1));
  EXPECT_THAT(take_refusal_reasons(first_client), ElementsAre(overloaded));
  EXPECT_EQ(get_status_number("ingress_send_backlog_bytes"), 0);
}

TEST_F(DeliveryTest, OnlyTheClientWithTheLargestBacklogIsDisconnected) {
  transport.full_peers = {first_client, second_client};
  send_request(second_client, QueryRequest{});
  const ClientRequest request = SubmitRequest{std::vector<Transaction>(submit_transaction_count_max)};
  is_host_ready = false;
  for (int count = 0; count < 1000 && transport.disconnected_peers.empty(); ++count)
    send_request(first_client, request);
  EXPECT_THAT(transport.disconnected_peers, ElementsAre(first_client));
  transport.full_peers.clear();
  run_for();
  EXPECT_THAT(transport.responses[second_client], SizeIs(1));
  EXPECT_EQ(get_status_number("ingress_send_backlog_bytes"), 0);
}

TEST_F(DeliveryTest, FlushCoversEveryFinalBlock) {
  execute_block({make_transfer()});
  finalize_blocks();
  bool is_flushed = false;
  service->flush_index([&] { is_flushed = true; });
  ASSERT_TRUE(simulator.run_until([&] { return is_flushed; }, 1s));
  outcome_index.discard_unflushed();
  EXPECT_EQ(outcome_index.get_indexed_height(), 1);
}

}  // namespace
}  // namespace proofledger
