#include "client/simulated_client.hpp"

namespace proofledger {
namespace {

/// Queries rotate over the producers, so this many reach each of them first at least once.
constexpr size_t repetition_count = 8;

template <typename AnswerType>
auto make_answer_modifier(std::function<void(Answer&)> modify) {
  return make_response_modifier<QueryResponse>([modify = std::move(modify)](QueryResponse& response) {
    if (std::holds_alternative<AnswerType>(response.answer)) modify(response.answer);
  });
}

void expect_true_lookups(SimulatedClient& client, const Transaction& transaction) {
  for (size_t repetition = 0; repetition < repetition_count; ++repetition) {
    const Result<Answer> answer = client.run_query(LookupQuery{{transaction.sender, transaction.nonce}});
    ASSERT_EQ(get_error_code(answer), "ok");
    EXPECT_EQ(std::get<LookupAnswer>(*answer).receipt.value().transaction, transaction);
  }
}

TEST(ClientQueries, FindsAReceiptThatOneProducerDeniesOrReplaces) {
  SimulatedClient client;
  const Transaction transaction = client.make_transfer({});
  client.submit_and_wait(transaction);
  const Receipt unrelated = client.submit_and_wait(client.make_transfer({.nonce = 1})).extract_receipt();
  for (const Answer& lie :
       std::vector<Answer>{LookupAnswer{}, QueryError{"not_found", "no"}, QueryError{"overloaded", "later", true},
                           LookupAnswer{.receipt = unrelated}, StatusAnswer{}}) {
    client.behaviors[0].modify_response = make_answer_modifier<LookupAnswer>([&](Answer& answer) { answer = lie; });
    expect_true_lookups(client, transaction);
    client.simulator.run_for(10s);
  }
  EXPECT_EQ(client.get_core().get_statistics().invalid_response_count, 2);
}

TEST(ClientQueries, AcceptsNoStateBelowAVerifiedHeader) {
  SimulatedClient client;
  const Answer old_proof = client.run_query(AccountProofQuery{0}).value();
  const Height height = client.submit_and_wait(client.make_transfer({})).get_height();
  client.behaviors[0].modify_response =
      make_answer_modifier<AccountProofAnswer>([&](Answer& answer) { answer = old_proof; });
  for (size_t repetition = 0; repetition < repetition_count; ++repetition) {
    const Answer answer = client.run_query(AccountProofQuery{0}).value();
    EXPECT_GE(std::get<AccountProofAnswer>(answer).finality.headers.front().height, height);
  }
  EXPECT_EQ(get_error_code(client.run_query(AccountProofQuery{0}, 0)), "not_ready");
}

TEST(ClientQueries, NamesTheVersionOnceAThirdOfTheProducersCannotDecodeARequest) {
  SimulatedClient client;
  for (ProducerBehavior& behavior : client.behaviors) behavior.drops_transactions = true;
  ASSERT_TRUE(client.submit_transactions(std::array{client.make_transfer({})}));
  std::string code;
  client.get_core().start_query(RegistryQuery(), {},
                                [&](const Result<Answer>& answer) { code = get_error_code(answer); });
  for (const uint32_t index : {0U, 0U, 1U}) {
    EXPECT_TRUE(client.results.empty());
    client.get_core().handle_peer_error(make_producer_id(index), {"malformed", "tag is unknown"});
  }
  EXPECT_EQ(code, "version_mismatch");
  EXPECT_EQ(client.results.at(0).status, SubmissionStatus::version_mismatch);
  EXPECT_EQ(get_error_code(client.run_query(RegistryQuery())), "ok");
}

TEST(ClientQueries, FailsOverFromPausedAndCrashedProducers) {
  SimulatedClient client;
  const Transaction transaction = client.make_transfer({});
  client.submit_and_wait(transaction);
  client.get_producer_host(0).pause();
  client.get_producer_host(1).crash();
  expect_true_lookups(client, transaction);
}

TEST(ClientQueries, WaitsForAQuotaUntilTheSubmissionTimeout) {
  SimulatedClient client;
  size_t refusal_count = 0;
  // At one attempt in 50 ms, they outlast the query_timeout of 10 s.
  size_t refusal_count_max = 300;
  for (uint32_t index = 0; index < SimulatedClient::producer_count; ++index) {
    client.behaviors[index].modify_response = make_answer_modifier<AccountProofAnswer>([&](Answer& answer) {
      if (refusal_count++ < refusal_count_max) answer = QueryError{"quota_exceeded", "in debt", true};
    });
  }
  EXPECT_EQ(get_error_code(client.run_query(AccountProofQuery{5})), "ok");
  refusal_count_max = SIZE_MAX;
  EXPECT_EQ(get_error_code(client.run_query(AccountProofQuery{5})), "quota_exceeded");
}

TEST(ClientQueries, WaitsForTheDebtOfItsOwnBulkQuery) {
  SimulatedClient client;
  size_t refusal_count = 0;
  // At one attempt in 50 ms, they outlast the submission_timeout of 60 s, and not the debt of at most 90 s.
  size_t refusal_count_max = 1400;
  for (uint32_t index = 0; index < SimulatedClient::producer_count; ++index) {
    client.behaviors[index].modify_response = make_answer_modifier<AccountProofAnswer>([&](Answer& answer) {
      if (refusal_count++ < refusal_count_max) answer = QueryError{"quota_exceeded", "in debt", true};
    });
  }
  EXPECT_EQ(get_error_code(client.run_query(AccountsQuery{std::vector<AccountId>(90, 5)})), "ok");
  EXPECT_EQ(get_error_code(client.run_query(AccountProofQuery{5})), "ok");
  refusal_count_max = SIZE_MAX;
  EXPECT_EQ(get_error_code(client.run_query(AccountProofQuery{5})), "quota_exceeded");
}

TEST(ClientQueries, WaitsForTheDebtOfItsOwnHeadersQuery) {
  SimulatedClient client;
  ASSERT_EQ(client.submit_and_wait(client.make_transfer({})).status, SubmissionStatus::finalized);
  size_t refusal_count = 0;
  for (uint32_t index = 0; index < SimulatedClient::producer_count; ++index) {
    client.behaviors[index].modify_response = make_answer_modifier<AccountProofAnswer>([&](Answer& answer) {
      // At one attempt in 50 ms, they outlast the submission_timeout of 60 s, and not the debt of 100 s.
      if (refusal_count++ < 1400) answer = QueryError{"quota_exceeded", "in debt", true};
    });
  }
  EXPECT_EQ(get_error_code(client.run_query(HeadersQuery{1})), "ok");
  EXPECT_EQ(get_error_code(client.run_query(AccountProofQuery{5})), "ok");
}

TEST(ClientQueries, WaitsForTheDebtOfItsOwnPagesAndNegativeAnswers) {
  const std::vector<std::pair<Query, Answer>> exchanges{
      {OutcomesQuery{.entry_count_max = page_entry_count_max / 10, .includes_receipts = true}, OutcomesAnswer()},
      {StatementQuery{.entry_count_max = page_entry_count_max}, StatementAnswer{.first_height = 1}},
      {BulkLookupQuery{std::vector<TransactionKey>(100)}, BulkLookupAnswer()}};
  for (const auto& [query, answer] : exchanges) {
    SimulatedClient client({.producer_indexes = {0}});
    // The debt outlasts the submission_timeout of 60 s.
    const TimePoint debt_end_time = client.simulator.get_time() + 90s;
    client.behaviors[0].find_answer = [&](const Query& received) -> std::optional<Answer> {
      if (received.index() == query.index()) return answer;
      if (std::holds_alternative<StatusQuery>(received) || client.simulator.get_time() >= debt_end_time) return {};
      return QueryError{"quota_exceeded", "in debt", true};
    };
    ASSERT_EQ(get_error_code(client.run_query(query)), "ok");
    EXPECT_EQ(get_error_code(client.run_query(AccountProofQuery{5})), "ok") << "query type " << query.index();
  }
}

TEST(ClientQueries, ConfirmsAStatementWhoseTimeBoundsDifferAndKeepsAllOfThem) {
  SimulatedClient client({.producer_indexes = {0, 1}});
  std::array<StatementAnswer, 2> pages;
  for (uint32_t index = 0; index < pages.size(); ++index) {
    pages[index] = {.first_height = 1, .last_height = 9, .entries = {3, {.entry = {.ledger_time_ms = 500}}}};
    client.behaviors[index].find_answer = [&page = pages[index]](const Query& query) {
      return std::holds_alternative<StatementQuery>(query) ? std::optional<Answer>(page) : std::nullopt;
    };
  }
  pages[0].entries[0].entry.time_range = {100, 600};
  pages[1].entries[0].entry.time_range = {101, 601};
  pages[1].entries[1].entry.time_range = {200, 700};
  pages[0].covering_range = {1, 12};
  for (size_t repetition = 0; repetition < repetition_count; ++repetition) {
    const Result<Answer> answer = client.run_query(StatementQuery());
    ASSERT_EQ(get_error_code(answer), "ok");
    const auto& page = std::get<StatementAnswer>(*answer);
    EXPECT_EQ(page.entries.at(0).entry.time_range, TimeRange(100, 601));
    EXPECT_EQ(page.entries.at(1).entry.time_range, TimeRange(200, 700));
    EXPECT_EQ(page.entries.at(2).entry.time_range, std::nullopt);
    EXPECT_EQ(page.covering_range, CoveringRange(1, 12));
  }
  ++pages[0].entries[0].entry.ledger_time_ms;
  EXPECT_EQ(get_error_code(client.run_query(StatementQuery())), "answer_unconfirmed");
}

TEST(ClientQueries, RejectsAForgedBalance) {
  SimulatedClient client;
  client.behaviors[2].modify_response = make_answer_modifier<AccountProofAnswer>(
      [](Answer& answer) { ++std::get<AccountProofAnswer>(answer).proof.account.balance; });
  for (size_t repetition = 0; repetition < repetition_count; ++repetition) {
    const Answer answer = client.run_query(AccountProofQuery{5}).value();
    EXPECT_EQ(std::get<AccountProofAnswer>(answer).proof.account.balance, test_wallet_balance);
  }
  EXPECT_EQ(get_error_code(client.run_query(AccountProofQuery{5}, 2)), "answer_invalid");
}

TEST(ClientQueries, RejectsValidProofsOfAnotherSubject) {
  SimulatedClient client;
  FinalityVerifier verifier(client.chain.get_context());
  EXPECT_TRUE(verify_answer(HeadersQuery{3}, client.ledger.prove_finality(3), verifier));
  EXPECT_FALSE(verify_answer(HeadersQuery{3}, client.ledger.prove_finality(4), verifier));
  EXPECT_FALSE(verify_answer(AccountProofQuery{1}, client.ledger.prove_account(2), verifier));
  EXPECT_FALSE(verify_answer(AccountsQuery{{1, 2}}, AccountsAnswer{}, verifier));
  EXPECT_FALSE(verify_answer(BlockQuery{3}, BlockData{}, verifier));
}

TEST(ClientQueries, ReturnsNegativeAnswers) {
  SimulatedClient client;
  EXPECT_EQ(get_error_code(client.run_query(AccountProofQuery{999})), "unknown_account");
  EXPECT_FALSE(std::get<LookupAnswer>(client.run_query(LookupQuery{}).value()).receipt);
  for (uint32_t index = 1; index < SimulatedClient::producer_count; ++index) client.get_producer_host(index).crash();
  EXPECT_EQ(get_error_code(client.run_query(AccountProofQuery{999}, 0)), "unknown_account");
  for (const Query& query : std::vector<Query>{AccountProofQuery{999}, AccountsQuery{{999}}, LookupQuery{}})
    EXPECT_EQ(get_error_code(client.run_query(query)), "answer_unconfirmed");
}

TEST(ClientQueries, ConfirmsABulkAnswerWithoutReceipts) {
  SimulatedClient client;
  for (auto& behavior : client.behaviors)
    behavior.modify_response = make_answer_modifier<QueryError>([](Answer& answer) { answer = BulkLookupAnswer(); });
  const BulkLookupQuery query{{TransactionKey()}};
  EXPECT_TRUE(std::get<BulkLookupAnswer>(client.run_query(query).value()).receipts.empty());
  for (uint32_t index = 1; index < SimulatedClient::producer_count; ++index) client.get_producer_host(index).crash();
  EXPECT_EQ(get_error_code(client.run_query(query)), "answer_unconfirmed");
}

TEST(ClientQueries, DoesNotTakeARefusalAsConfirmationOfAMissingReceipt) {
  SimulatedClient client;
  for (uint32_t index = 1; index < SimulatedClient::producer_count; ++index) {
    client.behaviors[index].modify_response =
        make_answer_modifier<LookupAnswer>([](Answer& answer) { answer = QueryError{"forbidden", "no"}; });
  }
  for (size_t repetition = 0; repetition < repetition_count; ++repetition)
    EXPECT_EQ(get_error_code(client.run_query(LookupQuery{})), "forbidden");
}

TEST(ClientQueries, RejectsAStatementOfOtherHeights) {
  const SimulatedClient client;
  FinalityVerifier verifier(client.chain.get_context());
  StatementQuery query{.to = RangeBound{RangeBound::Unit::height, 9}};
  const auto is_accepted = [&](Height first_height, Height last_height) {
    return verify_answer(query, StatementAnswer{.first_height = first_height, .last_height = last_height}, verifier)
        .has_value();
  };
  EXPECT_TRUE(is_accepted(1, 9));
  EXPECT_FALSE(is_accepted(1, 10));
  EXPECT_FALSE(is_accepted(1, 8));
  EXPECT_FALSE(is_accepted(4, 9));
  query.from = RangeBound{RangeBound::Unit::height, 4};
  EXPECT_TRUE(is_accepted(4, 9));
  EXPECT_FALSE(is_accepted(5, 9));
}

TEST(ClientQueries, NamesTheCauseOfAFailure) {
  SimulatedClient client({.query_count_max = 1});
  EXPECT_EQ(get_error_code(client.run_query(StatusQuery{}, 4)), "producer_unknown");
  client.get_producer_host(0).pause();
  EXPECT_EQ(get_error_code(client.run_query(StatusQuery{}, 0)), "query_timeout");
  for (uint32_t index = 0; index < SimulatedClient::producer_count; ++index) client.get_producer_host(index).crash();
  EXPECT_EQ(get_error_code(client.run_query(StatusQuery{})), "cluster_unreachable");
  client.get_core().start_query(StatusQuery{}, {}, [](const Result<Answer>&) {});
  EXPECT_EQ(get_error_code(client.run_query(StatusQuery{})), "client_overloaded");
}

TEST(ClientQueries, ChoosesAnExpiryHeightThatOneProducerCannotShift) {
  for (const Height claimed_height : {Height{0}, Height{UINT64_MAX}}) {
    SimulatedClient client;
    client.behaviors[0].modify_response = make_answer_modifier<StatusAnswer>(
        [&](Answer& answer) { std::get<StatusAnswer>(answer).executed_height = claimed_height; });
    client.simulator.run_for(60s);
    const Height expected_height = client.ledger.get_executed_height() + 10min / FakeLedger::block_interval;
    EXPECT_THAT(client.get_core().choose_expiry_height(10min).value(),
                testing::AllOf(testing::Ge(expected_height - 50), testing::Le(expected_height + 1)));
  }
}

}  // namespace
}  // namespace proofledger
