#include "node/output_paths.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

TEST(OutputPathsTest, OutputThatNamesAnInputIsRefused) {
  NodeConfig config{.self = {NodeRole::validator, 0}, .genesis_file = "genesis.json", .key_file = "node.key"};
  EXPECT_TRUE(check_output_conflicts(config, "node.toml"));
  for (const char* path : {"./node.key", "genesis.json", "node.toml"}) {
    config.start_id_file = path;
    EXPECT_FALSE(check_output_conflicts(config, "node.toml")) << path;
  }
}

}  // namespace
}  // namespace proofledger
