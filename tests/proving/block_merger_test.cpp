#include "proving/block_merger.hpp"

#include <gmock/gmock.h>

#include "proving/proving_fixture.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// A block of eight ranges of one transaction each.
class BlockMergerTest : public ProvingFixture {
 protected:
  void SetUp() override {
    ASSERT_TRUE(provers.handle_message(0, encode(ProverResponse(ProverCapacity{4}))));
    const auto get_checkpoint = [&](uint32_t index) {
      Checkpoint checkpoint = get_boundary(index / 8);
      checkpoint.transaction_index = index % 8;
      return checkpoint;
    };
    for (uint32_t index = 0; index < 8; ++index)
      ranges.push_back(make_proof(get_checkpoint(index), get_checkpoint(index + 1)));
  }

  /// Passes the ranges at `indexes` to the merger, and returns the number of children of each job that it starts.
  std::vector<size_t> merge_ranges(const std::vector<size_t>& indexes) {
    std::vector<const Proof*> pieces;
    pieces.reserve(indexes.size());
    for (const size_t index : indexes) pieces.push_back(&ranges[index]);
    if (pieces.size() == ranges.size()) {
      merger.merge_block(block_key, pieces);
    } else {
      merger.merge_early(block_key, pieces, ranges.size() - pieces.size());
    }
    std::vector<size_t> child_counts;
    for (const auto& [peer, message] : std::exchange(transport.messages, {})) {
      const JobRequest request = decode_alternative<ProverRequest, JobRequest>(*message).value();
      const std::vector<Proof>& children = std::get<MergeInput>(request.input).children;
      child_counts.push_back(children.size());
      results.push_back({request.job_id, make_proof(children.front().statement.begin, children.back().statement.end)});
    }
    return child_counts;
  }

  void finish_jobs() {
    for (const JobResult& result : std::exchange(results, {}))
      ASSERT_TRUE(provers.handle_message(0, encode(ProverResponse(result))));
    simulator.run_for(2ms);
  }

  BlockKey block_key = append_block(8)->block->get_key();
  BlockMerger merger{proving};
  std::vector<Proof> ranges;
  std::vector<JobResult> results;
};

TEST_F(BlockMergerTest, OneMergeOfThreeChildrenFollowsTheLastRange) {
  EXPECT_THAT(merge_ranges({0, 1, 2, 6, 7}), IsEmpty());
  EXPECT_THAT(merge_ranges({0, 1, 2, 3, 7}), ElementsAre(4));
  EXPECT_THAT(merge_ranges({0, 1, 2, 3, 4, 6, 7}), ElementsAre(2));
  finish_jobs();
  EXPECT_THAT(merge_ranges({0, 1, 2, 3, 4, 6, 7}), ElementsAre(2));
  EXPECT_THAT(merge_ranges({0, 1, 2, 3, 4, 5, 6, 7}), IsEmpty());
  finish_jobs();
  EXPECT_THAT(merge_ranges({0, 1, 2, 3, 4, 5, 6, 7}), ElementsAre(3));
}

TEST_F(BlockMergerTest, MergesTheRangesItselfOnlyWhenTheCollectionIsOverdue) {
  ASSERT_TRUE(merger.start_collection(block_key));
  transport.messages.clear();
  EXPECT_THAT(merge_ranges({0, 1, 2, 3, 4, 5, 6}), IsEmpty());
  EXPECT_THAT(merge_ranges({0, 1, 2, 3, 4, 5, 6, 7}), IsEmpty());
  simulator.run_for(30ms);
  EXPECT_THAT(merge_ranges({0, 1, 2, 3, 4, 5, 6, 7}), ElementsAre(8));
  finish_jobs();
  EXPECT_FALSE(merger.start_collection({.height = 2}));
  simulator.run_for(1s);
  EXPECT_TRUE(merger.start_collection({.height = 2}));
}

TEST_F(BlockMergerTest, PublishesOnlyACollectedProofThatFitsTheChain) {
  const auto collect = [&](const Checkpoint& begin, const Checkpoint& end) {
    simulator.run_for(1s);
    results.push_back({merger.start_collection(block_key).value().job_id, make_proof(begin, end)});
    finish_jobs();
    merger.update(0);
    return proofs.get_added_count();
  };
  Checkpoint wrong_begin = get_boundary(0);
  wrong_begin.state_root.bytes[0] ^= 1;
  EXPECT_EQ(collect(wrong_begin, get_boundary(1)), 0);
  Checkpoint fork_end = get_boundary(1);
  fork_end.sealed_block.ordering_id.bytes[0] ^= 1;
  EXPECT_EQ(collect(get_boundary(0), fork_end), 0);
  EXPECT_EQ(collect(get_boundary(0), ranges[3].statement.end), 0);
  EXPECT_EQ(collect(get_boundary(0), get_boundary(1)), 1);
}

TEST_F(BlockMergerTest, IgnoresAnEarlyMergeOfARangeThatWasReplaced) {
  const Proof true_range = ranges[3];
  ranges[3].statement.end.open_ordering_id.bytes[0] ^= 1;
  EXPECT_THAT(merge_ranges({0, 1, 2, 3, 4}), ElementsAre(4));
  finish_jobs();
  ranges[3] = true_range;
  EXPECT_THAT(merge_ranges({0, 1, 2, 3, 4, 5, 6, 7}), ElementsAre(8));
}

}  // namespace
}  // namespace proofledger
