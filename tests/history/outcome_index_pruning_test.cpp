#include <gtest/gtest.h>

#include "history/outcome_database.hpp"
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

TEST(OutcomeIndexGapTest, FindsEachSkippedRange) {
  IndexGap gap;
  for (const Height height : {2, 3, 6, 8, 9}) gap.add_block({.height = height, .is_skipped = true});
  const std::vector<std::array<Height, 2>> expected_ranges{{2, 3}, {2, 3}, {2, 3}, {6, 6}, {6, 6},
                                                           {6, 6}, {8, 9}, {8, 9}, {8, 9}};
  for (Height height = 1; height <= 9; ++height) EXPECT_EQ(gap.find_skipped_range(height), expected_ranges[height - 1]);
}

TEST(OutcomeIndexGapTest, IntactRangesSurviveARestart) {
  const TemporaryDirectory directory;
  for (const bool is_reopened : {false, true}) {
    const auto database = OutcomeDatabase::open(directory.get_path(), make_test_hash(1), nullptr).value();
    for (Height height = 1; height <= 3 && !is_reopened; ++height) {
      const auto block =
          std::make_shared<const BlockSummary>(BlockSummary{.height = height, .is_skipped = height != 2});
      database->ingest_blocks({&block, 1});
    }
    EXPECT_EQ(database->get_gap().find_skipped_range(2).front(), 3);
  }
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
