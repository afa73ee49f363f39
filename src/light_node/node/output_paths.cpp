#include "node/output_paths.hpp"

#include <unistd.h>

#include <fstream>

#include "files/credentials.hpp"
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

/// Returns `path` itself if it cannot be resolved, as with a link to a pipe.
fs::path resolve_path(const fs::path& path) {
  std::error_code error;
  const fs::path resolved_path = fs::weakly_canonical(fs::absolute(path), error);
  return error ? path : resolved_path;
}

bool is_same_file(const fs::path& first, const fs::path& second) {
  std::error_code ignored_error;
  return fs::equivalent(first, second, ignored_error) || resolve_path(first) == resolve_path(second);
}

bool is_credentials_file(const fs::path& path) {
  if (std::error_code ignored_error; !fs::is_regular_file(path, ignored_error)) return false;
  std::array<char, 4096> prefix{};
  std::ifstream stream(path, std::ios::binary);
  stream.read(prefix.data(), prefix.size());
  return has_credentials({prefix.data(), static_cast<size_t>(stream.gcount())});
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
  const bool has_valid_location =
      is_default || !resolve_path(file).native().starts_with((resolve_path(config.data_directory) / "").native());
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
    if (is_credentials_file(output.path)) return make_conflict_error("a key or a token");
    used_files.push_back(output);
  }
  return {};
}

}  // namespace proofledger
