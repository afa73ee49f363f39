#include "wallet/deal_search.hpp"

#include <gtest/gtest.h>

#include "client/support/loopback_producer.hpp"

namespace proofledger {
namespace {

class DealSearchTest : public testing::Test {
 protected:
  /// Answers each statement query with an empty page. With `is_endless`, every page has a successor.
  void serve_empty_statements(bool is_endless) {
    producer.run_on_producer([&](FakeLedger&, ProducerBehavior& behavior) {
      behavior.find_answer = [is_endless](const Query& query) -> std::optional<Answer> {
        const auto* statement = std::get_if<StatementQuery>(&query);
        if (statement == nullptr) return std::nullopt;
        StatementAnswer page{.first_height = 1, .last_height = statement->to.value().value};
        const uint32_t index = statement->cursor.value_or(StatementCursor()).position.index + 1;
        if (is_endless) page.next_cursor = StatementCursor{{1, index}, page.last_height};
        return page;
      };
    });
  }

  Nonce get_nonce(uint32_t attempt) const {
    return find_next_deal_nonce(deal.operation, [&](Nonce) { return attempt-- != 0; }).value();
  }

  LoopbackProducer producer{2};
  std::unique_ptr<Client> client = producer.create_client();
  Transaction deal{.sender = 0, .operation = AtomicTransfer{{{1, 0, 5}, {0, 1, 4}}, ClientReference{{'d'}}}};
};

TEST_F(DealSearchTest, NonceBelongsToTheLowestDebitedWalletInAnyOrderOfLegs) {
  deal.nonce = get_nonce(0);
  deal.operation = AtomicTransfer{{{0, 1, 4}, {1, 0, 5}}, ClientReference{{'d'}}};
  EXPECT_EQ(find_deal_attempt(deal), 0U);
  deal.sender = 1;
  EXPECT_EQ(find_deal_attempt(deal), std::nullopt);
}

TEST_F(DealSearchTest, RefusesANonceWhosePredecessorIsUnused) {
  serve_empty_statements(/*is_endless=*/false);
  deal.nonce = choose_deal_nonce(*client, deal, 60s).value();
  EXPECT_TRUE(check_deal(*client, deal, 60s, /*is_confirmed=*/false));
  deal.nonce = get_nonce(1);
  const Status status = check_deal(*client, deal, 60s, /*is_confirmed=*/true);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code.get_name(), "possible_duplicate");
}

TEST_F(DealSearchTest, EndlessStatementEndsAtTheTimeout) {
  serve_empty_statements(/*is_endless=*/true);
  const Result<Nonce> nonce = choose_deal_nonce(*client, deal, 200ms);
  ASSERT_FALSE(nonce);
  EXPECT_EQ(nonce.error().code.get_name(), "timeout");
  deal.nonce = get_nonce(0);
  EXPECT_TRUE(check_deal(*client, deal, 200ms, /*is_confirmed=*/true));
}

}  // namespace
}  // namespace proofledger
