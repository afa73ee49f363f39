#pragma once

#include <filesystem>
#include <memory>

#include "xml/xml_reader.hpp"

struct zip;  // NOLINT(readability-identifier-naming): libzip names it.

namespace proofledger {

/// Reads the XML parts of a workbook with libzip. Errors have the code "xlsx_invalid".
class ZipArchive {
 public:
  /// All reads together may expand to this multiple of the archive's size, plus expanded_size_allowance.
  static constexpr uint64_t expansion_ratio_max = 200;
  static constexpr uint64_t expanded_size_allowance = uint64_t{16} << 20;

  static Result<ZipArchive> open_file(const std::filesystem::path& path);

  bool has_part(const std::string& name) const;
  /// The handler's errors are returned unchanged.
  Status read_part(const std::string& name, XmlHandler& handler);
  /// Counts `size` bytes that a part expands to, and fails above the limit.
  Status add_expanded_size(uint64_t size);

 private:
  ZipArchive(zip* archive, uint64_t file_size);

  std::unique_ptr<zip, void (*)(zip*)> archive_;
  uint64_t expanded_size_max_;
  uint64_t expanded_size_ = 0;
};

}  // namespace proofledger
