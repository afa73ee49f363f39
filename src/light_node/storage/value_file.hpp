#pragma once

// A record file that holds one value, and is replaced atomically.

#include "storage/record_log.hpp"

namespace proofledger {

/// Returns a default value if the file is missing or corrupt. Otherwise fails like RecordLog::open().
template <typename Value>
Result<Value> read_value_file(FileSystem& file_system, const std::filesystem::path& path,
                              const FileIdentity& identity) {
  if (!file_system.exists(path)) return Value{};
  auto value = RecordLog::open(file_system, path, OpenMode::read_only, identity).and_then([](const RecordLog& log) {
    return read_value<Value>(log, RecordLog::first_record_offset);
  });
  if (!value && value.error().code == "corrupt") return Value{};
  return value;
}

template <typename Value>
void write_value_file(FileSystem& file_system, const std::filesystem::path& path, const FileIdentity& identity,
                      const Value& value) {
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  if (file_system.exists(temporary_path)) file_system.remove_file(temporary_path);
  auto log = RecordLog::open(file_system, temporary_path, OpenMode::read_write_create, identity);
  if (!log) throw IoError(log.error().message);
  log->append_record(encode(value));
  log->sync();
  file_system.rename_file(temporary_path, path);
  file_system.sync_directory(path.parent_path());
}

}  // namespace proofledger
