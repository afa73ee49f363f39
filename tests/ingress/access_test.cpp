#include "ingress/ingress_fixture.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using enum RefusalReason;

class IngressAccessTest : public IngressTest {
 protected:
  explicit IngressAccessTest(AccountMode mode = AccountMode::legacy) : IngressTest(1, mode) { require_tokens(); }

  void require_tokens() {
    service->set_access_policy_source([this]() -> const AccessPolicy& { return policy; });
  }

  std::string issue_token(AccessGrant grant) {
    const std::string token = generate_token(get_native_random_source());
    const TokenDigest digest = digest_token(token).value();
    grant.token_id = digest.id;
    records.push_back({"test", digest.secret_hash, std::move(grant)});
    policy = AccessPolicy(records, false);
    return token;
  }

  NodeId connect_client(const std::optional<std::string>& token) {
    const NodeId client{NodeRole::client, next_client_index++};
    service->on_connected(client);
    if (token) send_request(client, AuthenticateRequest{*token});
    return client;
  }

  std::string get_query_code(NodeId client, const Query& body) {
    const Answer answer = query(body, client);
    const auto* error = std::get_if<QueryError>(&answer);
    return error == nullptr ? "ok" : error->code.get_name();
  }

  uint64_t count_signature_checks() const { return get_status_number("ingress_signature_checks_total"); }

  const AccessGrant full_grant{.accounts = {AccountRange()}};
  std::vector<TokenRecord> records;
  AccessPolicy policy;
  uint32_t next_client_index = 10;
};

TEST_F(IngressAccessTest, ClientWithoutAValidTokenGetsOnlyTheStatus) {
  commit_block({make_transfer()});
  for (const auto& token : {std::optional<std::string>(), std::optional(generate_token(get_native_random_source()))}) {
    for (const Query& body :
         std::vector<Query>{LookupQuery{}, AccountsQuery{{0}}, AccountProofQuery{0}, BlockQuery{1}}) {
      EXPECT_EQ(get_query_code(connect_client(token), body), "unauthenticated");
    }
    EXPECT_EQ(get_query_code(connect_client(token), StatusQuery{}), "ok");
    const NodeId client = connect_client(token);
    submit(client, make_transfers(0, 2));
    EXPECT_THAT(take_refusal_reasons(client), ElementsAre(unauthenticated, unauthenticated));
    EXPECT_THAT(transport.responses[client], IsEmpty());
  }
  EXPECT_THAT(lane, IsEmpty());
  EXPECT_EQ(count_signature_checks(), 0);
}

TEST_F(IngressAccessTest, ScopedTokenReadsOnlyItsAccounts) {
  commit_block({make_transfer({.sender = 0}), make_transfer({.sender = 2})});
  const NodeId client = connect_client(issue_token({.accounts = {{2, 2}}}));
  for (const Query& body :
       std::vector<Query>{LookupQuery{{2, 0}}, AccountsQuery{{2}}, AccountProofQuery{2}, HeadersQuery{1}}) {
    EXPECT_EQ(get_query_code(client, body), "ok");
  }
  EXPECT_EQ(get_query_code(client, PaymentsQuery{2, {PaymentId()}, ProofScope::all_ids}), "ok");
  EXPECT_EQ(get_query_code(client, PaymentsQuery{0}), "forbidden");
  // Account 999 does not exist, which the error must not reveal.
  for (const Query& body : std::vector<Query>{LookupQuery{{0, 0}}, AccountsQuery{{2, 3}}, AccountProofQuery{1},
                                              AccountProofQuery{999}, BlockQuery{1}}) {
    EXPECT_EQ(get_query_code(client, body), "forbidden");
  }
}

TEST_F(IngressAccessTest, SubmissionOutsideTheScopeRevealsNothingAboutItsSender) {
  const Transaction own = make_transfer({.sender = 2});
  commit_block({make_transfer({.sender = 0}), make_transfer({.sender = 1}), own});
  const NodeId client = connect_client(issue_token({.accounts = {{2, 2}}}));
  submit(client, {make_transfer({.sender = 0}), make_transfer({.sender = 1, .amount = 77}), own,
                  make_transfer({.sender = 999}), make_transfer({.sender = 3})});
  EXPECT_THAT(take_refusal_reasons(client), ElementsAre(forbidden, forbidden, forbidden, forbidden));
  EXPECT_THAT(take_receipt_hashes(client), ElementsAre(hash_transaction(own)));
  EXPECT_THAT(lane, IsEmpty());
}

// The storm's wallets are lighter senders than the other partner's only one, and it sends every transfer again.
TEST_F(IngressAccessTest, RetryStormOfOnePartnerNeitherDelaysNorRefusesAnother) {
  const NodeId storming_client = connect_client(issue_token(full_grant));
  const NodeId client = connect_client(issue_token(full_grant));
  const std::vector<Transaction> payouts = make_transfers(0, 2000);
  std::vector<Transaction> storm;
  for (AccountId sender = 1; sender < accounts.size(); ++sender)
    std::ranges::copy(make_transfers(sender, 30), std::back_inserter(storm));
  submit(client, {payouts.begin(), payouts.begin() + 1000});
  window_size = lane.size();
  for (int count = 1000; count < 1100; count += 5) {
    submit(storming_client, storm);
    submit(client, {payouts.begin() + count, payouts.begin() + count + 5});
    window_size += 10;
    run_for(10ms);
    ASSERT_EQ(std::ranges::count(lane, 0, &Transaction::sender), count + 5);
  }
  EXPECT_THAT(take_refusals(client), IsEmpty());
  EXPECT_THAT(lane, SizeIs(testing::Gt(1100)));
}

TEST_F(IngressAccessTest, PartnersThatBothExceedTheirSharesGetEqualOnes) {
  window_size = 0;
  const std::string token = issue_token(full_grant);
  for (AccountId sender = 1; sender <= 3; ++sender) submit(connect_client(token), make_transfers(sender, 20));
  submit(connect_client(issue_token(full_grant)), make_transfers(0, 100));
  window_size = 60;
  run_for(10ms);
  EXPECT_EQ(std::ranges::count(lane, 0, &Transaction::sender), 30);
}

TEST_F(IngressAccessTest, AuditorReadsBlocksAndCannotSubmit) {
  commit_block({make_transfer()});
  const NodeId client = connect_client(issue_token({.accounts = {AccountRange()}, .is_read_only = true}));
  EXPECT_EQ(get_query_code(client, BlockQuery{1}), "ok");
  submit(client, {make_transfer({.nonce = 1})});
  EXPECT_THAT(take_refusal_reasons(client), ElementsAre(forbidden));
}

TEST_F(IngressAccessTest, RevocationEndsLinksAndLocalSessionsBeforeTheirReceipts) {
  const std::string token = issue_token(full_grant);
  const NodeId client = connect_client(token);
  size_t local_response_count = 0;
  size_t revocation_count = 0;
  const NodeId local =
      service->open_local_session(policy.authenticate_token(token, 0).value(),
                                  {.on_response = [&](const ClientResponse&, size_t) { ++local_response_count; },
                                   .on_unauthenticated = [&](const Error&) { ++revocation_count; }});
  submit(client, {make_transfer()});
  ASSERT_TRUE(service->handle_request(local, SubmitRequest{{make_transfer()}}));
  records.clear();
  const NodeId other_client = connect_client(issue_token(full_grant));
  run_for(300ms);
  commit_block(std::exchange(lane, {}));
  EXPECT_THAT(transport.disconnected_peers, ElementsAre(client));
  EXPECT_THAT(transport.responses[client], IsEmpty());
  EXPECT_EQ(local_response_count, 0);
  EXPECT_EQ(revocation_count, 1);
  EXPECT_EQ(get_query_code(other_client, LookupQuery{}), "ok");
}

TEST_F(IngressAccessTest, ConnectionsOfOneTokenShareItsQuotas) {
  const std::string token =
      issue_token({.accounts = {AccountRange()}, .submissions_per_second = 5, .queries_per_second = 1});
  const NodeId client = connect_client(token);
  const NodeId sibling = connect_client(token);
  submit(client, make_transfers(0, 4));
  submit(sibling, make_transfers(1, 4));
  EXPECT_THAT(lane, SizeIs(5));
  EXPECT_THAT(take_refusal_reasons(sibling), ElementsAre(quota_exceeded, quota_exceeded, quota_exceeded));
  EXPECT_EQ(get_query_code(client, AccountsQuery{{0, 1, 2, 3, 4}}), "ok");
  EXPECT_EQ(get_query_code(sibling, LookupQuery{}), "quota_exceeded");
  run_for(5s);
  EXPECT_EQ(get_query_code(sibling, LookupQuery{}), "ok");
}

TEST_F(IngressAccessTest, QuotaCountsEachLeg) {
  const NodeId client = connect_client(issue_token({.accounts = {AccountRange()}, .submissions_per_second = 5}));
  const Transaction transaction{.expiry_height = 100, .operation = AtomicTransfer{std::vector(16, Leg{0, 1, 1})}};
  submit(client, {sign_test_transaction(chain.get_context().chain_id, transaction)});
  run_for(2s);
  submit(client, make_transfers(1, 1));
  EXPECT_THAT(take_refusal_reasons(client), ElementsAre(quota_exceeded));
  run_for(1s);
  submit(client, make_transfers(1, 1));
  EXPECT_THAT(lane, SizeIs(2));
}

TEST_F(IngressAccessTest, BurstOfAQuotaCountsEachLeg) {
  const NodeId client = connect_client(issue_token({.accounts = {AccountRange()}, .submissions_per_second = 32}));
  std::vector<Transaction> transactions(
      20, {.expiry_height = 100, .operation = AtomicTransfer{std::vector(16, Leg{0, 1, 1})}});
  for (Nonce nonce = 0; Transaction& transaction : transactions) {
    transaction.nonce = nonce++;
    transaction = sign_test_transaction(chain.get_context().chain_id, transaction);
  }
  submit(client, transactions);
  EXPECT_EQ(lane.size(), 2);
  EXPECT_THAT(take_refusal_reasons(client), testing::AllOf(SizeIs(18), Each(quota_exceeded)));
}

TEST_F(IngressAccessTest, QuotaLimitsTheLaterQueriesOfAnHttpRequest) {
  const std::string token = issue_token({.accounts = {AccountRange()}, .queries_per_second = 1});
  const auto count_answers = [&](int query_count) {
    int answer_count = 0;
    const NodeId session = service->open_local_session(
        policy.authenticate_token(token, 0).value(), {.on_response = [&](const ClientResponse& response, size_t) {
          answer_count += std::holds_alternative<LookupAnswer>(std::get<QueryResponse>(response).answer);
        }});
    while (query_count-- > 0) EXPECT_TRUE(service->handle_request(session, QueryRequest{.query = LookupQuery{}}));
    run_for();
    service->on_disconnected(session);
    return answer_count;
  };
  EXPECT_EQ(count_answers(3), 1);
  EXPECT_EQ(count_answers(2), 0);
  run_for(1s);
  EXPECT_EQ(count_answers(2), 1);
}

class IdQuotaTest : public IngressAccessTest {
 protected:
  IdQuotaTest() : IngressAccessTest(AccountMode::ids) {}

  /// Returns the result of the second look-up of 40 numbered ids under a quota of 2 queries a second.
  std::string repeat_lookup(const std::string& prefix, const std::string& suffix = "") {
    const NodeId client = connect_client(issue_token({.accounts = {AccountRange()}, .queries_per_second = 2}));
    PaymentsQuery request;
    for (int number = 0; number < 40; ++number)
      request.ids.push_back(make_attempt(fmt::format("{}{:02}{}", prefix, number, suffix)).id);
    EXPECT_EQ(get_query_code(client, request), "ok");
    return get_query_code(client, request);
  }
};

TEST_F(IdQuotaTest, LookupCountsItsSlotsOrItsReceipts) {
  std::vector<Transaction> payments(40);
  for (int number = 0; number < 40; ++number) payments[number] = make_payment(fmt::format("paid-{:02}", number));
  commit_block(payments);
  EXPECT_EQ(repeat_lookup("unused-"), "ok");
  EXPECT_EQ(repeat_lookup("unused-", "-x"), "quota_exceeded");
  EXPECT_EQ(repeat_lookup("paid-"), "quota_exceeded");
}

TEST_F(IngressAccessTest, MoreConnectionsGainATokenNoLargerShare) {
  settings.subscription_count_max = 400;
  restart_service();
  require_tokens();
  const std::string greedy_token = issue_token(full_grant);
  for (AccountId sender = 0; sender < 6; ++sender) submit(connect_client(greedy_token), make_transfers(sender, 300));
  EXPECT_THAT(lane, SizeIs(200));
  submit(connect_client(issue_token(full_grant)), make_transfers(7, 300));
  EXPECT_THAT(lane, SizeIs(300));
}

TEST_F(IngressAccessTest, TokenBelowAnEqualShareTakesFirstWhatAFullLaneFrees) {
  const NodeId heavy_client = connect_client(issue_token(full_grant));
  const NodeId light_client = connect_client(issue_token(full_grant));
  submit(heavy_client, make_transfers(0, 1000));
  submit(light_client, make_transfers(1, 100));
  lane_capacity = lane.size() + 500;
  submit(heavy_client, make_transfers(2, 200));
  submit(light_client, make_transfers(3, 200));
  EXPECT_THAT(take_refusals(heavy_client), SizeIs(200));
  EXPECT_THAT(take_refusals(light_client), IsEmpty());
}

TEST_F(IngressAccessTest, DuplicatesCostNoSignatureCheck) {
  const NodeId client = connect_client(issue_token(full_grant));
  const auto final_transfers = make_transfers(0, 50);
  commit_block(final_transfers);
  const auto new_transfers = make_transfers(1, 50);
  for (int repetition = 0; repetition < 8; ++repetition) {
    submit(client, final_transfers);
    submit(client, new_transfers);
  }
  EXPECT_THAT(lane, SizeIs(50));
  EXPECT_THAT(take_receipt_hashes(client), SizeIs(8 * 50));
  // The cache is direct-mapped, so a few hashes displace each other.
  EXPECT_LT(count_signature_checks(), 2 * 50);
}

TEST_F(IngressAccessTest, DuplicateWithAnotherSignatureIsStillChecked) {
  const NodeId client = connect_client(issue_token(full_grant));
  Transaction transaction = make_transfer();
  commit_block({transaction});
  transaction.signature.bytes[0] ^= 1;
  for (int repetition = 0; repetition < 2; ++repetition) submit(client, {transaction});
  EXPECT_THAT(take_refusal_reasons(client), ElementsAre(signature_invalid, signature_invalid));
}

TEST_F(IngressAccessTest, OldDuplicatesTakeNoCapacityFromNewTransfers) {
  const auto old_transfers = make_transfers(0, 1000);
  commit_block(old_transfers);
  settings.verifier_thread_count = 1;
  restart_service();
  require_tokens();
  const NodeId client = connect_client(issue_token(full_grant));
  scheduler->pause_queue("verify");
  for (int repetition = 0; repetition < 9; ++repetition) submit(client, old_transfers);
  EXPECT_THAT(take_refusal_reasons(client), testing::AllOf(testing::Not(IsEmpty()), Each(overloaded)));
  submit(client, make_transfers(1, 1000));
  EXPECT_THAT(take_refusals(client), IsEmpty());
}

}  // namespace
}  // namespace proofledger
