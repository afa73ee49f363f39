#include "files/path_resolution.hpp"

namespace proofledger {

namespace fs = std::filesystem;

fs::path resolve_path(const fs::path& path) {
  fs::path resolved_path;
  // weakly_canonical() resolves no link after the first missing component, as in "missing/../link".
  for (const fs::path& component : fs::absolute(path)) {
    resolved_path /= component;
    std::error_code error;
    if (fs::path target = fs::weakly_canonical(resolved_path, error); !error) resolved_path = std::move(target);
  }
  return resolved_path;
}

bool is_path_within(const fs::path& path, const fs::path& directory) {
  return (resolve_path(path) / "").native().starts_with((resolve_path(directory) / "").native());
}

}  // namespace proofledger
