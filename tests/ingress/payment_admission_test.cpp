#include "api/consumed_keys.hpp"
#include "ingress/ingress_fixture.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using enum RefusalReason;

class PaymentAdmissionTest : public IngressTest {
 protected:
  explicit PaymentAdmissionTest(AccountMode mode = AccountMode::ids) : IngressTest(1, mode) {}

  /// Expects that the client has exactly the receipt of `consumer`, which it did not submit.
  void expect_other_receipt(NodeId client, const Transaction& consumer) {
    const std::vector<ReceiptNotice> notices = take_receipt_notices(client);
    ASSERT_THAT(notices, SizeIs(1));
    ASSERT_THAT(notices[0].proof.records, SizeIs(1));
    EXPECT_EQ(notices[0].proof.records[0].transaction_hash, hash_transaction(consumer));
    EXPECT_THAT(notices[0].other_transactions, ElementsAre(consumer));
    EXPECT_THAT(transport.responses[client], IsEmpty());
  }

  std::vector<RefusalReason> submit_for_refusals(const Transaction& transaction) {
    submit(first_client, {transaction});
    return take_refusal_reasons(first_client);
  }
};

class LegacyAdmissionTest : public PaymentAdmissionTest {
 protected:
  LegacyAdmissionTest() : PaymentAdmissionTest(AccountMode::legacy) {}
};

TEST_F(PaymentAdmissionTest, EachIdGetsItsOwnPendingOutcomeAndReceipt) {
  const Transaction first = make_payment("invoice-1");
  const Transaction second = make_payment("invoice-2", 0, amount_max);
  submit(first_client, {first}, /*reports_pending=*/true);
  submit(second_client, {second}, /*reports_pending=*/true);
  execute_lane();
  const std::vector<PendingNotice> pending = take_responses<PendingNotice>(second_client);
  ASSERT_THAT(pending, SizeIs(1));
  ASSERT_THAT(pending[0].outcomes, SizeIs(1));
  EXPECT_EQ(pending[0].outcomes[0].key, get_transaction_key(second));
  EXPECT_EQ(pending[0].outcomes[0].outcome, Outcome::insufficient_funds);
  commit_block({});
  EXPECT_THAT(take_receipt_hashes(first_client), ElementsAre(hash_transaction(first)));
  EXPECT_THAT(take_receipt_hashes(second_client), ElementsAre(hash_transaction(second)));
  EXPECT_EQ(get_status_number("ingress_subscriptions"), 0);
}

TEST_F(PaymentAdmissionTest, WorkersWithDifferentBytesShareOneReceiptAfterOneBlock) {
  std::vector<NodeId> clients;
  for (uint32_t index = 0; index < 8; ++index) {
    service->on_connected(clients.emplace_back(NodeId{NodeRole::client, 10 + index}));
    submit(clients.back(),
           {sign_format_2({.expiry_height = 100 + index, .operation = Transfer{1, 5}, .payment = make_attempt("a")})});
  }
  const Transaction consumer = lane.front();
  commit_block(std::exchange(lane, {}));
  EXPECT_THAT(take_receipt_hashes(clients.front()), ElementsAre(hash_transaction(consumer)));
  for (const NodeId client : std::span(clients).subspan(1)) expect_other_receipt(client, consumer);
  EXPECT_EQ(ledger.executor->get_executed_balance(1), test_wallet_balance + 5);
}

TEST_F(PaymentAdmissionTest, UsedAttemptGetsItsReceiptBeforeEveryStateCheck) {
  commit_block({make_payment("a")});
  commit_block({});
  restart_service();
  Transaction stale =
      sign_format_2({.expiry_height = 1, .operation = Transfer{1, 0}, .payment = make_attempt("a"), .generation = 7});
  sign_transaction(stale, chain.get_context().chain_id, make_test_wallet_key(5));
  submit(first_client, {stale});
  expect_other_receipt(first_client, make_payment("a"));
  EXPECT_THAT(lane, IsEmpty());
}

TEST_F(PaymentAdmissionTest, CosignedAttemptAnswersSubmissionsBeforeAndAfterItsBlock) {
  const Transaction deal = make_cosigned_payment("deal");
  submit(first_client, {make_payment("deal")});
  lane.clear();
  execute_block({deal});
  submit(second_client, {make_payment("deal", 0, 2)});
  EXPECT_THAT(lane, IsEmpty());
  commit_block({});
  expect_other_receipt(first_client, deal);
  expect_other_receipt(second_client, deal);
  submit(first_client, {make_payment("deal")});
  expect_other_receipt(first_client, deal);
}

TEST_F(PaymentAdmissionTest, FailedDealLeavesTheCosignersAttemptOpen) {
  const AtomicTransfer transfer{.legs = {{0, 2, amount_max}}, .cosignatures = {{.payment = make_attempt("deal")}}};
  submit(first_client, {make_payment("deal")});
  commit_block({sign_format_2({.sender = 2, .operation = transfer})});
  EXPECT_THAT(transport.responses[first_client], IsEmpty());
  commit_block(std::exchange(lane, {}));
  EXPECT_THAT(take_receipt_hashes(first_client), ElementsAre(hash_transaction(make_payment("deal"))));
}

TEST_F(PaymentAdmissionTest, DroppedAttemptIsRefusedForARetry) {
  execute_block({make_payment("a")});
  submit(first_client, {make_payment("a", 0, 2)});
  roll_back(0);
  run_for();
  const std::vector<Refusal> refusals = take_refusals(first_client);
  ASSERT_THAT(refusals, SizeIs(1));
  EXPECT_EQ(refusals[0].key, make_attempt_key(0, make_attempt("a")));
  EXPECT_EQ(refusals[0].reason, not_ready);
}

TEST_F(PaymentAdmissionTest, UsedAttemptWithoutAReadableReceiptIsRefusedAsRetryable) {
  commit_block({make_payment("a")});
  commit_block({});
  block_store.is_corrupt = true;
  EXPECT_THAT(submit_for_refusals(make_payment("a")), ElementsAre(not_ready));
  header_store->prune_through(1);
  outcome_index.prune_through(1);
  EXPECT_THAT(submit_for_refusals(make_payment("a")), ElementsAre(pruned));
  EXPECT_THAT(lane, IsEmpty());
}

TEST_F(PaymentAdmissionTest, AttemptIsRefusedAsNotOpenOnlyInAConfirmedState) {
  EXPECT_THAT(submit_for_refusals(make_payment("a", 1)), ElementsAre(attempt_not_open));
  holds_confirmations = true;
  EXPECT_THAT(submit_for_refusals(make_payment("a", 1)), IsEmpty());
  commit_block({make_payment("a", 0, amount_max)});
  ASSERT_THAT(held_confirmations, SizeIs(1));
  held_confirmations.front()(true);
  run_for();
  EXPECT_THAT(lane, ElementsAre(make_payment("a", 1)));
}

TEST_F(PaymentAdmissionTest, OtherGenerationAndFormat1AreRefused) {
  const Transaction future =
      sign_format_2({.operation = Transfer{1, 1}, .payment = make_attempt("a"), .generation = 3});
  EXPECT_THAT(submit_for_refusals(future), ElementsAre(wrong_generation));
  EXPECT_THAT(submit_for_refusals(make_transfer()), ElementsAre(format_not_accepted));
}

TEST_F(PaymentAdmissionTest, ExpiryByTimeIsReportedOnlyAfterAFinalBlockWithALaterTimestamp) {
  const Transaction draft =
      sign_format_2({.operation = Transfer{1, 1}, .payment = make_attempt("a"), .expiry_time_ms = 5000});
  clock_range = TimeRange{9000, 9000};
  EXPECT_THAT(submit_for_refusals(draft), IsEmpty());
  block_timestamp_ms = 5001;
  commit_block(std::exchange(lane, {}));
  EXPECT_THAT(take_refusal_reasons(first_client), ElementsAre(expired));
  EXPECT_THAT(submit_for_refusals(draft), ElementsAre(expired));
  EXPECT_THAT(lane, IsEmpty());
}

TEST_F(LegacyAdmissionTest, ModeDecidesOnlyOnceItIsFinal) {
  const std::vector<Transaction> import = make_import({{make_attempt("a").id}});
  EXPECT_THAT(submit_for_refusals(make_payment("a")), ElementsAre(import_required));
  EXPECT_THAT(submit_for_refusals(import[1]), ElementsAre(import_required));
  execute_block({import[0], import[2]});
  EXPECT_THAT(submit_for_refusals(make_transfer()), ElementsAre(awaiting_finality));
  EXPECT_THAT(submit_for_refusals(import[1]), ElementsAre(awaiting_finality));
  commit_block({});
  EXPECT_THAT(submit_for_refusals(make_transfer()), ElementsAre(format_not_accepted));
  EXPECT_THAT(submit_for_refusals(import[1]), ElementsAre(invalid_fields));
}

TEST_F(LegacyAdmissionTest, ImportedIdGetsTheReceiptOfItsImport) {
  const std::vector<Transaction> import = make_import({{make_attempt("a").id, OriginalTransaction{0, 0}}});
  commit_block({make_transfer()});
  commit_block(import);
  submit(first_client, {make_payment("a")});
  expect_other_receipt(first_client, import[1]);
}

}  // namespace
}  // namespace proofledger
