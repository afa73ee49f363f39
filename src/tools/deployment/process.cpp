#include "deployment/process.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <iterator>
#include <optional>
#include <sstream>
#include <thread>

#include "chain/json_codec.hpp"
#include "node/child_process.hpp"

namespace proofledger {
namespace {

constexpr Duration kill_timeout = 60s;
/// PF_EXITING and PF_SIGNALED of the kernel's include/linux/sched.h.
constexpr uint64_t exiting_flags = 0x4 | 0x400;
constexpr uint64_t sigkill_mask = uint64_t{1} << (SIGKILL - 1);

struct ProcessStatistics {
  ProcessState state = ProcessState::stopped;
  std::string start_token;
  pid_t session_id = 0;
};

std::string read_first_line(const std::string& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return line;
}

/// Reads /proc/PID/stat; proc(5) numbers its fields.
std::optional<ProcessStatistics> read_statistics(pid_t pid) {
  static const std::string boot_id = read_first_line("/proc/sys/kernel/random/boot_id");
  const std::string line = read_first_line(fmt::format("/proc/{}/stat", pid));
  // Field 2, the program name in parentheses, may itself contain spaces and parentheses.
  std::istringstream stream(line.substr(line.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  constexpr size_t first_field = 3, session_field = 6, flags_field = 9, thread_count_field = 20, start_time_field = 22,
                   signals_field = 31;
  if (fields.size() <= signals_field - first_field) return std::nullopt;
  const auto get_number = [&](size_t field) { return std::stoull(fields[field - first_field]); };

  const char state_letter = fields.front().front();
  ProcessState state = state_letter == 'T' || state_letter == 't' ? ProcessState::paused : ProcessState::running;
  if (state_letter == 'Z' || state_letter == 'X') {
    // The main thread becomes a zombie before the other threads have exited.
    state = get_number(thread_count_field) <= 1 ? ProcessState::stopped : ProcessState::exiting;
  } else if ((get_number(flags_field) & exiting_flags) != 0 || (get_number(signals_field) & sigkill_mask) != 0) {
    state = ProcessState::exiting;
  }
  return ProcessStatistics{state, fmt::format("{}/{}", boot_id, get_number(start_time_field)),
                           static_cast<pid_t>(get_number(session_field))};
}

bool is_stopped(const ProcessIdentity& process) {
  return get_process_state(process) == ProcessState::stopped;
}

void send_signal(std::span<const ProcessIdentity> processes, int signal_number) {
  for (const ProcessIdentity& process : processes) {
    if (!is_stopped(process)) ::kill(process.pid, signal_number);
  }
}

/// Removes processes as they stop, until none remains or `timeout` has passed.
void wait_until_stopped(std::vector<ProcessIdentity>& processes, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!processes.empty() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(10ms);
    std::erase_if(processes, is_stopped);
  }
}

/// The successor of an upgraded holder is killed when its parent ends, and has the node's ports and lock until it
/// exits.
bool has_exiting_descendant(std::span<const ProcessIdentity> session_leaders) {
  return std::ranges::any_of(std::filesystem::directory_iterator("/proc"), [&](const auto& entry) {
    const auto pid = parse_decimal(entry.path().filename().string());
    const auto statistics = pid ? read_statistics(static_cast<pid_t>(*pid)) : std::nullopt;
    return statistics && statistics->state == ProcessState::exiting &&
           std::ranges::count(session_leaders, statistics->session_id, &ProcessIdentity::pid) != 0;
  });
}

/// Runs in a forked child, and so calls only async-signal-safe functions. Executes the program once the parent sends a
/// byte on `socket_descriptor`, and otherwise exits. Sends errno if that fails.
[[noreturn]] void execute_on_request(int socket_descriptor, char* const* arguments, const char* log_file) {
  char request = 0;
  if (TEMP_FAILURE_RETRY(::read(socket_descriptor, &request, 1)) != 1) ::_exit(1);
  ::setsid();
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) std::signal(signal_number, SIG_DFL);
  sigset_t signals;
  sigemptyset(&signals);
  ::pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  constexpr int error_descriptor = STDERR_FILENO + 1;
  ::dup2(socket_descriptor, error_descriptor);
  ::fcntl(error_descriptor, F_SETFD, FD_CLOEXEC);
  const auto redirect_stream = [](int descriptor, const char* path, int flags) {
    const int opened_descriptor = ::open(path, flags, 0644);
    return opened_descriptor >= 0 && ::dup2(opened_descriptor, descriptor) >= 0;
  };
  if (redirect_stream(STDIN_FILENO, "/dev/null", O_RDONLY) &&
      redirect_stream(STDOUT_FILENO, log_file, O_WRONLY | O_CREAT | O_APPEND) &&
      ::dup2(STDOUT_FILENO, STDERR_FILENO) >= 0) {
    ::closefrom(error_descriptor + 1);
    ::execv(arguments[0], arguments);
  }
  const int error = errno;
  ::send(error_descriptor, &error, sizeof(error), MSG_NOSIGNAL);
  ::_exit(1);
}

}  // namespace

Result<ProcessIdentity> spawn_process(const std::vector<std::string>& arguments, const std::filesystem::path& log_file,
                                      const ProcessCallback& on_created) {
  const auto make_spawn_error = [&](int error) {
    return make_error("spawn_failed", "cannot start {} with the log {}: {}", arguments.front(), log_file.string(),
                      std::generic_category().message(error));
  };
  std::filesystem::create_directories(log_file.parent_path());
  std::vector<char*> argument_pointers(arguments.size() + 1);
  std::ranges::transform(arguments, argument_pointers.begin(),
                         [](const std::string& argument) { return const_cast<char*>(argument.c_str()); });
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) return make_spawn_error(errno);
  const auto close_socket = [](const int* descriptor) { ::close(*descriptor); };
  const std::unique_ptr<int, decltype(close_socket)> parent_socket(sockets.data());
  const pid_t pid = ::fork();
  if (pid == 0) {
    ::close(*parent_socket);
    execute_on_request(sockets[1], argument_pointers.data(), log_file.c_str());
  }
  int error = errno;
  ::close(sockets[1]);
  if (pid < 0) return make_spawn_error(error);
  // The child is not yet reaped, so its pid cannot have been reused.
  ProcessIdentity process{pid, read_statistics(pid).value_or(ProcessStatistics{}).start_token};
  if (on_created) on_created(process);
  ::send(*parent_socket, "x", 1, MSG_NOSIGNAL);
  if (TEMP_FAILURE_RETRY(::read(*parent_socket, &error, sizeof(error))) <= 0) return process;
  std::ignore = wait_for_exit(process);
  return make_spawn_error(error);
}

ProcessState get_process_state(const ProcessIdentity& process) {
  const auto statistics = read_statistics(process.pid);
  return statistics && statistics->start_token == process.start_token ? statistics->state : ProcessState::stopped;
}

Status wait_for_exit(const ProcessIdentity& child) {
  int status = 0;
  if (TEMP_FAILURE_RETRY(::waitpid(child.pid, &status, 0)) < 0) return make_error("node_exited", "exited");
  if (WIFEXITED(status) && WEXITSTATUS(status) == 2) return make_error("arguments_rejected", "rejected its arguments");
  return check_wait_status(status);
}

Result<size_t> stop_processes(std::span<const ProcessIdentity> processes, Duration graceful_timeout) {
  std::vector<ProcessIdentity> remaining;
  std::ranges::remove_copy_if(processes, std::back_inserter(remaining), is_stopped);
  const size_t running_count = remaining.size();
  send_signal(remaining, SIGTERM);
  send_signal(remaining, SIGCONT);
  wait_until_stopped(remaining, graceful_timeout);
  send_signal(remaining, SIGKILL);
  wait_until_stopped(remaining, kill_timeout);
  const auto deadline = std::chrono::steady_clock::now() + kill_timeout;
  while (!processes.empty() && remaining.empty() && has_exiting_descendant(processes) &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(10ms);
  }
  if (remaining.empty()) return running_count;
  return make_error("stop_failed", "process {} and {} others still run after SIGKILL", remaining.front().pid,
                    remaining.size() - 1);
}

}  // namespace proofledger
