#include "membership/handover_store.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "simulator/simulated_file_system.hpp"
#include "support/bad_sector_file.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

class HandoverStoreTest : public testing::Test {
 protected:
  HandoverStoreTest() {
    for (uint32_t epoch = 0; epoch < 4; ++epoch) {
      const TestChain& chain = chains.back();
      handovers.push_back(
          chain.make_handover(chain.get_context().base_header,
                              {.epoch = epoch, .validators = {{4 + epoch, make_test_validator(4 + epoch)}}}));
      chains.push_back(chain.make_next_chain(handovers.back()));
    }
  }

  std::unique_ptr<HandoverStore> open_store() {
    return HandoverStore::open(disk, "/data", chains[0].get_context()).value();
  }

  std::deque<TestChain> chains{1};
  std::vector<Handover> handovers;
  SimulatedFileSystem disk;
};

TEST_F(HandoverStoreTest, AppendedEpochsSurviveAPowerLoss) {
  ASSERT_TRUE(open_store()->append(std::span(handovers).first(3)));
  disk.lose_power(PowerLossMode::drop_all);
  const auto store = open_store();
  ASSERT_TRUE(store->append(std::span(handovers).last(1)));
  for (const Epoch epoch : {4, 2, 1, 3, 0}) {
    EXPECT_EQ(store->find_chain(epoch)->membership_hash, chains[epoch].get_context().membership_hash);
  }
  EXPECT_EQ(store->find_chain(5), nullptr);
  EXPECT_EQ(encode(store->read_handovers(0, SIZE_MAX)), encode(handovers));
  EXPECT_EQ(store->read_handovers(1, 0).size(), 1);
}

TEST_F(HandoverStoreTest, EpochAfterAFailedSyncSurvivesAPowerLoss) {
  const auto failing_store = open_store();
  ASSERT_TRUE(failing_store->append(std::span(handovers).first(1)));
  // The record and its padding are written, the spare copy takes three operations, and the sync fails.
  disk.arm_io_error(5);
  EXPECT_THROW(std::ignore = failing_store->append(std::span(handovers).subspan(1, 1)), IoError);
  ASSERT_EQ(disk.copy_image().files["/data/handovers"].size(), 2 * RecordLog::page_size);
  disk.crash_after_failed_sync();
  const Epoch reported_epoch = open_store()->get_chain()->membership.epoch;
  EXPECT_GE(reported_epoch, 1);
  disk.lose_power(PowerLossMode::drop_all);
  EXPECT_EQ(open_store()->get_chain()->membership.epoch, reported_epoch);
}

TEST_F(HandoverStoreTest, BatchWithAnInvalidHandoverStoresNothing) {
  handovers[1].finality.certificate.aggregate = handovers[2].finality.certificate.aggregate;
  EXPECT_FALSE(open_store()->append(handovers));
  EXPECT_EQ(open_store()->get_chain()->membership.epoch, 0);
}

TEST_F(HandoverStoreTest, ChainEndsBeforeACorruptRecordUntilItIsAppendedAgain) {
  for (const Handover& handover : handovers) ASSERT_TRUE(open_store()->append({&handover, 1}));
  disk.flip_bit("/data/handovers", 8 * (RecordLog::page_size + 50));
  EXPECT_EQ(open_store()->get_chain()->membership.epoch, 1);
  ASSERT_TRUE(open_store()->append(std::span(handovers).subspan(1)));
  EXPECT_EQ(open_store()->get_chain()->membership.epoch, 4);
}

TEST_F(HandoverStoreTest, IntactRecordsSurviveACorruptPredecessor) {
  for (const Handover& handover : handovers) ASSERT_TRUE(open_store()->append({&handover, 1}));
  disk.flip_bit("/data/handovers", 8 * (RecordLog::page_size + 50));
  ASSERT_TRUE(open_store()->append(std::span(handovers).subspan(1, 1)));
  const Epoch epoch = open_store()->get_chain()->membership.epoch;
  EXPECT_EQ(epoch, 4);
  EXPECT_EQ(encode(open_store()->read_handovers(0, SIZE_MAX)), encode(handovers));
}

TEST_F(HandoverStoreTest, RetainedRecordsDoNotFollowAnotherPredecessor) {
  for (const Handover& handover : handovers) ASSERT_TRUE(open_store()->append({&handover, 1}));
  disk.flip_bit("/data/handovers", 8 * (RecordLog::page_size + 50));
  const Handover other = chains[1].make_handover(chains[1].get_context().base_header,
                                                 {.epoch = 1, .validators = {{5, make_test_validator(20)}}});
  EXPECT_TRUE(open_store()->has_retained_handovers());
  ASSERT_TRUE(open_store()->append({&other, 1}));
  EXPECT_FALSE(open_store()->has_retained_handovers());
  EXPECT_EQ(open_store()->get_chain()->membership_hash, chains[1].make_next_chain(other).get_context().membership_hash);
}

class UnreadableHandoverTest : public HandoverStoreTest {
 protected:
  /// Returns the epoch of a store whose present file has a bad sector at `offset`, or nothing after an IoError.
  std::optional<Epoch> open_with_bad_sector(uint64_t offset) try {
    std::set<uint64_t> bad_offsets{offset};
    const InodeIdentity bad_file = disk.open_file("/data/handovers", OpenMode::read_only)->get_identity();
    DecoratedFileSystem file_system(disk, [&](std::unique_ptr<File> file, const std::filesystem::path&) {
      return file->get_identity() == bad_file ? std::make_unique<BadSectorFile>(std::move(file), bad_offsets)
                                              : std::move(file);
    });
    return HandoverStore::open(file_system, "/data", chains[0].get_context()).value()->get_chain()->membership.epoch;
  } catch (const IoError&) {
    return std::nullopt;
  }
};

TEST_F(UnreadableHandoverTest, BadSectorOfAHandoverIsNotFatal) {
  const auto store = open_store();
  for (const Handover& handover : handovers) ASSERT_TRUE(store->append({&handover, 1}));
  disk.lose_power(PowerLossMode::drop_all);
  const DiskImage image = disk.copy_image();
  for (uint64_t offset = 0; offset < image.files.at("/data/handovers").size(); offset += RecordLog::page_size) {
    EXPECT_EQ(open_with_bad_sector(offset), handovers.size());
    EXPECT_TRUE(disk.copy_image().files == image.files);
  }
}

TEST_F(UnreadableHandoverTest, OutdatedSpareCopyHidesNoEpoch) {
  for (const Handover& handover : handovers) ASSERT_TRUE(open_store()->append({&handover, 1}));
  disk.open_file("/data/handovers.spare", OpenMode::read_write_create)->truncate(3 * RecordLog::page_size);
  const DiskImage image = disk.copy_image();
  EXPECT_EQ(open_with_bad_sector(3 * RecordLog::page_size), std::nullopt);
  EXPECT_TRUE(disk.copy_image().files == image.files);
  EXPECT_EQ(open_with_bad_sector(RecordLog::page_size), handovers.size());
}

TEST_F(UnreadableHandoverTest, SpareCopyOfAnotherFileIsNotUsed) {
  for (const Handover& handover : handovers) ASSERT_TRUE(open_store()->append({&handover, 1}));
  disk.flip_bit("/data/handovers.spare", 8 * (RecordLog::frame_size + 50));
  EXPECT_EQ(open_with_bad_sector(RecordLog::page_size), std::nullopt);
}

/// Fails the reads whose indexes are in [first_index, first_index + failure_count). `read_count` spans all files.
class FailedReadFile final : public FileDecorator {
 public:
  struct Schedule {
    int first_index = 0;
    int failure_count = 0;
    int read_count = 0;
  };

  FailedReadFile(std::unique_ptr<File> base, Schedule& schedule)
      : FileDecorator(std::move(base)), schedule_(schedule) {}

  size_t read_at(uint64_t offset, std::span<uint8_t> output) const override {
    const int index = schedule_.read_count++ - schedule_.first_index;
    if (index >= 0 && index < schedule_.failure_count) throw IoError("failed read");
    return FileDecorator::read_at(offset, output);
  }

 private:
  Schedule& schedule_;
};

TEST_F(HandoverStoreTest, TransientReadErrorsChangeNoByteAndHideNoEpoch) {
  for (const Handover& handover : handovers) ASSERT_TRUE(open_store()->append({&handover, 1}));
  FailedReadFile::Schedule schedule;
  DecoratedFileSystem file_system(disk, [&](std::unique_ptr<File> file, const std::filesystem::path&) {
    return std::make_unique<FailedReadFile>(std::move(file), schedule);
  });
  ASSERT_TRUE(HandoverStore::open(file_system, "/data", chains[0].get_context()));
  const int read_count = schedule.read_count;
  const DiskImage image = disk.copy_image();
  for (const int failure_count : {1, 2, 3, 1000}) {
    for (int first_index = 0; first_index < read_count; ++first_index) {
      SCOPED_TRACE(fmt::format("{} failures from read {}", failure_count, first_index));
      schedule = {first_index, failure_count};
      try {
        const auto store = HandoverStore::open(file_system, "/data", chains[0].get_context()).value();
        ASSERT_EQ(store->get_chain()->membership.epoch, 4);
      } catch (const IoError& error) {
        EXPECT_STREQ(error.what(), "failed read");
      }
      ASSERT_TRUE(disk.copy_image().files == image.files);
    }
  }
}

}  // namespace
}  // namespace proofledger
