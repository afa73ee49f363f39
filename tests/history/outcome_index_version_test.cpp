#include <gtest/gtest.h>
#include <rocksdb/db.h>

#include "history/outcome_index.hpp"
#include "storage/record_log.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

void write_metadata(const std::filesystem::path& directory, const Hash& chain_id, uint32_t version, Height height) {
  rocksdb::Options options;
  options.create_if_missing = true;
  rocksdb::DB* opened = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory, &opened).ok());
  const std::unique_ptr<rocksdb::DB> database(opened);
  Writer metadata;
  metadata.write(FileIdentity{{{'P', 'L', 'O', 'U', 'T', 'I', 'D', 'X'}, version}, chain_id});
  metadata.write(height);
  metadata.write(uint64_t{0});
  ASSERT_TRUE(database->Put({}, "m", as_string_view(metadata.get_bytes())).ok());
}

TEST(OutcomeIndexVersionTest, Version2KeepsItsBlocksAndTakesNewOnes) {
  const TemporaryDirectory directory;
  write_metadata(directory.get_path(), make_test_hash(1), /*version=*/2, /*height=*/5);
  for (const Height height : {5, 6}) {
    const auto index = open_outcome_index(directory.get_path(), make_test_hash(1)).value();
    ASSERT_EQ(index->get_indexed_height(), height);
    index->add_block(make_skipped_block(height + 1));
    index->flush();
  }
}

TEST(OutcomeIndexVersionTest, NewerVersionIsRefusedAndNotDiscarded) {
  const TemporaryDirectory directory;
  const Hash chain_id = make_test_hash(1);
  write_metadata(directory.get_path(), chain_id, /*version=*/1000, /*height=*/0);
  EXPECT_EQ(get_error_code(open_outcome_index(directory.get_path(), chain_id)), "format_version_unsupported");
  EXPECT_EQ(get_error_code(open_outcome_index(directory.get_path(), chain_id)), "format_version_unsupported");
}

// Version 0.1.0 reads index version 2, but takes the blocks that later versions append for corrupt.
TEST(OutcomeIndexVersionTest, FirstStartMakesTheIndexUnreadableForVersion010) {
  const TemporaryDirectory directory;
  write_metadata(directory.get_path(), make_test_hash(1), /*version=*/2, /*height=*/5);
  ASSERT_TRUE(open_outcome_index(directory.get_path(), make_test_hash(1)));
  rocksdb::DB* opened = nullptr;
  ASSERT_TRUE(rocksdb::DB::OpenForReadOnly({}, directory.get_path(), &opened).ok());
  std::string metadata;
  ASSERT_TRUE(std::unique_ptr<rocksdb::DB>(opened)->Get({}, "m", &metadata).ok());
  const auto identity = Reader(as_byte_span(metadata)).read<FileIdentity>();
  EXPECT_GT(identity.format.version, 2);
}

}  // namespace
}  // namespace proofledger
