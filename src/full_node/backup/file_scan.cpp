#include "backup/file_scan.hpp"

#include <rocksdb/sst_file_reader.h>

#include "history/block_segment.hpp"
#include "history/snapshot.hpp"
#include "net/host.hpp"
#include "storage/header_segment.hpp"
#include "storage/pruned_height_file.hpp"
#include "storage/segment_scan.hpp"

namespace proofledger {
namespace {

bool is_record_file_name(const std::filesystem::path& path) {
  constexpr std::array extensions{block_file_kind.extension, offset_file_kind.extension, header_file_kind.extension,
                                  certificate_file_kind.extension};
  return std::ranges::count(extensions, path.extension().string()) != 0 || path.filename() == "handovers" ||
         path.filename() == pruned_height_file_name;
}

bool is_zero_range(const File& file, uint64_t begin_offset, uint64_t end_offset) {
  Bytes page;
  for (uint64_t offset = begin_offset; offset < end_offset; offset += RecordLog::page_size) {
    page.resize(std::min(RecordLog::page_size, end_offset - offset));
    if (file.read_at(offset, page) != page.size() || std::ranges::max(page) != 0) return false;
  }
  return true;
}

bool scan_records(const RecordLog& log, const File& file, uint64_t offset, bool allows_truncated_end,
                  const std::function<void(const Record&)>& visit) {
  bool is_intact = true;
  while (const auto record = log.find_next_record(offset)) {
    if (!is_zero_range(file, offset, record->offset)) {
      // After a crash, the block log cuts a torn record at the next page boundary, and continues there.
      is_intact &= record->offset == round_up_to_page(offset) && log.read_declared_end_offset(offset) > record->offset;
    }
    visit(*record);
    offset = record->end_offset;
  }
  return is_intact && (is_zero_range(file, offset, file.get_size()) ||
                       (allows_truncated_end && log.read_declared_end_offset(offset) > file.get_size()));
}

}  // namespace

bool scan_copied_file(const std::filesystem::path& path, bool allows_truncated_end,
                      const std::function<void(const Record&)>& visit) {
  FileSystem& file_system = get_native_file_system();
  if (path.extension() == ".snapshot") {
    return read_snapshot(file_system, path, [](std::span<const Account>) {}).has_value();
  }
  if (path.extension() == ".sst") {
    rocksdb::SstFileReader reader{rocksdb::Options()};
    // The output of a running compaction has no footer yet.
    return reader.Open(path).ok() ? reader.VerifyChecksum().ok() : allows_truncated_end;
  }
  const auto file = file_system.open_file(path, OpenMode::read_only);
  if (const auto log = open_record_file(file_system, path))
    return scan_records(*log, *file, RecordLog::first_record_offset, allows_truncated_end, visit);
  return !is_record_file_name(path) || (allows_truncated_end && file->get_size() < RecordLog::frame_size);
}

bool has_intact_end(const std::filesystem::path& path, uint64_t record_offset, bool allows_truncated_end) {
  FileSystem& file_system = get_native_file_system();
  const auto log = open_record_file(file_system, path);
  return log && scan_records(*log, *file_system.open_file(path, OpenMode::read_only), record_offset,
                             allows_truncated_end, [](const Record&) {});
}

}  // namespace proofledger
