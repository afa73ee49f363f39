#pragma once

#include "availability/peer_table.hpp"
#include "storage/value_file.hpp"

namespace proofledger {

/// A file with one value that other holders or clients send again if it is lost.
template <typename Value>
class HolderFile {
 public:
  HolderFile(const HolderContext& context, std::filesystem::path path, const FileFormat& format)
      : runtime_(context.runtime),
        path_(std::move(path)),
        identity_{format, context.chain->chain_id},
        queue_(runtime_.scheduler.create_job_queue(path_.filename().string() + "-write", 1)) {}

  /// Returns nothing for a missing, corrupt or unreadable file. Throws IoError for an intact one of another kind,
  /// version or chain. Blocking.
  std::optional<Value> read_value() const {
    Result<std::optional<Value>> value;
    try {
      value = read_value_file<std::optional<Value>>(runtime_.file_system, path_, identity_);
    } catch (const IoError& error) {
      runtime_.logger.warn("ignoring the unreadable {}: {}", path_.string(), error.what());
    }
    if (!value) throw IoError(fmt::format("{} ({})", value.error().message, value.error().code));
    return *value;
  }

  /// Writes happen in the order of the calls.
  void write_value(Value value, Callback on_durable) {
    queue_.submit([&file_system = runtime_.file_system, path = path_, identity = identity_,
                   stored = std::optional(std::move(value))] { write_value_file(file_system, path, identity, stored); },
                  std::move(on_durable));
  }

 private:
  Runtime runtime_;
  std::filesystem::path path_;
  FileIdentity identity_;
  JobQueue& queue_;
};

}  // namespace proofledger
