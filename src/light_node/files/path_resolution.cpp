#include "files/path_resolution.hpp"

namespace proofledger {

namespace fs = std::filesystem;

namespace {

/// The limit of Linux. It ends a cycle through a missing directory, which the kernel does not report.
constexpr int link_count_max = 40;

fs::path resolve_components(const fs::path& path, int& link_count) {
  fs::path resolved_path;
  // weakly_canonical() resolves no link after the first missing component, as in "missing/../link".
  for (const fs::path& component : fs::absolute(path)) {
    resolved_path /= component;
    std::error_code error;
    fs::path target = fs::weakly_canonical(resolved_path, error);
    if (error) continue;
    resolved_path = std::move(target);
    // weakly_canonical() takes a dangling link for a missing file.
    const fs::path link_target = fs::read_symlink(resolved_path, error);
    if (!error && ++link_count <= link_count_max) {
      resolved_path = resolve_components(resolved_path.parent_path() / link_target, link_count);
    }
  }
  return resolved_path;
}

}  // namespace

fs::path resolve_path(const fs::path& path) {
  int link_count = 0;
  return resolve_components(path, link_count);
}

bool is_path_within(const fs::path& path, const fs::path& directory) {
  return (resolve_path(path) / "").native().starts_with((resolve_path(directory) / "").native());
}

}  // namespace proofledger
