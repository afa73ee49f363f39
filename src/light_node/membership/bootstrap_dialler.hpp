#pragma once

#include <optional>

#include "runtime/runtime.hpp"

namespace proofledger {

/// Decides when a node dials `bootstrap_peer` to exchange hand-overs: always while it is not a member, and otherwise
/// while it and the other members may be in epochs so different that they refuse each other's keys.
class BootstrapDialler {
 public:
  BootstrapDialler(const Runtime& runtime, bool is_member);

  /// Notes that the chain has finalized a block. From the first call on, a long pause causes an attempt.
  void note_progress() { progress_time_ = runtime_.scheduler.get_time(); }
  /// Starts or ends an attempt. Call it periodically.
  void update_attempt(bool has_member_link);
  /// Notes a message of the peer. Without one, the attempt ends early, and the next one waits longer.
  void note_response();
  /// Makes the next update_attempt() end the current attempt.
  void expire_attempt() {
    if (attempt_end_) attempt_end_ = runtime_.scheduler.get_time();
  }

 private:
  Runtime runtime_;
  const bool is_member_;
  /// When a link to a member was last up.
  TimePoint link_time_;
  std::optional<TimePoint> progress_time_;
  /// Set during an attempt.
  std::optional<TimePoint> attempt_end_;
  /// Set while the attempt has no response.
  std::optional<TimePoint> dial_time_;
  /// Doubles when it expires, and is twice the delay of the last response otherwise.
  Duration response_timeout_;
};

}  // namespace proofledger
