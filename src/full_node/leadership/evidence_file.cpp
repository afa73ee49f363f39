#include "leadership/evidence_file.hpp"

#include "base/codec.hpp"

namespace proofledger {

void write_evidence_file(FileSystem& file_system, const std::filesystem::path& path, ByteSpan evidence) {
  constexpr uint32_t format_version = 2;
  if (file_system.exists(path)) return;
  file_system.create_directories(path.parent_path());
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  const auto file = file_system.open_file(temporary_path, OpenMode::read_write_create);
  file->truncate(0);
  file->write_at(0, encode(format_version));
  file->write_at(sizeof(format_version), evidence);
  file->sync();
  file_system.rename_file(temporary_path, path);
  file_system.sync_directory(path.parent_path());
}

}  // namespace proofledger
