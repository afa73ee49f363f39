#pragma once

#include <map>
#include <mutex>

#include "chain/certificate.hpp"
#include "runtime/file_system.hpp"

namespace proofledger {

struct HeaderReplacement {
  BlockHeader header;
  std::optional<QuorumCertificate> certificate;
};

/// The file `replacements` of a header store: verified copies of the records that are in unreadable sectors. A write
/// into such a sector would fail, or destroy neighbours that a transient error has hidden. Blocking and thread-safe.
class HeaderReplacements {
 public:
  /// The headers of 64 sectors.
  static constexpr size_t count_max = 1024;

  /// A file that is corrupt or unreadable itself counts as empty, so its headers are fetched again.
  HeaderReplacements(FileSystem& file_system, const std::filesystem::path& directory, const Hash& chain_id);

  /// Never waits for I/O.
  std::optional<HeaderReplacement> find_replacement(Height height) const;
  /// Returns the highest height in the file of `directory`, or 0. Throws IoError if that file is unreadable.
  static Height read_last_height(FileSystem& file_system, const std::filesystem::path& directory);
  /// Durably adds `replacements`. Of the earlier ones it keeps the count_max highest above `pruned_height`; a reader
  /// finds the others damaged, so they are fetched again. One call at a time.
  void add_replacements(std::span<const HeaderReplacement> replacements, Height pruned_height);

 private:
  FileSystem& file_system_;
  const std::filesystem::path path_;
  const Hash chain_id_;
  /// Never held during I/O.
  mutable std::mutex mutex_;
  std::map<Height, HeaderReplacement> replacements_;
};

}  // namespace proofledger
