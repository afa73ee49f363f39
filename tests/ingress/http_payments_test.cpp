#include "base/hex.hpp"
#include "chain/json_codec.hpp"
#include "ids/id_flush.hpp"
#include "ingress/http_api_fixture.hpp"
#include "ledger/address.hpp"

namespace proofledger {
namespace {

class HttpPaymentsTest : public HttpApiTest {
 protected:
  explicit HttpPaymentsTest(AccountMode mode = AccountMode::ids) : HttpApiTest(mode) {}

  json::value get_payment(const QueryParameters& parameters, unsigned expected_status = 200) {
    return get("/v1/accounts/0/payment", expected_status, parameters);
  }

  json::value post_rows(const std::string& path, const std::string& body, unsigned expected_status = 200) {
    send({"POST", path, {}, body});
    run_for(1s);
    return take_body(expected_status);
  }

  /// Returns those of the members status, outcome, state, attempt and code that `result` has.
  static std::string summarize_result(const json::value& result) {
    std::string summary;
    for (const char* name : {"status", "outcome", "state", "attempt", "code"}) {
      const json::value* value = result.as_object().if_contains(name);
      if (value == nullptr) continue;
      summary += (summary.empty() ? "" : " ") +
                 (value->is_string() ? std::string(value->get_string()) : json::serialize(*value));
    }
    return summary;
  }

  /// Returns the response to a proven status of `key`, whose reader job runs after `change_state`.
  json::value get_delayed_payment(const std::string& key, const Callback& change_state,
                                  unsigned expected_status = 200) {
    scheduler->pause_queue("status-read");
    send({"GET", "/v1/accounts/0/payment", {{"key", key}, {"proof", "true"}}});
    change_state();
    EXPECT_TRUE(responses.empty());
    scheduler->resume_queue("status-read");
    run_for();
    return take_body(expected_status);
  }

  static void expect_id_proof(const json::value& body, const IdStatus& expected) {
    const IdProof proof = read_id_proof_json(body.at("proof")).value();
    const Hash root = read_json<Hash>(body.at("finality").at("headers").at(0).at("state_root"), "root").value();
    EXPECT_TRUE(verify_id_proof(proof, root));
    EXPECT_EQ(read_id_status(proof, expected.id).value(), expected);
  }
};

class HttpImportTest : public HttpPaymentsTest {
 protected:
  HttpImportTest() : HttpPaymentsTest(AccountMode::legacy) {}
};

TEST_F(HttpPaymentsTest, PaymentGoesFromUnknownToPendingToFinal) {
  EXPECT_EQ(summarize_result(get_payment({{"key", "a/b c"}})), "unknown");
  post(make_payment("a/b c"));
  execute_lane();
  run_for();
  EXPECT_EQ(summarize_result(take_body(202)), "pending applied 0");
  EXPECT_EQ(summarize_result(get_payment({{"key", "a/b c"}})), "pending applied 0");
  commit_block({});
  const json::value body = get_payment({{"key", "a/b c"}});
  EXPECT_EQ(summarize_result(body), "final applied applied 0");
  EXPECT_EQ(body.at("key"), "a/b c");
  expect_receipt(body, make_payment("a/b c"));
  EXPECT_FALSE(body.as_object().contains("id_proof"));
  EXPECT_EQ(get("/v1/accounts/" + format_address(0) + "/payment", 200, {{"id", std::string(body.at("id").as_string())}})
                .at("receipt"),
            body.at("receipt"));
  expect_id_proof(get_payment({{"key", "other"}, {"proof", "true"}}).at("id_proof"), {make_attempt("other").id});
}

TEST_F(HttpPaymentsTest, StatusesNeedNoQueryOfASession) {
  commit_block({make_payment("paid"), make_payment("failed", 0, amount_max)});
  execute_block({make_payment("pending")});
  scheduler->pause_queue("query");
  for (const auto& [key, summary, state] :
       {std::tuple("paid", "final applied applied 0", AttemptState::applied),
        std::tuple("failed", "final insufficient_funds failed 0", AttemptState::failed),
        std::tuple("pending", "pending applied 0", AttemptState::unused),
        std::tuple("other", "unknown", AttemptState::unused)}) {
    const json::value body = get_payment({{"key", key}, {"proof", "true"}});
    EXPECT_EQ(summarize_result(body), summary);
    expect_id_proof(body.at("id_proof"), {make_attempt(key).id, 0, state});
  }
  EXPECT_EQ(get_status_number("ingress_queued_queries"), 0);
}

TEST_F(HttpPaymentsTest, StatusIsNotBelowABlockThatPrecedesItsConfirmation) {
  holds_confirmations = true;
  send({"GET", "/v1/accounts/0/payment", {{"key", "a"}}});
  commit_block({make_payment("a")});
  EXPECT_TRUE(responses.empty());
  held_confirmations.at(0)(true);
  run_for();
  expect_receipt(take_body(200), make_payment("a"));

  send({"GET", "/v1/accounts/0/payment", {{"key", "b"}}});
  held_confirmations.at(1)(false);
  run_for();
  expect_problem(take_body(503), "not_ready", true);
}

TEST_F(HttpPaymentsTest, StatusAgreesWithTheProofOfALaterBlock) {
  commit_block({});
  const json::value unused = get_delayed_payment("a", [&] { commit_block({make_payment("other")}); });
  EXPECT_EQ(summarize_result(unused), "unknown");
  EXPECT_EQ(unused.at("finalized_height"), 2);
  expect_id_proof(unused.at("id_proof"), {make_attempt("a").id});

  const json::value paid = get_delayed_payment("a", [&] { commit_block({make_payment("a")}); });
  EXPECT_EQ(summarize_result(paid), "final applied applied 0");
  expect_id_proof(paid.at("id_proof"), {make_attempt("a").id, 0, AttemptState::applied});
  EXPECT_EQ(get_status_number("ingress_queued_queries"), 0);
}

TEST_F(HttpPaymentsTest, IdOnAnUnreadablePageIsNotReportedAsUnknown) {
  commit_block({make_payment("a")});
  commit_block({});
  // The stores share their buckets, so the ledger reads these pages too, without a cache.
  file_system.create_directories("pages");
  const auto paged_store = std::make_shared<IdStore>(ledger.id_store->pin_tries(),
                                                     std::make_shared<IdPageDirectory>(file_system, "pages", 0));
  IdFlush flush(paged_store, paged_store->pin_tries(), {}, 1);
  while (!flush.write_buckets(4096).empty()) continue;
  flush.adopt_pages();
  const auto original_store = std::exchange(ledger.id_store, paged_store);
  expect_receipt(get_payment({{"key", "a"}, {"proof", "true"}}), make_payment("a"));

  // This store needs no prefetch, so the delayed job is the one that makes the proof.
  ledger.id_store = original_store;
  const auto truncate_pages = [&] {
    file_system.open_file(get_id_page_file_path("pages", 1), OpenMode::read_write_create)->truncate(0);
  };
  expect_problem(get_delayed_payment("a", truncate_pages, 503), "not_ready", true);
  ledger.id_store = paged_store;
  expect_problem(get_payment({{"key", "a"}}, 503), "not_ready", true);
  EXPECT_TRUE(paged_store->has_failed());
}

TEST_F(HttpPaymentsTest, FailureComesWithItsIdProof) {
  post(make_payment("a", 0, amount_max), {{"wait", "final"}});
  commit_block(std::exchange(lane, {}));
  for (const json::value& body : {take_body(200), get_payment({{"key", "a"}})}) {
    EXPECT_EQ(summarize_result(body), "final insufficient_funds failed 0");
    expect_receipt(body, make_payment("a", 0, amount_max));
    expect_id_proof(body.at("id_proof"), {make_attempt("a").id, 0, AttemptState::failed});
  }
}

TEST_F(HttpPaymentsTest, ResubmissionOfAFailedAttemptReportsTheLaterOne) {
  const Amount amount = test_wallet_balance + 1;
  commit_block({make_payment("a", 0, amount), sign_format_2({.sender = 3, .operation = Transfer{0, 1}})});
  execute_block({make_payment("a", 1, amount)});
  post(make_payment("a", 0, amount));
  EXPECT_EQ(summarize_result(take_body(202)), "pending applied 1");
  commit_block({});
  post(make_payment("a", 0, amount));
  const json::value body = take_body(200);
  EXPECT_EQ(summarize_result(body), "final applied applied 1");
  expect_receipt(body, make_payment("a", 1, amount));
}

TEST_F(HttpPaymentsTest, LaterAttemptOfAnEndedKeyReportsTheLastAttemptAndIsNotToBeResubmitted) {
  commit_block({make_payment("paid"), make_payment("failed", 0, amount_max),
                sign_format_2({.operation = CancelId(), .payment = make_attempt("cancelled")})});
  const std::vector<Transaction> rows{make_payment("paid", 1), make_payment("paid", 7, 2), make_payment("cancelled", 1),
                                      make_payment("failed", 2), make_payment("unused", 1)};
  const json::value batch = post_rows("/v1/transactions/batch", format_batch_json(rows));
  std::vector<std::pair<std::string, bool>> results;
  for (const json::value& row : batch.at("results").as_array())
    results.emplace_back(summarize_result(row), row.at("resubmit").as_bool());
  const std::vector<std::pair<std::string, bool>> expected{{"final applied applied 0", false},
                                                           {"conflict applied 0 idempotency_conflict", false},
                                                           {"final cancelled cancelled 0", false},
                                                           {"refused attempt_not_open", true},
                                                           {"refused attempt_not_open", true}};
  EXPECT_EQ(results, expected);
  post(make_payment("paid", 1));
  expect_receipt(take_body(200), make_payment("paid"));
  post(make_payment("unused", 1));
  expect_problem(take_body(422), "attempt_not_open", true);
  EXPECT_TRUE(lane.empty());
}

TEST_F(HttpPaymentsTest, OutdatedLaterAttemptOfAPaidKeyGetsTheReceipt) {
  commit_block({make_payment("paid"), make_payment("failed", 0, amount_max)});
  const auto post_outdated = [&](std::string_view key, bool is_expired) {
    Transaction transaction = make_payment(key, 1);
    (is_expired ? transaction.expiry_height : transaction.generation) = 1;
    post(sign_format_2(transaction));
  };
  for (const bool is_expired : {true, false}) {
    post_outdated("paid", is_expired);
    expect_receipt(take_body(200), make_payment("paid"));
  }
  for (const char* key : {"failed", "unused"}) {
    post_outdated(key, /*is_expired=*/true);
    expect_problem(take_body(422), "expired", false);
  }
}

TEST_F(HttpPaymentsTest, FailureIsNotReportedWithoutACurrentState) {
  commit_block({make_payment("a", 0, amount_max)});
  holds_confirmations = true;
  post(make_payment("a", 0, amount_max));
  ASSERT_EQ(held_confirmations.size(), 1);
  held_confirmations.front()(false);
  run_for();
  expect_problem(take_body(503), "not_ready", true);
}

TEST_F(HttpPaymentsTest, OtherOperationIsAConflictWithTheReceipt) {
  commit_block({make_payment("a")});
  post(make_payment("a", 0, 2));
  const json::value problem = take_body(409);
  expect_problem(problem, "idempotency_conflict", false);
  EXPECT_EQ(problem.at("state"), "applied");
  expect_receipt(problem, make_payment("a"));
  QueryParameters parameters{
      {"key", "a"}, {"recipient", format_address(1)}, {"amount", "1"}, {"reference", std::string(32, '0')}};
  EXPECT_EQ(summarize_result(get_payment(parameters)), "final applied applied 0");
  parameters["amount"] = "2";
  EXPECT_EQ(summarize_result(get_payment(parameters)), "conflict applied 0 idempotency_conflict");
}

TEST_F(HttpPaymentsTest, BatchAndBulkLookupDescribeEveryKindOfRow) {
  const auto end_id = [&](const char* key, const Operation& operation) {
    return sign_format_2({.operation = operation, .payment = make_attempt(key)});
  };
  const Transaction other_wallet =
      sign_format_2({.sender = 4, .operation = Transfer{1, amount_max}, .payment = make_attempt("paid", 0, 4)});
  commit_block({make_payment("paid"), make_cosigned_payment("deal"), end_id("aborted", AbortAttempt()),
                end_id("cancelled", CancelId()), other_wallet});
  const std::vector<Transaction> rows{make_payment("paid"),       other_wallet,
                                      make_payment("paid", 0, 2), make_payment("deal"),
                                      make_payment("aborted"),    make_payment("cancelled")};
  const std::vector<std::string> expected{"final applied applied 0",
                                          "final insufficient_funds failed 0",
                                          "conflict applied 0 idempotency_conflict",
                                          "conflict applied 0 idempotency_conflict",
                                          "final aborted failed 0",
                                          "final cancelled cancelled 0"};
  json::array lookups;
  for (const Transaction& row : rows) {
    lookups.push_back({{"account_id", row.sender},
                       {"id", format_hex(row.payment.value().id)},
                       {"operation", to_json(row.operation)}});
  }
  for (const json::value& body :
       {post_rows("/v1/transactions/batch", format_batch_json(rows)),
        post_rows("/v1/payments/status", json::serialize(json::object{{"payments", lookups}}))}) {
    for (size_t index = 0; index < rows.size(); ++index) {
      const json::object& row = body.at("results").at(index).as_object();
      EXPECT_EQ(summarize_result(row), expected[index]);
      const Transaction consumer =
          row.contains("transaction") ? read_transaction_json(row.at("transaction")).value() : rows[index];
      const OutcomeProof proof =
          read_outcome_proof_json(body.at("proofs").at(row.at("proof_index").as_int64())).value();
      EXPECT_EQ(proof.records.at(row.at("record_index").as_int64()).transaction_hash, hash_transaction(consumer));
      ASSERT_EQ(row.contains("id_proof_index"), row.at("state") == "failed");
      if (!row.contains("id_proof_index")) continue;
      expect_id_proof(body.at("id_proofs").at(row.at("id_proof_index").as_int64()),
                      {rows[index].payment.value().id, 0, AttemptState::failed});
    }
  }
}

TEST_F(HttpPaymentsTest, BulkLookupSplitsManyKeysAndKeepsTheirOrder) {
  commit_block({make_payment("row-7"), make_payment("row-2998")});
  json::array lookups;
  for (int index = 0; index < 3000; ++index) {
    lookups.push_back(
        {{"account_id", format_address(index == 7 ? 0 : index % 2)}, {"key", fmt::format("row-{}", index)}});
  }
  const json::value body = post_rows("/v1/payments/status", json::serialize(json::object{{"payments", lookups}}));
  ASSERT_EQ(body.at("results").as_array().size(), 3000);
  for (int index = 0; index < 3000; ++index) {
    ASSERT_EQ(body.at("results").at(index).at("status"), index == 7 || index == 2998 ? "final" : "unknown") << index;
  }
}

TEST_F(HttpPaymentsTest, InvalidLookupsAreRefused) {
  const std::string id(56, '0');
  for (const QueryParameters& parameters : std::vector<QueryParameters>{{},
                                                                        {{"key", ""}},
                                                                        {{"key", "\xff"}},
                                                                        {{"key", std::string(256, 'a')}},
                                                                        {{"id", "00"}},
                                                                        {{"key", "a"}, {"id", id}}}) {
    expect_problem(get_payment(parameters, 400), "parameter_invalid", false);
  }
  expect_problem(get("/v1/accounts/pl-0000000001-0000/payment", 400, {{"id", id}}), "parameter_invalid", false);
  expect_problem(get("/v1/accounts/99/payment", 404, {{"id", id}}), "unknown_account", true);
  for (const char* row :
       {R"({"account_id": 0})", R"({"account_id": 0, "key": ""})", R"({"account_id": "pl-1", "key": "a"})"}) {
    expect_problem(post_rows("/v1/payments/status", fmt::format(R"({{"payments": [{}]}})", row), 400), "json_invalid",
                   false);
  }
  json::array lookups;
  for (int account_id = 0; account_id <= 1024; ++account_id)
    lookups.push_back({{"account_id", account_id}, {"id", id}});
  expect_problem(post_rows("/v1/payments/status", json::serialize(json::object{{"payments", lookups}}), 413),
                 "batch_too_large", false);
  EXPECT_TRUE(post_rows("/v1/payments/status", R"({"payments": []})").at("results").as_array().empty());
}

TEST_F(HttpPaymentsTest, EntriesShowTheAttemptAndHaveTheirReceipts) {
  commit_block({make_payment("a", 0, amount_max), make_payment("a", 1)});
  const json::value page = get("/v1/outcomes", 200, {{"account", format_address(0)}, {"receipts", "true"}});
  for (const int attempt : {0, 1}) {
    const json::object& entry = page.at("outcomes").at(attempt).as_object();
    EXPECT_EQ(entry.at("payment"), json::value({{"id", format_hex(make_attempt("a").id)}, {"attempt", attempt}}));
    EXPECT_FALSE(entry.contains("nonce"));
    EXPECT_EQ(entry.contains("postings"), attempt == 1);
    EXPECT_EQ(page.at("receipts").at("results").at(attempt).at("transaction").at("payment"), entry.at("payment"));
  }
}

TEST_F(HttpImportTest, ImportedKeyIsComparedWithItsOriginal) {
  const Transaction original = make_transfer({.recipient = 1, .amount = 1});
  const std::vector<Transaction> import =
      make_import({{make_attempt("paid").id, OriginalTransaction{0, 0}}, {make_attempt("failed").id}});
  std::vector<Transaction> block{original};
  block.insert(block.end(), import.begin(), import.end());
  commit_block(block);
  post(make_payment("paid"));
  const json::value body = take_body(200);
  EXPECT_EQ(summarize_result(body), "final applied applied 0");
  expect_receipt(body, import[1]);
  expect_receipt({{"receipt", body.at("original_receipt")}}, original);
  post(make_payment("paid", 0, 2));
  expect_problem(take_body(409), "idempotency_conflict", false);
  post(make_payment("failed"));
  EXPECT_EQ(summarize_result(take_body(200)), "final cancelled cancelled 0");
}

}  // namespace
}  // namespace proofledger
