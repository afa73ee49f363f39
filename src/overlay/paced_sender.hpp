#pragma once

#include <deque>

#include "runtime/runtime.hpp"

namespace proofledger {

/// Hands consensus messages to the transport no faster than the uplink carries them. A message that bypasses this
/// queue then waits for one of them in the uplink's own queue, instead of for all.
class PacedSender {
 public:
  explicit PacedSender(const Runtime& runtime) : runtime_(runtime) {}

  /// With 0, the default, messages leave at once.
  void set_rate(uint64_t kbit_per_second) { kbit_per_second_ = kbit_per_second; }
  void send_message(NodeId peer, const SharedBytes& message);
  /// Sends all queued messages at once.
  void flush_queue();

 private:
  void send_due_messages();

  Runtime runtime_;
  uint64_t kbit_per_second_ = 0;
  std::deque<std::pair<NodeId, SharedBytes>> queue_;
  /// When the uplink will have carried the messages sent so far.
  TimePoint idle_time_ = TimePoint::min();
  bool is_timer_running_ = false;
};

}  // namespace proofledger
