#pragma once

#include "runtime/transport.hpp"

namespace proofledger {

/// Returns the result of Transport::send for a message on `channel` that a fault drops during a temporary silence.
/// EpochTracker repeats only failed sends, so a dropped EpochStatus that counts as sent would isolate the faulty node
/// until its links close.
inline bool get_silent_send_result(Channel channel) {
  return channel != Channel::membership;
}

}  // namespace proofledger
