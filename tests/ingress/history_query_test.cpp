#include "api/bulk_lookup.hpp"
#include "api/utc_time.hpp"
#include "client/receipt_verification.hpp"
#include "history/ledger_times.hpp"
#include "history/pruned_timestamps.hpp"
#include "ingress/ingress_fixture.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;

class HistoryQueryTest : public IngressTest {
 protected:
  std::string query_error(const Query& body) { return std::get<QueryError>(query(body)).code.get_name(); }

  void commit_blocks_at(std::initializer_list<uint64_t> timestamps_ms) {
    for (const uint64_t timestamp_ms : timestamps_ms) {
      block_timestamp_ms = timestamp_ms;
      commit_block({make_transfer({.nonce = next_nonce++})});
    }
  }

  static StatementQuery make_time_query(uint64_t from_ms, uint64_t to_ms) {
    return {.from = RangeBound{RangeBound::Unit::time_ms, from_ms}, .to = RangeBound{RangeBound::Unit::time_ms, to_ms}};
  }

  std::pair<Height, Height> resolve_times(uint64_t from_ms, uint64_t to_ms) {
    const auto answer = std::get<StatementAnswer>(query(make_time_query(from_ms, to_ms)));
    return {answer.first_height, answer.last_height};
  }

  Nonce next_nonce = 0;
};

TEST_F(HistoryQueryTest, ChunksProveEveryOutcomeAmongSkippedTransactionsAndOpenings) {
  std::vector<Transaction> transactions;
  std::vector<StatusRequest> requests;
  const PublicKey key = make_transfer().public_key;
  for (Nonce nonce = 0; nonce < 193; ++nonce) {
    transactions.push_back(make_transfer({.nonce = nonce}));
    if (nonce % 50 == 20) transactions.back().operation = OpenAccount{key, accounts[0].currency};
    if (nonce % 3 == 0) transactions.push_back(transactions.back());
    requests.push_back({.key = {0, nonce}});
  }
  commit_block(transactions);
  for (const StatusRequest& request : requests) {
    const Receipt receipt = std::get<LookupAnswer>(query(LookupQuery{request.key})).receipt.value();
    EXPECT_TRUE(verify_receipt(chain.get_context(), receipt));
    EXPECT_EQ(receipt.transaction.nonce, request.key.nonce);
  }
  const auto answer = std::get<BulkLookupAnswer>(query(BulkLookup(requests).get_next_query()));
  ASSERT_EQ(answer.receipts.size(), 1);
  EXPECT_EQ(answer.receipts[0].transactions.size(), requests.size());
  EXPECT_TRUE(verify_outcome_inclusion(answer.receipts[0].proof));
}

TEST_F(HistoryQueryTest, AdjacentTimeRangesPartitionTheChainWhenClocksJumpBack) {
  commit_blocks_at({1000, 2000, 0, 1500, 3000, 2500, 4000});
  EXPECT_EQ(resolve_times(0, 2000), std::pair(Height{1}, Height{1}));
  EXPECT_EQ(resolve_times(2000, 2600), std::pair(Height{2}, Height{4}));
  EXPECT_EQ(resolve_times(2600, 2700), std::pair(Height{5}, Height{4}));
  EXPECT_EQ(resolve_times(2700, 4000), std::pair(Height{5}, Height{6}));
  EXPECT_FALSE(std::get<StatementAnswer>(query(make_time_query(4000, 5000))).is_closed);
}

TEST_F(HistoryQueryTest, PeriodClosesOnlyOnceAJumpIsConfirmed) {
  const auto is_closed = [&](uint64_t to_ms) {
    return std::get<StatementAnswer>(query(make_time_query(0, to_ms))).is_closed;
  };
  commit_blocks_at({1000, 2000, 102'000, 152'000});
  EXPECT_TRUE(is_closed(2000));
  EXPECT_FALSE(is_closed(2001));
  commit_blocks_at({202'000});
  EXPECT_TRUE(is_closed(202'000));
}

TEST_F(HistoryQueryTest, WrongTimestampsMoveNoOtherBlockToAnotherPeriod) {
  commit_blocks_at({1000, 2000, 9'000'000, 3000, UINT64_MAX, 4000});
  EXPECT_EQ(resolve_times(0, 2000), std::pair(Height{1}, Height{1}));
  EXPECT_EQ(resolve_times(2000, 2500), std::pair(Height{2}, Height{3}));
  EXPECT_EQ(resolve_times(2500, 4000), std::pair(Height{4}, Height{5}));
  const auto stream = std::get<OutcomesAnswer>(query(OutcomesQuery{}));
  std::vector<uint64_t> times_ms;
  std::ranges::transform(stream.entries, std::back_inserter(times_ms), &OutcomeEntry::ledger_time_ms);
  EXPECT_THAT(times_ms, ElementsAre(1000, 2000, 2000, 3000, 3000, 4000));
}

TEST_F(HistoryQueryTest, StatementReportsUncheckedBlocksThatMayBeInItsPeriod) {
  block_rules_version = RulesVersion::version_1;
  commit_blocks_at({1'000'000, 1'001'000});
  block_rules_version = current_rules_version;
  commit_blocks_at({7'000'000, 9'000'000});
  StatementQuery statement = make_time_query(6'000'000, 8'000'000);
  const auto answer = std::get<StatementAnswer>(query(statement));
  EXPECT_EQ(answer.first_height, 3);
  EXPECT_EQ(answer.covering_range, (CoveringRange{1, 3}));
  EXPECT_EQ(std::get<StatementAnswer>(query(make_time_query(0, 500'000))).covering_range, (CoveringRange{1, 2}));
  EXPECT_FALSE(std::get<StatementAnswer>(query(make_time_query(0, 8'000'000))).covering_range);
  statement.account_id = 2;
  EXPECT_FALSE(std::get<StatementAnswer>(query(statement)).covering_range);
  const auto stream = std::get<OutcomesAnswer>(query(OutcomesQuery{}));
  EXPECT_EQ(stream.entries.at(0).time_range.value().latest_ms, 6'999'000);
  EXPECT_FALSE(stream.entries.at(2).time_range);
}

TEST_F(HistoryQueryTest, NewestDatesAreUncertainOnlyWhileTheHoldersClocksDisagree) {
  commit_blocks_at({1000, 9'000'000});
  clock_range = {2000, 9'000'000};
  EXPECT_EQ(std::get<StatementAnswer>(query(make_time_query(0, 500'000))).covering_range, (CoveringRange{1, 2}));
  clock_range = {9'000'000, 9'001'000};
  EXPECT_FALSE(std::get<StatementAnswer>(query(make_time_query(0, 500'000))).covering_range);
}

TEST_F(HistoryQueryTest, DatesBeforeACorrectionOfMostClocksStayUncertain) {
  commit_blocks_at({1000, encode_clock_dispute(2'000'000, {2'000'000, 8'000'000}), 8'001'000});
  const auto answer = std::get<StatementAnswer>(query(make_time_query(7'000'000, 9'000'000)));
  EXPECT_EQ(answer.covering_range, (CoveringRange{2, 3}));
}

TEST_F(HistoryQueryTest, LaggingIndexNeverGivesAShortAnswer) {
  commit_blocks_at({1, 2, 3});
  outcome_index.discard_above(2);
  EXPECT_EQ(query_error(StatementQuery{.to = RangeBound{.value = 1}}), "index_lagging");
  EXPECT_EQ(query_error(OutcomesQuery{.account_id = 0}), "index_lagging");
  EXPECT_EQ(query_error(BulkLookupQuery{{{0, 2}}}), "index_lagging");
}

TEST_F(HistoryQueryTest, PrunedHeightsAreNamedAndLaterBalancesStayRight) {
  commit_blocks_at({1, 2, 3, 4});
  record_pruned_timestamps(file_system, "headers", chain.get_context().chain_id, *header_store, block_store, 2);
  header_store->prune_through(2);
  outcome_index.prune_through(2);
  for (const Query& body :
       std::vector<Query>{StatementQuery{}, make_time_query(3, 9), OutcomesQuery{}, LookupQuery{{0, 0}},
                          BulkLookupQuery{{{0, 0}, {0, 3}}}, BlockQuery{2}, HeadersQuery{2}}) {
    EXPECT_EQ(query_error(body), "pruned");
  }
  const auto answer = std::get<StatementAnswer>(query(StatementQuery{.from = RangeBound{.value = 3}}));
  EXPECT_EQ(answer.opening_balance, accounts[0].balance - 2);
  EXPECT_EQ(answer.closing_balance, accounts[0].balance - 4);
  EXPECT_EQ(answer.entries.size(), 2);
}

TEST_F(HistoryQueryTest, CosignersThatExistSeeTheFailureOfAnotherCosigner) {
  const Hash& chain_id = chain.get_context().chain_id;
  const auto sign = [&](const Operation& operation, AccountId forged_id = 0) {
    Transaction transaction{.sender = 0, .nonce = next_nonce++, .expiry_height = 1000, .operation = operation};
    for (const AccountId account_id : list_cosigners(0, operation))
      cosign_transaction(transaction, chain_id, account_id,
                         make_test_wallet_key(account_id == forged_id ? 0 : account_id));
    return sign_test_transaction(chain_id, transaction);
  };
  const AtomicTransfer transfer{.legs = {{2, 1, 5}, {3, 1, 5}, {8, 1, 5}, {9, 1, 5}, {UINT32_MAX - 1, 1, 5}}};
  const OpenAccount opening{make_test_wallet_key(8).get_public_key(), accounts[0].currency};
  commit_block({sign(transfer), sign(transfer, 2), sign(opening), sign(transfer)});
  commit_block({sign(opening)});
  const auto list_outcomes = [&](AccountId account_id) {
    std::vector<Outcome> outcomes;
    const auto answer = std::get<OutcomesAnswer>(query(OutcomesQuery{.account_id = account_id}));
    outcomes.reserve(answer.entries.size());
    for (const OutcomeEntry& entry : answer.entries) outcomes.push_back(entry.record.outcome);
    return outcomes;
  };
  using enum Outcome;
  for (const AccountId account_id : {2, 3})
    EXPECT_THAT(list_outcomes(account_id), ElementsAre(unknown_account, wrong_cosigner_key, unknown_account));
  EXPECT_THAT(list_outcomes(8), ElementsAre(applied, unknown_account));
  EXPECT_THAT(list_outcomes(9), ElementsAre(applied));
  EXPECT_THAT(list_outcomes(1), ElementsAre());
  EXPECT_THAT(list_outcomes(UINT32_MAX - 1), ElementsAre());
}

TEST_F(HistoryQueryTest, StatementWithoutAnEndKeepsThatOfItsFirstPage) {
  commit_blocks_at({1, 2});
  const auto first = std::get<StatementAnswer>(query(StatementQuery{.entry_count_max = 1}));
  commit_blocks_at({3});
  const auto second = std::get<StatementAnswer>(query(StatementQuery{.cursor = first.next_cursor}));
  ASSERT_EQ(second.entries.size(), 1);
  EXPECT_EQ(second.entries[0].balance, first.closing_balance);
  EXPECT_EQ(second.closing_balance, first.closing_balance);
  EXPECT_FALSE(second.next_cursor);
}

TEST_F(HistoryQueryTest, ExpiryThatTheAccountProofContradictsIsUnknown) {
  commit_block({make_transfer()});
  const std::vector<StatusRequest> requests{{{0, 0}, 1}, {{0, 1}, 1}, {{0, 1}, 2}};
  const auto statuses =
      verify_statuses(requests, BulkLookupAnswer{.finalized_height = 9}, [&](const AccountProofQuery& request) {
        return std::get<AccountProofAnswer>(query(request));
      }).value();
  EXPECT_THAT((std::array{statuses[0].state, statuses[1].state, statuses[2].state}),
              ElementsAre(TransactionState::unknown, TransactionState::expired, TransactionState::unknown));
}

TEST(UtcTimeTest, ParsesOnlyValidUtcTimes) {
  EXPECT_EQ(parse_utc_time("1970-01-02"), 86'400'000);
  EXPECT_EQ(parse_utc_time("2024-02-29T23:59:59Z"), 1'709'251'199'000);
  EXPECT_EQ(parse_utc_time("1970-01-01T00:00:01.250Z"), 1250);
  for (const char* text : {"", "2023-02-29", "1969-12-31", "2024-01-01T24:00:00Z", "2024-01-01T00:00:00+01:00"}) {
    EXPECT_EQ(parse_utc_time(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace proofledger
