#include "node/directory_identity.hpp"

#include "storage/header_segment.hpp"
#include "storage/header_store.hpp"
#include "storage/pruned_height_file.hpp"
#include "storage/segment_scan.hpp"
#include "storage/value_file.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

constexpr FileFormat identity_format{{'P', 'L', 'I', 'D', 'E', 'N', 'T', 'I'}, 1};
constexpr const char* identity_file_name = "identity";

/// The entries that only one role creates.
constexpr std::array<std::pair<const char*, NodeRole>, 6> role_entries{{{"blocks", NodeRole::producer},
                                                                        {"index", NodeRole::producer},
                                                                        {"snapshots", NodeRole::producer},
                                                                        {"chain-0", NodeRole::replica},
                                                                        {"voting-record", NodeRole::validator},
                                                                        {"voting-sequence", NodeRole::validator}}};

Result<std::optional<NodeRole>> read_role(FileSystem& file_system, const fs::path& directory, const Hash& chain_id) {
  // Without the file, the other entries show the role and the chain, and the start writes a new one.
  return read_repairable_value_file<std::optional<NodeRole>>(file_system, directory / identity_file_name,
                                                             {identity_format, chain_id});
}

}  // namespace

Status check_directory_identity(FileSystem& file_system, const fs::path& directory, const Hash& chain_id,
                                NodeRole role) {
  const auto make_role_error = [&](const fs::path& path, std::string_view owner_name) {
    return make_error("data_directory_invalid", "{} belongs to a {}, so a {} cannot use data_directory {}",
                      path.string(), owner_name, get_role_name(role), directory.string());
  };
  const auto stored_role = read_role(file_system, directory, chain_id);
  PROOFLEDGER_RETURN_IF_ERROR(stored_role);
  if (const NodeRole owner = stored_role->value_or(role); owner != role) {
    return make_role_error(directory / identity_file_name, get_role_name(owner));
  }
  bool is_role_confirmed = stored_role->has_value();
  for (const auto& [name, owner] : role_entries) {
    if (!file_system.exists(directory / name)) continue;
    if (owner != role) return make_role_error(directory / name, get_role_name(owner));
    is_role_confirmed = true;
  }
  const fs::path header_directory = directory / "headers";
  if (stored_role->has_value() || !file_system.exists(header_directory)) return {};
  if (role == NodeRole::prover) return make_role_error(header_directory, "producer or validator");
  if (const fs::path path = header_directory / pruned_height_file_name;
      role == NodeRole::producer && !is_role_confirmed && file_system.exists(path)) {
    return make_role_error(path, get_role_name(NodeRole::validator));
  }
  // A node that awaits its admission opens no header store, which would check the chain.
  PROOFLEDGER_RETURN_IF_ERROR(SegmentDirectory::open(file_system, header_directory, chain_id,
                                                     HeaderStore::default_segment_height_count, header_file_kind));
  return {};
}

std::optional<NodeRole> read_directory_role(FileSystem& file_system, const fs::path& directory) {
  const auto log = open_record_file(file_system, directory / identity_file_name);
  if (!log) return std::nullopt;
  return read_value<std::optional<NodeRole>>(*log, RecordLog::first_record_offset).value_or(std::nullopt);
}

void store_directory_identity(FileSystem& file_system, const fs::path& directory, const Hash& chain_id, NodeRole role) {
  if (read_role(file_system, directory, chain_id).value_or(std::nullopt) == role) return;
  write_value_file(file_system, directory / identity_file_name, {identity_format, chain_id}, std::optional(role));
}

}  // namespace proofledger
