#include "base/hex.hpp"
#include "http_api/stream_cursor.hpp"
#include "ingress/http_api_fixture.hpp"
#include "net/http_cancellation.hpp"

namespace proofledger {
namespace {

constexpr const char* lost_hash_prefix = "0123456789abcdef";

class HttpHistoryTest : public HttpApiTest {
 protected:
  void commit_transfers(size_t block_count) {
    for (const Transaction& transfer : make_transfers(0, block_count)) commit_block({transfer});
  }

  /// Starts a chain of 6 blocks whose registry declares restores with locks at the heights 2 and 4.
  void start_restored_chain() {
    Registry registry = ledger.executor->get_finalized_registry();
    registry.generations = {{.number = 10, .lock_height = 2}, {.number = 20, .lock_height = 4}};
    ledger.executor->set_registry(registry);
    commit_transfers(6);
  }

  std::string get_hash_prefix(Height height) const { return read_hash_prefix(*header_store, height).value(); }

  void expect_lost_cursor(const std::string& path, const std::string& cursor, Height last_common_height) {
    const json::value problem = get(path, 400, {{"cursor", cursor}, {"limit", "1"}});
    expect_problem(problem, "parameter_invalid", false);
    EXPECT_EQ(problem.at("last_common_height").to_number<Height>(), last_common_height) << cursor;
  }
};

TEST_F(HttpHistoryTest, CursorWithoutABlockFailsAboveTheLockOfALaterGeneration) {
  start_restored_chain();
  for (const char* cursor : {"3-0", "2-1", "5-0-g10", "6-0-g20", "99-0-g20"})
    get("/v1/outcomes", 200, {{"cursor", cursor}});
  for (const char* cursor : {"3-1", "4-0", "99-0"}) expect_lost_cursor("/v1/outcomes", cursor, 2);
  expect_lost_cursor("/v1/outcomes", "6-0-g10", 4);
  // The start of generation 15 is lost, so only the lowest lock of either chain is certain.
  expect_lost_cursor("/v1/outcomes", "5-0-g15-l3", 2);
  expect_lost_cursor("/v1/outcomes", "5-0-g15-l1", 1);
  expect_lost_cursor("/v1/outcomes", "5-0-g5-l2", 2);
  expect_lost_cursor("/v1/outcomes", "5-0-g15", 0);
  expect_problem(get("/v1/outcomes", 400, {{"cursor", "99-0"}, {"timeout_ms", "20000"}}), "parameter_invalid", false);
}

TEST_F(HttpHistoryTest, CursorWithABlockIsConfirmedOrFailsWithTheLastCommonHeight) {
  start_restored_chain();
  EXPECT_EQ(get("/v1/outcomes", 200, {{"cursor", "6-0-" + get_hash_prefix(5)}}).at("outcomes").at(0).at("height"), 6);
  expect_lost_cursor("/v1/outcomes", fmt::format("6-0-{}", lost_hash_prefix), 2);
  expect_lost_cursor("/v1/outcomes", fmt::format("6-0-{}-g10", lost_hash_prefix), 4);
  expect_lost_cursor("/v1/outcomes", fmt::format("99-0-{}-g10", lost_hash_prefix), 4);
  const json::value undeclared = get("/v1/outcomes", 400, {{"cursor", fmt::format("6-0-{}-g20", lost_hash_prefix)}});
  EXPECT_FALSE(undeclared.as_object().contains("last_common_height"));
}

TEST_F(HttpHistoryTest, CursorsOfARestoredChainResume) {
  start_restored_chain();
  const json::value page = get("/v1/outcomes", 200, {{"from_height", "5"}, {"limit", "1"}});
  EXPECT_EQ(page.at("generation"), "20");
  EXPECT_EQ(page.at("resume_cursor").as_string(), "6-0-" + get_hash_prefix(5) + "-g20-l2");
  EXPECT_EQ(page.at("next_cursor"), page.at("resume_cursor"));
  for (const char* name : {"next_cursor", "resume_cursor"}) {
    EXPECT_EQ(get("/v1/outcomes", 200, {{"cursor", std::string(page.at(name).as_string())}})
                  .at("outcomes")
                  .at(0)
                  .at("height"),
              6);
  }

  const std::string path = "/v1/accounts/0/statement";
  const std::string cursor(get(path, 200, {{"limit", "5"}}).at("next_cursor").as_string());
  EXPECT_EQ(get(path, 200, {{"cursor", cursor}}).at("entries").as_array().size(), 1);
  for (const std::string& lost_cursor :
       {std::string("2-0-6"), std::string("2-0-99"), fmt::format("2-0-{}-6", lost_hash_prefix)}) {
    expect_lost_cursor(path, lost_cursor, 2);
  }
}

TEST_F(HttpHistoryTest, StreamEndsAtToHeight) {
  commit_transfers(4);
  const json::value page = get("/v1/outcomes", 200, {{"from_height", "2"}, {"to_height", "3"}});
  EXPECT_EQ(page.at("outcomes").as_array().size(), 2);
  EXPECT_EQ(page.at("next_cursor"), "4-0");
  EXPECT_TRUE(get("/v1/outcomes", 200, {{"cursor", "4-0"}, {"to_height", "3"}, {"timeout_ms", "20000"}})
                  .at("outcomes")
                  .as_array()
                  .empty());
  expect_problem(get("/v1/outcomes", 404, {{"to_height", "5"}}), "not_found", true);
  get("/v1/outcomes", 400, {{"cursor", "4-1"}, {"to_height", "3"}});
  get("/v1/outcomes", 400, {{"cursor", "1-0"}, {"from_height", "1"}});
}

TEST_F(HttpHistoryTest, LongPollEndsWhenItsClientDisconnects) {
  commit_transfers(1);
  const CancellableResponder responder{[this](HttpResponse response) { responses.push_back(std::move(response)); }};
  handler({"GET", "/v1/outcomes", {{"cursor", "2-0"}, {"timeout_ms", "25000"}}}, responder);
  run_for(1s);
  EXPECT_TRUE(responses.empty());
  responder.cancellation->cancel_request();
  run_for();
  EXPECT_EQ(take_body(200).at("next_cursor"), "2-0");
}

TEST_F(HttpHistoryTest, PageIsRefusedIfTheProducerDropsItsStateMeanwhile) {
  commit_transfers(1);
  scheduler->pause_queue("query");
  for (const char* account : {"0", "5"}) {
    send({"GET", "/v1/outcomes", {{"account", account}}});
    send({"GET", fmt::format("/v1/accounts/{}/statement", account)});
  }
  ledger.executor = Executor::create(chain.get_context(), 1);
  scheduler->resume_queue("query");
  run_for();
  ASSERT_EQ(responses.size(), 4);
  for (const HttpResponse& response : responses) expect_problem(json::parse(response.body), "not_ready", true);
}

TEST_F(HttpHistoryTest, HeaderRangeReachesItsLastHeightAcrossCertificates) {
  for (int count = 1; count <= 1100; ++count) {
    execute_block({});
    if (count % 5 == 0) finalize_blocks();
  }
  const auto get_last_height = [&](Height first_height, Height last_height) {
    const auto finality = std::get<FinalityProof>(query(HeaderRangeQuery{first_height, last_height}));
    EXPECT_TRUE(verify_finality_proof(chain.get_context(), finality));
    EXPECT_EQ(finality.headers.front().height, first_height);
    return finality.headers.back().height;
  };
  is_host_fresh = false;
  EXPECT_EQ(get_last_height(2, 2), 5);
  EXPECT_EQ(get_last_height(2, 11), 15);
  EXPECT_EQ(get_last_height(1, 1100), 1025);
  EXPECT_EQ(get("/v1/headers", 200, {{"from_height", "4"}, {"to_height", "6"}}).at("headers").as_array().size(), 7);
  get("/v1/headers", 400);
  get("/v1/headers", 400, {{"from_height", "4"}, {"to_height", "3"}});
  expect_problem(get("/v1/headers", 404, {{"from_height", "1101"}}), "not_found", true);
}

TEST_F(HttpHistoryTest, KnownBlockOfAnotherChainPreventsAdmission) {
  commit_transfers(1);
  const Transaction transfer = make_transfer({.nonce = 1});
  post(transfer, {{"known_block", fmt::format("1-{}", lost_hash_prefix)}});
  expect_problem(take_body(409), "chain_mismatch", false);
  post(transfer, {{"known_block", fmt::format("2-{}", lost_hash_prefix)}});
  expect_problem(take_body(404), "not_found", true);
  post(transfer, {{"known_block", "1"}});
  expect_problem(take_body(400), "parameter_invalid", false);
  EXPECT_TRUE(lane.empty());
  get("/v1/registry", 200, {{"known_block", fmt::format("2-{}", lost_hash_prefix)}});
  get("/v1/registry", 400, {{"known_block", "1-" + get_hash_prefix(1)}, {"other", "1"}});
  post(transfer, {{"known_block", "1-" + get_hash_prefix(1)}});
  EXPECT_EQ(lane.size(), 1);
}

TEST_F(HttpHistoryTest, KnownBlockIsCheckedAfterTheReadBarrier) {
  for (const char* path : {"/v1/registry", "/v1/outcomes", "/v1/accounts/0/statement", "/v1/transactions/0/9"}) {
    const Height height = header_store->get_last_header().height + 1;
    holds_confirmations = true;
    send({"GET", path, {{"known_block", fmt::format("{}-{}", height, lost_hash_prefix)}}});
    ASSERT_EQ(held_confirmations.size(), 1) << path;
    commit_block({});
    std::exchange(held_confirmations, {}).front()(true);
    run_for();
    expect_problem(take_body(409), "chain_mismatch", false);
  }
}

TEST_F(HttpHistoryTest, ConflictReportReachesTheHost) {
  commit_transfers(1);
  const FinalityProof finality = header_store->read_finality_proof(1, 1).value();
  send({"POST", "/v1/conflicts", {}, json::serialize(json::object{{"finality", to_json(finality)}})});
  take_body(202);
  ASSERT_EQ(conflict_reports.size(), 1);
  EXPECT_EQ(encode(conflict_reports[0]), encode(finality));
  send({"POST", "/v1/conflicts", {}, "{}"});
  expect_problem(take_body(400), "json_invalid", false);
}

TEST_F(HttpHistoryTest, PeriodEndsAreInclusiveOrExclusiveByName) {
  for (const Transaction& transfer : make_transfers(0, 3)) {
    // Around the end of 2 January 1970.
    block_timestamp_ms = (2 * 86'400'000) - 1 + transfer.nonce;
    commit_block({transfer});
  }
  const auto count_entries = [&](const char* name, const char* value) {
    return get("/v1/accounts/0/statement", 200, {{name, value}}).at("entries").as_array().size();
  };
  EXPECT_EQ(count_entries("through_date", "1970-01-02"), 1);
  EXPECT_EQ(count_entries("before_time", "1970-01-02"), 0);
  EXPECT_EQ(count_entries("to_time", "1970-01-03"), 1);
  EXPECT_EQ(count_entries("before_time", "1970-01-03T00:00:00.001+00:00"), 2);
  EXPECT_EQ(count_entries("from_time", "1970-01-03T00:00:00 00:00"), 2);
  for (const QueryParameters& parameters :
       std::vector<QueryParameters>{{{"through_date", "1970-01-02T00:00:00Z"}},
                                    {{"before_time", "1970-01-03T00:00:00+01:00"}},
                                    {{"before_time", "1970-01-03+00:00"}},
                                    {{"through_date", "1970-01-02"}, {"before_time", "1970-01-03"}}}) {
    expect_problem(get("/v1/accounts/0/statement", 400, parameters), "parameter_invalid", false);
  }
}

TEST_F(HttpHistoryTest, StatementListsEachPostingOfFormat1WithItsCurrency) {
  const Hash& chain_id = chain.get_context().chain_id;
  Transaction exchange{.expiry_height = 9, .operation = AtomicTransfer{.legs = {{2, 0, 1000}, {0, 3, 998}}}};
  cosign_transaction(exchange, chain_id, 2, make_test_wallet_key(2));
  commit_block({sign_test_transaction(chain_id, exchange)});
  const json::value entry = get("/v1/accounts/0/statement", 200).at("entries").at(0);
  EXPECT_EQ(entry.at("change"), "2");
  EXPECT_EQ(entry.at("entry").at("postings"), json::parse(R"([
      {"debited_account": 2, "credited_account": 0, "amount": "1000", "currency": "USD"},
      {"debited_account": 0, "credited_account": 3, "amount": "998", "currency": "USD"}])"));
  // Clients of version 0.2.1 cannot decode currencies.
  EXPECT_TRUE(std::get<StatementAnswer>(query(StatementQuery())).entries.at(0).entry.currencies.empty());
}

}  // namespace
}  // namespace proofledger
