#pragma once

// A holder's second copy of its newest finality certificate. It is stored with the blocks, so that they are known to be
// final even if the header store is lost. See docs/internals/storage.md.

#include <mutex>

#include "chain/certificate.hpp"
#include "storage/record_log.hpp"

namespace proofledger {

/// Relative to the data directory.
inline constexpr std::string_view finality_copy_path = "blocks/final-certificate";

struct FinalityCopy {
  /// No recovery may lock a lower height. It exceeds that of `certificate` if later certificates were lost.
  Height height = 0;
  std::optional<QuorumCertificate> certificate;
};

/// Returns the newest intact record of the file in `data_directory`, without changing it. Blocking.
std::optional<FinalityCopy> read_finality_copy(FileSystem& file_system, const std::filesystem::path& data_directory);

/// Blocking and thread-safe.
class FinalityCopyFile {
 public:
  /// Opens or creates the file, and durably raises its height to `height_min`. Fails like RecordLog::open().
  static Result<std::unique_ptr<FinalityCopyFile>> open(FileSystem& file_system,
                                                        const std::filesystem::path& data_directory,
                                                        const Hash& chain_id, Height height_min);

  FinalityCopy get_value() const;
  /// Ignores a certificate that finalizes no higher block than the stored one.
  void write_certificate(const QuorumCertificate& certificate);
  /// Makes earlier writes durable, also if another process has deleted or replaced the file.
  void sync();

 private:
  FinalityCopyFile(FileSystem& file_system, std::filesystem::path path, const Hash& chain_id, FinalityCopy value);

  void replace_file();

  FileSystem& file_system_;
  const std::filesystem::path path_;
  const Hash chain_id_;

  /// Held during all of sync().
  std::mutex sync_mutex_;
  mutable std::mutex mutex_;
  std::optional<RecordLog> log_;
  FinalityCopy value_;
  /// The slot of the next write.
  uint64_t slot_index_ = 0;
  bool has_unsynced_write_ = false;
};

}  // namespace proofledger
