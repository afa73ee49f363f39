#pragma once

// Reads of record files that continue past unreadable pages. Such a page may be intact, so the caller must neither
// truncate nor overwrite it. Blocking.

#include <functional>
#include <set>

#include "storage/record_log.hpp"

namespace proofledger {

/// Returns the Result of `read`, which must write nothing, or "io_error" if it throws IoError.
template <typename Read>
std::invoke_result_t<Read> try_read(const Read& read) try {
  return read();
} catch (const IoError& error) {
  return make_error("io_error", "{}", error.what());
}

/// Returns the offsets of the pages of `log` whose read fails.
std::set<uint64_t> list_unreadable_pages(const RecordLog& log);

struct ScanEnd {
  /// After the last intact record or unreadable page. A page counts whole, even if the file ends within it.
  uint64_t offset = RecordLog::first_record_offset;
  /// An unreadable page follows the last intact record.
  bool is_unreadable = false;
};

/// Calls `visit` with each record that is intact and readable.
ScanEnd scan_readable_records(const RecordLog& log, const std::function<void(const Record&)>& visit);

}  // namespace proofledger
