#include "node/abort_handler.hpp"

#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <vector>

#include "base/fatal_message.hpp"
#include "node/disk_space.hpp"

namespace proofledger {
namespace {

constexpr const char* restart_marker = "PROOFLEDGER_RESTARTED_AFTER_ABORT=1";

/// Prepared in advance, because a signal handler must not allocate.
struct RestartPlan {
  std::filesystem::path data_directory;
  std::filesystem::path program;
  const char* const* arguments = nullptr;
  std::string message;
  /// Ends with a null pointer.
  std::vector<const char*> environment;
};
RestartPlan restart_plan;

/// If it returns, abort() ends the process.
void handle_abort(int) {
  struct statvfs space{};
  if (statvfs(restart_plan.data_directory.c_str(), &space) != 0) return;
  if (space.f_bavail * space.f_frsize >= available_disk_size_min) return;
  write_fatal_message(restart_plan.message);
  closefrom(STDERR_FILENO + 1);
  execve(restart_plan.program.c_str(), const_cast<char* const*>(restart_plan.arguments),
         const_cast<char* const*>(restart_plan.environment.data()));
}

std::vector<const char*> list_environment() {
  std::vector<const char*> entries;
  for (char* const* entry = environ; *entry != nullptr; ++entry) entries.push_back(*entry);
  return entries;
}

}  // namespace

bool has_restarted_after_abort() {
  return std::ranges::count(list_environment(), std::string_view(restart_marker)) != 0;
}

void restart_after_abort_on_full_disk(const std::filesystem::path& data_directory, const char* const* arguments) {
  restart_plan = {
      data_directory, std::filesystem::read_symlink("/proc/self/exe"), arguments,
      fmt::format("the disk of {} is full: starting again to wait for free space\n", data_directory.string()),
      list_environment()};
  if (!has_restarted_after_abort()) restart_plan.environment.push_back(restart_marker);
  restart_plan.environment.push_back(nullptr);
  struct sigaction action{};
  action.sa_handler = handle_abort;
  // The new program would inherit a blocked signal.
  action.sa_flags = SA_NODEFER;
  sigaction(SIGABRT, &action, nullptr);
}

}  // namespace proofledger
