#include "node/abort_handler.hpp"

#include <sys/statvfs.h>
#include <unistd.h>

#include <csignal>

#include "node/disk_space.hpp"

namespace proofledger {
namespace {

/// Prepared in advance, because a signal handler must not allocate.
struct RestartPlan {
  std::filesystem::path data_directory;
  std::filesystem::path program;
  const char* const* arguments = nullptr;
  std::string message;
};
RestartPlan restart_plan;

/// If it returns, abort() ends the process.
void handle_abort(int) {
  struct statvfs space{};
  if (statvfs(restart_plan.data_directory.c_str(), &space) != 0) return;
  if (space.f_bavail * space.f_frsize >= available_disk_size_min) return;
  std::ignore = write(STDERR_FILENO, restart_plan.message.data(), restart_plan.message.size());
  closefrom(STDERR_FILENO + 1);
  execv(restart_plan.program.c_str(), const_cast<char* const*>(restart_plan.arguments));
}

}  // namespace

void restart_after_abort_on_full_disk(const std::filesystem::path& data_directory, const char* const* arguments) {
  restart_plan = {
      data_directory, std::filesystem::read_symlink("/proc/self/exe"), arguments,
      fmt::format("the disk of {} is full: starting again to wait for free space\n", data_directory.string())};
  struct sigaction action{};
  action.sa_handler = handle_abort;
  // The new program would inherit a blocked signal.
  action.sa_flags = SA_NODEFER;
  sigaction(SIGABRT, &action, nullptr);
}

}  // namespace proofledger
