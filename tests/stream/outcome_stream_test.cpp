#include "stream/outcome_stream.hpp"

#include <gmock/gmock.h>

#include "client/development_keys.hpp"
#include "client/payment.hpp"
#include "client/support/loopback_producer.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;

/// Wallet 0 has paid 1, 2 and 3 minor units to wallet 1, each in its own block.
class OutcomeStreamTest : public testing::Test {
 protected:
  OutcomeStreamTest() {
    const SigningKey key(derive_development_key(producer.wallet_seed, 0));
    for (Amount amount = 1; amount <= 3; ++amount)
      receipts.push_back(send_payment(*client, key, {.sender = 0, .recipient = 1, .amount = amount}).value());
  }

  /// The producer then lists the payments with the indexes `listed` in statements, and sends the receipts of `proven`.
  void serve_history(const std::vector<size_t>& listed, const std::vector<size_t>& proven) {
    std::vector<StatementEntry> entries;
    Amount balance = test_wallet_balance;
    for (const size_t index : listed) {
      const SubmissionResult& receipt = receipts[index];
      entries.push_back({{{receipt.get_height(), 0},
                          0,
                          receipt.get_record(),
                          receipt.transaction.operation,
                          {},
                          receipt.transaction.format},
                         static_cast<int64_t>(index + 1),
                         balance += index + 1});
    }
    OutcomesAnswer outcomes;
    for (const size_t index : proven)
      outcomes.receipts.push_back({receipts[index].extract_receipt().proof, {receipts[index].transaction}});
    producer.run_on_producer([&](FakeLedger&, ProducerBehavior& behavior) {
      behavior.find_answer = [=](const Query& query) mutable -> std::optional<Answer> {
        if (const auto* statement = std::get_if<StatementQuery>(&query)) {
          return StatementAnswer{.first_height = 1,
                                 .last_height = statement->to->value,
                                 .is_closed = true,
                                 .opening_balance = test_wallet_balance,
                                 .closing_balance = balance,
                                 .entries = entries};
        }
        const auto* page = std::get_if<OutcomesQuery>(&query);
        if (page == nullptr) return std::nullopt;
        outcomes.next_position = {*page->last_height + 1, 0};
        return outcomes;
      };
    });
  }

  std::unique_ptr<OutcomeStream> open_stream(std::optional<AccountId> account_id) const {
    return OutcomeStream::open(*client, account_id, OutcomeCursor()).value();
  }

  static std::string read_error_code(OutcomeStream& stream) {
    const auto page = stream.read_page();
    return page ? "" : page.error().code.get_name();
  }

  static std::vector<Amount> read_amounts(OutcomeStream& stream) {
    const Result<std::vector<StreamedOutcome>> page = stream.read_page();
    EXPECT_TRUE(page) << page.error().message;
    std::vector<Amount> amounts(page.value().size());
    std::ranges::transform(*page, amounts.begin(), [](const StreamedOutcome& outcome) {
      return std::get<Transfer>(outcome.receipt.transaction.operation).amount;
    });
    return amounts;
  }

  LoopbackProducer producer{2};
  std::unique_ptr<Client> client = producer.create_client();
  std::vector<SubmissionResult> receipts;
  const std::vector<size_t> all_indexes{0, 1, 2};
  const std::vector<std::vector<size_t>> wrong_selections{{1, 2}, {0, 2}, {0, 1}, {}, {0, 0, 1, 2}, {0, 2, 1}};
};

TEST_F(OutcomeStreamTest, ProducerCannotOmitRepeatOrReorderReceipts) {
  for (const std::optional<AccountId> account_id : {std::optional<AccountId>(), std::optional<AccountId>(1)}) {
    const auto stream = open_stream(account_id);
    for (const std::vector<size_t>& proven : wrong_selections) {
      serve_history(all_indexes, proven);
      EXPECT_EQ(read_error_code(*stream), "answer_invalid");
      EXPECT_EQ(stream->get_cursor(), OutcomeCursor());
    }
    serve_history(all_indexes, all_indexes);
    EXPECT_THAT(read_amounts(*stream), ElementsAre(1, 2, 3));
    EXPECT_TRUE(stream->is_current());
  }
}

TEST_F(OutcomeStreamTest, WalletsOutcomesMustEndAtItsProvenBalance) {
  const auto stream = open_stream(1);
  for (const std::vector<size_t>& selection : wrong_selections) {
    serve_history(selection, selection);
    EXPECT_EQ(read_error_code(*stream), "statement_inconsistent");
  }
}

TEST_F(OutcomeStreamTest, OnlyProducerCannotOmitEntriesThatCancelOut) {
  const SigningKey key(derive_development_key(producer.wallet_seed, 1));
  ASSERT_TRUE(send_payment(*client, key, {.sender = 1, .recipient = 0, .amount = 3}));
  serve_history({0, 1}, {0, 1});
  EXPECT_EQ(read_error_code(*open_stream(1)), "statement_inconsistent");
}

TEST_F(OutcomeStreamTest, RestoreEndsTheStreamAndVoidsItsCursor) {
  serve_history(all_indexes, all_indexes);
  const auto stream = open_stream({});
  const std::vector<StreamedOutcome> page = stream->read_page().value();
  producer.run_on_producer([&](FakeLedger& ledger, ProducerBehavior&) {
    const Height executed_height = ledger.get_executed_height();
    ledger.restore_backup(receipts[1].get_height());
    while (ledger.get_executed_height() <= executed_height) ledger.produce_block();
  });
  producer.disconnect_clients();
  EXPECT_EQ(read_error_code(*stream), "chain_mismatch");
  client = producer.create_client();
  EXPECT_TRUE(OutcomeStream::open(*client, {}, page.at(1).cursor));
  EXPECT_EQ(OutcomeStream::open(*client, {}, page.at(2).cursor).error().code.get_name(), "chain_mismatch");
}

}  // namespace
}  // namespace proofledger
