#include "node/child_process.hpp"

#include <fcntl.h>
#include <linux/oom.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/codec.hpp"

namespace proofledger {
namespace {

constexpr int first_extra_descriptor = STDERR_FILENO + 1;
/// Above every number that a ProgramCall assigns.
constexpr int first_spare_descriptor = 16;

/// The null-terminated arrays of execve(). They point into a ProgramCall.
struct ProgramArrays {
  explicit ProgramArrays(const ProgramCall& call) {
    for (const std::string& argument : call.arguments) arguments.push_back(const_cast<char*>(argument.c_str()));
    arguments.push_back(nullptr);
    for (char** entry = environ; *entry != nullptr; ++entry) environment.push_back(*entry);
    if (!call.variable.empty()) environment.push_back(const_cast<char*>(call.variable.c_str()));
    environment.push_back(nullptr);
  }

  std::vector<char*> arguments;
  std::vector<char*> environment;
};

Error make_spawn_error(const ProgramCall& call, int error_number) {
  return {"spawn_failed",
          fmt::format("cannot start {}: {}", call.arguments.front(), std::generic_category().message(error_number))};
}

bool send_bytes(const Descriptor& socket, ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::send(socket.get_number(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
    if (size <= 0) return false;
    bytes = bytes.subspan(size);
  }
  return true;
}

bool receive_bytes(const Descriptor& socket, std::span<uint8_t> bytes) {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::recv(socket.get_number(), bytes.data(), bytes.size(), 0));
    if (size <= 0) return false;
    bytes = bytes.subspan(size);
  }
  return true;
}

}  // namespace

Descriptor::~Descriptor() {
  if (number_ >= 0) ::close(number_);
}

std::pair<Descriptor, Descriptor> create_socket_pair() {
  std::array<int, 2> numbers{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, numbers.data()) != 0) {
    throw std::system_error(errno, std::generic_category(), "socketpair");
  }
  return {Descriptor(numbers[0]), Descriptor(numbers[1])};
}

bool send_record(const Descriptor& socket, ByteSpan record) {
  return send_bytes(socket, encode(static_cast<uint32_t>(record.size()))) && send_bytes(socket, record);
}

std::optional<Bytes> receive_record(const Descriptor& socket) {
  Bytes bytes(sizeof(uint32_t));
  if (!receive_bytes(socket, bytes)) return std::nullopt;
  bytes.resize(decode<uint32_t>(bytes).value());
  return receive_bytes(socket, bytes) ? std::optional(std::move(bytes)) : std::nullopt;
}

void close_other_descriptors(int descriptor) {
  ::dup2(descriptor, first_extra_descriptor);
  ::fcntl(first_extra_descriptor, F_SETFD, 0);
  ::closefrom(first_extra_descriptor + 1);
}

Error replace_process(const ProgramCall& call) {
  const ProgramArrays arrays(call);
  ::execve(arrays.arguments.front(), arrays.arguments.data(), arrays.environment.data());
  return make_spawn_error(call, errno);
}

Result<std::unique_ptr<ChildProcess>> ChildProcess::spawn(const ProgramCall& call) {
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  // A source may have the number of another target, so the child takes each from a copy.
  std::vector<Descriptor> copies;
  int first_unused_number = first_extra_descriptor;
  for (const auto& [target, source] : call.descriptors) {
    const Descriptor& copy = copies.emplace_back(::fcntl(source, F_DUPFD_CLOEXEC, first_spare_descriptor));
    ::posix_spawn_file_actions_adddup2(&actions, copy.get_number(), target);
    first_unused_number = std::max(first_unused_number, target + 1);
  }
  ::posix_spawn_file_actions_addclosefrom_np(&actions, first_unused_number);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  const ProgramArrays arrays(call);
  pid_t pid = 0;
  const int error_number = std::ranges::count(copies, -1, &Descriptor::get_number) != 0
                               ? EMFILE
                               : ::posix_spawn(&pid, arrays.arguments.front(), &actions, &attributes,
                                               arrays.arguments.data(), arrays.environment.data());
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return tl::unexpected(make_spawn_error(call, error_number));
  return std::make_unique<ChildProcess>(pid);
}

ChildProcess::~ChildProcess() {
  if (exit_status_) return;
  ::kill(-pid_, SIGKILL);
  // The exit of a process with a large state takes most of a second, which the caller's thread must not wait for.
  std::thread([pid = pid_] { TEMP_FAILURE_RETRY(::waitpid(pid, nullptr, 0)); }).detach();
}

void ChildProcess::raise_oom_score() const {
  std::ofstream(fmt::format("/proc/{}/oom_score_adj", pid_)) << OOM_SCORE_ADJ_MAX;
}

void ChildProcess::restore_oom_score() const {
  std::ofstream(fmt::format("/proc/{}/oom_score_adj", pid_)) << std::ifstream("/proc/self/oom_score_adj").rdbuf();
}

const std::optional<Status>& ChildProcess::poll_exit() {
  if (int wait_status = 0; !exit_status_ && ::waitpid(pid_, &wait_status, WNOHANG) == pid_) {
    exit_status_ = check_wait_status(wait_status);
  }
  return exit_status_;
}

Status check_wait_status(int wait_status) {
  if (WIFSIGNALED(wait_status)) return make_error("node_exited", "was terminated by signal {}", WTERMSIG(wait_status));
  if (WEXITSTATUS(wait_status) != 0) return make_error("node_exited", "exited with code {}", WEXITSTATUS(wait_status));
  return {};
}

}  // namespace proofledger
