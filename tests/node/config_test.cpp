#include "node/config.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "files/key_file.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;

struct ExampleSettings {
  uint8_t count = 1;
  uint64_t arity = 4;
  Duration interval = 5ms;
  bool is_enabled = false;
  std::string name;

  template <typename Visitor>
  void visit_settings(Visitor&& visit) {
    visit("count", count);
    visit("arity", arity, 2, 16);
    visit("interval_ms", interval);
    visit("is_enabled", is_enabled);
    visit("name", name);
  }
};

class ConfigTest : public testing::Test {
 protected:
  Result<NodeConfig> load_text(const std::string& text, NodeRole role = NodeRole::validator) {
    std::ofstream(path) << text;
    const std::array tables{SettingsTable("example", settings)};
    return load_node_config(path, role, tables);
  }

  std::string get_load_error(const std::string& text, NodeRole role = NodeRole::validator) {
    const auto config = load_text(text, role);
    return config ? "ok" : config.error().message;
  }

  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "node.toml";
  ExampleSettings settings;
  const std::string common_keys = R"(producer_endpoints = "a:1, b:2"
genesis_file = "../genesis.json"
key_file = "/keys/node.key"
data_directory = "data"
http_address = "127.0.0.1:8000"
)";
  const std::string validator_keys = "role = 'validator'\n" + common_keys;
};

TEST_F(ConfigTest, ReadsAllKindsOfValueAndResolvesRelativePaths) {
  const NodeConfig config =
      load_text(validator_keys +
                "link_profile = 'home'\n[example]\ncount = 255\ninterval_ms = 30\nis_enabled = true\nname = 'x'")
          .value();
  EXPECT_EQ(config.self.role, NodeRole::validator);
  EXPECT_THAT(config.producer_endpoints, testing::ElementsAre("a:1", "b:2"));
  EXPECT_EQ(config.genesis_file, directory.get_path() / "../genesis.json");
  EXPECT_EQ(config.key_file, "/keys/node.key");
  EXPECT_TRUE(config.emulates_home_link);
  EXPECT_EQ(config.network_thread_count, 0);
  EXPECT_EQ(std::tie(settings.count, settings.arity, settings.interval, settings.is_enabled, settings.name),
            std::tuple(255, 4U, 30ms, true, "x"));
}

TEST_F(ConfigTest, ErrorsNameTheFileKeyAndCause) {
  const std::map<std::string, std::string> causes_by_suffix{
      {"role = 'prover'", "line 7"},
      {"typo = 1", "unknown key typo on line 7"},
      {"genesis_accounts_file = 'x'", "unknown key genesis_accounts_file"},
      {"[producer]", "unknown key producer"},
      {"example = 1", "key example must be a table"},
      {"listen_address = 'host'", "key listen_address: address \"host\" does not have the form host:port"},
      {"moved_addresses = 'a:1'", "key moved_addresses has \"a:1\", expected OLD=NEW"},
      {"moved_addresses = 'a:1=b:2, a:1=c:3'", "key moved_addresses has \"a:1=c:3\""},
      {"moved_addresses = 'a:1=b'", "key moved_addresses: address \"b\""},
      {"site_profile = 'lunar'", "key site_profile is \"lunar\""},
      {"link_profile = 'fibre'", "key link_profile is \"fibre\""},
      {"log_level = 'all'", "key log_level is \"all\""},
      {"network_thread_count = 65", "key network_thread_count is 65, expected 0 to 64"},
      {"[example]\ntypo = 1", "unknown key example.typo on line 8"},
      {"[example]\ncount = 256", "key example.count is 256, expected 0 to 255"},
      {"[example]\narity = 1", "key example.arity is 1, expected 2 to 16"},
      {"[example]\ninterval_ms = -1", "key example.interval_ms is -1, expected 0 to 86400000"},
      {"[example]\ncount = 1.0", "key example.count must be an integer"},
      {"[example]\nis_enabled = 1", "key example.is_enabled must be true or false"},
      {"[example]\nname = 1", "key example.name must be a non-empty string"}};
  for (const auto& [suffix, cause] : causes_by_suffix) {
    EXPECT_THAT(get_load_error(validator_keys + suffix), AllOf(HasSubstr(path.string()), HasSubstr(cause)));
  }
}

TEST_F(ConfigTest, KeysDependOnTheRole) {
  EXPECT_THAT(get_load_error(common_keys), HasSubstr("required key role is missing"));
  EXPECT_THAT(get_load_error(validator_keys, NodeRole::prover), HasSubstr(R"(role is "validator", expected "prover")"));
  EXPECT_THAT(get_load_error("role = 'producer'\n" + common_keys, NodeRole::producer),
              HasSubstr("required key genesis_accounts_file is missing"));
  EXPECT_THAT(get_load_error("role = 'prover'\nlink_profile = 'home'\n" + common_keys, NodeRole::prover),
              HasSubstr("key link_profile"));
}

TEST_F(ConfigTest, UnreadableFileNamesTheCause) {
  EXPECT_THAT(load_node_config(path, NodeRole::prover, {}).error().message, HasSubstr("node.toml: No such file"));
  EXPECT_THAT(load_node_config(directory.get_path(), NodeRole::prover, {}).error().message,
              HasSubstr("Is a directory"));
}

TEST_F(ConfigTest, KeyFileIsPrivateAndNeverOverwritten) {
  const KeySeed seed = make_test_key_seed(make_prover_id(1));
  ASSERT_TRUE(write_key_file(path, seed));
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_THAT(write_key_file(path, {}).error().message, HasSubstr("File exists"));
  EXPECT_EQ(read_key_file(path).value(), seed);

  std::ofstream(path) << "abcd\n";
  EXPECT_THAT(read_key_file(path).error().message, HasSubstr("must contain 64 hexadecimal digits"));
  fs::permissions(path, fs::perms::group_read, fs::perm_options::add);
  EXPECT_THAT(read_key_file(path).error().message, HasSubstr("has mode 0640, expected 0600"));
}

TEST_F(ConfigTest, KeyFileOfRootMayBeReadOnlyForItsGroup) {
  const KeySeed seed = make_test_key_seed(make_prover_id(1));
  const fs::path mounted_path = directory.get_path() / "mounted";
  ASSERT_TRUE(write_key_file(mounted_path, seed));
  fs::create_symlink(mounted_path, path);
  fs::permissions(path, fs::perms::owner_read | fs::perms::group_read);
  if (::geteuid() == 0) {
    EXPECT_EQ(read_key_file(path).value(), seed);
    fs::permissions(path, fs::perms::others_read, fs::perm_options::add);
    EXPECT_THAT(read_key_file(path).error().message, HasSubstr("has mode 0444"));
    fs::permissions(path, fs::perms::others_read, fs::perm_options::remove);
    ASSERT_EQ(::chown(path.c_str(), 1, 1), 0);
  }
  EXPECT_THAT(read_key_file(path).error().message, HasSubstr("has mode 0440"));
}

TEST_F(ConfigTest, GenesisFileGivesTheChainOrNamesThePath) {
  const TestChain chain;
  std::ofstream(path) << format_genesis_json(chain.get_context().genesis);
  EXPECT_EQ(load_genesis_file(path).value()->chain_id, chain.get_context().chain_id);
  std::ofstream(path) << "{";
  EXPECT_THAT(load_genesis_file(path).error().message, HasSubstr("genesis file " + path.string()));
}

}  // namespace
}  // namespace proofledger
