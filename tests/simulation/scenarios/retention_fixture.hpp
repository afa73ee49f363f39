#pragma once

#include "simulation/scenarios/history_checks.hpp"

namespace proofledger {

inline constexpr uint32_t first_archive_index = 4;

inline ClusterOptions make_retention_options() {
  ClusterOptions options{.chain = {.archive_count = 4, .governance_key_count = 1}};
  ProducerSettings& producer = options.settings.producer;
  producer.snapshot_interval_transactions = 600;
  producer.snapshot_sync_transactions_min = 600;
  producer.block_segment_height_count = 16;
  producer.retention_block_count = 32;
  producer.custody_check_interval = 200ms;
  ConsensusSettings& consensus = options.settings.consensus;
  consensus.header_segment_height_count = 16;
  consensus.header_retention_count = 32;
  consensus.header_skip_lag_min = 64;
  return options;
}

/// A loaded cluster whose producers have begun to prune.
class RetentionTest : public LoadedClusterTest {
 protected:
  explicit RetentionTest(const ClusterOptions& options = make_retention_options()) : LoadedClusterTest(options) {
    wait_until_pruned(producer, 64);
  }

  void wait_until_pruned(const ClusterMember& member, Height height) {
    cluster.wait_until("the height is pruned", [&] { return member.get_number("pruned_height") >= height; });
  }

  void expect_no_pruning() {
    cluster.run_for(1s);
    const Height height = producer.get_number("pruned_height");
    cluster.run_for(8s);
    EXPECT_EQ(producer.get_number("pruned_height"), height);
    EXPECT_GT(producer.get_number("prunable_blocks"), 0);
  }

  const Submission& get_oldest_submission() {
    return **std::ranges::min_element(cluster.get_workload().get_submissions(), {}, [](const Submission* submission) {
      return submission->record ? submission->height : UINT64_MAX;
    });
  }

  ClusterMember& producer = cluster.get_member(make_producer_id(2));
  ClusterMember& archive = cluster.get_member(make_producer_id(first_archive_index));
};

}  // namespace proofledger
