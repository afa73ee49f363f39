#pragma once

#include <functional>

#include "storage/record_log.hpp"

namespace proofledger {

/// Passes each intact record of a copied file to `visit`, and returns false if the file is corrupt. A file without
/// checksums counts as intact. With `allows_truncated_end`, the file may end within its header or its last record, as
/// the copy of a file that is being written can. Blocking.
bool scan_copied_file(const std::filesystem::path& path, bool allows_truncated_end,
                      const std::function<void(const Record&)>& visit);

}  // namespace proofledger
