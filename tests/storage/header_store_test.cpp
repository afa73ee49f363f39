#include "storage/header_store.hpp"

#include "storage/disk_faults.hpp"
#include "storage/header_replacements.hpp"
#include "storage/missing_certificates.hpp"
#include "storage/record_log.hpp"
#include "storage/stored_finality.hpp"
#include "support/known_failure.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

constexpr const char* store_directory = "data/headers";
constexpr uint64_t segment_height_count = 4;

class HeaderStoreTest : public testing::Test {
 protected:
  /// Extends the expected chain by one proof of each size. The store does not check signatures.
  void add_proofs(const std::vector<size_t>& header_counts) {
    for (const size_t header_count : header_counts) {
      FinalityProof proof{make_test_headers(headers.back(), header_count)};
      proof.certificate.vote.justify_tip = make_reference(proof.headers.back());
      proof.certificate.aggregate.signers = SignerSet::create_empty(100);
      headers.insert(headers.end(), proof.headers.begin(), proof.headers.end());
      proofs[headers.back().height] = std::move(proof);
    }
  }

  std::unique_ptr<HeaderStore> open_store(FileSystem& file_system) const {
    return HeaderStore::open(file_system, store_directory, chain.get_context(), segment_height_count).value();
  }

  void append_missing_proofs(HeaderStore& store) const {
    for (auto proof = proofs.upper_bound(store.get_last_header().height); proof != proofs.end(); ++proof) {
      store.append(proof->second);
    }
  }

  void write_store() {
    const auto store = open_store(disk);
    append_missing_proofs(*store);
    store->sync();
  }

  void expect_proof(const FinalityProof& proof, Height first_height, Height last_height) const {
    EXPECT_EQ(proof.headers, std::vector(&headers[first_height], &headers[last_height] + 1));
    EXPECT_EQ(proof.certificate, proofs.at(last_height).certificate);
  }

  /// Returns the number of heights whose header or shortest proof is reported as corrupt. All others must be exact.
  size_t count_corrupt_heights(const HeaderStore& store) const {
    const Height last_height = store.get_last_header().height;
    EXPECT_EQ(store.get_last_header(), headers.at(last_height));
    EXPECT_EQ(get_error_code(store.read_header(last_height + 1)), "not_found");
    size_t corrupt_count = 0;
    for (Height height = 1; height <= last_height; ++height) {
      const auto header = store.read_header(height);
      EXPECT_TRUE(header ? *header == headers[height] : header.error().code == "corrupt") << "height " << height;
      if (const auto proof = store.read_finality_proof(height, 1)) {
        expect_proof(*proof, height, proofs.lower_bound(height)->first);
      } else {
        EXPECT_EQ(proof.error().code, ErrorCode("corrupt"));
        ++corrupt_count;
      }
    }
    return corrupt_count;
  }

  QuorumCertificate make_certificate(Height height) const {
    QuorumCertificate certificate = proofs.begin()->second.certificate;
    certificate.vote.justify_tip = make_reference(headers.at(height));
    return certificate;
  }

  /// Crashes `change` on a copy of `disk` at each operation. Every header from `first_height` on must stay readable.
  void expect_crash_keeps_headers(Height first_height, const std::function<void(HeaderStore&)>& change,
                                  Height first_proven_height = 0) const {
    const DiskImage image = disk.copy_image();
    const auto workload = [&](SimulatedFileSystem& crashing_disk) { change(*open_store(crashing_disk)); };
    for_each_crash(
        24, workload,
        [&](SimulatedFileSystem& crashed_disk) {
          const auto recover = [&](FileSystem& target) { open_store(target); };
          for (uint64_t count = 0; run_until_crash(crashed_disk, count, recover); ++count) crashed_disk.crash_process();
          crashed_disk.lose_power();
          const auto store = open_store(crashed_disk);
          for (Height height = first_height; height < headers.size(); ++height) {
            EXPECT_EQ(store->read_header(height).value_or(BlockHeader()), headers[height]) << "height " << height;
            EXPECT_TRUE(height < first_proven_height || store->read_finality_proof(height, 1)) << "height " << height;
          }
        },
        image);
  }

  /// Checks a store with damage in the file at `path`, and that it accepts the dropped proofs again.
  void verify_damaged_store(FileSystem& damaged_disk, const std::filesystem::path& path) const {
    const auto store = open_store(damaged_disk);
    const Height segment_height = std::stoull(path.stem());
    const bool is_newest_segment = segment_height + segment_height_count >= headers.size();
    const auto later_proof = proofs.lower_bound(is_newest_segment ? segment_height : headers.size());
    EXPECT_GE(store->get_last_header().height, std::prev(later_proof)->first);
    EXPECT_EQ(get_stored_finality(*store).height, headers.back().height);
    append_missing_proofs(*store);
    EXPECT_EQ(store->get_last_header(), headers.back());
    // A proof of up to 3 headers can start in the segment before the damaged one.
    EXPECT_LE(count_corrupt_heights(*store), is_newest_segment ? 0 : segment_height_count + 2);
  }

  TestChain chain;
  SimulatedFileSystem disk;
  /// By height.
  std::vector<BlockHeader> headers{chain.get_context().genesis_header};
  /// By last height.
  std::map<Height, FinalityProof> proofs;
};

TEST_F(HeaderStoreTest, HeightAfterAFailedSyncSurvivesAPowerLoss) {
  add_proofs({1});
  write_store();
  add_proofs({2});
  append_missing_proofs(*open_store(disk));
  disk.crash_after_failed_sync();
  const Height reported_height = open_store(disk)->get_last_header().height;
  EXPECT_GE(reported_height, 1);
  disk.lose_power(PowerLossMode::drop_all);
  EXPECT_EQ(open_store(disk)->get_last_header().height, reported_height);
}

TEST_F(HeaderStoreTest, EmptyStoreHasOnlyTheGenesis) {
  const auto store = open_store(disk);
  EXPECT_EQ(store->get_last_header(), headers[0]);
  EXPECT_EQ(store->read_header(0).value(), headers[0]);
  for (const Height height : {Height{0}, Height{1}, Height{UINT64_MAX}}) {
    EXPECT_EQ(get_error_code(store->read_finality_proof(height, 10)), "not_found");
  }
  EXPECT_EQ(get_error_code(store->read_header(1)), "not_found");
}

TEST_F(HeaderStoreTest, ProofEndsAtTheLastCertificateWithinTheTarget) {
  add_proofs({1, 3, 2, 9, 1, HeaderStore::recent_header_count - 8, 2});
  write_store();
  const auto store = open_store(disk);
  for (Height first_height = 1; first_height <= 20; ++first_height) {
    for (const size_t target : {0, 1, 2, 3, 4, 5, 6, 12, 13, 14, 15, 16, 5000}) {
      const auto first_proof = proofs.lower_bound(first_height);
      const auto proof_limit = proofs.lower_bound(first_height + target);
      const Height last_height = proof_limit == first_proof ? first_proof->first : std::prev(proof_limit)->first;
      expect_proof(store->read_finality_proof(first_height, target).value(), first_height, last_height);
    }
  }
}

TEST_F(HeaderStoreTest, ProofNeverExceedsTheProtocolLimit) {
  add_proofs({finality_header_count_max - 1, 2});
  const auto store = HeaderStore::open(disk, store_directory, chain.get_context()).value();
  append_missing_proofs(*store);
  expect_proof(store->read_finality_proof(1, SIZE_MAX).value(), 1, finality_header_count_max - 1);
}

TEST_F(HeaderStoreTest, LongHistoryCostsBoundedReadsAndDescriptors) {
  add_proofs(std::vector<size_t>(2100, 2));
  write_store();
  MeteredFileSystem metered(disk);
  const auto store = open_store(metered);
  EXPECT_LT(metered.read_size, disk.get_used_size() / 3);

  metered.read_size = 0;
  const Height first_recent_height = headers.size() - HeaderStore::recent_header_count;
  expect_proof(store->read_finality_proof(first_recent_height, SIZE_MAX).value(), first_recent_height, 4200);
  EXPECT_EQ(metered.read_size, 0);

  EXPECT_EQ(count_corrupt_heights(*store), 0);
  EXPECT_LE(metered.open_file_count, 8);
}

TEST_F(HeaderStoreTest, RefusesForeignStoreWithoutChangingIt) {
  add_proofs({3, 3});
  write_store();
  const DiskImage image = disk.copy_image();
  const TestChain other_chain(TestChainOptions{.salt = 1});
  EXPECT_EQ(get_error_code(HeaderStore::open(disk, store_directory, other_chain.get_context(), segment_height_count)),
            "chain_mismatch");
  EXPECT_EQ(get_error_code(HeaderStore::open(disk, store_directory, chain.get_context(), 5)), "segment_range_mismatch");
  EXPECT_EQ(disk.copy_image().files, image.files);

  raise_format_version(disk, image.files.rbegin()->first);
  EXPECT_EQ(get_error_code(HeaderStore::open(disk, store_directory, chain.get_context(), segment_height_count)),
            "format_version_unsupported");
}

TEST_F(HeaderStoreTest, CrashKeepsSyncedProofsAndOpenMakesTheRestDurable) {
  add_proofs({1, 2, 1, 1, 10, 1, 2, 1});
  Height synced_height = 0;
  const auto workload = [&](FileSystem& crashing_disk) {
    synced_height = 0;
    const auto store = open_store(crashing_disk);
    for (const auto& [height, proof] : proofs) {
      store->append(proof);
      if (height % 3 != 0) continue;
      store->sync();
      synced_height = height;
    }
  };
  for_each_crash(12, workload, [&](SimulatedFileSystem& crashed_disk) {
    // Recovery itself crashes at each of its operations in turn.
    Height recovered_height = 0;
    const auto recover = [&](FileSystem& target) { recovered_height = open_store(target)->get_last_header().height; };
    for (uint64_t count = 0; run_until_crash(crashed_disk, count, recover); ++count) crashed_disk.crash_process();
    EXPECT_GE(recovered_height, synced_height);

    crashed_disk.lose_power(PowerLossMode::drop_all);
    auto store = open_store(crashed_disk);
    EXPECT_EQ(store->get_last_header().height, recovered_height);
    append_missing_proofs(*store);
    store->sync();
    crashed_disk.lose_power(PowerLossMode::drop_all);
    store = open_store(crashed_disk);
    EXPECT_EQ(store->get_last_header(), headers.back());
    EXPECT_EQ(count_corrupt_heights(*store), 0);
  });
}

TEST_F(HeaderStoreTest, CrashWhileCertificatesAreAddedKeepsEveryHeader) {
  add_proofs({11});
  write_store();
  const std::array certificates{make_certificate(2), make_certificate(3), make_certificate(8), make_certificate(10)};
  expect_crash_keeps_headers(1, [&](HeaderStore& store) {
    add_certificates(store, certificates);
    EXPECT_EQ(store.read_finality_proof(4, 1).value().certificate, certificates[2]);
  });
}

TEST_F(HeaderStoreTest, CrashDuringARepairKeepsTheIntactHeaderThatGetsItsCertificate) {
  add_proofs({11});
  write_store();
  disk.flip_bit("data/headers/00000000000000000001/00000000000000000001.headers", 8 * RecordLog::first_record_offset);
  const FinalityProof proof{{headers[1], headers[2]}, make_certificate(2)};
  expect_crash_keeps_headers(2, [&](HeaderStore& store) {
    EXPECT_EQ(store.repair_headers(proof), 1);
    EXPECT_EQ(store.read_finality_proof(1, 1).value().certificate, proof.certificate);
  });
}

TEST_F(HeaderStoreTest, CrashDuringARepairKeepsTheIntactHeadersOfCorruptCertificates) {
  add_proofs({1, 1, 1, 8});
  write_store();
  const auto path = "data/headers/00000000000000000001/00000000000000000001.certificates";
  const uint64_t record_size = RecordLog::compute_record_size(encode(make_certificate(1)).size());
  for (const uint64_t index : {0, 1, 2})
    disk.flip_bit(path, 8 * (RecordLog::first_record_offset + index * record_size));
  const FinalityProof proof{{headers[1], headers[2], headers[3]}, make_certificate(3)};
  const auto repair_headers = [&](HeaderStore& store) {
    EXPECT_EQ(store.repair_headers(proof), 3);
    EXPECT_EQ(store.read_finality_proof(1, 1).value().certificate, proof.certificate);
  };
  expect_crash_keeps_headers(1, repair_headers, /*first_proven_height=*/4);
}

TEST_F(HeaderStoreTest, BitFlipNeverYieldsWrongData) {
  add_proofs({1, 2, 3, 1, 3, 1});
  write_store();
  for_each_bit_flip(disk.copy_image(),
                    [&](auto& target, const auto& path, size_t) { verify_damaged_store(target, path); });
}

TEST_F(HeaderStoreTest, TruncationNeverYieldsWrongData) {
  add_proofs({1, 2, 3, 1, 3, 1});
  write_store();
  for_each_truncation(disk.copy_image(),
                      [&](auto& target, const auto& path, size_t) { verify_damaged_store(target, path); });
}

TEST_F(HeaderStoreTest, MissingFileNeverYieldsWrongData) {
  add_proofs({1, 2, 3, 1, 3, 1});
  write_store();
  const DiskImage image = disk.copy_image();
  for (const auto& [path, contents] : image.files) {
    SCOPED_TRACE(path.string());
    disk.restore_image(image);
    disk.remove_file(path);
    verify_damaged_store(disk, path);
  }
}

TEST_F(HeaderStoreTest, PruningSurvivesEveryCrash) {
  add_proofs({3, 2, 4, 1, 3, 2});
  for_each_crash(
      4,
      [&](FileSystem& file_system) {
        const auto store = open_store(file_system);
        append_missing_proofs(*store);
        store->prune_through(6);
        store->prune_through(12);
      },
      [&](FileSystem& file_system) {
        const auto store = open_store(file_system);
        const Height pruned_height = store->get_pruned_height();
        EXPECT_TRUE(pruned_height == 0 || store->get_last_header() == headers.back());
        append_missing_proofs(*store);
        for (Height height = 1; height < headers.size(); ++height) {
          EXPECT_EQ(get_error_code(store->read_finality_proof(height, 1)), height <= pruned_height ? "pruned" : "ok");
        }
        EXPECT_FALSE(store->find_damaged_height(0));
        EXPECT_EQ(file_system.list_directory("data/headers/00000000000000000001").size(), 2 * (4 - pruned_height / 4));
      });
}

TEST_F(HeaderStoreTest, SkippedHeightsAreDamagedUntilRepaired) {
  add_proofs({2, 6, 3});
  auto store = open_store(disk);
  store->append(proofs.at(2));
  store->append(proofs.at(11));
  EXPECT_EQ(store->find_damaged_height(0), 3);
  store.reset();
  store = open_store(disk);
  EXPECT_EQ(count_corrupt_heights(*store), 6);
  EXPECT_EQ(store->repair_headers(proofs.at(8)), 6);
  EXPECT_EQ(count_corrupt_heights(*store), 0);
}

TEST_F(HeaderStoreTest, RepairRefusesTheHeadersOfAnotherChain) {
  add_proofs({2, 6, 3});
  const auto store = open_store(disk);
  store->append(proofs.at(2));
  store->append(proofs.at(11));
  // The heights 3 to 8 are damaged. The forks overlap the next header, or do not link to it or to the previous one.
  const std::vector<BlockHeader> fork = make_test_headers(headers[1], 8, 7);
  for (const std::vector<BlockHeader>& other_headers :
       {make_test_headers(headers[2], 7, 7), make_test_headers(headers[2], 6, 7), {fork[1], fork[2]}}) {
    EXPECT_EQ(store->repair_headers({other_headers}), 0);
  }
  EXPECT_EQ(count_corrupt_heights(*store), 6);
}

TEST_F(HeaderStoreTest, RepairRestoresFilesThatWereDeletedWhileOpen) {
  add_proofs({4, 2});
  auto store = open_store(disk);
  append_missing_proofs(*store);
  for (const auto& [path, contents] : disk.copy_image().files) disk.remove_file(path);
  for (const auto& [height, proof] : proofs) store->repair_headers(proof);
  add_proofs({1, 3});
  append_missing_proofs(*store);
  store.reset();
  store = open_store(disk);
  EXPECT_EQ(store->get_last_header(), headers.back());
  EXPECT_EQ(count_corrupt_heights(*store), 0);
}

TEST_F(HeaderStoreTest, SyncRestoresDeletedFilesOfTheNewestSegment) {
  add_proofs({1, 2});
  auto store = open_store(disk);
  append_missing_proofs(*store);
  for (const auto& [path, contents] : disk.copy_image().files) disk.remove_file(path);
  store->sync();
  store.reset();
  EXPECT_EQ(open_store(disk)->get_last_header(), headers.back());
}

TEST_F(HeaderStoreTest, CheckFindsADeletedFileOfACachedSegment) {
  add_proofs({4, 2});
  const auto store = open_store(disk);
  append_missing_proofs(*store);
  disk.remove_file("data/headers/00000000000000000001/00000000000000000001.certificates");
  store->check_heights(std::array<Height, 2>{4, 5});
  EXPECT_EQ(store->find_damaged_height(0), 4);
}

TEST_F(HeaderStoreTest, BitFlipDropsNoLaterProof) {
  add_proofs({1, 1, 1, 1});
  write_store();
  for_each_bit_flip(disk.copy_image(), [&](auto& target, const auto&, size_t) {
    open_store(target);
    const auto store = open_store(target);
    EXPECT_EQ(get_stored_finality(*store).height, 4);
    if (const Height height = store->get_last_header().height; height < 4) store->append(proofs.at(height + 1));
    while (const auto proof = find_retained_proof(*store)) store->append(*proof);
    EXPECT_EQ(store->get_last_header(), headers.back());
    EXPECT_EQ(count_corrupt_heights(*store), 0);
  });
}

TEST_F(HeaderStoreTest, StartsEmptyIfAllUnprunedHeadersAreLost) {
  add_proofs({4, 3});
  write_store();
  open_store(disk)->prune_through(4);
  disk.remove_file("data/headers/00000000000000000001/00000000000000000005.headers");
  const auto store = open_store(disk);
  EXPECT_EQ(store->get_pruned_height(), 0);
  append_missing_proofs(*store);
  EXPECT_EQ(count_corrupt_heights(*store), 0);
}

class HeaderStoreRepairTest : public HeaderStoreTest {
 protected:
  HeaderStoreRepairTest() {
    add_proofs({1, 2, 3, 1, 4, 2});
    write_store();
    intact_disk.restore_image(disk.copy_image());
    intact_store = open_store(intact_disk);
  }

  /// Repairs the store on `damaged_disk` as a node does, and checks that the repair is complete after a power loss.
  void expect_repair(SimulatedFileSystem& damaged_disk) const {
    auto store = open_store(damaged_disk);
    append_missing_proofs(*store);
    store->sync();
    for (Height height = 1; height < headers.size(); ++height) store->check_heights({&height, 1});
    for (size_t repair_count = 0; const auto height = store->find_damaged_height(0); ++repair_count) {
      ASSERT_LT(repair_count, headers.size());
      EXPECT_GT(store->repair_headers(intact_store->read_finality_proof(*height, 1).value()), 0);
    }
    store.reset();
    damaged_disk.lose_power(PowerLossMode::drop_all);
    store = open_store(damaged_disk);
    EXPECT_EQ(store->get_last_header(), headers.back());
    EXPECT_EQ(count_corrupt_heights(*store), 0);
  }

  SimulatedFileSystem intact_disk;
  std::unique_ptr<HeaderStore> intact_store;
};

TEST_F(HeaderStoreRepairTest, RestoresEveryFlippedBit) {
  for_each_bit_flip(disk.copy_image(),
                    [&](SimulatedFileSystem& damaged, const auto&, size_t) { expect_repair(damaged); });
}

TEST_F(HeaderStoreRepairTest, RestoresEveryTruncatedFile) {
  for_each_truncation(disk.copy_image(),
                      [&](SimulatedFileSystem& damaged, const auto&, size_t) { expect_repair(damaged); });
}

TEST_F(HeaderStoreRepairTest, RestoresEveryMissingFile) {
  const DiskImage image = disk.copy_image();
  for (const auto& [path, contents] : image.files) {
    SCOPED_TRACE(path.string());
    disk.restore_image(image);
    disk.remove_file(path);
    expect_repair(disk);
  }
}

TEST_F(HeaderStoreTest, OldestOfOver1024UnreadableHeadersKeepsItsReplacement) {
  add_proofs({HeaderReplacements::count_max + 2});
  disk.create_directories(store_directory);
  HeaderReplacements replacements(disk, store_directory, chain.get_context().chain_id);
  std::vector<HeaderReplacement> entries;
  for (Height height = 1; height < headers.size(); ++height) entries.push_back({headers[height], std::nullopt});
  replacements.add_replacements(std::span(entries).first(entries.size() - 1), /*pruned_height=*/0);
  ASSERT_TRUE(replacements.find_replacement(1));
  replacements.add_replacements(std::span(entries).last(1), /*pruned_height=*/0);
  const bool has_oldest_header = replacements.find_replacement(1).has_value();
  expect_known_failure("a repair evicts the replacements beyond count_max, so they are fetched again",
                       [&] { EXPECT_TRUE(has_oldest_header); });
}

TEST_F(HeaderStoreTest, DropsAnIntactRecordOfAnotherHeight) {
  add_proofs({1, 1});
  write_store();
  for (const auto& [path, bytes] : disk.copy_image().files) {
    if (path.extension() != ".headers") continue;
    const FileIdentity identity = read_file_identity(*disk.open_file(path, OpenMode::read_only)).value();
    RecordLog log = RecordLog::open(disk, path, OpenMode::read_write_create, identity).value();
    const Record first_record = log.read_record(RecordLog::first_record_offset).value();
    log.truncate(first_record.end_offset);
    log.append_record(first_record.payload);
  }
  write_store();
  const auto store = open_store(disk);
  EXPECT_EQ(store->get_last_header(), headers[2]);
  EXPECT_EQ(count_corrupt_heights(*store), 0);
}

}  // namespace
}  // namespace proofledger
