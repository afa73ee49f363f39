#pragma once

#include <spdlog/common.h>

#include <filesystem>

namespace proofledger {

inline constexpr size_t log_file_size_max = size_t{16} << 20;

/// Returns a sink for standard error if `path` is empty. Otherwise the sink, standard output and standard error append
/// to `path`. At `size_max` bytes NAME.log replaces NAME.1.log, and a new file begins. Throws spdlog::spdlog_ex.
spdlog::sink_ptr create_log_sink(const std::filesystem::path& path, size_t size_max = log_file_size_max);

/// Returns the file that the rotation of the log at `path` replaces.
std::filesystem::path get_rotated_log_file(const std::filesystem::path& path);

}  // namespace proofledger
