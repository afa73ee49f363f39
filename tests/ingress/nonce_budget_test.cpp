#include "ingress/ingress_fixture.hpp"
#include "ledger/nonce_growth.hpp"

namespace proofledger {
namespace {

class NonceBudgetTest : public IngressTest {
 protected:
  static constexpr size_t leaf_budget = 2000;

  NonceBudgetTest() {
    settings.nonce_leaf_budget = leaf_budget;
    restart_service();
  }

  /// Returns how many of `transactions` enter the lane. All others must be refused as nonce_ranges_full.
  size_t count_admitted(const std::vector<Transaction>& transactions) {
    const size_t initial_count = lane.size();
    submit(first_client, transactions);
    run_for(1s);
    const size_t admitted_count = lane.size() - initial_count;
    EXPECT_EQ(take_refusal_reasons(first_client),
              std::vector(transactions.size() - admitted_count, RefusalReason::nonce_ranges_full));
    return admitted_count;
  }

  /// Each transfer is in a new page.
  std::vector<Transaction> make_sparse_transfers(AccountId sender, size_t count) {
    std::vector<Transaction> transactions(count);
    for (Transaction& transaction : transactions) {
      transaction = make_transfer({.sender = sender, .nonce = ++page_count << 20});
    }
    return transactions;
  }

  Nonce page_count = 0;
};

TEST_F(NonceBudgetTest, AtTheBudgetALargeTreeKeepsOnlyItsPagesAndItsLowestUnusedNonce) {
  EXPECT_EQ(count_admitted(make_sparse_transfers(1, leaf_budget)), leaf_budget);
  execute_lane();
  EXPECT_EQ(get_status_number("ingress_nonce_leaves"), leaf_budget);
  EXPECT_EQ(count_admitted(make_sparse_transfers(1, 5)), 0);
  EXPECT_EQ(count_admitted({make_transfer({.sender = 1}), make_transfer({.sender = 1, .nonce = (1 << 20) + 1})}), 2);
  EXPECT_EQ(count_admitted(make_transfers(2, 2000)), 2000);
  roll_back(0);
  EXPECT_EQ(count_admitted(make_sparse_transfers(1, 1100)), 1100);
}

TEST_F(NonceBudgetTest, UnexecutedTransactionsCountOnceAgainstBothLimits) {
  execute_block(make_sparse_transfers(1, leaf_budget));
  EXPECT_EQ(count_admitted(make_sparse_transfers(2, 600)), 600);
  execute_lane();
  EXPECT_EQ(count_admitted(make_sparse_transfers(2, 600)), large_tree_leaf_count - 600);
  EXPECT_EQ(count_admitted(make_sparse_transfers(3, 1100)), leaf_budget - large_tree_leaf_count);
  EXPECT_EQ(count_admitted(make_sparse_transfers(4, 100)), 64);
  EXPECT_EQ(count_admitted(make_transfers(5, 2000)), 2000);
}

TEST_F(NonceBudgetTest, HotKeyLeavesMostOfTheTreeToTheSigners) {
  settings = {};
  restart_service();
  const SigningKey signer_key = make_test_wallet_key(5);
  const SignerPolicy policy{{signer_key.get_public_key()}, 1, /*hot_key_limit=*/1, /*hot_key_period_ms=*/1000};
  commit_block({sign_format_2({.operation = SetSigners{policy, make_test_wallet_key(0).get_public_key()}})});

  execute_block(make_sparse_transfers(0, (nonce_leaf_count_max / 4) + 200));
  EXPECT_EQ(get_status_number("ingress_nonce_leaves"), nonce_leaf_count_max / 4);
  EXPECT_EQ(count_admitted(make_sparse_transfers(0, 1)), 0);
  EXPECT_EQ(count_admitted({make_transfer({.nonce = 1}), make_transfer({.nonce = (1 << 20) + 1})}), 2);

  Transaction removal{
      .nonce = Nonce{3} << 62, .expiry_height = UINT32_MAX, .operation = SetSigners{{}, signer_key.get_public_key()}};
  removal =
      sign_test_format_2(chain.get_context().chain_id, removal, [](AccountId) { return make_test_wallet_key(5); });
  EXPECT_EQ(count_admitted({removal}), 1);
}

TEST_F(NonceBudgetTest, WideCancellationsAreReservedBelowTheBudgetUntilTheyExpire) {
  std::vector<Transaction> cancellations;
  for (Nonce index = 1; index <= 100; ++index) {
    cancellations.push_back(make_cancellation((index << 52) + 1, ((index + 1) << 52) - 2));
  }
  EXPECT_EQ(count_admitted(cancellations), 12);
  for (int index = 0; index < 64; ++index) execute_block({});
  EXPECT_EQ(count_admitted({cancellations.back()}), 1);
}

}  // namespace
}  // namespace proofledger
