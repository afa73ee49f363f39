#include "ingress/http_api_fixture.hpp"
#include "net/host.hpp"
#include "net/http_cancellation.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

/// Parses the events of one response, and acknowledges its parts unless it is paused.
struct Subscriber {
  void add_part(HttpResponse part) {
    status = status != 0 ? status : part.status;
    ++part_count;
    has_ended = !part.on_sent;
    on_sent = std::move(part.on_sent);
    if (status != 200) problem = json::parse(part.body);
    std::istringstream lines(part.body);
    for (std::string line, event; std::getline(lines, line);) {
      if (line.starts_with("event: ")) event = line.substr(7);
      if (line.starts_with("id: ")) last_event_id = line.substr(4);
      if (!line.starts_with("data: ")) continue;
      const json::value data = json::parse(line.substr(6));
      if (event == "problem") {
        problem = data;
        continue;
      }
      EXPECT_EQ(data.at("resume_cursor").as_string(), last_event_id);
      pages.push_back(data);
      for (const json::value& outcome : data.at("outcomes").as_array()) outcomes.push_back(outcome);
    }
  }

  std::shared_ptr<RequestCancellation> cancellation;
  bool is_paused = false;
  Callback on_sent;
  unsigned status = 0;
  size_t part_count = 0;
  bool has_ended = false;
  std::string last_event_id;
  std::vector<json::value> pages;
  json::array outcomes;
  json::value problem;
};

class HttpSubscriptionTest : public HttpApiTest {
 protected:
  HttpSubscriptionTest() {
    service->set_access_policy_source([this]() -> const AccessPolicy& { return policy; });
  }

  Subscriber& subscribe(const QueryParameters& parameters, std::map<std::string, std::string> headers = {}) {
    Subscriber& subscriber = subscribers.emplace_back();
    const CancellableResponder responder{[this, &subscriber](HttpResponse part) {
      subscriber.add_part(std::move(part));
      if (!subscriber.is_paused) resume_reading(subscriber);
    }};
    subscriber.cancellation = responder.cancellation;
    EXPECT_TRUE(handler({"GET", "/v1/outcomes/events", parameters, "", std::move(headers)}, responder));
    return subscriber;
  }

  void resume_reading(Subscriber& subscriber) {
    subscriber.is_paused = false;
    if (subscriber.on_sent) scheduler->schedule({}, std::exchange(subscriber.on_sent, {}));
  }

  /// Returns the header of a new token.
  std::map<std::string, std::string> issue_token(std::vector<AccountRange> ranges,
                                                 std::optional<RegistrarScope> registrar = {}) {
    const std::string token = generate_token(get_native_random_source());
    const TokenDigest digest = digest_token(token).value();
    records.push_back(
        {"test", digest.secret_hash, {.token_id = digest.id, .accounts = std::move(ranges), .registrar = registrar}});
    policy = AccessPolicy(records, true);
    return {{"authorization", "Bearer " + token}};
  }

  Transaction make_next_transfer(AccountId sender, AccountId recipient) {
    return make_transfer({.sender = sender, .recipient = recipient, .nonce = next_nonces[sender]++});
  }

  /// Wallet 0 is the registrar. Returns the id of the new wallet.
  AccountId open_wallet() {
    Transaction opening = make_next_transfer(0, 1);
    opening.operation = OpenAccount{accounts[1].key, accounts[0].currency};
    commit_block({sign_format_2(opening)});
    return ledger.executor->get_account_count() - 1;
  }

  unsigned get_account_status(const std::map<std::string, std::string>& token, AccountId account_id) {
    send({"GET", fmt::format("/v1/accounts/{}/statement", account_id), {}, "", token});
    return std::exchange(responses, {}).at(0).status;
  }

  json::array read_history(QueryParameters parameters) {
    parameters["limit"] = "10000";
    send({"GET", "/v1/outcomes", parameters});
    return json::parse(std::exchange(responses, {}).at(0).body).at("outcomes").as_array();
  }

  std::vector<TokenRecord> records;
  AccessPolicy policy{{}, true};
  std::map<AccountId, Nonce> next_nonces;
  std::deque<Subscriber> subscribers;
};

TEST_F(HttpSubscriptionTest, PushesNewOutcomesWithReceiptsAndWithoutAQuery) {
  commit_block({make_next_transfer(0, 1)});
  const Subscriber& subscriber = subscribe({{"account", "1"}, {"receipts", "true"}});
  run_for();
  ASSERT_THAT(subscriber.pages, SizeIs(1));
  EXPECT_THAT(subscriber.outcomes, IsEmpty());
  const uint64_t query_count = get_status_number("ingress_queries_total");
  commit_block({make_next_transfer(2, 3)});
  run_for(30s);
  EXPECT_EQ(subscriber.part_count, 1);

  const Transaction credit = make_next_transfer(2, 1);
  commit_block({make_next_transfer(4, 3), credit});
  EXPECT_EQ(get_status_number("ingress_queries_total"), query_count);
  ASSERT_THAT(subscriber.pages, SizeIs(2));
  send({"GET", "/v1/outcomes", {{"account", "1"}, {"receipts", "true"}, {"from_height", "3"}}});
  const json::value page = json::parse(responses.at(0).body);
  for (const char* name : {"outcomes", "receipts", "resume_cursor", "generation", "finalized_height"}) {
    EXPECT_EQ(subscriber.pages.back().at(name), page.at(name)) << name;
  }
  EXPECT_EQ(page.at("receipts").at("results").at(0).at("transaction"), to_json(credit));
}

TEST_F(HttpSubscriptionTest, ResumesAfterTheLastEventAndItsHeartbeat) {
  Subscriber& first = subscribe({{"account", "1"}, {"from_height", "1"}});
  commit_block({make_next_transfer(0, 1)});
  commit_block({make_next_transfer(2, 3)});
  EXPECT_THAT(first.last_event_id, testing::StartsWith("2-0-"));
  run_for(46s);
  EXPECT_THAT(first.last_event_id, testing::StartsWith("3-0-"));
  first.cancellation->cancel_request();
  EXPECT_EQ(get_status_number("ingress_outcome_watchers"), 0);
  EXPECT_EQ(get_status_number("ingress_sessions"), 2);

  commit_block({make_next_transfer(0, 1)});
  const Subscriber& second =
      subscribe({{"account", "1"}, {"from_height", "1"}}, {{"last-event-id", first.last_event_id}});
  commit_block({make_next_transfer(1, 0)});
  EXPECT_THAT(first.outcomes, SizeIs(1));
  EXPECT_EQ(second.outcomes, read_history({{"account", "1"}, {"from_height", "2"}}));
  EXPECT_THAT(second.outcomes, SizeIs(2));
}

TEST_F(HttpSubscriptionTest, RefusesTheCursorOfAnotherChainAndAnAccountOutOfScope) {
  commit_block({make_next_transfer(0, 1)});
  subscribe({{"cursor", "2-0-0123456789abcdef"}});
  subscribe({{"cursor", "9-0-0123456789abcdef"}});
  subscribe({{"account", "1"}}, issue_token({{2, 2}}));
  subscribe({{"limit", "1"}});
  commit_block({make_next_transfer(0, 1)});
  std::vector<unsigned> statuses;
  std::ranges::transform(subscribers, std::back_inserter(statuses), &Subscriber::status);
  EXPECT_THAT(statuses, ElementsAre(400, 404, 403, 400));
  EXPECT_EQ(get_status_number("ingress_outcome_watchers"), 0);
}

TEST_F(HttpSubscriptionTest, SlowAndLateReadersGetEachOutcomeOfTheirTokensOnce) {
  // The index is searched for the first token's accounts, and the blocks are scanned for the second's.
  const std::vector tokens{issue_token({{1, 1}, {3, 3}}), issue_token({{1, 1}, {3, 3}, {1000, 9000}})};
  const auto add_subscribers = [&] {
    for (const auto& token : tokens) subscribe({{"from_height", "1"}}, token);
  };
  add_subscribers();
  add_subscribers();
  run_for();
  subscribers[2].is_paused = subscribers[3].is_paused = true;
  for (int block_index = 0; block_index < 80; ++block_index) {
    std::vector<Transaction> transfers(block_index == 5 ? 2000 : 7);
    for (AccountId index = 0; index < transfers.size(); ++index) {
      transfers[index] = make_next_transfer(index % 5, (index + 2) % 5);
    }
    commit_block(transfers);
    if (block_index == 40) add_subscribers();
  }
  EXPECT_EQ(subscribers[2].part_count, 2);
  resume_reading(subscribers[2]);
  resume_reading(subscribers[3]);
  run_for(1s);
  commit_block({make_next_transfer(0, 1)});

  json::array expected;
  for (const json::value& outcome : read_history({})) {
    const auto is_covered = [](const json::value& account) { return account == 1 || account == 3; };
    if (is_covered(outcome.at("sender")) || is_covered(outcome.at("operation").at("recipient")))
      expected.push_back(outcome);
  }
  ASSERT_GT(expected.size(), 1500);
  for (const Subscriber& subscriber : subscribers) {
    EXPECT_TRUE(subscriber.outcomes == expected) << subscriber.outcomes.size() << " of " << expected.size();
    for (const json::value& page : subscriber.pages) EXPECT_LE(page.at("outcomes").as_array().size(), 1000);
  }
}

TEST_F(HttpSubscriptionTest, BlocksThatTheFeedDropsAreReadFromTheHistory) {
  const Subscriber& subscriber = subscribe({{"account", "1"}});
  run_for();
  scheduler->pause_queue("feed");
  for (int count = 0; count < 70; ++count) commit_block({make_next_transfer(0, 1)});
  EXPECT_LE(scheduler->get_held_job_count("feed"), 64);
  scheduler->resume_queue("feed");
  run_for(1s);
  EXPECT_THAT(subscriber.outcomes, SizeIs(70));
  EXPECT_EQ(subscriber.outcomes, read_history({{"account", "1"}}));
}

TEST_F(HttpSubscriptionTest, EndsWhenItsTokenIsRevokedOrTheNodeFallsBehind) {
  const Subscriber& revoked = subscribe({{"account", "1"}}, issue_token({{1, 1}}));
  const Subscriber& anonymous = subscribe({});
  run_for(1s);
  policy = AccessPolicy({}, true);
  run_for(300ms);
  commit_block({make_next_transfer(0, 1)});
  EXPECT_TRUE(revoked.has_ended);
  EXPECT_THAT(revoked.outcomes, IsEmpty());
  expect_problem(revoked.problem, "unauthenticated", false);

  is_host_fresh = false;
  const Subscriber& refused = subscribe({});
  run_for(1s);
  EXPECT_EQ(refused.status, 503);
  EXPECT_FALSE(anonymous.has_ended);
  run_for(2s);
  EXPECT_TRUE(anonymous.has_ended);
  expect_problem(anonymous.problem, "not_ready", true);
}

TEST_F(HttpSubscriptionTest, ThousandsSubscribeAtOnceButFewToTheSameAccounts) {
  commit_block({make_next_transfer(0, 1)});
  const auto token = issue_token({{0, 9000}});
  for (int account = 0; account < 3000; ++account) subscribe({{"account", std::to_string(account)}}, token);
  for (int count = 0; count < 70; ++count) subscribe({}, token);
  run_for(5s);
  EXPECT_EQ(std::ranges::count(subscribers, 200, &Subscriber::status), 3064);
  EXPECT_EQ(std::ranges::count(subscribers, 429, &Subscriber::status), 6);
}

TEST_F(HttpSubscriptionTest, TokenOfARegistrarCoversExactlyTheWalletsThatItOpens) {
  const AccountId old_wallet = open_wallet();
  const auto token = issue_token({{0, 0}}, RegistrarScope{0});
  const auto late_token = issue_token({{0, 0}}, RegistrarScope{0, 2});
  const auto other_token = issue_token({{1, 1}}, RegistrarScope{1});
  // Until it has read the history, the node neither serves a part of the scope nor calls a wallet forbidden.
  EXPECT_EQ(get_account_status(token, old_wallet), 503);
  run_for(1s);
  const Subscriber& live = subscribe({{"from_height", "1"}}, token);
  EXPECT_EQ(get_account_status(token, old_wallet + 1), 503);
  const AccountId new_wallet = open_wallet();
  commit_block({make_next_transfer(2, new_wallet), make_next_transfer(2, 3), make_next_transfer(2, old_wallet)});
  const Subscriber& resumed = subscribe({{"from_height", "1"}}, token);
  const Subscriber& other = subscribe({{"from_height", "1"}}, other_token);
  run_for();
  EXPECT_THAT(live.outcomes, SizeIs(4));
  EXPECT_EQ(live.outcomes, resumed.outcomes);
  EXPECT_THAT(other.outcomes, IsEmpty());
  EXPECT_EQ(get_account_status(token, old_wallet), 200);
  EXPECT_EQ(get_account_status(token, new_wallet), 200);
  EXPECT_EQ(get_account_status(token, 3), 403);
  EXPECT_EQ(get_account_status(late_token, old_wallet), 403);
  EXPECT_EQ(get_account_status(late_token, new_wallet), 200);
  EXPECT_EQ(get_account_status(other_token, new_wallet), 403);
}

TEST_F(HttpSubscriptionTest, RestartedNodeKnowsTheWalletsOfARegistrarWithoutTheirBlocks) {
  const AccountId wallet = open_wallet();
  const auto token = issue_token({{0, 0}}, RegistrarScope{0});
  run_for(1s);
  const auto restart_without_blocks = [&] {
    block_store.is_corrupt = true;
    restart_service();
    handler = create_client_api_handler(*scheduler, *service);
    service->set_access_policy_source([this]() -> const AccessPolicy& { return policy; });
    run_for(1s);
    send({"GET", fmt::format("/v1/accounts/{}", wallet), {}, "", token});
    return std::exchange(responses, {}).at(0).status;
  };
  EXPECT_EQ(restart_without_blocks(), 503);
  block_store.is_corrupt = false;
  run_for(1s);
  service->flush_index([] {});
  run_for();
  EXPECT_EQ(restart_without_blocks(), 200);
}

TEST_F(HttpSubscriptionTest, LongPollQueriesOnlyAfterABlockWithItsAccount) {
  send({"GET", "/v1/outcomes", {{"account", "1"}, {"timeout_ms", "25000"}}});
  const uint64_t query_count = get_status_number("ingress_queries_total");
  for (int count = 0; count < 5; ++count) commit_block({make_next_transfer(2, 3)});
  EXPECT_EQ(get_status_number("ingress_queries_total"), query_count);
  commit_block({make_next_transfer(2, 1)});
  EXPECT_EQ(take_body(200).at("outcomes").at(0).at("height"), 6);
  EXPECT_EQ(get_status_number("ingress_outcome_watchers"), 0);
}

}  // namespace
}  // namespace proofledger
