#include "ledger/nonce_growth.hpp"

#include <random>

#include "ledger/ledger_fixture.hpp"

namespace proofledger {
namespace {

TEST(NonceRangeTest, PartsOfASplitCoverTheRangeAndTakeAtMostFourLeavesEach) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed): the test must be reproducible.
  for (int index = 0; index < 2000; ++index) {
    const Nonce first = (random() / 2) >> (random() % 64);
    const Nonce last = index % 10 == 0 ? nonce_max : first + ((random() / 2) >> (random() % 64));
    const std::vector<NonceRange> parts = split_wide_range({first, last});
    ASSERT_LE(parts.size(), 110);
    Nonce next_nonce = first;
    for (const NonceRange& part : parts) {
      ASSERT_EQ(std::exchange(next_nonce, part.last + 1), part.first);
      ASSERT_FALSE(is_range_wide(part));
      NonceTree tree;
      tree.insert_nonces(part);
      ASSERT_LE(tree.get_leaf_count(), 4);
    }
    ASSERT_EQ(next_nonce, last + 1);
  }
}

class NonceGrowthTest : public LedgerFixture {
 protected:
  /// Each takes 86 leaves.
  std::vector<Transaction> make_wide_cancellations(Nonce count) {
    std::vector<Transaction> transactions;
    for (Nonce index = 1; index <= count; ++index) {
      transactions.push_back(sign_operation(1, (index << 52) + 1, CancelNonces{((index + 1) << 52) - 2}));
    }
    return transactions;
  }

  /// Each takes one leaf.
  std::vector<Transaction> make_sparse_transfers(Nonce count) {
    std::vector<Transaction> transactions;
    for (Nonce index = 1; index <= count; ++index) {
      transactions.push_back(sign_operation(1, index << 30, Transfer{.recipient = 2, .amount = 1}));
    }
    return transactions;
  }

  static ptrdiff_t count_full_skips(const ExecutedBlockPtr& executed) {
    return std::ranges::count(executed->results.results, ExecutionResult(SkipReason::nonce_ranges_full));
  }
};

TEST_F(NonceGrowthTest, ALargeTreeSkipsWideCancellationsAndAProverAgrees) {
  ledger.append_block(make_sparse_transfers(40));
  std::vector transactions = make_wide_cancellations(763);
  transactions.push_back(sign_operation(1, 0, CancelNonces{999'999}));
  for (const NonceRange& part : split_wide_range({(Nonce{1} << 63) + 77, (Nonce{1} << 63) + 10'000'000})) {
    transactions.push_back(sign_operation(1, part.first, CancelNonces{part.last}));
  }
  EXPECT_EQ(count_full_skips(ledger.append_block(transactions)), 763 - 12);
  EXPECT_LT(ledger.executor->get_nonce_leaf_total(), large_tree_leaf_count + 110);
  ledger.committer->commit_block(1);
  const SegmentWitness witness = ledger.committer->build_witness({2, 760, static_cast<uint32_t>(transactions.size())});
  EXPECT_EQ(replay_segment(chain, witness).value().end,
            make_boundary_checkpoint(ledger.committer->commit_block(2)->header));
}

TEST_F(NonceGrowthTest, AListSkipsWideCancellationsOnlyFromVersion2) {
  const std::vector transactions = make_wide_cancellations(763);
  EXPECT_EQ(count_full_skips(ledger.append_block(transactions)), 763 - 12);
  ledger.roll_back(0);
  EXPECT_EQ(count_full_skips(ledger.append_block(transactions, RulesVersion::version_1)), 0);
}

TEST_F(NonceGrowthTest, LeafTotalFollowsConversionRollbackFinalizationAndSnapshots) {
  ledger.append_block(make_wide_cancellations(2));
  ledger.committer->commit_block(1);
  ledger.finalize(1);
  ledger.append_block(make_sparse_transfers(40));
  EXPECT_EQ(ledger.executor->get_nonce_leaf_total(), 2 * 86 + 40);
  ledger.roll_back(1);
  EXPECT_EQ(ledger.executor->get_nonce_leaf_total(), 2 * 86);

  ledger.append_block(make_sparse_transfers(50));
  ledger.committer->commit_block(2);
  ledger.finalize(2);
  EXPECT_EQ(ledger.executor->get_nonce_leaf_total(), 2 * 86 + 50);
  const auto restored = Executor::create(chain, 2);
  restored->append_accounts(ledger.executor->read_snapshot_accounts(ledger.executor->begin_snapshot()));
  EXPECT_EQ(restored->get_nonce_leaf_total(), 2 * 86 + 50);
}

}  // namespace
}  // namespace proofledger
