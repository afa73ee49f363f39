#include <gtest/gtest.h>

#include "history/outcome_index.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

TEST(OutcomeIndexPruningTest, PrunedHeightSurvivesARestartUntilTheIndexIsDiscarded) {
  const TemporaryDirectory directory;
  const auto open_index = [&] { return open_outcome_index(directory.get_path(), make_test_hash(1)).value(); };
  for (const Height height : {8, 16, 4}) open_index()->prune_through(height);

  const std::unique_ptr<OutcomeIndex> index = open_index();
  index->discard_if_pruned_above(16);
  EXPECT_EQ(index->get_discard_count(), 0);
  index->discard_if_pruned_above(15);
  EXPECT_EQ(index->get_discard_count(), 1);
  EXPECT_EQ(index->get_indexed_height(), 0);
  index->discard_if_pruned_above(0);
  EXPECT_EQ(index->get_discard_count(), 1);
}

TEST(OutcomeIndexGapTest, GapSurvivesARestartUntilTheIndexIsDiscarded) {
  const TemporaryDirectory directory;
  const auto open_index = [&] { return open_outcome_index(directory.get_path(), make_test_hash(1)).value(); };
  for (const Height height : {1, 2}) {
    const std::unique_ptr<OutcomeIndex> index = open_index();
    index->add_block(make_skipped_block(height));
    EXPECT_EQ(index->get_gap().last_height, height);
    index->flush();
  }

  const std::unique_ptr<OutcomeIndex> index = open_index();
  EXPECT_EQ(index->get_indexed_height(), 2);
  EXPECT_EQ(index->get_gap().first_height, 1);
  EXPECT_EQ(index->get_gap().last_height, 2);
  index->discard_if_incomplete();
  EXPECT_EQ(index->get_indexed_height(), 0);
  EXPECT_EQ(index->get_gap().last_height, 0);
  index->discard_if_incomplete();
  EXPECT_EQ(index->get_discard_count(), 1);
}

}  // namespace
}  // namespace proofledger
