#include <gmock/gmock.h>

#include "consensus/voting_record.hpp"
#include "simulator/simulated_file_system.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

/// The framing of a sector is the same in all versions.
Bytes encode_slot(uint32_t version, uint64_t sequence, Bytes payload) {
  using SectorData = std::array<uint8_t, 512 - sizeof(Hash) - sizeof(version) - sizeof(sequence)>;
  payload.resize(8 * sizeof(SectorData));
  Writer slot;
  for (int copy = 0; copy < 2; ++copy) {
    Reader reader(payload);
    for (uint64_t index = 0; index < 8; ++index) {
      const auto data = reader.read<SectorData>();
      slot.write(hash_values(HashDomain("proofledger voting record"), version, sequence, index, data));
      slot.write(version);
      slot.write(sequence);
      slot.write(data);
    }
  }
  return std::move(slot).take_bytes();
}

struct Version3Payload {
  Hash chain_id;
  PublicKey identity_key;
  View view = 0;
  std::optional<Hash> leader_incarnation;
  QuorumCertificate lock;
  Rank last_vote_rank;
  BlockReference last_vote_tip;
};

TEST(VotingRecordVersionTest, Version3MigratesAcrossAPowerLossAtEveryStep) {
  const TestChain chain;
  const QuorumCertificate lock{.vote = {.rank = {7, 3}, .tip = {5, make_test_hash(1), make_test_hash(2)}}};
  const VotingRecord record{7, make_test_hash(3), lock, {7, 4}, {6, make_test_hash(4), make_test_hash(5)}};
  const Bytes payload = encode(Version3Payload{chain.get_context().chain_id,
                                               {},
                                               record.view,
                                               record.leader_incarnation,
                                               lock,
                                               record.last_vote_rank,
                                               record.last_vote_tip});
  bool has_crashed = true;
  for (uint64_t operation_count = 0; has_crashed; ++operation_count) {
    SimulatedFileSystem disk(operation_count);
    const auto open_file = [&] { return VotingRecordFile::open(disk, "/", chain.get_context(), PublicKey{}).value(); };
    const auto write_version_3 = [&] {
      const auto file = disk.open_file("/voting-record", OpenMode::read_write_create);
      file->write_at(0, encode_slot(3, 11, payload));
      file->write_at(8192, encode_slot(3, 12, payload));
      file->sync();
      disk.sync_directory("/");
    };
    write_version_3();
    const auto file = open_file();
    disk.arm_crash(operation_count);
    try {
      file->write_record(record);
      has_crashed = false;
      disk.disarm_fault();
    } catch (const SimulatedCrash&) {
      disk.lose_power();
    }
    ASSERT_EQ(open_file()->get_loaded_record(), record);
    open_file()->write_record(record);
    write_version_3();
    ASSERT_TRUE(open_file()->get_restored_record());
  }
}

TEST(VotingRecordVersionTest, NewerVersionIsRefusedAndLeftAlone) {
  const TestChain chain;
  SimulatedFileSystem disk;
  VotingRecordFile::open(disk, "/data", chain.get_context(), PublicKey{}).value()->write_record({});
  disk.open_file("/data/voting-record", OpenMode::read_write_create)
      ->write_at(0, ByteSpan(encode_slot(1000, 9, {})).first(512));

  const DiskImage image = disk.copy_image();
  const auto file = VotingRecordFile::open(disk, "/data", chain.get_context(), PublicKey{});
  ASSERT_FALSE(file);
  EXPECT_THAT(file.error().message, testing::HasSubstr("voting-record has format version 1000"));
  EXPECT_EQ(disk.copy_image().files, image.files);
}

}  // namespace
}  // namespace proofledger
