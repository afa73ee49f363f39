#include "node/output_paths.hpp"

#include <unistd.h>

#include <fstream>

#include "chain/genesis.hpp"
#include "files/credentials.hpp"
#include "files/path_resolution.hpp"
#include "files/text_file.hpp"
#include "net/log_sink.hpp"
#include "node/installation.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

struct ConfiguredPath {
  std::string_view key;
  fs::path path;
};

/// Returns true if a file can be created in `directory`, once its missing parents have been created.
bool is_writable_directory(fs::path directory) {
  directory = fs::absolute(directory);
  // No directory can be created in place of a dangling link.
  while (!fs::exists(fs::symlink_status(directory))) directory = directory.parent_path();
  return fs::is_directory(directory) && ::access(directory.c_str(), W_OK) == 0;
}

bool can_create_file(const fs::path& file) {
  return file.has_filename() && file.filename() != "." && file.filename() != ".." &&
         is_writable_directory(fs::absolute(file).parent_path());
}

bool can_append_to_file(const fs::path& file) {
  if (fs::exists(file)) return !fs::is_directory(file) && ::access(file.c_str(), W_OK) == 0;
  if (!fs::is_symlink(file)) return can_create_file(file);
  const fs::path target = fs::absolute(file).parent_path() / fs::read_symlink(file);
  return fs::exists(target.parent_path()) && can_append_to_file(target);
}

bool is_same_file(const fs::path& first, const fs::path& second) {
  std::error_code ignored_error;
  return fs::equivalent(first, second, ignored_error) || resolve_path(first) == resolve_path(second);
}

/// Returns the first 4 KiB of a regular file, and nothing for any other `path`.
std::string read_file_prefix(const fs::path& path) {
  if (std::error_code ignored_error; !fs::is_regular_file(path, ignored_error)) return {};
  std::array<char, 4096> prefix{};
  std::ifstream stream(path, std::ios::binary);
  stream.read(prefix.data(), prefix.size());
  return {prefix.data(), static_cast<size_t>(stream.gcount())};
}

bool is_genesis_file(const fs::path& path) {
  // A log starts with a JSON record too, and need not be read whole.
  const std::string prefix = read_file_prefix(path);
  return prefix.find('{') != std::string::npos && prefix.find("\"level\":") == std::string::npos &&
         read_text_file(path).and_then(parse_genesis_json).has_value();
}

/// Returns true if `file` is `data_directory`, one of its parents, or belongs to one of its stores.
bool conflicts_with_data(const fs::path& file, const fs::path& data_directory) {
  constexpr std::array store_names{"blocks",          "checked-segments",  "consensus",          "evidence",
                                   "handovers",       "headers",           "identity",           "index",
                                   "pruned-height",   "pruned-timestamps", "rules-heights",      "scrub-progress",
                                   "snapshots",       "timestamps",        "unprovable-heights", "voting-record",
                                   "voting-sequence", "voting-start-id",   "handovers.spare",    "offloaded-height"};
  if (data_directory.empty()) return false;
  return is_path_within(data_directory, file) || std::ranges::any_of(store_names, [&](const char* name) {
           return is_path_within(file, data_directory / name) ||
                  is_path_within(file, (data_directory / name).concat(".tmp"));
         });
}

std::vector<ConfiguredPath> list_output_files(const NodeConfig& config) {
  std::vector<ConfiguredPath> files;
  if (!config.log_file.empty()) {
    files.push_back({"log_file", config.log_file});
    files.push_back({"the rotated log_file", get_rotated_log_file(config.log_file)});
  }
  if (config.self.role == NodeRole::validator) {
    files.push_back({"start_id_file", get_start_id_file(config)});
    files.push_back({"the temporary start_id_file", get_start_id_file(config).concat(".tmp")});
  }
  return files;
}

}  // namespace

Status check_output_paths(const NodeConfig& config) {
  if (!is_writable_directory(config.data_directory)) {
    return make_error("config_invalid", "data_directory {} is not a writable directory",
                      config.data_directory.string());
  }
  if (config.log_file.empty() || can_append_to_file(config.log_file)) return {};
  return make_error("config_invalid", "log_file {} is not a writable file", config.log_file.string());
}

Status check_start_id_file(const NodeConfig& config, bool is_checking) {
  if (config.self.role != NodeRole::validator) return {};
  const fs::path file = get_start_id_file(config);
  const bool is_default = config.start_id_file.empty();
  // The unit of an installed node creates the default directory when it starts.
  if (is_checking && is_default && !fs::exists(file.parent_path())) return {};
  // The default is beside the key, which may be in data_directory.
  const bool has_valid_location = is_default || !is_path_within(file, config.data_directory);
  if (has_valid_location && can_create_file(file) && (!fs::exists(file) || fs::is_regular_file(file))) return {};
  return make_error("config_invalid",
                    "cannot write {}: set start_id_file to a writable, persistent file outside data_directory",
                    file.string());
}

Status check_output_conflicts(const NodeConfig& config, const fs::path& config_file) {
  std::vector<ConfiguredPath> used_files{{"the configuration", config_file},
                                         {"key_file", config.key_file},
                                         {"genesis_file", config.genesis_file},
                                         {"genesis_accounts_file", config.genesis_accounts_file},
                                         {"holder_token_file", config.holder_token_file},
                                         {"object_stores_file", config.object_stores_file},
                                         {"token_registry_file", config.token_registry_file},
                                         {"tls_certificate_file", config.tls_certificate_file},
                                         {"tls_key_file", config.tls_key_file}};
  for (const ConfiguredPath& output : list_output_files(config)) {
    const auto make_conflict_error = [&](std::string_view target) {
      return make_error("config_invalid", "{} {} would overwrite {}", output.key, output.path.string(), target);
    };
    for (const auto& [key, path] : used_files) {
      if (!path.empty() && is_same_file(output.path, path)) return make_conflict_error(key);
    }
    const fs::path file = resolve_path(output.path);
    if (has_credentials(read_file_prefix(file))) return make_conflict_error("a key or a token");
    if (is_genesis_file(file)) return make_conflict_error("a genesis");
    if (conflicts_with_data(file, config.data_directory))
      return make_conflict_error(fmt::format("data_directory or a store in it; set {} to another file", output.key));
    used_files.push_back(output);
  }
  return {};
}

}  // namespace proofledger
