#include "files/permissions.hpp"

#include <sys/stat.h>

namespace proofledger {
namespace {

namespace fs = std::filesystem;

constexpr fs::perms shared_permissions = fs::perms::group_all | fs::perms::others_all;

/// Returns false if only an administrator could do it.
bool remove_shared_permissions(const fs::path& path) {
  const fs::file_status status = fs::status(path);
  if (!fs::exists(status) || (status.permissions() & shared_permissions) == fs::perms::none) return true;
  std::error_code error;
  fs::permissions(path, shared_permissions, fs::perm_options::remove, error);
  if (error == std::errc::operation_not_permitted || error == std::errc::read_only_file_system) return false;
  if (error) throw fs::filesystem_error("cannot remove the access of other users", path, error);
  return true;
}

}  // namespace

void restrict_new_files_to_owner() {
  ::umask(static_cast<mode_t>(shared_permissions));
}

void restrict_to_owner(const fs::path& path) {
  if (remove_shared_permissions(path) || !fs::is_directory(path)) return;
  for (const fs::directory_entry& entry : fs::directory_iterator(path)) remove_shared_permissions(entry.path());
}

}  // namespace proofledger
