#include "storage/start_id_file.hpp"

#include "storage/mirrored_file_system.hpp"
#include "storage/segment_scan.hpp"

namespace proofledger {
namespace {

struct IdFields {
  FileMagic tag{};
  uint64_t time_ms = 0;
  std::array<uint8_t, 16> random_bytes{};
};

}  // namespace

Hash make_start_id(const Hash& random_id, uint64_t time_ms) {
  IdFields fields{start_id_format.magic, time_ms};
  std::copy_n(random_id.bytes.begin(), fields.random_bytes.size(), fields.random_bytes.begin());
  const Bytes bytes = encode(fields);
  return Reader(bytes).read<Hash>();
}

std::optional<uint64_t> find_start_time_ms(const Hash& id) {
  const auto fields = Reader(id.bytes).read<IdFields>();
  return fields.tag == start_id_format.magic ? std::optional(fields.time_ms) : std::nullopt;
}

std::optional<uint64_t> read_start_time_ms(FileSystem& file_system, const std::filesystem::path& path) {
  MirroredFileSystem mirrored_file_system(file_system, start_id_mirror_offset);
  const auto log = open_record_file(mirrored_file_system, path);
  if (!log) return std::nullopt;
  const auto ids = read_value<StoredIds>(*log, RecordLog::first_record_offset);
  return ids ? find_start_time_ms(ids->id) : std::nullopt;
}

}  // namespace proofledger
