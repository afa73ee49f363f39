#include "cli/result_file.hpp"

#include <fstream>

namespace proofledger {
namespace {

Status write_to_file(const std::filesystem::path& path, std::ios::openmode mode, std::string_view content) {
  std::ofstream file(path, mode | std::ios::binary);
  if (file << content << std::flush) return {};
  return make_error("file_unwritable", "cannot write {}: {}", path.string(), std::generic_category().message(errno));
}

}  // namespace

Status check_result_file(const std::filesystem::path& path) {
  std::error_code ignored_error;
  const bool exists = std::filesystem::exists(std::filesystem::symlink_status(path, ignored_error));
  PROOFLEDGER_RETURN_IF_ERROR(write_to_file(path, std::ios::app, ""));
  if (!exists) std::filesystem::remove(path, ignored_error);
  return {};
}

Status write_result_file(const std::filesystem::path& path, std::string_view content) {
  return write_to_file(path, std::ios::trunc, content);
}

}  // namespace proofledger
