// Only a block that was stored before an upgrade may have the rules of an earlier version.

#include <gtest/gtest.h>

#include "history/block_store.hpp"
#include "simulation/scenarios/failed_views.hpp"

namespace proofledger {
namespace {

/// Starts a cluster whose first `holder_count` producers, including the leader, have a block of `version` with the
/// current time on disk. All clocks then advance by `clock_offset`.
bool finalizes_block(RulesVersion version, uint32_t holder_count,
                     void (*inject_view_failures)(SimulatedCluster&) = nullptr, Duration clock_offset = 0s) {
  SimulatedCluster cluster;
  const ChainContext& chain = cluster.get_chain();
  const BlockHeader& genesis = chain.genesis_header;
  const OrderedBlockPtr block = create_block(
      {0, genesis.ordering_id}, cluster.get_member(make_producer_id(0)).host.get_runtime().scheduler.get_wall_time_ms(),
      {}, version, chain.genesis.account_count);
  for (ClusterMember& member : cluster.get_members()) member.host.settings.wall_clock_offset = clock_offset;
  for (uint32_t index = 0; index < holder_count; ++index) {
    ClusterMember& holder = cluster.get_member(make_producer_id(index));
    holder.host.crash();
    BlockStore::open(holder.host.get_file_system(), "/data/blocks", chain.chain_id,
                     ClusterOptions().settings.producer.block_segment_height_count)
        .value()
        ->append_blocks(std::array{block});
    holder.restart();
  }
  if (inject_view_failures != nullptr) {
    bool is_ordered = false;
    const auto orders_block = [&](const SentMessage& message) {
      if (message.channel != Channel::consensus) return false;
      const auto certificate = decode_alternative<ConsensusMessage, QuorumCertificate>(*message.bytes);
      return certificate && certificate->vote.tip.ordering_id == block->block->ordering_id;
    };
    cluster.schedule_after_message(orders_block, [&] { is_ordered = true; });
    cluster.wait_until("a certificate orders the block", [&] { return is_ordered; });
    inject_view_failures(cluster);
  }
  cluster.wait_until_ready();
  cluster.get_workload().submit_transfer(1, 2, 1);
  cluster.finish();
  const HeaderStore& headers = *cluster.get_member(make_producer_id(3)).get_header_store();
  return headers.read_header(1).value().ordering_id == block->block->ordering_id;
}

TEST(RulesVersionTest, LeaderCannotOrderANewBlockOfVersion1) {
  EXPECT_FALSE(finalizes_block(RulesVersion::version_1, 1));
}

TEST(RulesVersionTest, FailedViewsAdmitNoNewBlockOfVersion1) {
  EXPECT_FALSE(finalizes_block(RulesVersion::version_1, 1, fail_views));
  EXPECT_FALSE(finalizes_block(RulesVersion::version_1, 1, pause_successive_leaders));
}

TEST(RulesVersionTest, StoredTailOfVersion1BecomesFinalAfterFailedViews) {
  EXPECT_TRUE(finalizes_block(RulesVersion::version_1, 3, fail_views));
  EXPECT_TRUE(finalizes_block(RulesVersion::version_1, 3, pause_successive_leaders));
}

TEST(RulesVersionTest, StoredTailOfVersion1BecomesFinal) {
  EXPECT_TRUE(finalizes_block(RulesVersion::version_1, 3));
}

TEST(RulesVersionTest, BlockOfVersion2Or3BecomesFinalOnlyAsAStoredTail) {
  for (const RulesVersion version : {RulesVersion::version_2, RulesVersion::version_3}) {
    EXPECT_FALSE(finalizes_block(version, 1));
    EXPECT_TRUE(finalizes_block(version, 3));
  }
}

TEST(RulesVersionTest, StoredTailWithAnUncheckedTimestampIsDropped) {
  for (const RulesVersion version : {RulesVersion::version_1, RulesVersion::version_2}) {
    EXPECT_FALSE(finalizes_block(version, 4, nullptr, 24h));
    EXPECT_FALSE(finalizes_block(version, 4, nullptr, -24h));
  }
  for (const RulesVersion version : {RulesVersion::version_3, RulesVersion::version_4}) {
    EXPECT_TRUE(finalizes_block(version, 4, nullptr, 24h));
  }
}

}  // namespace
}  // namespace proofledger
