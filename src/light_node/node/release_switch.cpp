#include "node/release_switch.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "base/fatal_message.hpp"
#include "chain/json_codec.hpp"

namespace proofledger {
namespace {

/// "replaced" or "running". The takeover is read from a socket, so that no restart can find it again.
constexpr const char* predecessor_variable = "PROOFLEDGER_PREDECESSOR";
constexpr const char* successor_variable = "PROOFLEDGER_SUCCESSOR_PID";
constexpr int takeover_descriptor = 3;
constexpr int block_descriptor = 4;

/// Removes the variable, so that no later program of this process or its children sees it.
std::string take_variable(const char* name) {
  // NOLINTBEGIN(concurrency-mt-unsafe): the process has no other thread yet.
  const char* value = std::getenv(name);
  std::string text = value != nullptr ? value : "";
  ::unsetenv(name);
  // NOLINTEND(concurrency-mt-unsafe)
  return text;
}

/// The signals stay pending, also across execve(), until sigwait() takes them.
sigset_t block_supervised_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGCHLD}) sigaddset(&signals, signal_number);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

}  // namespace

std::optional<int> supervise_successor() {
  const auto pid = static_cast<pid_t>(parse_decimal(take_variable(successor_variable)).value_or(0));
  if (pid <= 0) return std::nullopt;
  const sigset_t signals = block_supervised_signals();
  int wait_status = 0;
  pid_t ended_pid = 0;
  while ((ended_pid = ::waitpid(pid, &wait_status, WNOHANG)) == 0) {
    int signal_number = 0;
    if (::sigwait(&signals, &signal_number) == 0 && signal_number != SIGCHLD) ::kill(pid, signal_number);
  }
  return ended_pid == pid && check_wait_status(wait_status) ? 0 : 1;
}

ReleaseSwitch::ReleaseSwitch(InstalledReleases installed) : installed_(std::move(installed)) {
  const std::string predecessor = take_variable(predecessor_variable);
  if (predecessor.empty()) return;
  takeover_socket_ = Descriptor(takeover_descriptor);
  if (predecessor != "running") return;
  is_standby_ = true;
  block_socket_ = Descriptor(block_descriptor);
  // Whoever started the node knows only the parent's pid. If the parent has ended already, its sockets are closed.
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
}

bool ReleaseSwitch::wait_for_takeover() {
  if (takeover_socket_.get_number() < 0) return true;
  const std::optional<Bytes> takeover = receive_record(takeover_socket_);
  takeover_socket_ = Descriptor();
  block_socket_ = Descriptor();
  if (takeover) first_process_epoch_ = decode<std::optional<Epoch>>(*takeover).value_or(std::nullopt);
  return takeover.has_value();
}

Result<Descriptor> ReleaseSwitch::start_standby(ReleaseNumber release) {
  standby_.reset();
  auto [takeover_socket, child_takeover_socket] = create_socket_pair();
  auto [block_socket, child_block_socket] = create_socket_pair();
  auto process = ChildProcess::spawn({.arguments = installed_.make_arguments(release),
                                      .variable = fmt::format("{}=running", predecessor_variable),
                                      .descriptors = {{takeover_descriptor, child_takeover_socket.get_number()},
                                                      {block_descriptor, child_block_socket.get_number()}}});
  PROOFLEDGER_RETURN_IF_ERROR(process);
  (*process)->raise_oom_score();
  standby_ = {release, std::move(takeover_socket), std::move(*process)};
  return std::move(block_socket);
}

Status ReleaseSwitch::check_standby() {
  if (!standby_) return make_error("release_failed", "no standby was started");
  const std::optional<Status>& exit_status = standby_->process->poll_exit();
  if (!exit_status) return {};
  return make_error("release_failed", "the standby of release {} {}", format_release(standby_->release),
                    *exit_status ? "has ended" : exit_status->error().message);
}

void ReleaseSwitch::switch_release(ReleaseNumber release, std::optional<Epoch> first_process_epoch) {
  const Bytes takeover = encode(first_process_epoch);
  ProgramCall call{.arguments = installed_.make_arguments(release)};
  if (has_standby(release)) {
    standby_->process->restore_oom_score();
    block_supervised_signals();
    close_other_descriptors(standby_->takeover_socket.get_number());
    send_record(Descriptor(takeover_descriptor), takeover);
    // The supervisor is a new program only to return this process's memory.
    call.variable = fmt::format("{}={}", successor_variable, standby_->process->get_pid());
  } else {
    stop_standby();
    // Neither end is destroyed, because their numbers are no longer valid afterwards.
    static const auto sockets = create_socket_pair();
    send_record(sockets.first, takeover);
    close_other_descriptors(sockets.second.get_number());
    call.variable = fmt::format("{}=replaced", predecessor_variable);
  }
  write_fatal_message(fmt::format("error: {}\n", replace_process(call).message));
  std::_Exit(1);
}

}  // namespace proofledger
