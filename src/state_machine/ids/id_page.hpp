#pragma once

#include <memory>

#include "runtime/file_system.hpp"

namespace proofledger {

/// A page of ids cannot be used. The call that throws it has changed no state of an id.
class IdPageError : public IoError {
 public:
  using IoError::IoError;
};

/// The page was read and is wrong, or its file is missing. Unlike a failed read, that is never transient.
class CorruptIdPageError : public IdPageError {
 public:
  using IdPageError::IdPageError;
};

class IdPageFile;

/// Immutable entries on disk.
struct IdPage {
  /// Null if there is no page.
  std::shared_ptr<IdPageFile> file;
  uint64_t offset = 0;
  uint8_t entry_count = 0;
};

}  // namespace proofledger
