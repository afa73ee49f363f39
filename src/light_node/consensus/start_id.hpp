#pragma once

#include "crypto/ed25519.hpp"
#include "storage/record_log.hpp"

namespace proofledger {

/// Tells whether a data directory is the one from which a key signed last. Before its first signature, each process
/// stores a random id both in its data directory and in a file that stays with the key. Blocking; one call at a time.
class StartId {
 public:
  struct Options {
    std::filesystem::path data_directory;
    std::filesystem::path external_file;
    Hash chain_id;
    PublicKey identity_key;
    /// Random, and drawn by this process.
    Hash next_id;
    /// Becomes part of the id, so that the ids in two external files can be ordered.
    uint64_t wall_time_ms = 0;
    /// Optional, in an existing directory. A second external file, whose id counts if it is the later one.
    std::filesystem::path fallback_file;
  };

  /// A missing or corrupt file has no id, nor has one of another chain or key. Fails on an unknown format version.
  static Result<StartId> load(FileSystem& file_system, Options options);

  /// Returns true if the external file has an id, whatever the fallback file has.
  bool has_key_signed() const { return has_key_signed_; }
  /// Returns true if the data directory has the later id of the two external files, or if no file has one.
  bool is_directory_current() const { return is_directory_current_; }
  /// Durably makes the data directory the only current one. A current directory stays so if the call is interrupted.
  void store_next_id() const;

 private:
  StartId(FileSystem& file_system, Options options) : file_system_(&file_system), options_(std::move(options)) {}

  FileSystem* file_system_;
  Options options_;
  Hash external_id_;
  bool has_key_signed_ = false;
  bool is_directory_current_ = false;
};

}  // namespace proofledger
