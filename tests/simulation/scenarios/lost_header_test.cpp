#include "history/timestamp_index.hpp"
#include "simulation/scenarios/history_checks.hpp"
#include "simulation/scenarios/replica_fixture.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

constexpr Height segment_height_count = 256;
constexpr size_t header_record_size = 256;
constexpr auto first_certificate_path = "/data/headers/00000000000000000001/00000000000000000001.certificates";

ClusterOptions make_lost_header_options(uint64_t header_retention_count = 32) {
  ClusterOptions options;
  options.settings.producer.snapshot_interval_transactions = 500;
  options.settings.consensus.header_segment_height_count = segment_height_count;
  options.settings.consensus.header_retention_count = header_retention_count;
  return options;
}

/// Corrupts the records from `first_height` to `last_height`.
void corrupt_headers(ClusterMember& member, Height first_height, Height last_height) {
  for (Height height = first_height; height <= last_height; ++height) {
    const Height record_index = (height - 1) % segment_height_count;
    member.host.get_file_system().flip_bit(
        fmt::format("/data/headers/00000000000000000001/{:020}.headers", height - record_index),
        (record_index + 1) * header_record_size * 8);
  }
}

/// Removes the certificate files of the first three header segments.
void remove_certificates(ClusterMember& member) {
  for (Height height = 1; height <= 3 * segment_height_count; height += segment_height_count) {
    member.host.get_file_system().remove_file(
        fmt::format("/data/headers/00000000000000000001/{:020}.certificates", height));
  }
}

/// A cluster whose first header segment is in no node's memory, and by default on no validator's disk.
class LostHeaderTest : public LoadedClusterTest {
 protected:
  explicit LostHeaderTest(const ClusterOptions& options = make_lost_header_options()) : LoadedClusterTest(options) {
    cluster.stop_load();
    cluster.start_load({.transactions_per_second = 40});
    const Height height_min = std::max<Height>(HeaderStore::recent_header_count + segment_height_count,
                                               options.settings.consensus.header_segment_height_count);
    cluster.wait_until(
        "the first segment has no recent header", [&] { return cluster.get_finalized_height() > height_min + 16; },
        240s);
    cluster.stop_load();
    cluster.run_for(2s);
    for (ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role == NodeRole::producer) holders.push_back(&member);
    }
  }

  std::unique_ptr<HeaderStore> open_header_store(ClusterMember& member) {
    return HeaderStore::open(member.host.get_file_system(), "/data/headers", cluster.get_chain(), segment_height_count)
        .value();
  }

  void start_holders() {
    for (ClusterMember* holder : holders) holder->start_if_stopped();
  }

  void wait_for_headers(const ClusterMember& member, Height first_height, Height last_height) {
    for (Height height = first_height; height <= last_height; ++height) {
      cluster.wait_until(
          "the header is repaired", [&] { return member.get_header_store()->read_header(height).has_value(); }, 30s);
    }
  }

  ClusterMember& first_holder = cluster.get_member(make_producer_id(0));
  const DiskBackup old_backup = first_holder.back_up_disk();
  std::vector<ClusterMember*> holders;
};

TEST_F(LostHeaderTest, RestoredHoldersCatchUpPastAHeaderThatNoNodeHas) {
  for (ClusterMember* holder : holders)
    holder->restore_disk(holder == &first_holder ? holder->back_up_disk() : old_backup);
  corrupt_headers(first_holder, 200, 200);
  start_holders();
  cluster.wait_until_ready(60s);
  wait_for_progress();
  for (const ClusterMember* holder : holders) {
    wait_for_headers(*holder, 201, segment_height_count);
    EXPECT_EQ(get_error_code(holder->get_header_store()->read_header(200)), "corrupt");
  }
}

TEST_F(LostHeaderTest, ErasedHolderCatchesUpPastAHeaderThatNoNodeHas) {
  for (ClusterMember* holder : holders) {
    holder->restore_disk(holder->back_up_disk());
    corrupt_headers(*holder, 200, 200);
  }
  first_holder.restore_disk({});
  start_holders();
  cluster.wait_until_ready(60s);
  wait_for_progress();
  wait_for_headers(first_holder, 201, segment_height_count);
}

TEST_F(LostHeaderTest, ErasedHolderDoesNotWaitForHeadersThatOnlyALostHeaderProves) {
  // Repaired headers have one certificate for each proof, until the holder fetches more.
  first_holder.restore_disk(first_holder.back_up_disk());
  const FinalityProof proof = open_header_store(first_holder)->read_finality_proof(190, 30).value();
  for (ClusterMember* holder : holders) {
    holder->restore_disk(holder->back_up_disk());
    corrupt_headers(*holder, 190, 200);
    ASSERT_EQ(open_header_store(*holder)->repair_headers(proof), 11);
    corrupt_headers(*holder, 200, 200);
  }
  first_holder.restore_disk({});
  start_holders();
  cluster.wait_until_ready(60s);
  wait_for_progress();
  wait_for_headers(first_holder, 201, segment_height_count);
  for (Height height = 190; height <= 200; ++height)
    EXPECT_EQ(get_error_code(first_holder.get_header_store()->read_header(height)), "corrupt") << height;
}

TEST_F(LostHeaderTest, RestartedSurvivorClaimsNoUnprovableBlockUntilItsRepair) {
  for (ClusterMember* holder : holders)
    holder->restore_disk(holder == &first_holder ? holder->back_up_disk() : old_backup);
  // The repaired headers have no certificates, so their proofs need the header at height 200.
  const FinalityProof proof = open_header_store(first_holder)->read_finality_proof(190, 30).value();
  corrupt_headers(first_holder, 190, 200);
  ASSERT_EQ(open_header_store(first_holder)->repair_headers(proof), 11);
  corrupt_headers(first_holder, 200, 200);
  start_holders();
  cluster.wait_until_ready(60s);
  cluster.run_for(15s);
  const ClusterMember& peer = *holders.back();
  first_holder.restart();
  for (Duration elapsed = 0s; elapsed < 15s; elapsed += 50ms) {
    // A missing block that does not count as lost makes the peer unready.
    ASSERT_EQ(peer.get_number("lost_blocks"), 11);
    cluster.run_for(50ms);
  }
  EXPECT_TRUE(peer.get_status().is_ready);

  first_holder.restore_disk(first_holder.back_up_disk());
  ASSERT_EQ(open_header_store(first_holder)->repair_headers(proof), 1);
  start_holders();
  cluster.run_for(30s);
  for (ClusterMember* holder : holders) expect_complete_history(cluster, *holder);
}

TEST_F(LostHeaderTest, LostRangeDoesNotDelayTheRepairOfALowerHeader) {
  for (ClusterMember* holder : holders) {
    holder->restore_disk(holder->back_up_disk());
    corrupt_headers(*holder, 60, 250);
  }
  start_holders();
  cluster.run_for(10s);
  corrupt_headers(first_holder, 20, 30);
  ASSERT_EQ(get_error_code(first_holder.get_header_store()->read_header(20)), "corrupt");
  wait_for_headers(first_holder, 20, 30);
}

/// All holders are restored from `old_backup`, except `first_holder`, which loses its first certificate segment.
class LostCertificatesTest : public LostHeaderTest {
 protected:
  /// No proof of 512 headers from one of the 1,024 tracked damaged heights may end in the next segment.
  static constexpr Height lost_height_count = 2048;

  explicit LostCertificatesTest(uint64_t header_retention_count = 32, uint64_t snapshot_interval_transactions = 500)
      : LostHeaderTest(make_options(header_retention_count, snapshot_interval_transactions)) {
    for (ClusterMember* holder : holders)
      holder->restore_disk(holder == &first_holder ? holder->back_up_disk() : old_backup);
    first_holder.host.get_file_system().remove_file(
        "/data/headers/00000000000000000001/00000000000000000001.certificates");
    // The restored holders have skipped that segment, as they do once the repair of `first_holder` has stalled.
    const auto open_store = [&](ClusterMember& member) {
      return HeaderStore::open(member.host.get_file_system(), "/data/headers", cluster.get_chain(), lost_height_count)
          .value();
    };
    const FinalityProof proof = open_store(first_holder)->read_finality_proof(lost_height_count + 1, 1).value();
    for (ClusterMember* holder : holders) {
      if (holder != &first_holder) open_store(*holder)->append(proof);
    }
    start_holders();
  }

  static ClusterOptions make_options(uint64_t header_retention_count, uint64_t snapshot_interval_transactions) {
    ClusterOptions options = make_lost_header_options(header_retention_count);
    options.settings.consensus.header_segment_height_count = lost_height_count;
    options.settings.producer.snapshot_interval_transactions = snapshot_interval_transactions;
    return options;
  }
};

TEST_F(LostCertificatesTest, RestoredHoldersDoNotWaitForCertificatesThatNoNodeHas) {
  cluster.wait_until_ready(60s);
  wait_for_progress();
}

/// The validators have pruned the first segment.
class LostCertificatesWithoutSnapshotTest : public LostCertificatesTest {
 protected:
  LostCertificatesWithoutSnapshotTest() : LostCertificatesTest(8, 1'000'000) {}
};

TEST_F(LostCertificatesWithoutSnapshotTest, OlderHoldersCatchUpPastLostCertificates) {
  cluster.wait_until_ready(60s);
  wait_for_progress();
  for (ClusterMember* holder : holders) expect_complete_history(cluster, *holder);
}

/// The validators keep all headers.
class ValidatorOnlyCertificatesTest : public LostCertificatesTest {
 protected:
  ValidatorOnlyCertificatesTest() : LostCertificatesTest(0) {}
};

TEST_F(ValidatorOnlyCertificatesTest, LostCertificateSegmentDoesNotStallRestoredHolders) {
  cluster.wait_until_ready(60s);
  cluster.run_for(30s);
  for (ClusterMember* holder : holders) expect_complete_history(cluster, *holder);
}

/// One holder has every final block and one corrupt header, which only the validators have, unless they prune. The
/// other holders are restored from `old_backup`.
class ValidatorOnlyHeaderTest : public LostHeaderTest {
 protected:
  static constexpr Height corrupt_height = 200;

  explicit ValidatorOnlyHeaderTest(uint64_t snapshot_interval_transactions = 500, uint64_t header_retention_count = 0)
      : LostHeaderTest(make_options(snapshot_interval_transactions, header_retention_count)) {
    for (ClusterMember* holder : holders)
      holder->restore_disk(holder == &first_holder ? holder->back_up_disk() : old_backup);
    corrupt_headers(first_holder, corrupt_height, corrupt_height);
  }

  static ClusterOptions make_options(uint64_t snapshot_interval_transactions, uint64_t header_retention_count) {
    ClusterOptions options = make_lost_header_options(header_retention_count);
    options.settings.producer.snapshot_interval_transactions = snapshot_interval_transactions;
    options.chain.governance_key_count = 1;
    return options;
  }

  void submit_replacement(uint32_t index) {
    cluster.change_membership({.producers = {{index, cluster.get_plan().create_producer(index)}}});
    // The checker accepts an unreadable header only on a disk that was erased, restored or corrupted.
    ClusterMember& replacement = cluster.get_member(make_producer_id(index));
    replacement.restore_disk({});
    replacement.start_if_stopped();
  }

  /// Stops `first_holder`, and repairs its header at `corrupt_height` with `intact_proof`.
  void restore_header() {
    first_holder.restore_disk(first_holder.back_up_disk());
    ASSERT_EQ(open_header_store(first_holder)->repair_headers(intact_proof), 1);
  }

  const FinalityProof intact_proof = first_holder.get_header_store()->read_finality_proof(corrupt_height, 30).value();
};

class PrunedValidatorHeaderTest : public ValidatorOnlyHeaderTest {
 protected:
  PrunedValidatorHeaderTest() : ValidatorOnlyHeaderTest(500, 32) {}
};

TEST_F(PrunedValidatorHeaderTest, OnlyHolderOfABlockWithACorruptHeaderIsNotRemoved) {
  start_holders();
  cluster.wait_until_ready(60s);
  wait_for_progress();
  const BlockKey key{corrupt_height, cluster.get_checker().get_ledger().get_header(corrupt_height).ordering_id};
  for (ClusterMember* holder : holders) ASSERT_EQ(holder->has_durable_block(key), holder == &first_holder);

  // A holder that lacks the block can still be replaced.
  submit_replacement(3);
  cluster.wait_for_last_epoch(60s);

  submit_replacement(0);
  cluster.run_for(15s);
  wait_for_progress();
  ASSERT_EQ(cluster.get_final_epoch(), 1);

  restore_header();
  first_holder.start_if_stopped();
  cluster.wait_until("the removal is final", [&] { return cluster.get_final_epoch() == 2; }, 60s);
  for (const uint32_t index : {1, 2, 3})
    EXPECT_TRUE(cluster.get_member(make_producer_id(index)).has_durable_block(key));
}

class HeaderAboveSnapshotTest : public ValidatorOnlyHeaderTest {
 protected:
  HeaderAboveSnapshotTest() : ValidatorOnlyHeaderTest(1'000'000) {}
};

TEST_F(HeaderAboveSnapshotTest, CorruptHeaderAboveTheNewestSnapshotDoesNotHaltARestoredCluster) {
  const Height final_height = cluster.get_finalized_height();
  // A holder also claims the blocks that it had indexed at its start, so the wrong report needs an index that lags.
  DiskBackup backup = first_holder.back_up_disk();
  backup.indexed_height = 0;
  first_holder.restore_disk(backup);
  start_holders();
  cluster.run_for(60s);
  ASSERT_LT(first_holder.get_status().numbers.at("snapshot_height"), corrupt_height);
  const bool is_ready = first_holder.get_status().is_ready;
  const Height last_unavailable_height = first_holder.get_number("last_unavailable_height");
  ASSERT_EQ(count_stored_blocks(cluster, first_holder, final_height), final_height);
  EXPECT_TRUE(is_ready);
  EXPECT_LE(last_unavailable_height, corrupt_height);
  cluster.wait_until_ready(60s);
  wait_for_progress();
}

TEST_F(HeaderAboveSnapshotTest, ValidatorsRepairTheHeaderOfAHolderWithAnIntactIndex) {
  start_holders();
  cluster.wait_until_ready(60s);
  wait_for_progress();
  cluster.run_for(30s);
  for (ClusterMember* holder : holders) expect_complete_history(cluster, *holder);
}

class LostHeaderAboveSnapshotTest : public ValidatorOnlyHeaderTest {
 protected:
  LostHeaderAboveSnapshotTest() : ValidatorOnlyHeaderTest(1'000'000, 32) {}

  void expect_repaired_cluster() {
    cluster.wait_until_ready(60s);
    wait_for_progress();
    cluster.run_for(30s);
    for (ClusterMember* holder : holders) {
      expect_complete_history(cluster, *holder);
      EXPECT_EQ(holder->get_number("unavailable_blocks"), 0);
    }
  }
};

TEST_F(LostHeaderAboveSnapshotTest, HeaderThatNoNodeHasIsComputedFromItsBlock) {
  start_holders();
  cluster.run_for(60s);
  ASSERT_TRUE(first_holder.get_status().is_ready);
  expect_repaired_cluster();
}

TEST_F(LostHeaderAboveSnapshotTest, SeveralGapsAndACertificateAreRepairedAcrossARestart) {
  corrupt_headers(first_holder, 100, 116);
  corrupt_headers(first_holder, segment_height_count - 1, segment_height_count);
  first_holder.host.get_file_system().flip_bit("/data/headers/00000000000000000001/00000000000000000001.certificates",
                                               uint64_t{8} * 10'000);
  start_holders();
  cluster.run_for(15s);
  first_holder.restore_disk(first_holder.back_up_disk());
  start_holders();
  expect_repaired_cluster();
}

TEST_F(LostHeaderAboveSnapshotTest, IntactCertificatesBelowAGapDoNotDelayTheReplay) {
  restore_header();
  // The last certificates of the segment are lost with its last header.
  DiskBackup disk = first_holder.back_up_disk();
  auto& certificates = disk.image.files.at(first_certificate_path);
  certificates.resize(certificates.size() - 1024);
  first_holder.restore_disk(disk);
  corrupt_headers(first_holder, segment_height_count, segment_height_count);
  start_holders();
  expect_repaired_cluster();
}

class LostCertificatesAboveSnapshotTest : public LostHeaderTest {
 protected:
  LostCertificatesAboveSnapshotTest() : LostHeaderTest(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options = make_lost_header_options();
    options.settings.producer.snapshot_interval_transactions = 1'000'000;
    options.chain.governance_key_count = 1;
    return options;
  }
};

TEST_F(LostCertificatesAboveSnapshotTest, RestoredHoldersReplayIntactHeadersAfterOneRepairTimeout) {
  for (ClusterMember* holder : holders) {
    holder->restore_disk(holder->back_up_disk());
    remove_certificates(*holder);
  }
  start_holders();
  cluster.wait_until_ready(19s);
  wait_for_progress();
}

TEST_F(LostCertificatesAboveSnapshotTest, HeaderAfterAnUncertifiedEpochEndIsComputed) {
  Height epoch_start = cluster.get_finalized_height();
  cluster.change_membership({.validators = {{0, cluster.get_plan().create_validator()}}});
  cluster.wait_for_last_epoch(60s);
  cluster.start_load({.transactions_per_second = 40});
  const Height height_min = cluster.get_finalized_height() + (2 * segment_height_count);
  cluster.wait_until(
      "the validators have pruned the epoch's start", [&] { return cluster.get_finalized_height() > height_min; },
      120s);
  cluster.stop_load();
  cluster.run_for(2s);
  while (cluster.get_checker().get_ledger().get_header(epoch_start).epoch == 0) ++epoch_start;
  // As after a repair of an empty disk, the last header of epoch 0 has no certificate.
  const FinalityProof proof = first_holder.get_header_store()->read_finality_proof(epoch_start - 1, 30).value();
  for (ClusterMember* holder : holders) {
    holder->restore_disk(holder->back_up_disk());
    corrupt_headers(*holder, epoch_start - 1, epoch_start - 1);
    ASSERT_EQ(open_header_store(*holder)->repair_headers(proof), 1);
    corrupt_headers(*holder, epoch_start, epoch_start);
  }
  start_holders();
  cluster.wait_until_ready(60s);
  wait_for_progress();
  wait_for_headers(first_holder, epoch_start, epoch_start);
}

TEST_F(LostHeaderAboveSnapshotTest, LongRangeOfLostHeadersIsComputedFromItsBlocks) {
  const DiskBackup backup = first_holder.back_up_disk();
  corrupt_headers(first_holder, corrupt_height + 1, segment_height_count);
  first_holder.host.get_file_system().remove_file("/data/headers/00000000000000000001/00000000000000000257.headers");
  start_holders();
  cluster.run_for(60s);
  const bool is_ready = first_holder.get_status().is_ready;
  expect_known_failure("replay stops at over 256 consecutive headers that no node has", [&] { EXPECT_TRUE(is_ready); });

  DiskBackup disk = first_holder.back_up_disk();
  for (const std::string name : {"00000000000000000001.headers", "00000000000000000257.headers"}) {
    const std::string path = "/data/headers/00000000000000000001/" + name;
    disk.image.files[path] = backup.image.files.at(path);
  }
  first_holder.restore_disk(disk);
  restore_header();
  start_holders();
  cluster.wait_until_ready(60s);
  wait_for_progress();
}

/// A short chain. The restart of all members takes its first header segment out of their memory.
class RestartWithLostHeadersTest : public LoadedClusterTest {
 protected:
  static constexpr Height lost_height = 200;

  RestartWithLostHeadersTest() : LoadedClusterTest(make_lost_header_options()) {
    cluster.start_load({.transactions_per_second = 40});
    cluster.wait_until("the validators have pruned the first segment",
                       [&] { return cluster.get_finalized_height() > 2 * segment_height_count; });
    cluster.finish();
  }

  void restart_members(const std::function<void(ClusterMember&)>& damage_holder) {
    for (ClusterMember& member : cluster.get_members()) {
      member.restore_disk(member.back_up_disk());
      if (member.get_id().role == NodeRole::producer) damage_holder(member);
    }
    for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
    cluster.wait_until_ready();
  }
};

TEST_F(RestartWithLostHeadersTest, NewReplicaCatchesUpPastAHeaderThatNoNodeHas) {
  restart_members([](ClusterMember& holder) { corrupt_headers(holder, lost_height, lost_height); });
  SimulatedReplica replica(cluster, 0);
  const auto expect_current_replica = [&] {
    const TimePoint start_time = cluster.get_simulator().get_time();
    wait_for_progress();
    const Height height = cluster.get_finalized_height();
    cluster.wait_until("the replica serves", [&] {
      return replica.get_status().is_serving() && replica.get_number("finalized_height") >= height &&
             replica.get_number("live_source_count") == 4;
    });
    EXPECT_LE(cluster.get_simulator().get_time() - start_time, 30s);
  };
  expect_current_replica();
  const LedgerChecker& ledger = cluster.get_checker().get_ledger();
  for (Height height = lost_height + 1; height <= 2 * segment_height_count; ++height) {
    cluster.wait_until("the skipped header is repaired",
                       [&] { return replica.get_header_store().read_header(height).has_value(); });
    ASSERT_EQ(replica.get_header_store().read_header(height).value(), ledger.get_header(height));
  }
  replica.host.lose_power();
  replica.start_if_stopped();
  expect_current_replica();
}

TEST_F(RestartWithLostHeadersTest, ReplicaCatchesUpIfNoHolderHasItsLastHeader) {
  restart_members([](ClusterMember& holder) { corrupt_headers(holder, lost_height, lost_height); });
  SimulatedReplica replica(cluster, 0);
  cluster.wait_until("the replica has the header before the lost one",
                     [&] { return replica.get_header_store().get_last_header().height == lost_height - 1; });
  cluster.run_for(1s);
  replica.host.crash();
  restart_members([](ClusterMember& holder) { corrupt_headers(holder, lost_height - 1, lost_height - 1); });
  replica.start_if_stopped();
  cluster.run_for(30s);
  ASSERT_EQ(replica.get_number("live_source_count"), 4);
  EXPECT_TRUE(replica.get_status().is_serving());
  EXPECT_EQ(replica.get_number("abandoned_chains_total"), 1);
  EXPECT_EQ(replica.get_number("conflict_height"), 0);
}

TEST_F(RestartWithLostHeadersTest, ReplicaFetchesTheTimestampsAndKeepsItsLinks) {
  SimulatedReplica replica(cluster, 0);
  replica.wait_until_current();
  cluster.run_for(2s);
  replica.host.crash();
  // On a longer chain, the holders would have stored these timestamps themselves.
  TimestampIndex& index = cluster.get_leader().host.get_node<Producer>().get_client_service().get_timestamp_index();
  const PrunedTimestamps timestamps = index.read_prefix(segment_height_count).value();
  restart_members([&](ClusterMember& holder) {
    corrupt_headers(holder, lost_height, lost_height);
    write_pruned_timestamps(holder.host.get_file_system(), "/data", cluster.get_chain().chain_id, timestamps);
  });
  SimulatedFileSystem& disk = replica.host.get_file_system();
  disk.flip_bit("/data/chain-0/headers/00000000000000000001/00000000000000000001.headers",
                lost_height * header_record_size * 8);
  replica.start_if_stopped();

  cluster.wait_until("the replica has fetched the timestamps",
                     [&] { return disk.exists("/data/chain-0/pruned-timestamps"); });
  cluster.run_for(1s);
  EXPECT_THAT(cluster.get_network().get_rejected_messages(), testing::IsEmpty());
  const Answer answer = ReplicaClient::start(cluster).run_query(
      StatementQuery{.from = RangeBound{.value = replica.get_number("finalized_height")}});
  EXPECT_FALSE(std::holds_alternative<QueryError>(answer)) << std::get<QueryError>(answer).message;
}

TEST_F(RestartWithLostHeadersTest, ReceiptBelowLostCertificatesStaysSmall) {
  const TransactionKey key = cluster.get_workload().get_submissions().front()->get_key();
  const auto count_receipt_headers = [&] {
    const Answer answer = look_up(cluster, cluster.get_leader(), key);
    return std::get<LookupAnswer>(answer).receipt.value().proof.finality.headers.size();
  };
  constexpr size_t header_count_max = 16;
  ASSERT_LE(count_receipt_headers(), header_count_max);
  restart_members([](ClusterMember& holder) { holder.host.get_file_system().remove_file(first_certificate_path); });
  cluster.run_for(30s);
  const size_t header_count = count_receipt_headers();
  expect_known_failure("a receipt has every header up to the next certificate",
                       [&] { EXPECT_LE(header_count, header_count_max); });
}

}  // namespace
}  // namespace proofledger
