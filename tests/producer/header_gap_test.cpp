#include "producer/header_gap.hpp"

#include <gtest/gtest.h>

#include "simulator/simulated_file_system.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

/// Four blocks, each with its own certificate. The header at height 2 is corrupt.
class HeaderGapTest : public testing::Test {
 protected:
  HeaderGapTest() {
    for (BlockHeader header = chain.get_context().genesis_header; header.height < 4;) {
      const std::array batches{hash_batch({.transactions = {Transaction()}})};
      blocks.push_back(create_block({header.height, header.ordering_id}, header.timestamp_ms, batches));
      header.parent_hash = hash_header(header);
      ++header.height;
      header.ordering_id = get_key(header.height).ordering_id;
      open_header_store()->append(chain.make_finality_proof({headers.emplace_back(header)}));
    }
    disk.flip_bit("headers/00000000000000000001/00000000000000000001.headers", uint64_t{8} * 512);
  }

  std::unique_ptr<HeaderStore> open_header_store() {
    return HeaderStore::open(disk, "headers", chain.get_context(), 3).value();
  }

  BlockKey get_key(Height height) const { return blocks.at(height - 1)->block->get_key(); }

  TestChain chain;
  SimulatedFileSystem disk;
  std::unique_ptr<BlockStore> block_store = BlockStore::open(disk, "blocks", Hash()).value();
  std::vector<OrderedBlockPtr> blocks;
  std::vector<BlockHeader> headers;
};

TEST_F(HeaderGapTest, GapNeedsStoredBlocksFromItsParentToAProof) {
  const auto header_store = open_header_store();
  block_store->append_blocks(std::span(blocks).subspan(2));
  EXPECT_FALSE(find_header_gap(*header_store, *block_store, get_key(1)));
  block_store->append_blocks(blocks);
  EXPECT_FALSE(find_header_gap(*header_store, *block_store, {1, make_test_hash(1)}));
  EXPECT_EQ(find_header_gap(*header_store, *block_store, get_key(1)).value().keys, std::vector{get_key(2)});
}

TEST_F(HeaderGapTest, ProofCoversOnlyTheParentOfItsFirstHeader) {
  const HeaderGap gap{{get_key(2)}, chain.make_finality_proof({headers[2]})};
  EXPECT_TRUE(verify_finality_proof(chain.get_context(), prove_header_gap(gap, {headers[1]}).value()));
  headers[1].state_root = make_test_hash(1);
  EXPECT_FALSE(prove_header_gap(gap, {headers[1]}));
}

TEST_F(HeaderGapTest, ProofCoversNoEarlierEpoch) {
  ++headers[2].epoch;
  EXPECT_FALSE(prove_header_gap({{get_key(2)}, chain.make_finality_proof({headers[2]})}, {headers[1]}));
}

}  // namespace
}  // namespace proofledger
