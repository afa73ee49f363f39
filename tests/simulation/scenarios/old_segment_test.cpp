#include "simulation/scenarios/history_checks.hpp"

namespace proofledger {
namespace {

constexpr uint64_t segment_height_count = 32;

ClusterOptions make_segment_options(uint64_t header_segment_height_count) {
  ClusterOptions options{.chain = {.producer_count = 4, .prover_count = 1}};
  options.settings.producer.block_segment_height_count = segment_height_count;
  options.settings.consensus.header_segment_height_count = header_segment_height_count;
  options.settings.producer.snapshot_interval_transactions = 3000;
  options.settings.producer.idle_block_interval = 50ms;
  options.settings.producer.scrub_interval = 1000s;
  return options;
}

std::string get_block_file_path(uint64_t segment_index) {
  return fmt::format("/data/blocks/{:020}/{:020}.blocks", 1, (segment_index * segment_height_count) + 1);
}

/// The parameter is the number of heights in a segment of headers.
using OldSegmentTest = testing::TestWithParam<uint64_t>;

TEST_P(OldSegmentTest, StartSkipsUnchangedSegmentsAndFindsDeletedAndTruncatedOnes) {
  size_t job_count = 0;
  SimulatedCluster cluster(make_segment_options(GetParam()));
  cluster.wait_until_ready();
  cluster.wait_until("15 segments are old", [&] { return cluster.get_finalized_height() > 1536; }, 300s);
  ClusterMember& holder = get_follower(cluster, 1);
  holder.host.settings.adjust_job_duration = [&](std::string_view queue_name, Duration duration) {
    job_count += queue_name == "inventory" ? 1 : 0;
    return duration;
  };
  const auto restart_holder = [&] {
    holder.restart();
    job_count = 0;
    cluster.wait_until("the holder is ready", [&] { return holder.get_status().is_ready; });
    return job_count;
  };
  holder.host.crash();
  SimulatedFileSystem& disk = holder.host.get_file_system();
  disk.remove_file("/data/checked-segments");
  const size_t complete_job_count = restart_holder();
  EXPECT_LE(restart_holder() + 10, complete_job_count);

  const Height height = cluster.get_finalized_height();
  holder.host.crash();
  ++holder.data_loss_count;
  disk.remove_file(get_block_file_path(3));
  disk.open_file(get_block_file_path(7), OpenMode::read_write_create)->truncate(8192);
  holder.restart();
  // The scrub would find the same blocks, so it gets no time to.
  holder.host.settings.adjust_job_duration = [](std::string_view queue_name, Duration duration) {
    return queue_name == "history" ? 3s : duration;
  };
  cluster.run_for(2500ms);
  EXPECT_GT(holder.get_number("repaired_blocks_total"), segment_height_count + 20);
  holder.host.settings.adjust_job_duration = nullptr;
  cluster.wait_until("the holder is ready", [&] { return holder.get_status().is_ready; });
  EXPECT_EQ(count_stored_blocks(cluster, holder, height), height);
}

// With the shipped size, all old blocks have their headers in a file that still grows.
INSTANTIATE_TEST_SUITE_P(HeaderSegments, OldSegmentTest,
                         testing::Values(segment_height_count, 8 * segment_height_count,
                                         HeaderStore::default_segment_height_count));

}  // namespace
}  // namespace proofledger
