#include <gmock/gmock.h>

#include <fstream>

#include "payout/payout.hpp"
#include "payout/payout_results.hpp"
#include "support/temporary_directory.hpp"

namespace proofledger {
namespace {

constexpr Currency usd{{'U', 'S', 'D'}, 2};
/// The amounts in minor units, by key. Each row pays wallet 2.
using Rows = std::map<std::string, Amount>;

class PayoutPlanTest : public testing::Test {
 protected:
  PayoutFile read_rows(const Rows& rows) const {
    PayoutFileOptions file_options{.profile = {.allows_plain_ids = true}, .currency = usd};
    std::string text = "id,recipient,amount\n";
    for (const auto& [key, amount] : rows) {
      text += fmt::format("{},2,0.{:02}\n", key, amount);
      ++file_options.row_count;
      file_options.total_amount += amount;
    }
    RowErrors errors(directory.get_path() / "payout.csv");
    std::ofstream(errors.get_path()) << text;
    return read_payout_file(file_options, errors).value();
  }

  void record_rows(const Rows& rows) const { ASSERT_TRUE(write_payout_results(options.results_file, read_rows(rows))); }

  /// Writes results in the form of version 0.3.0. Row "a" is applied, and row "b" has the given fields.
  void record_outcome(std::string_view outcome, int attempt = 0, std::string_view amount = "0.20") const {
    std::ofstream(options.results_file) << fmt::format(
        "line,id,recipient,amount,currency,reference,outcome,height,attempt,sender\n"
        "2,a,2,0.10,USD,,applied,5,0,pl-0000000000-0001\n3,b,2,{},USD,,{},5,{},pl-0000000000-0001\n",
        amount, outcome, attempt);
  }

  void use_key(const std::string& key, const Operation& operation, Outcome outcome, uint16_t attempt = 0) {
    OutcomeProof proof;
    proof.records = {{.outcome = outcome}};
    proof.finality.headers.emplace_back().height = 5;
    const PaymentState failure = outcome == Outcome::cancelled ? PaymentState::cancelled : PaymentState::failed;
    ledger[derive_payment_id({}, 0, key).value()] = {
        .status = outcome == Outcome::applied ? PaymentState::applied : failure,
        .attempt = attempt,
        .receipt = {.transaction = {.operation = operation}, .proof = std::make_shared<const OutcomeProof>(proof)}};
  }

  static Transfer make_transfer(Amount amount) { return {2, amount, {}, usd.code}; }

  /// Returns "KEY@ATTEMPT;" for each row to send and "-KEY;" for each to cancel, or the error code.
  std::string plan_rows(const Rows& rows) {
    const auto look_up = [&](std::span<const KeyedPayment> payments) {
      if (on_lookup) std::exchange(on_lookup, {})();
      std::vector<PaymentResult> results;
      for (const KeyedPayment& payment : payments)
        results.push_back(ledger.contains(payment.id) ? ledger.at(payment.id) : PaymentResult{PaymentState::unused});
      return results;
    };
    PayoutFile file = read_rows(rows);
    RowErrors errors("payout.csv");
    const Result<PayoutPlan> plan = plan_payout(look_up, file, options, errors);
    if (!plan) return plan.error().code.get_name();
    std::string text;
    file.rows.visit_rows([&](const PayoutRow& row) {
      if (row.result.status == RowStatus::unknown) text += fmt::format("{}@{};", row.key, row.result.attempt);
    });
    for (const auto& [id, key] : plan->removed_keys) text += fmt::format("-{};", key);
    return text;
  }

  TemporaryDirectory directory;
  PayoutOptions options{.results_file = directory.get_path() / "results.csv"};
  std::map<PaymentId, PaymentResult> ledger;
  std::function<void()> on_lookup;
  const Rows two_rows{{"a", 10}, {"b", 20}};
};

TEST_F(PayoutPlanTest, PaidRowThatTheResultsLackNeedsResume) {
  use_key("a", make_transfer(10), Outcome::applied);
  EXPECT_EQ(plan_rows(two_rows), "resume_required");
  options.resumes = true;
  EXPECT_EQ(plan_rows(two_rows), "b@0;");
}

TEST_F(PayoutPlanTest, ConcurrentRunWithTheSameResultsNeedsNoResume) {
  on_lookup = [&] {
    record_rows(two_rows);
    use_key("a", make_transfer(10), Outcome::applied);
  };
  EXPECT_EQ(plan_rows(two_rows), "b@0;");
}

TEST_F(PayoutPlanTest, NoOptionOverridesAConflictWithAPaidId) {
  record_rows(two_rows);
  options = {options.results_file, true, true, true, true};
  for (const Operation& operation :
       {Operation(make_transfer(11)), Operation(Transfer{3, 10, {}, usd.code}), Operation(RotateKey{})}) {
    use_key("a", operation, Outcome::applied);
    EXPECT_EQ(plan_rows(two_rows), "idempotency_conflict");
  }
}

TEST_F(PayoutPlanTest, RetriesOnlyAnUnchangedFailedRowOnRequest) {
  const Rows rows{{"a", 10}, {"b", 20}, {"c", 30}, {"d", 40}};
  record_rows(rows);
  use_key("a", make_transfer(10), Outcome::applied);
  use_key("b", make_transfer(20), Outcome::recipient_frozen, 2);
  use_key("c", CancelId{}, Outcome::cancelled);
  use_key("d", AbortAttempt{}, Outcome::aborted);
  EXPECT_EQ(plan_rows(rows), "");
  options.retries_failed_rows = true;
  EXPECT_EQ(plan_rows(rows), "b@3;");
  EXPECT_EQ(plan_rows({{"a", 10}, {"b", 21}, {"c", 30}, {"d", 40}}), "idempotency_conflict");
  options.corrects_failed_rows = true;
  EXPECT_EQ(plan_rows(rows), "b@3;d@1;");
}

TEST_F(PayoutPlanTest, CorrectionReplacesOnlyTheRecordedAttempt) {
  record_rows(two_rows);
  options.corrects_failed_rows = true;
  use_key("a", make_transfer(11), Outcome::insufficient_funds);
  EXPECT_EQ(plan_rows(two_rows), "a@1;b@0;");
  use_key("a", make_transfer(12), Outcome::insufficient_funds, 1);
  EXPECT_EQ(plan_rows(two_rows), "idempotency_conflict");
}

TEST_F(PayoutPlanTest, CancellationThatTheLedgerLacksStopsEveryRun) {
  record_outcome("cancelled", 1);
  options = {options.results_file, true, true, true, true};
  EXPECT_EQ(plan_rows(two_rows), "outcome_lost");
  use_key("b", make_transfer(20), Outcome::recipient_frozen);
  EXPECT_EQ(plan_rows(two_rows), "outcome_lost");
  use_key("b", CancelId{}, Outcome::cancelled, 1);
  EXPECT_EQ(plan_rows(two_rows), "a@0;");
}

TEST_F(PayoutPlanTest, FailureThatTheLedgerLacksNeedsItsOption) {
  for (const auto& [outcome, amount, is_retry] : {std::tuple("recipient_frozen", "0.20", true),
                                                  {"recipient_frozen", "0.21", false},
                                                  {"aborted", "0.20", false},
                                                  {"conflict", "0.20", false}}) {
    record_outcome(outcome, 0, amount);
    options = {.results_file = options.results_file, .resumes = true, .cancels_removed_rows = true};
    EXPECT_EQ(plan_rows(two_rows), "outcome_lost") << outcome;
    options.retries_failed_rows = !is_retry;
    options.corrects_failed_rows = is_retry;
    EXPECT_EQ(plan_rows(two_rows), "outcome_lost") << outcome;
    std::swap(options.retries_failed_rows, options.corrects_failed_rows);
    EXPECT_EQ(plan_rows(two_rows), "a@0;b@0;") << outcome;
  }
}

TEST_F(PayoutPlanTest, RecordedAttemptThatTheLedgerLacksIsSentAgain) {
  for (const char* outcome : {"applied", "unknown"}) {
    record_outcome(outcome, 1);
    for (const Amount failed_amount : {20, 21}) {
      use_key("b", make_transfer(failed_amount), Outcome::recipient_frozen);
      EXPECT_EQ(plan_rows(two_rows), "a@0;b@1;") << outcome;
    }
    EXPECT_EQ(plan_rows({{"a", 10}, {"b", 21}}), "idempotency_conflict") << outcome;
  }
}

TEST_F(PayoutPlanTest, RemovedRowMustBeCancelled) {
  record_rows(two_rows);
  const Rows renamed{{"a", 10}, {"c", 20}};
  EXPECT_EQ(plan_rows(renamed), "row_missing");
  use_key("b", make_transfer(20), Outcome::recipient_frozen);
  EXPECT_EQ(plan_rows(renamed), "row_missing");
  use_key("b", CancelId{}, Outcome::cancelled, 1);
  EXPECT_EQ(plan_rows(renamed), "a@0;c@0;");
}

TEST_F(PayoutPlanTest, CancelsARemovedRowOnlyIfItIsUnpaid) {
  record_rows(two_rows);
  options.cancels_removed_rows = true;
  EXPECT_EQ(plan_rows({{"a", 10}}), "a@0;-b;");
  use_key("b", make_transfer(20), Outcome::applied);
  EXPECT_EQ(plan_rows({{"a", 10}}), "row_missing");
}

}  // namespace
}  // namespace proofledger
