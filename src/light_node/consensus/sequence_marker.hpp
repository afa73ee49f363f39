#pragma once

#include <optional>

#include "runtime/file_system.hpp"

namespace proofledger {

/// An empty file, alone in its directory, whose name is the sequence number of another file's last synced write.
///
/// Copying files cannot move it back. A restore that leaves the marker in place leaves its higher name, and one that
/// creates it again gives it another InodeIdentity. Blocking; one call at a time.
class SequenceMarker {
 public:
  /// Loads the marker with the highest name in `directory`, if there is one.
  SequenceMarker(FileSystem& file_system, std::filesystem::path directory);

  /// Returns nothing if there is no marker.
  const std::optional<InodeIdentity>& get_identity() const { return identity_; }
  /// Returns 0 if there is no marker.
  uint64_t get_sequence() const { return sequence_; }

  /// Durably creates the marker, with sequence number 0. There must be none.
  void create_marker();
  /// Renames the marker without a sync, so a power loss can leave a lower number, but never a higher one.
  void set_sequence(uint64_t sequence);

 private:
  std::vector<uint64_t> list_sequences() const;
  std::filesystem::path get_path(uint64_t sequence) const { return directory_ / std::to_string(sequence); }

  FileSystem& file_system_;
  std::filesystem::path directory_;
  std::optional<InodeIdentity> identity_;
  uint64_t sequence_ = 0;
};

}  // namespace proofledger
