#include "api/consumed_keys.hpp"
#include "ingress/ingress_fixture.hpp"

namespace proofledger {
namespace {

/// Interleaves submissions of conflicting transactions with execution, rollback, finalization and a stalling index.
class RandomScheduleTest : public IngressTest, public testing::WithParamInterface<uint64_t> {
 protected:
  explicit RandomScheduleTest(AccountMode mode = AccountMode::legacy) : IngressTest(GetParam(), mode) {}

  uint64_t draw_below(uint64_t bound) { return simulator.get_random().draw_uint64() % bound; }

  virtual Transaction draw_transaction(Nonce lowest_nonce) {
    const Nonce nonce = lowest_nonce + draw_below(8);
    if (draw_below(8) == 0) return make_cancellation(nonce, nonce + draw_below(4));
    const Height expiry_height = draw_below(4) == 0 ? ledger.block_keys.size() : UINT64_MAX;
    return make_transfer({.amount = 1 + draw_below(2), .nonce = nonce, .expiry_height = expiry_height});
  }

  void run_step(Nonce lowest_nonce) {
    const uint64_t action = draw_below(20);
    if (action < 10) {
      const NodeId client = action % 2 == 0 ? first_client : second_client;
      const Transaction transaction = draw_transaction(lowest_nonce);
      unanswered[client].emplace(hash_transaction(transaction), transaction);
      send_request(client, SubmitRequest{{transaction}});
    } else if (action < 13) {
      unfinalized.insert(unfinalized.end(), lane.begin(), lane.end());
      execute_lane();
    } else if (action < 15) {
      execute_block({draw_transaction(lowest_nonce)});
    } else if (action < 17) {
      unfinalized.clear();
      finalize_blocks();
    } else if (action == 17) {
      // The lane orders its transactions again, whereas those of other producers are lost.
      lane.insert(lane.begin(), unfinalized.begin(), unfinalized.end());
      unfinalized.clear();
      roll_back(ledger.executor->get_finalized_height());
    } else if (action == 18) {
      scheduler->pause_queue("index");
    } else {
      scheduler->resume_queue("index");
    }
    run_for(Duration(draw_below(400)));
    collect_answers();
  }

  void collect_answers() {
    for (auto& [client, transactions] : unanswered) {
      for (const Refusal& refusal : take_refusals(client)) transactions.erase(refusal.transaction_hash);
      for (const ReceiptNotice& notice : take_receipt_notices(client)) {
        const std::vector<Hash> attached_hashes = hash_transactions(notice.other_transactions);
        for (const OutcomeRecord& record : notice.proof.records) {
          receipt_count += transactions.erase(record.transaction_hash);
          const auto attached = std::ranges::find(attached_hashes, record.transaction_hash);
          if (attached == attached_hashes.end()) continue;
          const Transaction& consumer = notice.other_transactions[attached - attached_hashes.begin()];
          receipt_count += std::erase_if(transactions, [&](const auto& entry) {
            return consumes_key(consumer, record.outcome, get_transaction_key(entry.second));
          });
        }
      }
    }
  }

  void expect_every_submission_answered() {
    for (Nonce step = 0; step < 300; ++step) run_step(step / 4);
    scheduler->resume_queue("index");
    run_for();
    commit_block(std::exchange(lane, {}));
    collect_answers();
    for (const auto& entry : unanswered) EXPECT_THAT(entry.second, testing::IsEmpty());
    EXPECT_GT(receipt_count, 50);
    EXPECT_EQ(get_status_number("ingress_subscriptions"), 0);
    EXPECT_EQ(get_status_number("ingress_queued_lookups"), 0);
  }

  std::map<NodeId, std::map<Hash, Transaction>> unanswered;
  /// Transactions of the lane in blocks that are not final.
  std::vector<Transaction> unfinalized;
  size_t receipt_count = 0;
};

/// The same with attempts, which also fail, are aborted, and are used by cosigning.
class RandomPaymentScheduleTest : public RandomScheduleTest {
 protected:
  RandomPaymentScheduleTest() : RandomScheduleTest(AccountMode::ids) {}

  Transaction draw_transaction(Nonce lowest_nonce) override {
    const Nonce number = lowest_nonce + draw_below(4);
    const std::string key = fmt::format("invoice-{}", number);
    const uint16_t attempt = draw_below(4) == 0 ? 1 : 0;
    const uint64_t kind = draw_below(8);
    if (kind == 0) return make_cosigned_payment(key, number);
    if (kind == 1) return sign_format_2({.operation = AbortAttempt(), .payment = make_attempt(key, attempt)});
    return sign_format_2({.expiry_height = draw_below(4) == 0 ? ledger.block_keys.size() : UINT64_MAX,
                          .operation = Transfer{1, kind == 2 ? amount_max : 1 + draw_below(2)},
                          .payment = make_attempt(key, attempt)});
  }
};

TEST_P(RandomScheduleTest, EverySubmissionIsAnsweredWithoutWaitingForItsTimeout) {
  expect_every_submission_answered();
}

TEST_P(RandomPaymentScheduleTest, EverySubmissionIsAnsweredWithoutWaitingForItsTimeout) {
  expect_every_submission_answered();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomScheduleTest, testing::Range<uint64_t>(0, 12));
INSTANTIATE_TEST_SUITE_P(Seeds, RandomPaymentScheduleTest, testing::Range<uint64_t>(0, 12));

}  // namespace
}  // namespace proofledger
