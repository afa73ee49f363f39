#include "availability/block_writer.hpp"

#include <gtest/gtest.h>

#include "simulator/simulator.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

class BlockWriterTest : public testing::Test {
 protected:
  const TestChain chain;
  const Hash& chain_id = chain.get_context().chain_id;
  Simulator simulator{1};
  SimulatedHost& host = simulator.add_host(make_producer_id(0));
  Runtime& runtime = host.start_runtime();
  const SigningKey key = chain.get_signing_key(make_producer_id(0));
  PeerTable peers{runtime, 4, 0};
  const HolderContext context{runtime, chain.get_shared_context(), 0, key, peers, [] {}};
  BlockTree tree{BlockKey{0, chain_id}};
  const std::unique_ptr<BlockStore> store = BlockStore::open(runtime.file_system, "/blocks", chain_id, 16).value();
};

TEST_F(BlockWriterTest, WaitForSpaceRetainsNoBlockOfAReplacedTree) {
  BlockWriter writer(context, *store, tree, "/blocks");
  host.get_file_system().set_capacity(uint64_t{32} << 20);

  const OrderedBlockPtr first_block = create_block(tree.get_tip(), 1, {});
  OrderedBlockPtr skipped_block = create_block(first_block->block->get_key(), 2, {});
  const BlockKey snapshot_key = skipped_block->block->get_key();
  const std::weak_ptr<const OrderedBlock> skipped_reference = skipped_block;
  writer.store_block(first_block);
  writer.store_block(std::move(skipped_block));
  simulator.run_for(1s);
  ASSERT_TRUE(writer.is_waiting_for_space());

  // Loading a snapshot replaces the tree.
  tree = BlockTree(snapshot_key);
  const OrderedBlockPtr next_block = create_block(snapshot_key, 3, {});
  writer.store_block(next_block);
  simulator.run_for(1s);
  EXPECT_TRUE(skipped_reference.expired());

  host.get_file_system().set_capacity(std::nullopt);
  simulator.run_for(1s);
  EXPECT_FALSE(writer.is_waiting_for_space());
  EXPECT_TRUE(store->read_block(next_block->block->get_key()));
}

TEST_F(BlockWriterTest, DroppedBlocksWaitForTheChainAndAreNotWrittenOnceItIsFinal) {
  BlockWriter writer(context, *store, tree);
  host.settings.adjust_job_duration = [](std::string_view, Duration) { return Duration(1s); };
  const auto append_block = [&](const BlockKey& parent, uint64_t timestamp_ms) {
    const OrderedBlockPtr block = create_block(parent, timestamp_ms, {});
    writer.store_block(block);
    tree.select_tip(block->block->get_key());
    return block->block->get_key();
  };
  const BlockKey first_key = append_block(tree.get_tip(), 1);
  const BlockKey dropped_key = append_block(first_key, 2);
  const BlockKey last_dropped_key = append_block(dropped_key, 3);
  const BlockKey second_key = append_block(first_key, 4);
  const BlockKey third_key = append_block(second_key, 5);

  simulator.run_for(2500ms);
  EXPECT_EQ(tree.get_durable_height(), third_key.height);
  EXPECT_FALSE(tree.find_entry(dropped_key)->is_durable);
  EXPECT_GE(writer.get_delay(), 2s);

  for (const BlockKey& final_key : {first_key, second_key, third_key}) tree.append_final(final_key);
  tree.advance_root(third_key.height);
  simulator.run_for(10s);
  EXPECT_TRUE(store->read_block(dropped_key));
  EXPECT_FALSE(store->read_block(last_dropped_key));
  EXPECT_EQ(writer.get_delay(), 0s);

  // A long stall excuses no leader for long after its end.
  host.settings.adjust_job_duration = [](std::string_view, Duration) { return Duration(25s); };
  append_block(third_key, 6);
  simulator.run_for(26s);
  EXPECT_GE(writer.get_delay(), 25s);
  simulator.run_for(3s);
  EXPECT_EQ(writer.get_delay(), 0s);
}

}  // namespace
}  // namespace proofledger
