#include "client/receipt_verification.hpp"
#include "ingress/ingress_fixture.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

class QueryTest : public IngressTest {
 protected:
  LookupAnswer look_up(Nonce nonce) { return std::get<LookupAnswer>(query(LookupQuery{{0, nonce}})); }

  /// Returns the error's code and whether it is retryable.
  std::string query_error(const Query& query_body) {
    const auto error = std::get<QueryError>(query(query_body));
    return error.code.get_name() + (error.is_retryable ? " retryable" : "");
  }
};

TEST_F(QueryTest, ProducerThatIsNotReadyAnswersOnlyItsStatus) {
  commit_block({make_transfer()});
  execute_block({});
  is_host_ready = false;
  EXPECT_EQ(encode(std::get<StatusAnswer>(query(StatusQuery{}))), encode(StatusAnswer{false, 2, 1}));
  for (const Query& body :
       std::vector<Query>{LookupQuery{}, AccountsQuery{}, AccountProofQuery{}, HeadersQuery{1}, BlockQuery{1}}) {
    EXPECT_EQ(query_error(body), "not_ready retryable");
  }
}

TEST_F(QueryTest, LookupFollowsANonceFromUnusedThroughPendingToFinal) {
  commit_block({});
  EXPECT_EQ(encode(look_up(0)), encode(LookupAnswer{.finalized_height = 1}));
  execute_block({make_transfer({.recipient = 99})});
  EXPECT_EQ(encode(look_up(0)),
            encode(LookupAnswer{.finalized_height = 1,
                                .pending = {{2, make_transfer({.recipient = 99}), Outcome::unknown_recipient}}}));
  roll_back(1);
  EXPECT_EQ(encode(look_up(0)), encode(LookupAnswer{.finalized_height = 1}));
  execute_block({make_cancellation(0, 4)});
  EXPECT_EQ(look_up(0).pending.value().outcome, Outcome::applied);
  EXPECT_EQ(look_up(4).pending.value().outcome, Outcome::applied);
  commit_block({});
  const LookupAnswer answer = look_up(3);
  EXPECT_EQ(answer.finalized_height, 3);
  EXPECT_EQ(answer.receipt.value().transaction, make_cancellation(0, 4));
  EXPECT_TRUE(verify_receipt(chain.get_context(), *answer.receipt));
}

TEST_F(QueryTest, LookupThatRacesWithFinalizationFindsTheReceipt) {
  execute_block({make_transfer()});
  send_request(first_client, QueryRequest{.query = LookupQuery{}});
  finalize_blocks();
  run_for();
  EXPECT_TRUE(std::get<LookupAnswer>(take_responses<QueryResponse>(first_client).at(0).answer).receipt);
}

TEST_F(QueryTest, IndexWithAGapSaysSoInsteadOfUnknown) {
  commit_block({make_transfer({.nonce = 0})});
  commit_block({make_transfer({.nonce = 1})});
  outcome_index.discard_above(1);
  restart_service();
  commit_block({make_transfer({.nonce = 2})});
  EXPECT_TRUE(look_up(0).receipt);
  EXPECT_EQ(query_error(LookupQuery{{0, 1}}), "index_lagging retryable");
  EXPECT_EQ(query_error(LookupQuery{{0, 2}}), "index_lagging retryable");
  EXPECT_EQ(encode(look_up(3)), encode(LookupAnswer{.finalized_height = 3}));
}

TEST_F(QueryTest, ReplayedBlocksAreNotIndexedTwice) {
  execute_block({make_transfer()});
  outcome_index.add_block(*ledger.committer->commit_block(1));
  commit_block({});
  EXPECT_EQ(outcome_index.get_indexed_height(), 2);
  EXPECT_TRUE(look_up(0).receipt);
}

TEST_F(QueryTest, AccountsComeFromTheExecutedState) {
  execute_block({make_transfer({.amount = 5})});
  const auto answer = std::get<AccountsAnswer>(query(AccountsQuery{{1, 99}}));
  EXPECT_EQ(answer.executed_height, 1);
  ASSERT_THAT(answer.accounts, SizeIs(2));
  EXPECT_EQ(answer.accounts[0].value().balance, test_wallet_balance + 5);
  EXPECT_FALSE(answer.accounts[1]);
}

TEST_F(QueryTest, RepeatedAccountsHaveTheirNonceRanges) {
  execute_block({make_transfer({.nonce = 5})});
  const auto answer = std::get<AccountsAnswer>(query(AccountsQuery{{1, 0, 99, 0, 1}}));
  ASSERT_THAT(answer.accounts, SizeIs(5));
  EXPECT_THAT(answer.accounts[3].value().used_nonces, SizeIs(1));
  EXPECT_EQ(answer.accounts[3], answer.accounts[1]);
  EXPECT_EQ(answer.accounts[4], answer.accounts[0]);
}

TEST_F(QueryTest, SlowQueryDelaysTheStartOfTheNextOne) {
  scheduler->pause_queue("query");
  scheduler->clock_step = 10ms;
  for (int count = 0; count < 8; ++count) send_request(first_client, QueryRequest{.query = AccountsQuery{{0}}});
  EXPECT_EQ(scheduler->get_held_job_count("query"), 1);
  scheduler->resume_queue("query");
  run_for(1s);
  EXPECT_THAT(take_responses<QueryResponse>(first_client), SizeIs(8));
}

TEST_F(QueryTest, SmallUnreadAnswersCountWithTheirOverhead) {
  transport.full_peers.insert(first_client);
  for (int count = 0; count < 100; ++count) send_request(first_client, QueryRequest{.query = StatusQuery{}});
  EXPECT_GT(get_status_number("ingress_send_backlog_bytes"), 100 * 96);
}

TEST_F(QueryTest, AccountsAnswerThatWouldExceedAMessageIsAnError) {
  std::vector<Transaction> transfers;
  for (Nonce nonce = 1; nonce < 200; nonce += 2) transfers.push_back(make_transfer({.nonce = nonce}));
  execute_block(transfers);
  EXPECT_EQ(query_error(AccountsQuery{std::vector<AccountId>(query_account_count_max)}), "answer_too_large");
}

TEST_F(QueryTest, OversizedAnswerAboutSignersIsAnErrorAndDelaysNoLaterAnswer) {
  SignerPolicy policy{.threshold = 1};
  for (AccountId index = 0; index < signer_count_max; ++index)
    policy.keys.push_back(make_test_wallet_key(100 + index).get_public_key());
  std::ranges::sort(policy.keys);
  std::vector<Transaction> transactions;
  for (Nonce nonce = 1; nonce < 60; nonce += 2) transactions.push_back(make_transfer({.nonce = nonce}));
  transactions.push_back(sign_format_2({.operation = SetSigners{policy, make_test_wallet_key(0).get_public_key()}}));
  execute_block(transactions);
  EXPECT_EQ(query_error(AccountsQuery{std::vector<AccountId>(query_account_count_max)}), "answer_too_large");
  EXPECT_NE(find_signers(std::get<AccountsAnswer>(query(AccountsQuery{{0}})).accounts.at(0).value().controls), nullptr);
}

TEST_F(QueryTest, AccountsQueryCountsTheTreeLeavesOfWideRanges) {
  std::vector<Transaction> cancellations;
  cancellations.reserve(12);
  for (Nonce index = 0; index < 12; ++index)
    cancellations.push_back(make_cancellation((index << 52) + 1, ((index + 1) << 52) - 2));
  execute_block(cancellations);
  EXPECT_THAT(std::get<AccountsAnswer>(query(AccountsQuery{{0}})).accounts.at(0).value().used_nonces, SizeIs(12));
  EXPECT_EQ(query_error(AccountsQuery{std::vector<AccountId>(640)}), "answer_too_large");
}

TEST_F(QueryTest, AccountProofKeepsItsHeightWhileLaterBlocksFinalize) {
  EXPECT_EQ(query_error(AccountProofQuery{1}), "not_ready retryable");
  commit_block({make_transfer({.amount = 5})});
  EXPECT_EQ(query_error(AccountProofQuery{99}), "unknown_account retryable");
  send_request(first_client, QueryRequest{.query = AccountProofQuery{1}});
  commit_block({make_transfer({.nonce = 1})});
  const auto answer = std::get<AccountProofAnswer>(take_responses<QueryResponse>(first_client).at(0).answer);
  EXPECT_EQ(answer.proof.account.balance, test_wallet_balance + 5);
  EXPECT_TRUE(verify_account_proof(answer.proof, answer.finality.headers.front().state_root));
  EXPECT_TRUE(verify_finality_proof(chain.get_context(), answer.finality));
}

TEST_F(QueryTest, HeadersAndBlocksAreServedOnlyOnceFinal) {
  commit_block(make_transfers(0, 3));
  commit_block({});
  execute_block({});
  const auto finality = std::get<FinalityProof>(query(HeadersQuery{1}));
  EXPECT_THAT(finality.headers, SizeIs(2));
  EXPECT_TRUE(verify_finality_proof(chain.get_context(), finality));
  EXPECT_EQ(assemble_block(std::get<BlockData>(query(BlockQuery{1}))).value()->block->get_key(), ledger.block_keys[1]);
  EXPECT_EQ(query_error(HeadersQuery{3}), "not_found retryable");
  EXPECT_EQ(query_error(BlockQuery{3}), "not_found retryable");
  EXPECT_EQ(query_error(HeadersQuery{0}), "invalid_query");
  EXPECT_EQ(query_error(BlockQuery{0}), "invalid_query");
  block_store.is_corrupt = true;
  EXPECT_EQ(query_error(BlockQuery{2}), "unavailable retryable");
  EXPECT_THAT(repair_requests, ElementsAre(ledger.block_keys[2]));
}

TEST_F(QueryTest, FloodIsAnsweredInFullAndDoesNotDelayAnotherClient) {
  commit_block({});
  for (uint64_t id = 0; id < 2000; ++id) send_request(first_client, QueryRequest{id, BlockQuery{1}});
  EXPECT_EQ(get_status_number("ingress_queued_queries"), 512);
  send_request(second_client, QueryRequest{0, BlockQuery{1}});
  ASSERT_TRUE(simulator.run_until([&] { return !transport.responses[second_client].empty(); }, 1s));
  EXPECT_TRUE(std::holds_alternative<BlockData>(take_responses<QueryResponse>(second_client).at(0).answer));
  EXPECT_GT(get_status_number("ingress_queued_queries"), 480);
  run_for(1s);
  std::set<uint64_t> answered_ids;
  for (const QueryResponse& response : take_responses<QueryResponse>(first_client)) {
    EXPECT_TRUE(answered_ids.insert(response.request_id).second);
  }
  EXPECT_THAT(answered_ids, SizeIs(2000));
}

}  // namespace
}  // namespace proofledger
