#include <gtest/gtest.h>

#include "history/outcome_index.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

// RocksDB aborts after a failed write to its text log. FailedAccessTest fails the writes to all other files.
TEST(OutcomeIndexLogTest, IndexCreatesNoTextLog) {
  const TemporaryDirectory directory;
  const auto index = open_outcome_index(directory.get_path(), make_test_hash(1)).value();
  for (Height height = 1; height <= 40; ++height) {
    index->add_block(make_skipped_block(height));
    index->flush();
  }
  ASSERT_TRUE(std::filesystem::exists(directory.get_path() / "CURRENT"));
  for (const auto& entry : std::filesystem::directory_iterator(directory.get_path())) {
    EXPECT_FALSE(entry.path().filename().string().starts_with("LOG")) << entry.path();
  }
}

}  // namespace
}  // namespace proofledger
