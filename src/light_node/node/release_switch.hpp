#pragma once

// How the program of one release passes a node on to that of another. Both sides of this file are an interface between
// releases; see docs/internals/upgrades.md.

#include "chain/block_header.hpp"
#include "node/installed_releases.hpp"

namespace proofledger {

/// If this process was executed to supervise its predecessor's standby, passes it the stop signals, and returns its
/// exit code once it has ended. Otherwise returns nothing.
std::optional<int> supervise_successor();

/// One object for the whole process, on its main thread.
class ReleaseSwitch {
 public:
  /// Takes over the sockets of a predecessor, if there is one.
  explicit ReleaseSwitch(InstalledReleases installed);

  InstalledReleases& get_installed() { return installed_; }

  /// Returns the socket on which the predecessor sends blocks, or null unless this process is a standby.
  const Descriptor* find_block_socket() const { return is_standby_ ? &block_socket_ : nullptr; }
  /// Blocks until the predecessor, if there is one, has closed its files and ports. Returns false if it keeps the node.
  bool wait_for_takeover();
  /// Returns the epoch from which no earlier process of this node has signed, if the predecessor knew one. Only the
  /// first call does, because the node that gets it then signs.
  std::optional<Epoch> take_first_process_epoch() { return std::exchange(first_process_epoch_, std::nullopt); }

  /// Starts the program of `release` as a standby, in place of any other. Returns the socket for its blocks.
  Result<Descriptor> start_standby(ReleaseNumber release);
  /// Fails unless a standby runs.
  Status check_standby();
  bool has_standby(ReleaseNumber release) { return check_standby() && standby_->release == release; }
  void stop_standby() { standby_.reset(); }

  /// Passes the node to the standby of `release`, or else executes that program. Every descriptor is closed, so the
  /// caller must have stopped all threads that use one. Does not return; a failure ends the process with exit code 1.
  [[noreturn]] void switch_release(ReleaseNumber release, std::optional<Epoch> first_process_epoch);

 private:
  struct Standby {
    ReleaseNumber release;
    Descriptor takeover_socket;
    std::unique_ptr<ChildProcess> process;
  };

  InstalledReleases installed_;
  bool is_standby_ = false;
  Descriptor takeover_socket_;
  Descriptor block_socket_;
  std::optional<Epoch> first_process_epoch_;
  std::optional<Standby> standby_;
};

}  // namespace proofledger
