#include "csv/file_kind.hpp"

#include <fstream>

namespace proofledger {

FileKind detect_file_kind(const std::filesystem::path& path) {
  std::error_code ignored_error;
  if (!std::filesystem::is_regular_file(path, ignored_error)) return FileKind::text;
  std::string start(256, '\0');
  start.resize(std::ifstream(path, std::ios::binary).read(start.data(), std::ssize(start)).gcount());
  if (start.starts_with("PK\x03\x04")) return FileKind::zip_archive;
  if (start.starts_with("\xD0\xCF\x11\xE0")) return FileKind::compound_document;
  // Leaves the ASCII text of UTF-8 and UTF-16, without a byte order mark.
  std::erase_if(start, [](uint8_t byte) { return byte <= ' ' || byte > '~'; });
  const bool has_markup =
      start.starts_with("<?xml") || start.starts_with("<!") || start.find("xmlns") != std::string::npos;
  return start.starts_with('<') && has_markup ? FileKind::xml : FileKind::text;
}

}  // namespace proofledger
