#include "governance/node_directory.hpp"

#include <fmt/format.h>

#include <sstream>

#include "deployment/node_config.hpp"
#include "files/directory_lock.hpp"
#include "files/key_file.hpp"
#include "files/text_file.hpp"
#include "governance/genesis_publication.hpp"
#include "net/address.hpp"
#include "net/host.hpp"
#include "node/config_table.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

/// The role's number is added, so one node of each role can share a machine.
constexpr unsigned default_http_port = 8700;

/// Repeating a command is harmless, and no file of an operator is lost.
Status write_unless_different(const fs::path& path, const std::string& text) {
  if (!fs::exists(path)) {
    publish_text_file(path, text);
  } else if (read_text_file(path) != text) {
    return make_error("file_exists", "{} exists with other content, and is never replaced", path.string());
  }
  return {};
}

/// Behind address translation, a machine cannot bind the address that its peers dial.
std::string choose_listen_address(const std::string& address) {
  if (address.empty() || is_loopback_address(address)) return "";
  return fmt::format("{}{}", address.starts_with('[') ? "[::]" : "0.0.0.0", address.substr(address.rfind(':')));
}

fs::path find_accounts_file(const NodeSetup& setup) {
  if (!setup.genesis_accounts_file.empty()) return setup.genesis_accounts_file;
  const fs::path directory = setup.genesis_file.parent_path();
  const bool is_beside_genesis = fs::exists(directory / genesis_accounts_file_name);
  return (is_beside_genesis ? directory : get_private_genesis_directory(directory)) / genesis_accounts_file_name;
}

Result<toml::table> make_top_level_keys(NodeRole role, const MemberRequest& member, const NodeSetup& setup) {
  toml::table config{{"role", get_role_name(role)},
                     {"genesis_file", genesis_file_name},
                     {"key_file", NodeDirectory().get_key_file().string()},
                     {"data_directory", "data"},
                     {"http_address", fmt::format("127.0.0.1:{}", default_http_port + static_cast<unsigned>(role))}};
  for (const auto& [key, address] :
       {std::pair{"http_address", setup.http_address},
        {"listen_address",
         setup.listen_address.empty() ? choose_listen_address(member.address) : setup.listen_address}}) {
    if (address.empty()) continue;
    PROOFLEDGER_RETURN_IF_ERROR(validate_address_syntax(address));
    config.insert_or_assign(key, address);
  }
  for (const std::string& address : setup.producer_endpoints)
    PROOFLEDGER_RETURN_IF_ERROR(validate_address_syntax(address));
  if (!setup.producer_endpoints.empty()) {
    config.insert("producer_endpoints", fmt::format("{}", fmt::join(setup.producer_endpoints, ",")));
  }
  if (role != NodeRole::producer) return config;

  const fs::path accounts_file = find_accounts_file(setup);
  if (!fs::is_regular_file(accounts_file)) {
    return make_error("file_unreadable",
                      "a holder needs the genesis accounts, but {} is not a file; see --genesis-accounts",
                      accounts_file.string());
  }
  config.insert("genesis_accounts_file", fs::canonical(accounts_file).string());
  config.insert("token_registry_file", "tokens.json");
  return config;
}

}  // namespace

Result<MemberFile> create_node_identity(const NodeDirectory& directory, const MemberRequest& request) {
  KeySeed seed;
  get_native_random_source().fill_bytes(seed.bytes);
  PROOFLEDGER_RETURN_IF_ERROR(create_member_file(request, seed));
  get_native_file_system().create_directories(directory.root);
  const DirectoryLock lock(directory.root);
  if (!fs::exists(directory.get_key_file()) && !fs::exists(directory.get_member_file())) {
    PROOFLEDGER_RETURN_IF_ERROR(write_key_file(directory.get_key_file(), seed));
  }
  auto file = read_key_file(directory.get_key_file()).and_then([&](const KeySeed& stored_seed) {
    return create_member_file(request, stored_seed);
  });
  PROOFLEDGER_RETURN_IF_ERROR(file);
  PROOFLEDGER_RETURN_IF_ERROR(write_unless_different(directory.get_member_file(), format_member_file(*file)));
  return file;
}

Result<Hash> configure_node(const NodeDirectory& directory, const NodeSetup& setup) {
  const auto file = load_member_file(directory.get_member_file());
  PROOFLEDGER_RETURN_IF_ERROR(file);
  const NodeRole role = parse_member_role(file->member.role).value();
  const auto chain = load_genesis_file(setup.genesis_file);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  // Nodes do not check proofs of possession, so this is where an operator checks the assembler's work.
  PROOFLEDGER_RETURN_IF_ERROR(verify_voting_keys((*chain)->membership));
  const auto settings = parse_setting_overrides(setup.setting_overrides);
  PROOFLEDGER_RETURN_IF_ERROR(settings);
  const auto top_level_keys = make_top_level_keys(role, file->member, setup);
  PROOFLEDGER_RETURN_IF_ERROR(top_level_keys);
  std::ostringstream config;
  config << *top_level_keys << '\n' << format_settings_tables(role, *settings);

  const DirectoryLock lock(directory.root);
  PROOFLEDGER_RETURN_IF_ERROR(
      write_unless_different(directory.root / genesis_file_name, read_text_file(setup.genesis_file).value()));
  PROOFLEDGER_RETURN_IF_ERROR(write_unless_different(directory.get_config_file(), config.str()));
  return (*chain)->chain_id;
}

}  // namespace proofledger
