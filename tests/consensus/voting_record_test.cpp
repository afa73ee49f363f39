#include "consensus/voting_record.hpp"

#include <gtest/gtest.h>

#include "simulator/simulated_file_system.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

constexpr const char* record_path = "/data/voting-record";
constexpr uint64_t copy_bit_count = uint64_t{4096} * 8;

class VotingRecordTest : public testing::Test {
 protected:
  std::unique_ptr<VotingRecordFile> open_file() {
    return VotingRecordFile::open(file_system, "/data", chain.get_context(), PublicKey{}).value();
  }

  VotingRecord make_record(View view) const {
    return {.view = view,
            .leader_incarnation = make_test_hash(view),
            .lock = make_genesis_certificate(chain.get_context())};
  }

  VotingRecord make_locked_record(View view, size_t signer_count) const {
    VotingRecord record = make_record(view);
    record.lock_proof = {record.lock, {{view, make_test_hash(view)}}, std::vector<CustodyAttestation>(signer_count)};
    return record;
  }

  TestChain chain;
  SimulatedFileSystem file_system{1};
};

TEST_F(VotingRecordTest, WrittenRecordSurvivesPowerLossInBoundedSpace) {
  EXPECT_FALSE(open_file()->get_loaded_record());
  for (View view = 1; view <= 5; ++view) {
    open_file()->write_record(make_record(view));
    file_system.lose_power(PowerLossMode::drop_all);
    EXPECT_EQ(open_file()->get_loaded_record(), make_record(view));
  }
  EXPECT_EQ(file_system.get_used_size(), 16384);
}

TEST_F(VotingRecordTest, ViewRequestsAreKeptIfTheyFit) {
  const std::vector<ViewRequest> view_requests{{.producer_index = 1, .view = 7}, {.producer_index = 2, .view = 8}};
  open_file()->write_record(make_record(7), view_requests);
  file_system.lose_power(PowerLossMode::drop_all);
  EXPECT_EQ(open_file()->get_view_requests(), view_requests);
  open_file()->write_record(make_record(8), std::vector<ViewRequest>(100));
  EXPECT_EQ(open_file()->get_loaded_record(), make_record(8));
  EXPECT_TRUE(open_file()->get_view_requests().empty());
}

TEST_F(VotingRecordTest, RepeatedTornWritesKeepTheLastCompletedRecordOrANewerOne) {
  open_file()->write_record(make_record(1));
  View completed_view = 1;
  SeededRandom random(2);
  for (View view = 2; view < 500; ++view) {
    const auto file = open_file();
    ASSERT_TRUE(file->get_loaded_record());
    ASSERT_GE(file->get_loaded_record()->view, completed_view);
    file_system.arm_crash(random.draw_uint64() % 5);
    try {
      file->write_record(make_record(view));
      completed_view = view;
    } catch (const SimulatedCrash&) {
      ASSERT_LT(completed_view, view);
    }
    file_system.lose_power();
  }
}

TEST_F(VotingRecordTest, CorruptCopyNeverYieldsAnOlderRecord) {
  const auto file = open_file();
  file->write_record(make_record(1));
  file->write_record(make_record(2));
  for (const uint64_t first_bit : {uint64_t{0}, copy_bit_count, 2 * copy_bit_count, 3 * copy_bit_count}) {
    for (uint64_t bit = first_bit; bit < first_bit + 5000; bit += 7) {
      file_system.flip_bit(record_path, bit);
      ASSERT_EQ(open_file()->get_loaded_record(), make_record(2));
      file_system.flip_bit(record_path, bit);
    }
  }
}

TEST_F(VotingRecordTest, LinksAreOmittedOnlyIfTheyDoNotFit) {
  VotingRecord record = make_record(1);
  record.locked_links.assign(64, make_test_hash(1));
  open_file()->write_record(record);
  EXPECT_EQ(open_file()->get_loaded_record(), record);
  record.locked_links.assign(64, BlockDescriptor());
  open_file()->write_record(record);
  EXPECT_EQ(open_file()->get_loaded_record(), make_record(1));
}

TEST_F(VotingRecordTest, LockProofOfFourThousandValidatorsAndSixteenHoldersCostsNoExtraSync) {
  VotingRecord record = make_locked_record(1, 16);
  record.lock.aggregate.signers = SignerSet::create_empty(4000);
  record.locked_links.assign(16, make_test_hash(1));
  record.lock_proof->justify = record.lock;
  record.lock_proof->block.links = record.locked_links;
  const auto file = open_file();
  file->write_record(make_record(1));
  const uint64_t sync_count = file_system.get_sync_count();
  file->write_record(record);
  EXPECT_EQ(file_system.get_sync_count(), sync_count + 1);
  EXPECT_EQ(open_file()->get_loaded_record(), record);
}

TEST_F(VotingRecordTest, PowerLossNeverSeparatesALockFromItsOversizedProof) {
  const auto make_oversized_record = [&](View view) {
    VotingRecord record = make_locked_record(view, producer_count_max);
    record.lock_proof->justify.aggregate.signers = SignerSet::create_empty(member_count_max);
    record.lock_proof->block.links.assign(locked_link_count_max, BlockDescriptor());
    return record;
  };
  open_file()->write_record(make_oversized_record(1));
  View completed_view = 1;
  for (View view = 2; view < 200; ++view) {
    const auto file = open_file();
    const VotingRecord loaded = file->get_loaded_record().value();
    ASSERT_GE(loaded.view, completed_view);
    ASSERT_EQ(loaded, make_oversized_record(loaded.view));
    file_system.arm_crash(view % 9);
    try {
      file->write_record(make_oversized_record(view));
      completed_view = view;
    } catch (const SimulatedCrash&) {
      ASSERT_LT(completed_view, view);
    }
    file_system.lose_power();
  }
  EXPECT_GT(completed_view, 1);
}

TEST_F(VotingRecordTest, GenerationsAreStoredWithAndWithoutTheOverflowArea) {
  for (const uint32_t signer_count : {4U, uint32_t{producer_count_max}}) {
    VotingRecord record = make_locked_record(1, signer_count);
    record.lock_proof->generation = 7;
    record.custody_generation_min = 8;
    open_file()->write_record(record);
    EXPECT_EQ(open_file()->get_loaded_record(), record);
  }
}

TEST_F(VotingRecordTest, CorruptOverflowAreaLosesOnlyTheLockProof) {
  open_file()->write_record(make_locked_record(1, producer_count_max));
  constexpr uint64_t second_area_offset = 16384 + 65536;
  file_system.flip_bit(record_path, 8 * (second_area_offset + 2000));
  EXPECT_EQ(open_file()->get_loaded_record(), make_record(1));
}

TEST_F(VotingRecordTest, UpdateCostsOneSync) {
  const auto file = open_file();
  file->write_record(make_record(1));
  const uint64_t sync_count = file_system.get_sync_count();
  file->write_record(make_record(2));
  EXPECT_EQ(file_system.get_sync_count(), sync_count + 1);
}

TEST_F(VotingRecordTest, TornWritesAndHeavyCorruptionNeverYieldAnOlderRecord) {
  SeededRandom random(3);
  View completed_view = 0;
  size_t empty_count = 0;
  for (View view = 1; view < 5000; ++view) {
    const auto file = open_file();
    if (file->get_loaded_record()) {
      ASSERT_GE(file->get_loaded_record()->view, completed_view);
    } else {
      ++empty_count;
    }
    file_system.arm_crash(random.draw_uint64() % 7);
    try {
      file->write_record(make_record(view));
      completed_view = view;
    } catch (const SimulatedCrash&) {
      ASSERT_LT(completed_view, view);
    }
    file_system.lose_power();
    const uint64_t bit_count = 8 * file_system.get_used_size();
    for (uint64_t count = random.draw_uint64() % 6; count > 0 && bit_count > 0; --count) {
      file_system.flip_bit(record_path, random.draw_uint64() % bit_count);
    }
  }
  EXPECT_GT(empty_count, 100);
  EXPECT_LT(empty_count, 2500);
}

TEST_F(VotingRecordTest, TornWriteAfterLoadingARecordWhoseSyncFailedNeverYieldsAnOlderRecord) {
  open_file()->write_record(make_record(1));
  SeededRandom random(4);
  for (View view = 2; view < 600; view += 3) {
    open_file()->write_record(make_record(view));
    Bytes durable_bytes(file_system.get_used_size());
    const auto disk_file = file_system.open_file(record_path, OpenMode::read_write_create);
    disk_file->read_at(0, durable_bytes);
    // The next record is visible to open(), but never reaches the disk.
    const auto failing_file = open_file();
    file_system.arm_io_error(3);
    ASSERT_THROW(failing_file->write_record(make_record(view + 1)), IoError);
    const auto file = open_file();
    disk_file->write_at(0, durable_bytes);
    disk_file->sync();

    file_system.arm_crash(random.draw_uint64() % 5);
    try {
      file->write_record(make_record(view + 2));
    } catch (const SimulatedCrash&) {
      ASSERT_EQ(file->get_loaded_record(), make_record(view + 1));
    }
    file_system.lose_power();
    ASSERT_GE(open_file()->get_loaded_record().value_or(VotingRecord{}).view, view);
  }
}

TEST_F(VotingRecordTest, TwoCorruptCopiesAreAnEmptyDisk) {
  open_file()->write_record(make_record(1));
  open_file()->write_record(make_record(2));
  file_system.flip_bit(record_path, 800);
  file_system.flip_bit(record_path, copy_bit_count + 800);
  const auto file = open_file();
  EXPECT_TRUE(file->exists());
  EXPECT_FALSE(file->get_loaded_record());
  file->write_record(make_record(3));
  EXPECT_EQ(open_file()->get_loaded_record(), make_record(3));
}

TEST_F(VotingRecordTest, RecordOfAnotherValidatorOrChainIsRefused) {
  open_file()->write_record(make_record(1));
  EXPECT_EQ(get_error_code(VotingRecordFile::open(file_system, "/data", chain.get_context(), PublicKey{{1}})),
            "voting_record_foreign");
  const TestChain other_chain(TestChainOptions{.salt = 1});
  EXPECT_EQ(get_error_code(VotingRecordFile::open(file_system, "/data", other_chain.get_context(), PublicKey{})),
            "voting_record_foreign");
}

}  // namespace
}  // namespace proofledger
