#include "ingress/ingress_fixture.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum RefusalReason;

class CurrentStateTest : public IngressTest {
 protected:
  Transaction make_rotation() const {
    return sign_test_transaction(chain.get_context().chain_id,
                                 {.expiry_height = 100, .operation = RotateKey{new_key.get_public_key()}});
  }

  Transaction make_transfer_with_new_key() const {
    Transaction transfer = make_transfer({.nonce = 1});
    sign_transaction(transfer, chain.get_context().chain_id, new_key);
    return transfer;
  }

  void release_confirmations(bool is_confirmed) {
    for (const auto& on_done : std::exchange(held_confirmations, {})) on_done(is_confirmed);
    run_for();
  }

  /// `cause` makes `transaction` invalid, first in a block that is dropped and then in a final one.
  void expect_refusal_only_after_finality(const Transaction& cause, const Transaction& transaction,
                                          RefusalReason reason) {
    execute_block({cause});
    submit(first_client, {transaction});
    EXPECT_THAT(take_refusal_reasons(first_client), ElementsAre(awaiting_finality));
    roll_back(0);
    submit(first_client, {transaction});
    EXPECT_THAT(lane, ElementsAre(transaction));
    commit_block({cause});
    submit(second_client, {transaction});
    EXPECT_THAT(take_refusal_reasons(second_client), ElementsAre(reason));
  }

  const SigningKey new_key = make_test_wallet_key(5);
};

TEST_F(CurrentStateTest, RefusalForLackOfSignersRequiresFinalSigners) {
  // The key stays, and only loses its authority.
  const SetSigners change{{{new_key.get_public_key()}, 1}, make_test_wallet_key(0).get_public_key()};
  expect_refusal_only_after_finality(sign_format_2({.operation = change}), make_transfer({.nonce = 1}), wrong_key);
}

TEST_F(CurrentStateTest, ExpiryRequiresAFinalHeight) {
  expect_refusal_only_after_finality(make_transfer(), make_transfer({.nonce = 1, .expiry_height = 1}), expired);
}

TEST_F(CurrentStateTest, WrongKeyRequiresAFinalRotation) {
  expect_refusal_only_after_finality(make_rotation(), make_transfer({.nonce = 1}), wrong_key);
}

TEST_F(CurrentStateTest, InvalidCancellationRequiresAFinalNonce) {
  expect_refusal_only_after_finality(make_transfer({.nonce = 5}), make_cancellation(0, 9), invalid_fields);
}

TEST_F(CurrentStateTest, CancellationOfAFinalNonceBeyondTheListedRangesIsInvalidDespiteATail) {
  std::vector<Transaction> transfers;
  for (Nonce index = 1; index <= nonce_range_count_max + 2; ++index)
    transfers.push_back(make_transfer({.nonce = 4 * index}));
  commit_block(transfers);
  execute_block({});
  submit(first_client, {make_cancellation(transfers.back().nonce - 1, transfers.back().nonce + 1)});
  EXPECT_THAT(take_refusal_reasons(first_client), ElementsAre(invalid_fields));
}

TEST_F(CurrentStateTest, SkipWhoseReasonHasEndedIsNotReportedByThatReason) {
  execute_block({make_rotation()});
  submit(first_client, {make_transfer_with_new_key()});
  roll_back(0);
  commit_block({make_transfer_with_new_key(), make_rotation()});
  EXPECT_THAT(take_refusal_reasons(first_client), ElementsAre(not_ready));
}

TEST_F(CurrentStateTest, LaggingProducerAnswersASkippedTransferWithTheLaterReceiptOfItsNonce) {
  submit(first_client, {make_transfer({.expiry_height = 1})});
  holds_confirmations = true;
  commit_block({});
  commit_block(lane);
  EXPECT_THAT(take_refusals(first_client), IsEmpty());
  commit_block({make_transfer()});
  release_confirmations(true);
  EXPECT_THAT(take_refusals(first_client), IsEmpty());
  EXPECT_THAT(take_receipt_notices(first_client), testing::SizeIs(1));
}

TEST_F(CurrentStateTest, LaggingProducerAdmitsARotatedKeyAfterTheConfirmation) {
  holds_confirmations = true;
  submit(first_client, {make_transfer_with_new_key(), make_transfer({.sender = 99})});
  commit_block({make_rotation()});
  EXPECT_THAT(take_refusals(first_client), IsEmpty());
  release_confirmations(true);
  EXPECT_THAT(lane, ElementsAre(make_transfer_with_new_key()));
  EXPECT_THAT(take_refusal_reasons(first_client), ElementsAre(unknown_sender));
}

TEST_F(CurrentStateTest, QueryIsAnsweredFromTheStateAfterTheConfirmation) {
  holds_confirmations = true;
  send_request(first_client, QueryRequest{1, AccountProofQuery{0}});
  commit_block({make_transfer()});
  release_confirmations(true);
  const auto answer = std::get<AccountProofAnswer>(take_responses<QueryResponse>(first_client).at(0).answer);
  EXPECT_EQ(answer.proof.account.balance, accounts[0].balance - 1);
}

TEST_F(CurrentStateTest, FailedConfirmationGivesNotReady) {
  holds_confirmations = true;
  send_request(first_client, QueryRequest{1, AccountProofQuery{99}});
  submit(first_client, {make_transfer_with_new_key(), make_transfer({.sender = 99})});
  release_confirmations(false);
  EXPECT_THAT(take_refusal_reasons(first_client), ElementsAre(not_ready, not_ready));
  EXPECT_EQ(std::get<QueryError>(take_responses<QueryResponse>(first_client).at(0).answer).code,
            ErrorCode("not_ready"));
}

TEST_F(CurrentStateTest, StaleProducerGivesOnlyPermanentAnswers) {
  commit_block({make_transfer()});
  is_host_fresh = false;
  EXPECT_FALSE(std::get<StatusAnswer>(query(StatusQuery{})).is_ready);
  for (const Query& body : std::vector<Query>{LookupQuery{{0, 1}}, BulkLookupQuery{{{0, 1}}}, AccountsQuery{{0}},
                                              AccountProofQuery{0}, StatementQuery{}, OutcomesQuery{}}) {
    EXPECT_EQ(std::get<QueryError>(query(body)).code, ErrorCode("not_ready"));
  }
  for (const Query& body :
       std::vector<Query>{LookupQuery{{0, 0}}, HeadersQuery{1}, BlockQuery{1}, OutcomesQuery{.last_height = 1}}) {
    EXPECT_FALSE(std::holds_alternative<QueryError>(query(body)));
  }
}

TEST_F(CurrentStateTest, LaggingProducerAnswersExpiredOrInvalidBytesWithTheReceiptOfTheirNonce) {
  commit_block({});
  holds_confirmations = true;
  submit(first_client, {make_transfer({.expiry_height = 1}), make_cancellation(1, 0)});
  commit_block(make_transfers(0, 2));
  release_confirmations(true);
  EXPECT_THAT(take_refusal_reasons(first_client), IsEmpty());
  EXPECT_THAT(take_receipt_hashes(first_client), testing::SizeIs(2));
}

TEST_F(CurrentStateTest, SaltingOfAnUnopenedAccountIsRefusedAsRetryable) {
  const auto make_transaction = [&](Nonce nonce, const Operation& operation) {
    return sign_test_transaction(chain.get_context().chain_id,
                                 {.nonce = nonce, .expiry_height = 100, .operation = operation});
  };
  const auto next_account = static_cast<AccountId>(accounts.size());
  const Transaction salting = make_transaction(0, SaltAccounts{0, next_account});
  submit(first_client, {salting, make_transaction(1, SaltAccounts{next_account + 1, next_account})});
  EXPECT_THAT(take_refusal_reasons(first_client), ElementsAre(unknown_sender, invalid_fields));
  commit_block({make_transaction(2, OpenAccount{new_key.get_public_key(), test_currency})});
  submit(first_client, {salting});
  EXPECT_THAT(lane, ElementsAre(salting));
}

}  // namespace
}  // namespace proofledger
