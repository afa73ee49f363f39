#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace proofledger {

/// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  int get_number() const { return number_; }

 private:
  int number_ = -1;
};

/// Returns the two ends of a local stream socket.
std::pair<Descriptor, Descriptor> create_socket_pair();

// The next two block, and fail once either end of the socket is closed or shut down.
bool send_record(const Descriptor& socket, ByteSpan record);
std::optional<Bytes> receive_record(const Descriptor& socket);

struct ProgramCall {
  /// The first is the path of the program.
  std::vector<std::string> arguments;
  /// "NAME=VALUE", in addition to the environment of this process. May be empty.
  std::string variable;
  /// The program gets `second` as its descriptor number `first`, and no other descriptor above standard error.
  std::vector<std::pair<int, int>> descriptors;
};

/// Closes all descriptors above standard error but `descriptor`, which it renumbers to the first of those.
void close_other_descriptors(int descriptor);

/// Executes `call` in this process, which keeps its descriptors as they are. Returns only a failure.
Error replace_process(const ProgramCall& call);

/// A child in a process group of its own. The destructor kills it.
class ChildProcess {
 public:
  /// Fails with "spawn_failed".
  static Result<std::unique_ptr<ChildProcess>> spawn(const ProgramCall& call);

  explicit ChildProcess(pid_t pid) : pid_(pid) {}
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t get_pid() const { return pid_; }
  /// Makes the kernel kill the child before this process when memory runs out.
  void raise_oom_score() const;
  /// Gives the child the oom_score_adj of this process again.
  void restore_oom_score() const;
  /// Returns nothing while the child runs. Any end but exit code 0 is the error "node_exited".
  const std::optional<Status>& poll_exit();

 private:
  pid_t pid_;
  std::optional<Status> exit_status_;
};

/// Describes a status of waitpid() like ChildProcess::poll_exit().
Status check_wait_status(int wait_status);

}  // namespace proofledger
