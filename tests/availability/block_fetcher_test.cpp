#include "availability/block_fetcher.hpp"

#include <gtest/gtest.h>

#include "simulator/simulator.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

TEST(BlockFetcherTest, MissingManifestThatHasArrivedCausesNoFurtherWork) {
  const TestChain chain;
  const Hash& chain_id = chain.get_context().chain_id;
  Simulator simulator(1);
  Runtime& runtime = simulator.add_host(make_producer_id(0)).start_runtime();
  const SigningKey key = chain.get_signing_key(make_producer_id(0));
  PeerTable peers(runtime, 4, 0);
  size_t update_request_count = 0;
  const HolderContext context{runtime, chain.get_shared_context(), 0, key, peers, [&] { ++update_request_count; }};
  BlockTree tree({0, chain_id});
  const BatchPool pool(4);
  const auto store = BlockStore::open(runtime.file_system, "/blocks", chain_id, 16).value();
  BlockWriter writer(context, *store, tree);
  BlockFetcher fetcher({context, tree, pool, *store, writer});

  const OrderedBlockPtr block = create_block(tree.get_tip(), 1, {});
  tree.add_manifest(block->get_manifest());
  fetcher.update(0, 1, block->block->get_key());
  EXPECT_EQ(update_request_count, 0);
}

}  // namespace
}  // namespace proofledger
