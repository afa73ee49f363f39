#include <gtest/gtest.h>

#include "node/directory_identity.hpp"
#include "simulator/simulated_file_system.hpp"
#include "support/bad_sector_file.hpp"

namespace proofledger {
namespace {

TEST(UnreadableIdentityTest, FileIsWrittenAgainAndOtherEntriesStillShowTheRole) {
  SimulatedFileSystem disk;
  disk.create_directories("data/blocks");
  store_directory_identity(disk, "data", Hash(), NodeRole::producer);
  std::map<std::filesystem::path, std::set<uint64_t>> bad_offsets{{"data/identity", {0}}};
  DecoratedFileSystem file_system(disk, [&](std::unique_ptr<File> file, const std::filesystem::path& path) {
    return std::make_unique<BadSectorFile>(std::move(file), bad_offsets[path]);
  });
  EXPECT_FALSE(check_directory_identity(file_system, "data", Hash(), NodeRole::validator));
  EXPECT_TRUE(check_directory_identity(file_system, "data", Hash(), NodeRole::producer));
  store_directory_identity(file_system, "data", Hash(), NodeRole::producer);
  EXPECT_TRUE(bad_offsets.contains("data/identity.tmp"));
  EXPECT_EQ(read_directory_role(disk, "data"), NodeRole::producer);
}

}  // namespace
}  // namespace proofledger
