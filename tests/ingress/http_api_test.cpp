#include "ingress/http_api_fixture.hpp"

namespace proofledger {
namespace {

TEST_F(HttpApiTest, SubmissionAnswersOnceItIsPendingByDefault) {
  post(make_transfer());
  EXPECT_TRUE(responses.empty());
  execute_lane();
  run_for();
  EXPECT_EQ(take_body(202), json::parse(R"({"status": "pending", "resubmit": false, "outcome": "applied", "height": 1,
                                           "finalized_height": 0})"));
  commit_block({});
  run_for(30s);
  EXPECT_TRUE(responses.empty());
}

TEST_F(HttpApiTest, SubmissionCanWaitForAReceipt) {
  post(make_transfer(), {{"wait", "final"}});
  execute_lane();
  run_for();
  EXPECT_TRUE(responses.empty());
  commit_block({});
  const json::value body = take_body(200);
  EXPECT_EQ(body.at("status"), "final");
  EXPECT_EQ(body.at("outcome"), "applied");
  EXPECT_EQ(body.at("height"), 1);
  expect_receipt(body, make_transfer());
}

TEST_F(HttpApiTest, ResubmissionOfAPrunedNonceNamesTheArchives) {
  commit_block({make_transfer()});
  commit_block({});
  header_store->set_membership({.producers = {make_test_producer(4, true)}});
  header_store->prune_through(1);
  outcome_index.prune_through(1);
  post(make_transfer());
  EXPECT_THAT(std::string(take_body(410).at("detail").as_string()), testing::EndsWith(make_test_producer(4).address));
}

TEST_F(HttpApiTest, TimeoutReportsTheLastKnownState) {
  post(make_transfer(), {{"timeout_ms", "50"}});
  EXPECT_EQ(take_body(202).at("status"), "unknown");
  post(make_transfer(), {{"wait", "final"}, {"timeout_ms", "500"}});
  execute_lane();
  run_for(500ms);
  EXPECT_EQ(take_body(202).at("status"), "pending");
}

TEST_F(HttpApiTest, TimeoutReportsNoUnknownStatusWhileTheProducerReplacesItsState) {
  post(make_transfer(), {{"timeout_ms", "500"}});
  is_host_ready = false;
  run_for(500ms);
  expect_problem(take_body(503), "not_ready", true);
}

TEST_F(HttpApiTest, StreamContinuesPastAPageOfEmptyBlocks) {
  for (int count = 0; count < 4100; ++count) {
    execute_block({});
    if (count % 100 == 0) finalize_blocks();
  }
  commit_block({make_transfer()});
  run_for(10s);
  const json::value page = get("/v1/outcomes", 200);
  EXPECT_EQ(page.at("outcomes").as_array().size(), 1);
  send({"GET", "/v1/outcomes", {{"cursor", std::string(page.at("next_cursor").as_string())}}});
  EXPECT_TRUE(take_body(200).at("outcomes").as_array().empty());
}

TEST_F(HttpApiTest, InvalidSignatureRefusesOnlyItsRequestAmongConcurrentOnes) {
  std::vector<Transaction> transfers = make_transfers(0, 100);
  transfers[37].signature.bytes[0] ^= 1U;
  for (const Transaction& transfer : transfers) {
    handler({"POST", "/v1/transactions", {}, json::serialize(to_json(transfer))},
            [this](HttpResponse response) { responses.push_back(std::move(response)); });
  }
  run_for();
  ASSERT_EQ(responses.size(), 1);
  EXPECT_THAT(responses[0].body,
              testing::AllOf(testing::HasSubstr("signature_invalid"), testing::HasSubstr("nonce 37 ")));
  transfers.erase(transfers.begin() + 37);
  EXPECT_THAT(lane, testing::UnorderedElementsAreArray(transfers));
}

TEST_F(HttpApiTest, StreamRefusesTheCursorOfAnotherChain) {
  commit_block({make_transfer()});
  run_for(10s);
  const json::value page = get("/v1/outcomes", 200);
  const std::string hash_prefix(page.at("blocks").as_array().back().at("hash_prefix").as_string());
  EXPECT_EQ(page.at("next_cursor"), "2-0");
  EXPECT_EQ(page.at("resume_cursor").as_string(), "2-0-" + hash_prefix);
  const auto resume_stream = [&](const std::string& cursor, unsigned expected_status) {
    send({"GET", "/v1/outcomes", {{"cursor", cursor}}});
    return take_body(expected_status);
  };
  for (const std::string position : {"1-1-", "2-0-"}) {
    EXPECT_EQ(resume_stream(position + hash_prefix, 200).at("resume_cursor"), page.at("resume_cursor"));
    for (const char* invalid_prefix : {"0123456789abcdef", "", "7"})
      expect_problem(resume_stream(position + invalid_prefix, 400), "parameter_invalid", false);
  }
  expect_problem(resume_stream("3-0-" + hash_prefix, 404), "not_found", true);
}

TEST_F(HttpApiTest, TimeoutWaitsForTheReceiptOfAFinalRow) {
  post(make_transfer(), {{"wait", "final"}, {"timeout_ms", "150"}});
  scheduler->pause_queue("receipts");
  commit_block(lane);
  scheduler->resume_queue("receipts");
  run_for(10ms);
  expect_receipt(take_body(200), make_transfer());
}

TEST_F(HttpApiTest, FinalRowWithoutItsReceiptIsNeitherPendingNorUnknown) {
  commit_block({make_transfer()});
  scheduler->pause_queue("lookup");
  post(make_transfer(), {{"timeout_ms", "0"}});
  run_for(1s);
  expect_problem(take_body(503), "not_ready", true);
}

TEST_F(HttpApiTest, TimeoutWithdrawsTheOutcomeOfADroppedBlock) {
  post(make_transfer(), {{"wait", "final"}, {"timeout_ms", "500"}});
  execute_lane();
  run_for();
  roll_back(0);
  commit_block({});
  run_for(500ms);
  EXPECT_EQ(take_body(202), json::parse(R"({"status": "unknown", "resubmit": true, "finalized_height": 1})"));
}

TEST_F(HttpApiTest, RepeatedPaymentGetsItsOriginalOutcomeAndADifferentOneAConflict) {
  commit_block({make_transfer()});
  post(make_transfer({.expiry_height = 77}));
  expect_receipt(take_body(200), make_transfer());
  post(make_transfer({.amount = 2}));
  const json::value conflict = take_body(409);
  expect_problem(conflict, "nonce_conflict", false);
  expect_receipt(conflict, make_transfer());
}

TEST_F(HttpApiTest, RefusalsSayWhetherAndWhenToRetry) {
  post(make_transfer({.sender = 99}));
  expect_problem(take_body(422), "unknown_sender", true);
  lane_capacity = 0;
  post(make_transfer());
  const json::value overloaded = take_body(429);
  expect_problem(overloaded, "overloaded", true);
  EXPECT_GT(overloaded.at("retry_after_ms").as_int64(), 0);
  is_host_ready = false;
  post(make_transfer());
  expect_problem(take_body(503), "not_ready", true);
  expect_problem(get("/v1/transactions/0/0", 503), "not_ready", true);
}

TEST_F(HttpApiTest, LookupNamesTheHeightOfItsAnswer) {
  commit_block({});
  EXPECT_EQ(get("/v1/transactions/0/0", 200),
            json::parse(R"({"status": "unknown", "resubmit": true, "finalized_height": 1})"));
  execute_block({make_transfer()});
  json::value pending = json::parse(R"({"status": "pending", "resubmit": false, "outcome": "applied", "height": 2,
                                        "finalized_height": 1})");
  pending.as_object()["pending_transaction"] = to_json(make_transfer());
  EXPECT_EQ(get("/v1/transactions/0/0", 200), pending);
  commit_block({});
  const json::value body = get("/v1/transactions/0/0", 200);
  EXPECT_EQ(body.at("finalized_height"), 3);
  expect_receipt(body, make_transfer());
}

TEST_F(HttpApiTest, ExpiryIsDecidedAfterTheLookupAndOnlyByFinalBlocks) {
  const auto get_state = [&](const char* path, const QueryParameters& parameters) {
    send({"GET", path, parameters});
    return std::string(take_body(200).at("status").as_string());
  };
  commit_block({make_transfer({.expiry_height = 1})});
  execute_block({});
  EXPECT_EQ(get_state("/v1/transactions/0/0", {{"expiry_height", "1"}}), "final");
  EXPECT_EQ(get_state("/v1/transactions/0/1", {{"expiry_height", "1"}}), "expired");
  EXPECT_EQ(get_state("/v1/transactions/0/1", {{"expiry_height", "2"}}), "unknown");
  outcome_index.discard_all();
  send({"GET", "/v1/transactions/0/0", {{"expiry_height", "1"}}});
  expect_problem(take_body(503), "index_lagging", true);
}

TEST_F(HttpApiTest, BatchWaitsForCapacityAndRefusesTheRestAtItsTimeout) {
  lane_capacity = 3;
  send({"POST", "/v1/transactions/batch", {{"timeout_ms", "1000"}}, format_batch_json(make_transfers(0, 8))});
  execute_lane();
  run_for(1s);
  const json::value body = take_body(200);
  std::vector<std::string> states;
  for (const json::value& row : body.at("results").as_array()) states.emplace_back(row.at("status").as_string());
  EXPECT_THAT(states, testing::ElementsAre("pending", "pending", "pending", "unknown", "unknown", "unknown", "refused",
                                           "refused"));
  EXPECT_EQ(body.at_pointer("/results/7/code"), "overloaded");
}

TEST_F(HttpApiTest, BatchKeepsItsOverloadedRowsUntilItsTimeout) {
  window_size = 0;
  send({"POST", "/v1/transactions/batch", {{"timeout_ms", "3000"}}, format_batch_json(make_transfers(0, 100))});
  run_for(1s);
  EXPECT_GT(get_status_number("ingress_refused_overloaded_total"), 0);
  window_size = 100;
  run_for(1s);
  EXPECT_EQ(lane.size(), 100);
  execute_lane();
  run_for();
  const json::value body = take_body(200);
  for (const json::value& row : body.at("results").as_array()) EXPECT_EQ(row.at("status"), "pending");
}

TEST_F(HttpApiTest, AccountHasAPendingAndAProvenFinalBalance) {
  commit_block({make_transfer({.amount = 5})});
  execute_block({make_transfer({.amount = 7, .nonce = 1})});
  const json::value body = get("/v1/accounts/1", 200);
  EXPECT_EQ(body.at_pointer("/pending/balance"), "1000012");
  EXPECT_EQ(body.at_pointer("/pending/height"), 2);
  EXPECT_EQ(body.at_pointer("/final/balance"), "1000005");
  EXPECT_EQ(body.at_pointer("/final/height"), 1);
  const AccountProofAnswer answer = read_account_proof_json(body.at("account_proof")).value();
  EXPECT_TRUE(verify_account_proof(answer.proof, answer.finality.headers.front().state_root));
  EXPECT_TRUE(verify_finality_proof(chain.get_context(), answer.finality));
  expect_problem(get("/v1/accounts/99", 404), "unknown_account", true);
}

TEST_F(HttpApiTest, AccountOmitsOnlyTheFinalityProofOfTheKnownHeight) {
  commit_block({});
  commit_block({make_transfer({.amount = 5})});
  json::value expected = get("/v1/accounts/1", 200);
  for (const char* height : {"1", "3"}) EXPECT_EQ(get("/v1/accounts/1", 200, {{"known_height", height}}), expected);
  ASSERT_EQ(expected.at("account_proof").as_object().erase("finality"), 1U);
  EXPECT_EQ(get("/v1/accounts/1", 200, {{"known_height", "2"}}), expected);
}

TEST_F(HttpApiTest, AccountBesideANonceTreeHasAProof) {
  std::vector<Transaction> transfers;
  for (Nonce nonce = 1; nonce < 200; nonce += 2) transfers.push_back(make_transfer({.nonce = nonce}));
  commit_block(transfers);
  ASSERT_FALSE(ledger.committer->try_prove_account(1, 0));
  for (const char* path : {"/v1/accounts/0", "/v1/accounts/1"}) {
    const AccountProofAnswer answer = read_account_proof_json(get(path, 200).at("account_proof")).value();
    EXPECT_TRUE(verify_account_proof(answer.proof, answer.finality.headers.front().state_root));
  }
}

TEST_F(HttpApiTest, AccountIsNotBelowABlockThatPrecedesItsConfirmation) {
  commit_block({});
  holds_confirmations = true;
  send({"GET", "/v1/accounts/1"});
  commit_block({make_transfer({.amount = 5})});
  EXPECT_TRUE(responses.empty());
  held_confirmations.at(0)(true);
  run_for();
  EXPECT_EQ(take_body(200).at_pointer("/final/balance"), "1000005");

  send({"GET", "/v1/accounts/1"});
  run_for();
  held_confirmations.at(1)(false);
  run_for();
  expect_problem(take_body(503), "not_ready", true);
}

TEST_F(HttpApiTest, QueryThatStallsTimesOut) {
  commit_block({});
  for (const auto& [path, queue] : {std::pair("/v1/registry", "query"), std::pair("/v1/accounts/1", "account-read")}) {
    scheduler->pause_queue(queue);
    send({"GET", path});
    run_for(10s);
    expect_problem(take_body(503), "timeout", true);
    scheduler->resume_queue(queue);
    run_for();
    EXPECT_TRUE(responses.empty());
  }
}

TEST_F(HttpApiTest, BadRequestsAreProblemsAndForeignPathsAreNotHandled) {
  for (const char* path : {"/v1/accounts/", "/v1/accounts/4294967296", "/v1/accounts/-1", "/v1/transactions/x/0",
                           "/v1/transactions/0/18446744073709551615"}) {
    expect_problem(get(path, 400), "parameter_invalid", false);
  }
  for (const QueryParameters& parameters :
       std::vector<QueryParameters>{{{"wait", "yes"}}, {{"timeout_ms", "999999"}}, {{"other", "1"}}}) {
    post(make_transfer(), parameters);
    expect_problem(take_body(400), "parameter_invalid", false);
  }
  send({"POST", "/v1/transactions", {}, "{\"sender\": 1"});
  expect_problem(take_body(400), "json_invalid", false);
  expect_problem(get("/v1/transactions", 405), "method_not_allowed", false);
  for (const char* path : {"", "/", "/v1/status", "/v2/accounts/1", "/v1/transactions/1", "/v1/accounts/1/2"}) {
    EXPECT_FALSE(send({"GET", path}));
  }
  EXPECT_TRUE(lane.empty());
}

}  // namespace
}  // namespace proofledger
