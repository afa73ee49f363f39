#pragma once

#include <rocksdb/file_system.h>

namespace proofledger {

/// The extension of a table that awaits ingestion.
inline constexpr std::string_view staged_table_extension = ".table";

/// Returns true if `status` comes from a failed read of create_index_file_system().
bool is_read_failure(const rocksdb::Status& status);

/// Returns `base` as the outcome index uses it:
/// - A failed read of a stored file satisfies is_read_failure().
/// - A staged table is read completely when it is opened, because RocksDB 7.8 does not check the reads that determine
///   its key range.
std::shared_ptr<rocksdb::FileSystem> create_index_file_system(const std::shared_ptr<rocksdb::FileSystem>& base);

}  // namespace proofledger
