#pragma once

// The format of the files that hold a validator's start id; see consensus/start_id.hpp.

#include "crypto/ed25519.hpp"
#include "storage/record_log.hpp"

namespace proofledger {

inline constexpr FileFormat start_id_format{{'P', 'L', 'S', 'T', 'A', 'R', 'T', 'I'}, 1};
/// For MirroredFileSystem.
inline constexpr uint64_t start_id_mirror_offset = RecordLog::page_size;

struct StoredIds {
  PublicKey identity_key;
  Hash id;
  /// Differs from `id` only in a data directory, while the external file is being replaced.
  Hash previous_id;
};

/// Returns an id that has `time_ms` and 16 bytes of `random_id`.
Hash make_start_id(const Hash& random_id, uint64_t time_ms);
/// Returns nothing for an id of an earlier version, which is all random.
std::optional<uint64_t> find_start_time_ms(const Hash& id);
/// Returns the time of the id in `path`, if it has both. Blocking.
std::optional<uint64_t> read_start_time_ms(FileSystem& file_system, const std::filesystem::path& path);

}  // namespace proofledger
