#include <gmock/gmock.h>

#include "bench/load_run.hpp"
#include "bench/trace_file.hpp"
#include "bench/trace_replay.hpp"
#include "client/support/loopback_producer.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::Pair;

class BenchRunTest : public testing::Test {
 protected:
  TraceResult replay(const std::string& rows) {
    return replay_trace(context, parse_trace_text(trace_header + rows).value()).value();
  }

  void halt_ledger() {
    producer.run_on_producer([](FakeLedger& ledger, ProducerBehavior&) { ledger.is_halted = true; });
    context.stall_timeout = 200ms;
  }

  LoopbackProducer producer{trace_wallet_count, 0, AccountMode::ids};
  BenchContext context{.clients = {producer.create_client(), producer.create_client()},
                       .wallet_seed = producer.wallet_seed,
                       .wallet_count = trace_wallet_count,
                       .signer_thread_count = 2};
};

TEST_F(BenchRunTest, EachFormOfKeysPaysEveryTransferOfARepeatedLoad) {
  for (const KeyForm form :
       {KeyForm::treasury, KeyForm::consecutive, KeyForm::consecutive, KeyForm::uuidv7, KeyForm::random}) {
    const LoadOptions options{.rate = 300, .second_count = 1, .seed = 3, .exchange_interval = 7, .key_form = form};
    const Amount fee_balance = producer.get_account(0).balance;
    EXPECT_THAT(run_load(context, options).value().outcome_counts, ElementsAre(Pair("applied", 300)));
    EXPECT_NE(producer.get_account(0).balance, fee_balance);
    producer.run_on_producer([&](FakeLedger&, ProducerBehavior& behavior) {
      std::set<AccountId> keyed_senders;
      std::set<TransactionKey> keys;
      for (const Transaction& transaction : std::exchange(behavior.received, {})) {
        if (!transaction.payment) continue;
        keyed_senders.insert(transaction.sender);
        keys.insert(get_transaction_key(transaction));
      }
      EXPECT_EQ(keyed_senders.size() == 1, form == KeyForm::treasury);
      EXPECT_GE(keys.size(), form == KeyForm::treasury ? 150 : 300);
    });
  }
}

TEST_F(BenchRunTest, RepeatsALoadWithTheSameSeedAndLeavesNoGaps) {
  for (int repetition = 0; repetition < 2; ++repetition) {
    const BenchReport report = run_load(context, {.rate = 301, .second_count = 1, .seed = 3}).value();
    EXPECT_EQ(report.submitted_count, 301);
    EXPECT_EQ(report.unresolved_count, 0);
    EXPECT_THAT(report.outcome_counts, ElementsAre(Pair("applied", 301)));
    EXPECT_TRUE(report.latency_max);
  }
  Nonce used_count = 0;
  for (AccountId wallet = 0; wallet < trace_wallet_count; ++wallet) {
    const Account account = producer.get_account(wallet);
    EXPECT_TRUE(account.used_nonces.empty());
    used_count += account.next_nonce;
  }
  EXPECT_EQ(used_count, 602);
}

TEST_F(BenchRunTest, ShuffledNoncesLeaveNoGaps) {
  const BenchReport report = run_load(context, {.rate = 300, .second_count = 1, .nonce_window_size = 1 << 24}).value();
  EXPECT_THAT(report.outcome_counts, ElementsAre(Pair("applied", 300)));
  for (AccountId wallet = 0; wallet < trace_wallet_count; ++wallet)
    EXPECT_TRUE(producer.get_account(wallet).used_nonces.empty());
  producer.run_on_producer([](FakeLedger&, ProducerBehavior& behavior) {
    EXPECT_GT(std::ranges::max(std::span(behavior.received).first(50), {}, &Transaction::nonce).nonce, 100);
  });
}

TEST_F(BenchRunTest, CountsEachUnsentTransferInExactlyOneShard) {
  halt_ledger();
  RunRecord merged;
  for (uint32_t index = 0; index < 3; ++index) {
    merged.merge_from(run_load(context, {.rate = 50, .second_count = 100, .shard = {index, 3}}).value().record);
  }
  EXPECT_EQ(summarize_record(merged).unresolved_count, 5000);
}

TEST_F(BenchRunTest, SendsNothingAfterItsStartTime) {
  const auto report =
      run_load(context, {.rate = 50, .second_count = 1, .start_time = std::chrono::system_clock::now()});
  EXPECT_EQ(report.error().code, ErrorCode("start_time_passed"));
}

TEST_F(BenchRunTest, WaitsForAFullClientAndReportsTheLag) {
  context.clients = {producer.create_client({.in_flight_count_max = submit_transaction_count_max})};
  producer.run_on_producer([](FakeLedger& ledger, ProducerBehavior& behavior) {
    behavior.find_refusal = nullptr;
    ledger.finality_lag = 150;
  });
  const BenchReport report = run_load(context, {.rate = 6000, .second_count = 1}).value();
  EXPECT_EQ(report.finalized_count, 6000);
  EXPECT_GT(report.send_lag_max, Duration::zero());
  EXPECT_GT(report.latency_max, report.send_lag_max);
}

TEST_F(BenchRunTest, ReportsALoadOnAHaltedLedgerAsUnresolved) {
  halt_ledger();
  const BenchReport report = run_load(context, {.rate = 50, .second_count = 100}).value();
  EXPECT_EQ(report.unresolved_count, 5000);
  EXPECT_EQ(report.finalized_per_second, 0);
  EXPECT_EQ(report.latency_p50, std::nullopt);
}

TEST_F(BenchRunTest, ReplaysEveryAction) {
  const TraceResult result = replay(
      "0,1,2,1000000,submit\n"
      "0,2,3,2000000,submit_after:0\n"
      "0,2,3,2000000,resubmit:1\n"
      "0,1,4,5,conflict:0\n"
      "0,1,2,1000000,status:0\n"
      "0,4,5,6,invalid_signature\n"
      "0,2,3,1,submit_after:2\n"
      "0,5,99,1,submit_after:6\n");
  EXPECT_EQ(result.report.submitted_count, 4);
  EXPECT_EQ(result.report.finalized_count, 4);
  EXPECT_EQ(result.report.unresolved_count, 0);
  EXPECT_THAT(result.report.event_counts,
              ElementsAre(Pair("conflict", 1), Pair("invalid_signature", 1), Pair("resubmit", 1), Pair("status", 1)));
  ASSERT_EQ(result.outcomes.size(), 4);
  EXPECT_EQ(format_trace_outcomes(result.outcomes),
            fmt::format("height,index,row,outcome\n{},0,0,applied\n{},0,1,applied\n{},0,6,insufficient_funds\n"
                        "{},0,7,unknown_recipient\n",
                        result.outcomes[0].height, result.outcomes[1].height, result.outcomes[2].height,
                        result.outcomes[3].height));
  EXPECT_EQ(producer.get_account(3).balance, 3 * test_wallet_balance);
  EXPECT_EQ(producer.get_account(4).balance, test_wallet_balance);
}

TEST_F(BenchRunTest, NamesTheConflictRowThatTookTheNonce) {
  producer.run_on_producer([](FakeLedger&, ProducerBehavior& behavior) {
    behavior.find_refusal = [](const Transaction& transaction) -> std::optional<RefusalReason> {
      if (std::get<Transfer>(transaction.operation).amount == 7) return RefusalReason::nonce_ranges_full;
      return std::nullopt;
    };
  });
  const TraceResult result = replay("0,1,2,7,submit\n0,1,3,8,conflict:0\n");
  EXPECT_EQ(result.report.unresolved_count, 0);
  EXPECT_THAT(result.outcomes, ElementsAre(testing::Field(&TraceOutcome::row, 1)));
}

TEST_F(BenchRunTest, CountsRowsThatWaitForAMissingReceiptAsUnresolved) {
  halt_ledger();
  const TraceResult result = replay("0,1,2,7,submit\n0,2,3,8,submit_after:0\n");
  EXPECT_EQ(result.report.submitted_count, 2);
  EXPECT_EQ(result.report.unresolved_count, 2);
  EXPECT_TRUE(result.outcomes.empty());
}

}  // namespace
}  // namespace proofledger
