#include "queries/openings_file.hpp"

#include <gtest/gtest.h>

#include "net/host.hpp"
#include "support/temporary_directory.hpp"

namespace proofledger {
namespace {

TEST(OpeningsFileTest, RangesOutOfOrderCountAsAMissingFile) {
  const TemporaryDirectory directory;
  const auto read_stored_height = [&](std::vector<AccountRange> ranges) {
    const std::filesystem::path path = directory.get_path() / "openings";
    write_value_file(get_native_file_system(), path, {openings_format, Hash()}, Openings{5, {}, 0, std::move(ranges)});
    return read_openings_file(get_native_file_system(), path, Hash()).height;
  };
  EXPECT_EQ(read_stored_height({{2, 3}, {4, UINT32_MAX}}), 5);
  EXPECT_EQ(read_stored_height({{3, 2}}), 0);
  EXPECT_EQ(read_stored_height({{2, 3}, {3, 4}}), 0);
  EXPECT_EQ(read_stored_height({{2, UINT32_MAX}, {0, 1}}), 0);
}

}  // namespace
}  // namespace proofledger
