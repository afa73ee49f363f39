#include "storage/readable_records.hpp"

namespace proofledger {

std::set<uint64_t> list_unreadable_pages(const RecordLog& log) {
  std::set<uint64_t> offsets;
  for (uint64_t offset = 0; offset < log.get_end_offset(); offset += RecordLog::page_size) {
    if (!try_read([&]() -> Result<bool> { return log.read_declared_end_offset(offset).has_value(); }))
      offsets.insert(offset);
  }
  return offsets;
}

ScanEnd scan_readable_records(const RecordLog& log, const std::function<void(const Record&)>& visit) {
  ScanEnd end;
  for (uint64_t offset = end.offset; offset < log.get_end_offset();) {
    const auto record = try_read([&] { return log.read_record(offset); });
    if (record) {
      visit(*record);
      end = {record->end_offset};
    } else if (record.error().code == "io_error") {
      // The record starts in an unreadable page, or continues into one. Either way no later one starts in this page.
      end = {round_up_to_page(offset + 1), true};
    }
    offset = std::max(end.offset, offset + RecordLog::frame_size);
  }
  return end;
}

}  // namespace proofledger
