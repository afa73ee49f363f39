#include "availability/messages.hpp"
#include "recovery/messages.hpp"
#include "simulation/scenarios/retention_fixture.hpp"
#include "storage/pruned_height_file.hpp"
#include "storage/record_log.hpp"

namespace proofledger {
namespace {

size_t count_files(const ClusterMember& member, std::string_view extension) {
  return std::ranges::count_if(member.host.get_file_system().copy_image().files,
                               [&](const auto& file) { return file.first.extension() == extension; });
}

TEST_F(RetentionTest, DisksOfProducersAndValidatorsStayBounded) {
  wait_until_pruned(producer, 320);
  EXPECT_LE(count_files(producer, ".blocks"), 6);
  EXPECT_LE(count_files(producer, ".headers"), 6);
  EXPECT_LE(count_files(get_validator(0), ".headers"), 4);
  EXPECT_EQ(archive.get_number("pruned_height"), 0);
  EXPECT_GE(archive.get_number("block_copy_count_min"), 4);
  expect_complete_history(cluster, archive);
  cluster.finish();
}

TEST_F(RetentionTest, PrunedLookUpNamesTheArchives) {
  const QueryError error = std::get<QueryError>(look_up(cluster, producer, get_oldest_submission().get_key()));
  EXPECT_EQ(error.code, ErrorCode("pruned"));
  EXPECT_THAT(error.message, testing::HasSubstr(cluster.get_chain().get_address(archive.get_id())));
}

TEST_F(RetentionTest, StoppedArchiveSuspendsPruning) {
  archive.host.crash();
  expect_no_pruning();
  archive.restart();
  wait_until_pruned(producer, cluster.get_finalized_height());
  cluster.finish();
}

TEST_F(RetentionTest, CustodyCheckFromBeforeAHandoverPrunesNothing) {
  constexpr Duration answer_delay = 4s;
  const ClusterMember& slow_archive = cluster.get_member(make_producer_id(first_archive_index + 1));
  std::optional<TimePoint> check_time;
  cluster.schedule_after_message(
      [&](const SentMessage& message) {
        if (&message.sender != &producer.host || message.channel != Channel::snapshot) return false;
        const auto check = decode_alternative<RecoveryMessage, CustodyCheck>(*message.bytes);
        // The check that completes a segment.
        return check && check->heights.size() > 1 && check->heights.back() % 16 == 0;
      },
      [&] {
        check_time = cluster.get_simulator().get_time();
        cluster.get_network().set_delay_rule([&](const SentMessage& message) -> Duration {
          const bool is_answer = &message.sender == &slow_archive.host && &message.receiver == &producer.host &&
                                 message.channel == Channel::snapshot;
          return is_answer ? std::max<Duration>(*check_time + answer_delay - cluster.get_simulator().get_time(), 0s)
                           : 0s;
        });
      });
  cluster.wait_until("the producer checks the archives", [&] { return check_time.has_value(); });
  const Height pruned_height = producer.get_number("pruned_height");
  ProducerMember member = cluster.get_chain().membership.producers[first_archive_index];
  member.is_archive = false;
  cluster.change_membership({.producers = {{first_archive_index, member}}});
  cluster.wait_until("the producer has the next epoch", [&] { return producer.get_number("epoch") == 1; });
  ASSERT_LT(cluster.get_simulator().get_time(), *check_time + answer_delay);
  const uint64_t failure_count = producer.get_number("failed_custody_challenges_total");
  cluster.run_for(2 * answer_delay);
  EXPECT_EQ(producer.get_number("failed_custody_challenges_total"), failure_count);
  EXPECT_EQ(producer.get_number("pruned_height"), pruned_height);
}

TEST_F(RetentionTest, ArchiveThatGuessesAnswersSuspendsPruning) {
  archive.restart("guess-custody");
  expect_no_pruning();
  EXPECT_GT(producer.get_number("failed_custody_challenges_total"), 0);
  EXPECT_EQ(producer.get_number("block_copy_count"), 7);
  cluster.finish();
}

/// Reports a gap in its index, as version 0.2.0 could leave one.
class GapReporter final : public ForwardingTransport {
 public:
  GapReporter(Transport& transport, const HeightRange& gap) : ForwardingTransport(transport), gap_(gap) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (channel != Channel::ordering) return ForwardingTransport::send(peer, channel, std::move(message));
    if (auto status = decode_alternative<OrderingMessage, HolderStatus>(*message)) {
      status->index_gap = gap_;
      message = encode_shared<OrderingMessage>(std::move(*status));
    }
    return ForwardingTransport::send(peer, channel, std::move(message));
  }

 private:
  HeightRange gap_;
};

TEST_F(RetentionTest, PruningStopsBeforeAGapInAnArchivesIndex) {
  const Height gap_height = cluster.get_finalized_height() + 40;
  archive.host.settings.decorate_transport = [gap_height](Runtime& runtime) {
    return std::make_unique<GapReporter>(runtime.transport, HeightRange{gap_height, gap_height + 1});
  };
  archive.host.restart();
  wait_until_pruned(producer, gap_height - 16);
  cluster.run_for(10s);
  EXPECT_LT(producer.get_number("pruned_height"), gap_height);
}

TEST_F(RetentionTest, ProducerThatBecomesAnArchiveIsReadyOnlyWithItsPrunedBlocks) {
  ProducerMember member = cluster.get_chain().membership.producers[producer.get_id().index];
  member.is_archive = true;
  const Height height = producer.get_number("pruned_height");
  ProverMember prover = cluster.get_chain().membership.provers[producer.get_id().index];
  prover.home_producer = 0;
  cluster.change_membership(
      {.producers = {{producer.get_id().index, member}}, .provers = {{producer.get_id().index, prover}}});
  cluster.wait_until("the archive is ready",
                     [&] { return producer.get_number("epoch") == 1 && producer.get_status().is_ready; });
  producer.scan_durable_blocks();
  EXPECT_EQ(count_stored_blocks(cluster, producer, height), height);
}

TEST_F(RetentionTest, ErasedArchiveRestoresWhatProducersPruned) {
  archive.restore_disk({});
  archive.restart();
  expect_complete_history(cluster, archive);
  wait_until_pruned(producer, cluster.get_finalized_height());
  cluster.finish();
}

TEST_F(RetentionTest, EmptyProducerSyncsWithoutFetchingPrunedBlocks) {
  wait_until_pruned(producer, 256);
  // A producer that continues from an older snapshot retains the 32 blocks below it until its next pruning.
  for (uint32_t index = 0; index < first_archive_index + 4; ++index) {
    const ClusterMember& holder = cluster.get_member(make_producer_id(index));
    cluster.wait_until("the snapshot is recent", [&] { return holder.get_number("snapshot_height") >= 256 + 32; });
  }
  const Height height = cluster.get_finalized_height();
  producer.restore_disk({});
  producer.restart();
  cluster.wait_until("the history is complete", [&] { return producer.get_number("history_height") >= height; });
  EXPECT_GE(producer.get_number("pruned_height"), 256);
  EXPECT_LT(producer.get_number("repaired_blocks_total"), 128);
  cluster.finish();
}

TEST_F(RetentionTest, DiscardedIndexResumesAboveThePrunedHeight) {
  const Height height = cluster.get_finalized_height();
  producer.discard_outcome_index();
  cluster.wait_until("the history is complete", [&] { return producer.get_number("history_height") >= height; });
  EXPECT_EQ(std::get<QueryError>(look_up(cluster, producer, get_oldest_submission().get_key())).code,
            ErrorCode("pruned"));
  cluster.finish();
}

TEST_F(RetentionTest, CorruptPrunedHeightFileLeavesNoHoleInTheIndex) {
  const Height height = producer.get_number("pruned_height");
  // The producer must not prune again.
  archive.host.crash();
  producer.host.crash();
  ++producer.data_loss_count;
  producer.host.get_file_system().flip_bit("/data/headers/pruned-height", 8 * RecordLog::first_record_offset);
  producer.restart();
  EXPECT_LT(producer.get_number("history_height"), height);
  expect_complete_history(cluster, producer);
  cluster.finish();
}

TEST(PrunedHeightTest, HeightThatAValidatorWroteDeletesNoBlock) {
  SimulatedCluster cluster({.settings = {.producer = {.block_segment_height_count = 4}}});
  cluster.start_load({.transactions_per_second = 200});
  ClusterMember& producer = cluster.get_member(make_producer_id(1));
  cluster.wait_until("the producer has several segments", [&] { return producer.get_number("history_height") > 16; });
  producer.host.crash();
  write_pruned_height(producer.host.get_file_system(), "/data/headers", cluster.get_chain().chain_id, 8);
  producer.restart();
  cluster.finish();
  producer.scan_durable_blocks();
  EXPECT_TRUE(producer.has_durable_block({1, cluster.get_checker().get_ledger().get_header(1).ordering_id}));
  EXPECT_EQ(producer.get_number("pruned_height"), 0);
}

TEST_F(RetentionTest, PowerLossDuringEachDiskOperationLosesNothing) {
  for (uint64_t successful_count = 0; successful_count < 120; successful_count += 7) {
    producer.host.get_file_system().arm_crash(successful_count);
    cluster.wait_until("the producer has crashed", [&] { return !producer.host.is_running(); });
    producer.host.lose_power();
    producer.restart();
    cluster.wait_until_ready();
  }
  wait_until_pruned(producer, cluster.get_finalized_height());
  cluster.finish();
}

TEST_F(RetentionTest, ValidatorSkipsHeadersAfterLongPauseAndVotesInTheSameView) {
  ClusterMember& validator = get_validator(0);
  const View view = cluster.get_view();
  validator.host.pause();
  wait_until_pruned(producer, cluster.get_finalized_height() + 128);
  validator.host.resume();
  wait_until_pruned(validator, cluster.get_finalized_height() - 32);
  get_validator(1).host.crash();
  wait_for_progress();
  EXPECT_EQ(cluster.get_view(), view);
  cluster.finish();
}

TEST_F(RetentionTest, EmptyValidatorSkipsToRecentHeaders) {
  ClusterMember& validator = get_validator(0);
  wait_until_pruned(producer, 256);
  validator.restore_disk({});
  validator.restart();
  cluster.wait_until("it has headers", [&] { return validator.get_number("finalized_height") != 0; });
  EXPECT_FALSE(validator.get_header_store()->read_header(200));
  cluster.finish();
}

/// The parameter is the size of a header segment. The lag stays below every threshold for a skip.
class PrunedUpstreamTest : public RetentionTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_retention_options();
    options.settings.consensus = {};
    options.settings.consensus.header_segment_height_count = GetParam();
    return options;
  }

  PrunedUpstreamTest() : RetentionTest(make_options()) {}
};

TEST_P(PrunedUpstreamTest, ValidatorCatchesUpOnAnIdleChain) {
  ClusterMember& validator = get_validator(0);
  validator.host.crash();
  const Height pruned_height = cluster.get_finalized_height() + 32;
  for (uint32_t index = 0; index < first_archive_index; ++index) {
    wait_until_pruned(cluster.get_member(make_producer_id(index)), pruned_height);
  }
  cluster.stop_load();
  validator.restart();
  cluster.wait_until_ready(5s);
  cluster.finish();
}

INSTANTIATE_TEST_SUITE_P(SegmentSizes, PrunedUpstreamTest,
                         testing::Values(16, HeaderStore::default_segment_height_count));

}  // namespace
}  // namespace proofledger
