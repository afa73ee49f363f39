#pragma once

#include <functional>

#include "storage/record_log.hpp"

namespace proofledger {

/// Passes each intact record of a copied file to `visit`, and returns false if the file is corrupt. A file without
/// checksums counts as intact. With `allows_truncated_end`, the file may end within its header or its last record, as
/// the copy of a file that is being written can. Blocking.
bool scan_copied_file(const std::filesystem::path& path, bool allows_truncated_end,
                      const std::function<void(const Record&)>& visit);

/// Returns true if scan_copied_file() finds no corruption in the record file `path` from `record_offset` on.
bool has_intact_end(const std::filesystem::path& path, uint64_t record_offset, bool allows_truncated_end);

}  // namespace proofledger
