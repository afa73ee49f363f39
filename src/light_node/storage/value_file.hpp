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

/// For a value that the node can fetch, compute or do without. Returns a default value if the file is unreadable too.
template <typename Value>
Result<Value> read_repairable_value_file(FileSystem& file_system, const std::filesystem::path& path,
                                         const FileIdentity& identity) try {
  return read_value_file<Value>(file_system, path, identity);
} catch (const IoError&) {
  return Value{};
}

/// `encode_payload` gets the temporary path of the new file, and returns its record.
template <typename Encoder>
void replace_record_file(FileSystem& file_system, const std::filesystem::path& path, const FileIdentity& identity,
                         const Encoder& encode_payload) {
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  if (file_system.exists(temporary_path)) file_system.remove_file(temporary_path);
  auto log = RecordLog::open(file_system, temporary_path, OpenMode::read_write_create, identity);
  if (!log) throw IoError(log.error().message);
  log->append_record(encode_payload(temporary_path));
  log->sync();
  file_system.rename_file(temporary_path, path);
  file_system.sync_directory(path.parent_path());
}

template <typename Value>
void write_value_file(FileSystem& file_system, const std::filesystem::path& path, const FileIdentity& identity,
                      const Value& value) {
  replace_record_file(file_system, path, identity, [&](const std::filesystem::path&) { return encode(value); });
}

}  // namespace proofledger
