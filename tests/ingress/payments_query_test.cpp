#include "api/consumed_keys.hpp"
#include "api/payment_status.hpp"
#include "ingress/ingress_fixture.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class PaymentsQueryTest : public IngressTest {
 protected:
  explicit PaymentsQueryTest(AccountMode mode = AccountMode::ids) : IngressTest(1, mode) {}

  PaymentsQuery make_query(const std::vector<std::string>& keys, ProofScope scope = ProofScope::none) const {
    PaymentsQuery request{.proof_scope = scope};
    for (const std::string& key : keys) request.ids.push_back(make_attempt(key).id);
    return request;
  }

  /// Keeps the verified answer in `answer`.
  std::vector<PaymentStatus> look_up_payments(const PaymentsQuery& request) {
    answer = std::get<PaymentsAnswer>(query(request));
    for (const auto& [proof, transactions] : answer.transactions.receipts) {
      EXPECT_TRUE(verify_outcome_inclusion(proof));
      EXPECT_TRUE(verify_finality_proof(chain.get_context(), proof.finality));
      for (size_t index = 0; index < transactions.size(); ++index) {
        EXPECT_EQ(proof.records.at(index).transaction_hash, hash_transaction(transactions[index]));
      }
    }
    if (const auto& id_proof = answer.id_proof) {
      EXPECT_EQ(id_proof->finality.headers.front().height, answer.transactions.finalized_height);
      EXPECT_TRUE(verify_id_proof(id_proof->proof, id_proof->finality.headers.front().state_root));
    }
    return classify_payments(request.account_id, request.ids, answer.transactions);
  }

  const Transaction& get_transaction(const std::optional<ReceiptIndex>& index) const {
    return get_receipt_transaction(answer.transactions, index.value());
  }

  QueryError get_error(const Query& request) { return std::get<QueryError>(query(request)); }

  PaymentsAnswer answer;
};

class ImportedPaymentsQueryTest : public PaymentsQueryTest {
 protected:
  ImportedPaymentsQueryTest() : PaymentsQueryTest(AccountMode::legacy) {}
};

TEST_F(PaymentsQueryTest, AnswerHasTheLastAttemptOfEachId) {
  const Transaction cancellation = sign_format_2({.operation = CancelId(), .payment = make_attempt("cancelled")});
  commit_block({make_payment("retried", 0, amount_max), make_payment("failed", 0, amount_max), cancellation});
  commit_block({make_payment("retried", 1), make_payment("failed", 1, amount_max), make_cosigned_payment("deal")});
  execute_block({make_payment("failed", 2), make_payment("pending")});

  const auto statuses =
      look_up_payments(make_query({"retried", "failed", "cancelled", "deal", "pending", "unused", "retried"}));
  using enum AttemptState;
  std::vector<std::pair<AttemptState, int>> states;
  states.reserve(statuses.size());
  for (const PaymentStatus& status : statuses) states.emplace_back(status.state, status.attempt);
  EXPECT_EQ(states,
            (decltype(states){
                {applied, 1}, {failed, 1}, {cancelled, 0}, {applied, 0}, {unused, 0}, {unused, 0}, {applied, 1}}));
  EXPECT_EQ(get_transaction(statuses[0].receipt_index), make_payment("retried", 1));
  EXPECT_EQ(get_transaction(statuses[2].receipt_index), cancellation);
  EXPECT_EQ(get_transaction(statuses[3].receipt_index), make_cosigned_payment("deal"));
  const std::vector<PendingTransaction>& pending = answer.transactions.pending_transactions;
  EXPECT_EQ(pending.at(statuses[1].pending_index.value()).transaction, make_payment("failed", 2));
  EXPECT_EQ(pending.at(statuses[4].pending_index.value()).transaction, make_payment("pending"));
  EXPECT_FALSE(statuses[5].pending_index);
  EXPECT_FALSE(answer.id_proof);
}

TEST_F(PaymentsQueryTest, ProofCoversTheIdsOfItsScope) {
  commit_block({make_payment("paid"), make_payment("failed", 0, amount_max)});
  look_up_payments(make_query({"paid", "unused"}, ProofScope::failed_ids));
  EXPECT_FALSE(answer.id_proof);
  const IdStatus failure{make_attempt("failed").id, 0, AttemptState::failed};
  look_up_payments(make_query({"paid", "failed"}, ProofScope::failed_ids));
  EXPECT_THAT(answer.id_proof.value().proof.statuses, ElementsAre(failure));
  look_up_payments(make_query({"unused", "failed"}, ProofScope::all_ids));
  EXPECT_THAT(answer.id_proof.value().proof.statuses, ElementsAre(IdStatus{make_attempt("unused").id}, failure));
}

TEST_F(PaymentsQueryTest, ProofAndReceiptsAreOfOneHeightAlthoughABlockBecomesFinalMeanwhile) {
  commit_block({make_payment("a", 0, amount_max)});
  send_request(first_client, QueryRequest{1, make_query({"a"}, ProofScope::all_ids)});
  commit_block({make_payment("a", 1)});
  const auto result = std::get<PaymentsAnswer>(take_responses<QueryResponse>(first_client).at(0).answer);
  EXPECT_EQ(result.transactions.finalized_height, 1);
  EXPECT_EQ(result.id_proof.value().finality.headers.front().height, 1);
  EXPECT_EQ(result.id_proof.value().proof.statuses.at(0).state, AttemptState::failed);
}

TEST_F(PaymentsQueryTest, AnswerAwaitsAConfirmationOfTheState) {
  commit_block({make_payment("a", 0, amount_max)});
  is_host_fresh = false;
  EXPECT_EQ(get_error(make_query({"a"})).code.get_name(), "not_ready");
}

TEST_F(PaymentsQueryTest, UsedIdWithoutAReceiptIsAnErrorThatSaysSo) {
  commit_block({make_payment("a")});
  commit_block({});
  const auto expect_error = [&](const std::string& code) {
    const QueryError error = get_error(make_query({"unused", "a"}));
    EXPECT_EQ(error.code.get_name(), code);
    EXPECT_THAT(error.message, HasSubstr("is used"));
    EXPECT_TRUE(error.is_retryable);
  };
  block_store.is_corrupt = true;
  expect_error("unavailable");
  outcome_index.discard_all();
  expect_error("index_lagging");
  for (const Height height : {1, 2}) outcome_index.add_block(make_skipped_block(height));
  expect_error("unavailable");
  header_store->prune_through(1);
  expect_error("pruned");
  EXPECT_EQ(look_up_payments(make_query({"unused"})).at(0).state, AttemptState::unused);
}

TEST_F(PaymentsQueryTest, ConsecutiveIdsReadEachTransactionOnce) {
  std::vector<std::string> keys;
  std::vector<Transaction> payments;
  while (keys.size() < lookup_key_count_max)
    payments.push_back(make_payment(keys.emplace_back(fmt::format("row-{}", keys.size()))));
  commit_block(payments);
  block_store.read_transaction_count = 0;
  const std::vector<PaymentStatus> statuses = look_up_payments(make_query(keys));
  for (size_t index = 0; index < keys.size(); ++index)
    ASSERT_EQ(get_transaction(statuses[index].receipt_index), payments[index]);
  EXPECT_EQ(block_store.read_transaction_count, payments.size());
  keys.emplace_back("one more");
  EXPECT_EQ(get_error(make_query(keys)).code.get_name(), "invalid_query");
  EXPECT_EQ(get_error(PaymentsQuery{.account_id = 99}).code.get_name(), "unknown_account");
}

TEST_F(PaymentsQueryTest, KeyLookupsFindExactlyTheirAttempt) {
  commit_block({make_payment("a", 0, amount_max), make_payment("a", 1), make_cosigned_payment("deal")});
  const auto look_up_key = [&](const TransactionKey& key) {
    return std::get<LookupAnswer>(query(LookupQuery{key})).receipt;
  };
  EXPECT_EQ(look_up_key(make_attempt_key(0, make_attempt("a"))).value().transaction, make_payment("a", 0, amount_max));
  EXPECT_FALSE(look_up_key(make_attempt_key(0, make_attempt("a", 2))));
  EXPECT_FALSE(look_up_key(make_attempt_key(2, make_attempt("deal"))));
  EXPECT_FALSE(look_up_key({0, no_nonce}));

  const std::vector<StatusRequest> requests{
      {.key = make_attempt_key(0, make_attempt("deal")), .operation = make_cosigned_payment("deal").operation},
      {.key = make_attempt_key(0, make_attempt("a", 1)), .operation = Transfer{1, 2}},
      {.key = {0, no_nonce}}};
  const auto bulk =
      std::get<BulkLookupAnswer>(query(BulkLookupQuery{{requests[0].key, requests[1].key, requests[2].key}}));
  std::vector<TransactionState> states;
  for (const TransactionStatus& status : classify_transactions(requests, bulk)) states.push_back(status.state);
  EXPECT_THAT(states, ElementsAre(TransactionState::final, TransactionState::conflict, TransactionState::unknown));
}

TEST_F(ImportedPaymentsQueryTest, AnswerHasOnlyTheOriginalsThatTheWalletSigned) {
  const Transaction own = make_transfer();
  const Transaction cosigned = sign_format_2({.sender = 2, .operation = AtomicTransfer{.legs = {{0, 2, 5}}}});
  const Transaction foreign = make_transfer({.sender = 3, .recipient = 4});
  commit_block({own, cosigned, foreign});
  const auto make_id = [&](const char* key, AccountId sender) {
    return ImportedId{make_attempt(key).id, OriginalTransaction{sender, 0}};
  };
  const std::vector<Transaction> import = make_import({make_id("own", 0),
                                                       make_id("cosigned", 2),
                                                       make_id("foreign", 3),
                                                       make_id("missing", 5),
                                                       {make_attempt("cancelled").id}});
  commit_block(import);

  const auto statuses = look_up_payments(make_query({"own", "cosigned", "cancelled"}));
  EXPECT_EQ(get_transaction(statuses[0].receipt_index), import[1]);
  EXPECT_EQ(get_transaction(statuses[0].original_index), own);
  EXPECT_EQ(get_transaction(statuses[1].original_index), cosigned);
  EXPECT_EQ(statuses[2].state, AttemptState::cancelled);
  for (const char* key : {"foreign", "missing"}) {
    EXPECT_EQ(look_up_payments(make_query({key})).at(0).state, AttemptState::applied);
    ASSERT_THAT(answer.transactions.receipts, SizeIs(1));
    EXPECT_THAT(answer.transactions.receipts[0].transactions, ElementsAre(import[1]));
  }

  header_store->prune_through(1);
  outcome_index.prune_through(1);
  EXPECT_EQ(get_error(make_query({"own"})).code.get_name(), "pruned");
  EXPECT_THAT(look_up_payments(make_query({"cancelled"})), SizeIs(1));
  EXPECT_THAT(repair_requests, IsEmpty());
}

}  // namespace
}  // namespace proofledger
