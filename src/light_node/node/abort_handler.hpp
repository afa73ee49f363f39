#pragma once

#include <filesystem>

namespace proofledger {

/// Debian's RocksDB fails an assertion after some failed writes, before the node can see their error. After this call,
/// a process that aborts while the disk of `data_directory` is full names that cause and executes itself again, and so
/// waits for free space. `arguments` are those of main().
void restart_after_abort_on_full_disk(const std::filesystem::path& data_directory, const char* const* arguments);
/// Returns true in a process that such a restart has started.
bool has_restarted_after_abort();

}  // namespace proofledger
