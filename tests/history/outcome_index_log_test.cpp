#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "history/outcome_index.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

/// Makes all writes to this process's open file `path` fail with ENOSPC.
void fail_writes(const std::filesystem::path& path) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    if (std::filesystem::equivalent(entry, path, error)) {
      ::dup2(::open("/dev/full", O_WRONLY), std::stoi(entry.path().filename()));
    }
  }
}

[[noreturn]] void index_blocks_and_exit(const std::filesystem::path& directory, bool is_log_full) {
  const auto index = open_outcome_index(directory, make_test_hash(1)).value();
  if (is_log_full) fail_writes(directory / "LOG");
  for (Height height = 1; height <= 40; ++height) {
    index->add_block(make_skipped_block(height));
    index->flush();
  }
  std::_Exit(0);
}

TEST(OutcomeIndexLogDeathTest, FailedWriteToTheTextLogDoesNotAbort) {
  const TemporaryDirectory directory;
  ASSERT_EXIT(index_blocks_and_exit(directory.get_path() / "intact", false), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(index_blocks_and_exit(directory.get_path() / "full", true), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace proofledger
