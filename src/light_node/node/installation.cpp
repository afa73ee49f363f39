#include "node/installation.hpp"

#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <cerrno>
#include <cstdio>
#include <sstream>

#include "base/hex.hpp"
#include "files/data_directory_lock.hpp"
#include "files/key_file.hpp"
#include "files/text_file.hpp"
#include "net/host.hpp"
#include "node/config_table.hpp"
#include "storage/start_id_file.hpp"

// The node's user can write only to its data and start id directories. This code runs as root and so never writes or
// copies a path inside them, where a compromised node could have put a symbolic link to another node's key.

namespace proofledger {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view config_file_name = "node.toml";
constexpr const char* key_file_name = "node.key";
constexpr const char* temporary_extension = ".tmp";
constexpr uid_t unchanged_user_id = static_cast<uid_t>(-1);

struct Permissions {
  uid_t user_id = unchanged_user_id;
  gid_t group_id = 0;
  mode_t mode = 0;
};

/// A top-level key of the configuration that names an input file.
struct FileKey {
  const char* name;
  fs::path NodeConfig::* source;
  const char* installed_name;
  bool is_secret = false;
};

constexpr std::array file_keys{
    FileKey{.name = "genesis_file", .source = &NodeConfig::genesis_file, .installed_name = "genesis.json"},
    FileKey{.name = "key_file", .source = &NodeConfig::key_file, .installed_name = key_file_name, .is_secret = true},
    FileKey{.name = "holder_token_file",
            .source = &NodeConfig::holder_token_file,
            .installed_name = "holder.token",
            .is_secret = true},
    FileKey{.name = "object_stores_file",
            .source = &NodeConfig::object_stores_file,
            .installed_name = "object-stores.toml",
            .is_secret = true},
    FileKey{.name = "token_registry_file", .source = &NodeConfig::token_registry_file, .installed_name = "tokens.json"},
    // The certificate's file may contain the key too.
    FileKey{.name = "tls_certificate_file",
            .source = &NodeConfig::tls_certificate_file,
            .installed_name = "tls-certificate.pem",
            .is_secret = true},
    FileKey{.name = "tls_key_file",
            .source = &NodeConfig::tls_key_file,
            .installed_name = "tls-key.pem",
            .is_secret = true}};

/// Returns the user and the group of `user_name`, with mode 0.
Result<Permissions> find_user(const fs::path& passwd_file, const std::string& user_name) {
  const auto close_file = [](FILE* file) { std::fclose(file); };
  const std::unique_ptr<FILE, decltype(close_file)> file(std::fopen(passwd_file.c_str(), "re"), close_file);
  passwd storage{};
  std::array<char, 16384> line{};
  passwd* entry = nullptr;
  while (file && ::fgetpwent_r(file.get(), &storage, line.data(), line.size(), &entry) == 0) {
    if (entry->pw_name == user_name) return Permissions{.user_id = entry->pw_uid, .group_id = entry->pw_gid};
  }
  return make_error("user_not_found", "{} has no user {}; the package of that name creates it", passwd_file.string(),
                    user_name);
}

void set_permissions(const fs::path& path, const Permissions& permissions) {
  if (::chown(path.c_str(), permissions.user_id, permissions.group_id) != 0 ||
      ::chmod(path.c_str(), permissions.mode) != 0) {
    throw fs::filesystem_error("cannot set the owner and mode", path, {errno, std::generic_category()});
  }
}

void install_file(const fs::path& source, const fs::path& destination, const Permissions& permissions) {
  fs::copy_file(source, destination, fs::copy_options::overwrite_existing);
  set_permissions(destination, permissions);
  get_native_file_system().open_file(destination, OpenMode::read_write_create)->sync();
}

/// Creates `directory` so that every user can traverse it, whatever the umask is. An existing one keeps its mode.
void create_shared_directory(const fs::path& directory) {
  if (fs::exists(directory)) return;
  create_shared_directory(directory.parent_path());
  get_native_file_system().create_directories(directory);
  fs::permissions(directory, static_cast<fs::perms>(0755));
}

Status check_instance_name(const std::string& name) {
  const auto is_allowed = [](unsigned char byte) { return std::isalnum(byte) != 0 || byte == '-' || byte == '_'; };
  if (!name.empty() && name.size() <= 64 && std::ranges::all_of(name, is_allowed)) return {};
  return make_error("instance_name_invalid", R"(instance name is "{}", expected 1 to 64 of A-Z, a-z, 0-9, - and _)",
                    name);
}

/// Refuses to replace a node, and to give a key a second data directory, with which it could sign twice.
Status check_no_conflict(const NodeConfig& config, const fs::path& config_directory, const fs::path& data_directory) {
  if (fs::exists(config_directory)) {
    return make_error("node_already_installed", "{} exists, and is never replaced", config_directory.string());
  }
  const auto key_seed = read_key_file(config.key_file);
  PROOFLEDGER_RETURN_IF_ERROR(key_seed);
  for (const fs::directory_entry& entry : fs::directory_iterator(config_directory.parent_path())) {
    const fs::path& directory = entry.path();
    if (directory.extension() == temporary_extension) continue;
    if (const auto other_seed = read_key_file(directory / key_file_name); other_seed && *other_seed == *key_seed) {
      return make_error("node_already_installed", "{} already has the key of {}", directory.string(),
                        config.key_file.string());
    }
  }
  if (fs::exists(config.data_directory) && !fs::is_empty(config.data_directory)) {
    return make_error("data_directory_not_empty", "{} has data: stop the node, and move that directory to {} first",
                      config.data_directory.string(), data_directory.string());
  }
  return {};
}

/// Fills the new `directory` with the node's input files and with `document`, whose keys it points at the copies.
void write_config_directory(const fs::path& directory, toml::table document, const NodeConfig& config,
                            const Permissions& user) {
  const Permissions secret{.user_id = user.user_id, .group_id = user.group_id, .mode = 0600};
  const Permissions readable{.group_id = user.group_id, .mode = 0644};
  fs::create_directory(directory);
  set_permissions(directory, {.group_id = user.group_id, .mode = 0750});
  for (const FileKey& key : file_keys) {
    const fs::path& source = config.*key.source;
    if (source.empty()) continue;
    document.insert_or_assign(key.name, key.installed_name);
    // The token registry does not exist before the first token is issued.
    if (fs::exists(source)) install_file(source, directory / key.installed_name, key.is_secret ? secret : readable);
  }
  std::ostringstream text;
  text << document << '\n';
  const auto file = get_native_file_system().open_file(directory / config_file_name, OpenMode::read_write_create);
  file->write_at(0, as_byte_span(text.view()));
  set_permissions(directory / config_file_name, readable);
  file->sync();
  get_native_file_system().sync_directory(directory);
}

fs::path get_default_start_id_file(const fs::path& key_file) {
  fs::path file = fs::absolute(key_file).lexically_normal().concat(".start-id");
  const fs::path config_root = file.parent_path().parent_path();
  if (!config_root.native().ends_with("/etc/proofledger")) return file;
  return config_root.parent_path().parent_path() / "var/lib/proofledger-start-ids" /
         file.lexically_relative(config_root);
}

/// Returns true if the key has signed with the installed start id file `destination` since it last did with `source`.
bool is_installed_start_id_newer(const fs::path& source, const fs::path& previous_source, const fs::path& destination) {
  if (!fs::is_regular_file(fs::symlink_status(destination))) return false;
  if (read_text_file(source).value_or("") == read_text_file(previous_source).value_or("")) return true;
  const auto source_time_ms = read_start_time_ms(get_native_file_system(), source);
  return source_time_ms && read_start_time_ms(get_native_file_system(), destination) > source_time_ms;
}

/// Copies `source`, if it exists and is the newer one, so that a moved data directory keeps its voting record.
void install_start_id(const fs::path& source, const fs::path& destination, const Permissions& user) {
  const fs::path directory = destination.parent_path();
  create_shared_directory(directory.parent_path());
  get_native_file_system().create_directories(directory);
  const fs::path previous_source = directory.string() + ".source";
  if (fs::exists(source) && !is_installed_start_id_newer(source, previous_source, destination)) {
    // The copy is made outside `directory`, in which `user` can create symbolic links.
    const fs::path temporary_file = directory.string() + temporary_extension;
    install_file(source, temporary_file, {user.user_id, user.group_id, 0600});
    fs::rename(temporary_file, destination);
    get_native_file_system().sync_directory(directory);
    install_file(source, previous_source, {::geteuid(), ::getegid(), 0600});
    get_native_file_system().sync_directory(directory.parent_path());
  }
  set_permissions(directory, {user.user_id, user.group_id, 0700});
  get_native_file_system().sync_directory(directory);
}

}  // namespace

fs::path get_start_id_file(const NodeConfig& config) {
  return config.start_id_file.empty() ? get_default_start_id_file(config.key_file) : fs::absolute(config.start_id_file);
}

fs::path prepare_fallback_start_id_file(const Hash& chain_id, const PublicKey& identity_key) {
  // HOME can differ between two starts, and an id that one of them did not replace would name a superseded directory.
  passwd storage{};
  std::array<char, 16384> line{};
  passwd* entry = nullptr;
  if (::getpwuid_r(::geteuid(), &storage, line.data(), line.size(), &entry) != 0 || entry == nullptr) return {};
  const fs::path directory = fs::path(entry->pw_dir) / ".local/state/proofledger/start-ids" / format_hex(chain_id);
  std::error_code error;
  if (!directory.is_absolute() || !fs::is_directory(entry->pw_dir, error)) return {};
  fs::create_directories(directory, error);
  return ::access(directory.c_str(), W_OK) == 0 ? directory / format_hex(identity_key) : fs::path();
}

Result<InstalledNode> install_node(const fs::path& config_file, const NodeConfig& config,
                                   const InstallationTarget& target) {
  const auto& [instance_name, prefix] = target;
  PROOFLEDGER_RETURN_IF_ERROR(check_instance_name(instance_name));
  const std::string node_name = fmt::format("{}-{}", get_role_name(config.self.role), instance_name);
  const std::string user_name = fmt::format("proofledger-{}", get_role_name(config.self.role));
  const fs::path config_root = fs::absolute(prefix) / "etc/proofledger";
  const fs::path data_root = fs::absolute(prefix) / "var/lib/proofledger";
  const fs::path config_directory = config_root / node_name;
  const fs::path data_directory = data_root / node_name;

  const auto user = find_user(prefix / "etc/passwd", user_name);
  PROOFLEDGER_RETURN_IF_ERROR(user);
  auto document = read_text_file(config_file).and_then(parse_document);
  PROOFLEDGER_RETURN_IF_ERROR(document);
  create_shared_directory(config_root);
  create_shared_directory(data_root);
  const auto lock = DataDirectoryLock::acquire(config_root);
  if (!lock)
    return make_error("installation_in_progress", "another process is installing into {}", config_root.string());
  PROOFLEDGER_RETURN_IF_ERROR(check_no_conflict(config, config_directory, data_directory));

  document->erase("log_file");
  document->insert_or_assign("data_directory", data_directory.string());
  if (!config.genesis_accounts_file.empty()) {
    const fs::path accounts_file = data_root / (node_name + "-genesis-accounts.snapshot");
    install_file(config.genesis_accounts_file, accounts_file, {.group_id = user->group_id, .mode = 0640});
    document->insert_or_assign("genesis_accounts_file", accounts_file.string());
  }
  if (config.self.role == NodeRole::validator) {
    document->erase("start_id_file");
    install_start_id(get_start_id_file(config), get_default_start_id_file(config_directory / key_file_name), *user);
  }
  // The unit's StateDirectory= changes the owner of moved data recursively, provided that its top has another owner.
  if (!fs::exists(data_directory) || fs::is_empty(data_directory)) {
    fs::create_directory(data_directory);
    set_permissions(data_directory, {.user_id = user->user_id, .group_id = user->group_id, .mode = 0700});
  }
  get_native_file_system().sync_directory(data_root);

  const fs::path temporary_directory = config_root / (node_name + temporary_extension);
  fs::remove_all(temporary_directory);
  write_config_directory(temporary_directory, std::move(*document), config, *user);
  fs::rename(temporary_directory, config_directory);
  get_native_file_system().sync_directory(config_root);
  return InstalledNode{.config_file = config_directory / config_file_name,
                       .data_directory = data_directory,
                       .user_name = user_name,
                       .unit_name = fmt::format("{}@{}.service", user_name, instance_name)};
}

std::string format_installed_node(const InstalledNode& node) {
  return fmt::format("config_file: {}\ndata_directory: {}\nuser: {}\nstart it with: systemctl enable --now {}\n",
                     node.config_file.string(), node.data_directory.string(), node.user_name, node.unit_name);
}

}  // namespace proofledger
