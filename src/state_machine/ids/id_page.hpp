#pragma once

#include "ids/id_entry.hpp"
#include "runtime/file_system.hpp"

namespace proofledger {

/// A page of ids is unreadable or corrupt. The call that throws it has changed nothing.
class IdPageError : public IoError {
 public:
  using IoError::IoError;
};

/// Immutable entries on disk.
struct IdPageLocation {
  uint64_t offset = 0;
  uint64_t checksum = 0;
  uint32_t entry_count = 0;
};

/// A file of pages. Thread-safe.
class IdPageSource {
 public:
  virtual ~IdPageSource() = default;

  /// Blocks unless the page is cached. Throws IdPageError.
  virtual std::shared_ptr<const IdEntries> read_page(const IdPageLocation& location) = 0;
};

struct IdPage {
  /// Null if there is no page.
  std::shared_ptr<IdPageSource> source;
  IdPageLocation location;
};

}  // namespace proofledger
