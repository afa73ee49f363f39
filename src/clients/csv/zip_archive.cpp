#include "csv/zip_archive.hpp"

#include <zip.h>

namespace proofledger {

ZipArchive::ZipArchive(zip* archive, uint64_t file_size)
    : archive_(archive, zip_discard), expanded_size_max_(expansion_ratio_max * file_size + expanded_size_allowance) {}

Result<ZipArchive> ZipArchive::open_file(const std::filesystem::path& path) {
  const uint64_t file_size = std::filesystem::file_size(path);
  int code = 0;
  if (zip* archive = zip_open(path.c_str(), ZIP_RDONLY, &code)) return ZipArchive(archive, file_size);
  zip_error_t error;
  zip_error_init_with_code(&error, code);
  const std::string cause = zip_error_strerror(&error);
  zip_error_fini(&error);
  return make_error("xlsx_invalid", "the file is no complete xlsx workbook: {}", cause);
}

bool ZipArchive::has_part(const std::string& name) const {
  return zip_name_locate(archive_.get(), name.c_str(), ZIP_FL_NOCASE) >= 0;
}

Status ZipArchive::read_part(const std::string& name, XmlHandler& handler) {
  const auto make_part_error = [&](std::string_view cause) {
    return make_error("xlsx_invalid", "the workbook's part {:?}: {}", name.substr(0, 100), cause);
  };
  const std::unique_ptr<zip_file_t, decltype(&zip_fclose)> file(zip_fopen(archive_.get(), name.c_str(), ZIP_FL_NOCASE),
                                                                zip_fclose);
  if (!file) return make_part_error(zip_strerror(archive_.get()));
  // The read at the end of the part compares its checksum.
  const auto read_block = [&](std::span<char> buffer) -> Result<size_t> {
    const zip_int64_t size = zip_fread(file.get(), buffer.data(), buffer.size());
    if (size < 0) return make_part_error(zip_file_strerror(file.get()));
    return add_expanded_size(size).map([&] { return static_cast<size_t>(size); });
  };
  Status status = read_xml(read_block, handler);
  if (!status && status.error().code == "xml_invalid") return make_part_error(status.error().message);
  return status;
}

Status ZipArchive::add_expanded_size(uint64_t size) {
  expanded_size_ += size;
  if (expanded_size_ <= expanded_size_max_) return {};
  return make_error("xlsx_invalid", "the workbook expands to over {} times its size; save the sheet as CSV",
                    expansion_ratio_max);
}

}  // namespace proofledger
