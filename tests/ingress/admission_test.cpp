#include "api/unmatched_payments.hpp"
#include "ingress/ingress_fixture.hpp"

namespace proofledger {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using enum RefusalReason;

using AdmissionTest = IngressTest;

TEST_F(AdmissionTest, OrdersValidTransactionsAndRefusesEachInvalidOneByName) {
  const Transaction valid = make_transfer();
  Transaction forged = make_transfer({.nonce = 1});
  forged.signature.bytes[0] ^= 1;
  Transaction foreign = make_transfer({.nonce = 2});
  sign_transaction(foreign, chain.get_context().chain_id, make_test_wallet_key(5));
  const std::vector invalid{forged, foreign, make_transfer({.sender = 99}),
                            make_transfer({.nonce = 3, .expiry_height = 0}), make_cancellation(9, 8)};
  submit(first_client, {invalid[0], invalid[1], valid, invalid[2], invalid[3], invalid[4]});

  EXPECT_THAT(lane, ElementsAre(valid));
  const std::vector expected_reasons{signature_invalid, wrong_key, unknown_sender, expired, invalid_fields};
  const std::vector<Refusal> refusals = take_refusals(first_client);
  ASSERT_THAT(refusals, SizeIs(invalid.size()));
  for (size_t index = 0; index < invalid.size(); ++index) {
    EXPECT_EQ(refusals[index].reason, expected_reasons[index]);
    EXPECT_EQ(refusals[index].key, (TransactionKey{invalid[index].sender, invalid[index].nonce}));
    EXPECT_EQ(refusals[index].transaction_hash, hash_transaction(invalid[index]));
  }
}

TEST_F(AdmissionTest, RefusesKeysThatCanNeverVerify) {
  const auto sign_operation = [&](Nonce nonce, const Operation& operation) {
    return sign_test_transaction(chain.get_context().chain_id,
                                 {.nonce = nonce, .expiry_height = 100, .operation = operation});
  };
  const PublicKey identity_point{{1}};
  const PublicKey off_curve{{2}};
  const Transaction valid = sign_operation(4, RotateKey{make_test_wallet_key(5).get_public_key()});
  submit(first_client,
         {sign_operation(0, RotateKey{}), sign_operation(1, RotateKey{identity_point}),
          sign_operation(2, RotateKey{off_curve}), sign_operation(3, OpenAccount{off_curve, test_currency}), valid});

  EXPECT_THAT(lane, ElementsAre(valid));
  EXPECT_THAT(take_refusals(first_client),
              testing::AllOf(SizeIs(4), testing::Each(testing::Field(&Refusal::reason, invalid_fields))));
}

TEST_F(AdmissionTest, OnlyAnImportWritesTheRecordsOfUnmatchedPayments) {
  const std::vector<Transaction> import = make_import({{get_unmatched_marker_id()}});
  commit_block({import[0]});
  submit(first_client, {import[1]});
  EXPECT_THAT(lane, ElementsAre(import[1]));
  commit_block({std::exchange(lane, {}).at(0), import[2]});

  const PaymentAttempt record{derive_tag_id(7)};
  const AtomicTransfer deal{.legs = {{0, 2, 5}, {2, 3, 7}}, .cosignatures = {{.payment = record}}};
  submit(first_client, {sign_format_2({.operation = CancelId(), .payment = record}),
                        sign_format_2({.operation = Transfer{1, 1}, .payment = record}),
                        sign_format_2({.sender = 2, .operation = deal})});

  EXPECT_THAT(lane, IsEmpty());
  EXPECT_THAT(take_refusal_reasons(first_client), ElementsAre(invalid_fields, invalid_fields, invalid_fields));
}

TEST_F(AdmissionTest, RefusesWhileNotReadyAlsoIfThatChangesDuringVerification) {
  send_request(first_client, SubmitRequest{{make_transfer()}});
  is_host_ready = false;
  submit(first_client, {make_transfer({.nonce = 1})});
  EXPECT_THAT(take_refusal_reasons(first_client), ElementsAre(not_ready, not_ready));
  EXPECT_THAT(lane, IsEmpty());
}

TEST_F(AdmissionTest, LaneCapacityCountsTransactionsInVerification) {
  lane_capacity = 10;
  scheduler->pause_queue("verify");
  submit(first_client, make_transfers(0, 8));
  submit(second_client, make_transfers(1, 8));
  EXPECT_THAT(take_refusal_reasons(second_client),
              ElementsAre(overloaded, overloaded, overloaded, overloaded, overloaded, overloaded));

  lane_capacity = 7;
  scheduler->resume_queue("verify");
  run_for();
  EXPECT_THAT(lane, SizeIs(7));
  EXPECT_EQ(take_refusals(first_client).size() + take_refusals(second_client).size(), 3);
}

TEST_F(AdmissionTest, BusyClientLeavesLaneCapacityForAnother) {
  lane_capacity = 500;
  const auto transfers = make_transfers(0, 1000);
  for (int attempt = 0; attempt < 3; ++attempt) submit(first_client, transfers);
  EXPECT_THAT(take_refusal_reasons(first_client), Each(overloaded));
  submit(second_client, make_transfers(1, 20));
  EXPECT_THAT(take_refusals(second_client), IsEmpty());
  EXPECT_EQ(std::ranges::count(lane, 1, &Transaction::sender), 20);
}

TEST_F(AdmissionTest, FloodIsBoundedAndFullyAnsweredAndDoesNotDelayAnotherClient) {
  settings.verifier_thread_count = 1;
  restart_service();
  const SubmitRequest flood{std::vector(submit_transaction_count_max, Transaction{})};
  for (int count = 0; count < 4; ++count) send_request(first_client, flood);
  EXPECT_EQ(get_status_number("ingress_verifying_transactions"), 4096);

  send_request(second_client, SubmitRequest{{make_transfer()}});
  ASSERT_TRUE(simulator.run_until([&] { return !lane.empty(); }, 1s));
  EXPECT_GT(get_status_number("ingress_verifying_transactions"), 3500);
  run_for();
  const auto reasons = take_refusal_reasons(first_client);
  EXPECT_EQ(std::ranges::count(reasons, signature_invalid), 4096);
  EXPECT_EQ(std::ranges::count(reasons, overloaded), 3 * 4096);
}

TEST_F(AdmissionTest, VerificationQueueAndLaneCountWeights) {
  settings.verifier_thread_count = 1;
  restart_service();
  std::vector transactions(
      300, Transaction{.expiry_height = 100, .operation = AtomicTransfer{std::vector(16, Leg{0, 1, 1})}});
  for (Nonce nonce = 0; Transaction& transaction : transactions) {
    transaction.nonce = nonce++;
    transaction = sign_test_transaction(chain.get_context().chain_id, transaction);
  }
  send_request(first_client, SubmitRequest{transactions});
  EXPECT_EQ(get_status_number("ingress_verifying_transactions"), 4096);
  lane_capacity = 32;
  ASSERT_TRUE(simulator.run_until([&] { return !lane.empty(); }, 1s));
  EXPECT_THAT(lane, SizeIs(2));
  run_for();
  EXPECT_EQ(get_status_number("ingress_verifying_transactions"), 0);
}

TEST_F(AdmissionTest, OneRequestIsSpreadOverAllVerifierThreads) {
  scheduler->pause_queue("verify");
  submit(first_client, make_transfers(0, 64));
  EXPECT_EQ(scheduler->get_held_job_count("verify"), settings.verifier_thread_count);
}

TEST_F(AdmissionTest, SubscriptionsAreBoundedAndShared) {
  settings.subscription_count_max = 40;
  restart_service();
  submit(first_client, make_transfers(0, 30));
  submit(second_client, make_transfers(1, 30));
  EXPECT_THAT(take_refusal_reasons(first_client), testing::AllOf(SizeIs(10), Each(overloaded)));
  EXPECT_THAT(take_refusal_reasons(second_client), testing::AllOf(SizeIs(20), Each(overloaded)));
  EXPECT_THAT(lane, SizeIs(30));
  commit_block(lane);
  EXPECT_EQ(get_status_number("ingress_subscriptions"), 0);
}

TEST_F(AdmissionTest, BytesInFlightAreOrderedOnceAndAnsweredToEveryClient) {
  const Transaction transfer = make_transfer();
  const Transaction conflicting = make_transfer({.amount = 2});
  submit(first_client, {transfer, transfer});
  submit(first_client, {transfer});
  submit(second_client, {transfer, conflicting});
  EXPECT_THAT(lane, ElementsAre(transfer, conflicting));
  commit_block(lane);
  EXPECT_THAT(take_receipt_hashes(first_client), ElementsAre(hash_transaction(transfer)));
  EXPECT_THAT(take_receipt_hashes(second_client), ElementsAre(hash_transaction(transfer)));
}

TEST_F(AdmissionTest, BytesInFlightOutliveTheirSession) {
  const Transaction transfer = make_transfer();
  for (uint32_t index = 10; index < 110; ++index) {
    const NodeId client{NodeRole::client, index};
    service->on_connected(client);
    send_request(client, SubmitRequest{{transfer}});
    run_for(5ms);
    EXPECT_THAT(take_refusals(client), IsEmpty());
    service->on_disconnected(client);
  }
  EXPECT_THAT(lane, ElementsAre(transfer));
}

TEST_F(AdmissionTest, BytesThatMayHaveBeenLostAreOrderedAgain) {
  const Transaction transfer = make_transfer();
  submit(first_client, {transfer});
  execute_lane();
  roll_back(0);
  run_for();
  submit(first_client, {transfer});
  EXPECT_THAT(lane, SizeIs(1));
  run_for(10s);
  submit(first_client, {transfer});
  EXPECT_THAT(lane, SizeIs(2));
}

TEST_F(AdmissionTest, MalformedAndOversizedRequestsAreNamedErrors) {
  const auto send_bytes = [&](const Bytes& bytes, Channel channel = Channel::client) {
    return get_error_code(service->on_message(first_client, channel, bytes));
  };
  const Bytes valid = encode(ClientRequest(SubmitRequest{{make_transfer()}}));
  EXPECT_EQ(send_bytes(valid, Channel::consensus), "channel_not_allowed");
  for (size_t size = 0; size < valid.size(); ++size) {
    EXPECT_EQ(send_bytes({valid.data(), valid.data() + size}), "malformed");
  }
  EXPECT_EQ(send_bytes(Bytes(2 << 20)), "request_too_large");
  EXPECT_EQ(
      send_bytes(encode(ClientRequest(SubmitRequest{std::vector<Transaction>(submit_transaction_count_max + 1)}))),
      "request_too_large");
  EXPECT_EQ(send_bytes(encode(ClientRequest(
                QueryRequest{.query = AccountsQuery{std::vector<AccountId>(query_account_count_max + 1)}}))),
            "request_too_large");
  EXPECT_EQ(send_bytes(encode(ClientRequest(SubmitRequest{}))), "ok");
  run_for();
  EXPECT_THAT(lane, IsEmpty());
}

}  // namespace
}  // namespace proofledger
