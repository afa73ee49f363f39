#pragma once

// Detached processes that outlive the command which started them.

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "base/time.hpp"

namespace proofledger {

/// Identifies one process. A pid alone does not, because the kernel reuses it.
struct ProcessIdentity {
  pid_t pid = 0;
  /// The kernel's boot id and the process's start time.
  std::string start_token;
};

enum class ProcessState : uint8_t {
  running,
  paused,
  /// Killed or exiting, but it may still hold its ports and file locks.
  exiting,
  stopped,
};

using ProcessCallback = std::function<void(const ProcessIdentity&)>;

/// Starts the program arguments[0] in its own session, with default signal handling and no inherited descriptor.
/// Standard output and standard error are appended to `log_file`. The program starts only after `on_created` has
/// returned, so not at all if the caller is killed before.
Result<ProcessIdentity> spawn_process(const std::vector<std::string>& arguments, const std::filesystem::path& log_file,
                                      const ProcessCallback& on_created = {});

/// A zombie is stopped, and so is a process whose pid now belongs to another.
ProcessState get_process_state(const ProcessIdentity& process);

/// Waits for a child of this process to exit. The error describes a signal or an exit code other than 0, and
/// has the code "arguments_rejected" for exit code 2.
Status wait_for_exit(const ProcessIdentity& child);

/// Sends SIGTERM, also to paused processes, then SIGKILL to those that remain after `graceful_timeout`. Returns the
/// number of processes that were not stopped before, once all are.
Result<size_t> stop_processes(std::span<const ProcessIdentity> processes, Duration graceful_timeout);

}  // namespace proofledger
