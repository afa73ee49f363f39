#include "storage/record_log.hpp"

#include <gmock/gmock.h>

#include "storage/disk_faults.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

constexpr const char* log_path = "log";
constexpr FileIdentity test_identity{.format = {{'T', 'E', 'S', 'T', 'F', 'I', 'L', 'E'}, 3}, .height_count = 8};

RecordLog open_log(FileSystem& disk) {
  return RecordLog::open(disk, log_path, OpenMode::read_write_create, test_identity).value();
}

Bytes make_payload(size_t size) {
  Bytes payload(size);
  SeededRandom(size).fill_bytes(payload);
  return payload;
}

std::vector<Bytes> scan_payloads(const RecordLog& log) {
  std::vector<Bytes> payloads;
  for (const Record& record : scan_records(log)) payloads.push_back(record.payload);
  return payloads;
}

class RecordLogDamageTest : public testing::Test {
 protected:
  RecordLogDamageTest() {
    SimulatedFileSystem disk;
    RecordLog log = open_log(disk);
    for (const size_t size : {0, 115, 116, 700, 1, 300}) {
      Bytes payload = make_payload(size);
      const uint64_t offset = log.append_record(payload);
      records.push_back({offset, log.get_end_offset(), std::move(payload)});
    }
    image = disk.copy_image();
  }

  template <typename Predicate>
  std::vector<Bytes> select_payloads(Predicate is_selected) const {
    std::vector<Bytes> payloads;
    for (const Record& record : records) {
      if (is_selected(record)) payloads.push_back(record.payload);
    }
    return payloads;
  }

  std::vector<Record> records;
  DiskImage image;
};

TEST(RecordLogTest, ReadsBackPayloadsOfEverySize) {
  SimulatedFileSystem disk;
  RecordLog log = open_log(disk);
  std::vector<Bytes> payloads;
  for (size_t size = 0; size < 4 * RecordLog::frame_size; ++size) {
    const uint64_t offset = log.append_record(payloads.emplace_back(make_payload(size)));
    EXPECT_EQ(log.get_end_offset() - offset, RecordLog::compute_record_size(size));
    EXPECT_EQ(log.read_record(offset).value().payload, payloads.back());
    if (size % 100 == 0) log.pad_to_page_boundary();
  }
  EXPECT_EQ(scan_payloads(open_log(disk)), payloads);
}

TEST(RecordLogTest, NamesEachIdentityMismatch) {
  SimulatedFileSystem disk;
  open_log(disk);
  const auto open_modified = [&](auto modify) {
    FileIdentity identity = test_identity;
    modify(identity);
    return RecordLog::open(disk, log_path, OpenMode::read_write_create, identity).error();
  };
  EXPECT_EQ(open_modified([](auto& identity) { identity.format.magic[0] = 'X'; }).code,
            ErrorCode("file_kind_mismatch"));
  EXPECT_EQ(open_modified([](auto& identity) { identity.chain_id = make_test_hash(1); }).code,
            ErrorCode("chain_mismatch"));
  EXPECT_EQ(open_modified([](auto& identity) { identity.height_count = 9; }).code, ErrorCode("segment_range_mismatch"));
  const Error version_error = open_modified([](auto& identity) { identity.format.version = 2; });
  EXPECT_EQ(version_error.code, ErrorCode("format_version_unsupported"));
  EXPECT_THAT(version_error.message, testing::HasSubstr("format version 3"));
}

TEST(RecordLogTest, KeepsAnOlderFormatVersionAlsoIfItsHeaderIsCorrupt) {
  SimulatedFileSystem disk;
  FileIdentity old_identity = test_identity;
  old_identity.format.version = 2;
  RecordLog::open(disk, log_path, OpenMode::read_write_create, old_identity)->append_record(make_payload(10));
  for (const bool is_header_corrupt : {false, true}) {
    if (is_header_corrupt) disk.flip_bit(log_path, 70);
    const RecordLog log =
        RecordLog::open(disk, log_path, OpenMode::read_write_create, test_identity, /*oldest_version=*/1).value();
    EXPECT_EQ(log.get_format_version(), 2);
    EXPECT_THAT(scan_payloads(log), testing::ElementsAre(make_payload(10)));
  }
}

TEST(RecordLogTest, NeverTakesPayloadForARecord) {
  // The forged record is valid at the offset where the second frame of the enclosing record will start.
  constexpr uint64_t forged_offset = RecordLog::first_record_offset + RecordLog::frame_size;
  SimulatedFileSystem template_disk;
  RecordLog template_log = open_log(template_disk);
  template_log.append_record({});
  ASSERT_EQ(template_log.append_record(as_byte_span("forged")), forged_offset);
  const Bytes template_file = template_disk.copy_image().files.at(log_path);

  for (size_t shift = 0; shift < 2 * RecordLog::frame_size; ++shift) {
    Bytes payload(shift);
    payload.insert(payload.end(), template_file.begin() + forged_offset, template_file.end());
    SimulatedFileSystem disk;
    RecordLog log = open_log(disk);
    const uint64_t offset = log.append_record(payload);
    log.append_record(make_payload(10));
    disk.flip_bit(log_path, 8 * offset);
    EXPECT_THAT(scan_payloads(log), testing::ElementsAre(make_payload(10))) << "shift " << shift;
  }
}

TEST_F(RecordLogDamageTest, BitFlipLosesOnlyItsRecord) {
  for_each_bit_flip(image, [&](FileSystem& disk, const auto&, size_t offset) {
    EXPECT_EQ(scan_payloads(open_log(disk)), select_payloads([&](const Record& record) {
                return offset < record.offset || offset >= record.end_offset;
              }));
    EXPECT_TRUE(RecordLog::open(disk, log_path, OpenMode::read_only, test_identity));
  });
}

TEST_F(RecordLogDamageTest, TruncationKeepsCompleteRecordsAndAllowsAppends) {
  for_each_truncation(image, [&](FileSystem& disk, const auto&, size_t size) {
    auto expected = select_payloads([&](const Record& record) { return record.end_offset <= size; });
    RecordLog log = open_log(disk);
    EXPECT_EQ(scan_payloads(log), expected);
    log.append_record(expected.emplace_back(make_payload(200)));
    EXPECT_EQ(scan_payloads(log), expected);
  });
}

TEST_F(RecordLogDamageTest, RejectsRecordAtAnotherOffset) {
  Bytes& file = image.files[log_path];
  std::copy_n(&file[records[0].offset], RecordLog::frame_size, &file[records[1].offset]);
  SimulatedFileSystem disk;
  disk.restore_image(image);
  EXPECT_EQ(get_error_code(open_log(disk).read_record(records[1].offset)), "corrupt");
}

TEST_F(RecordLogDamageTest, RejectsRecordsOfAnotherChainBehindACorruptHeader) {
  SimulatedFileSystem disk;
  disk.restore_image(image);
  disk.flip_bit(log_path, 0);
  EXPECT_EQ(get_error_code(RecordLog::open(disk, log_path, OpenMode::read_only, test_identity)), "corrupt");
  FileIdentity identity = test_identity;
  identity.chain_id = make_test_hash(1);
  EXPECT_THAT(scan_payloads(RecordLog::open(disk, log_path, OpenMode::read_write_create, identity).value()),
              testing::IsEmpty());
}

}  // namespace
}  // namespace proofledger
