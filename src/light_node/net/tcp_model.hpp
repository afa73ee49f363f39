#pragma once

// What packet headers and packet loss cost a TCP stream, for the link emulation and the simulator.

#include <algorithm>
#include <concepts>

#include "base/time.hpp"

namespace proofledger {

constexpr size_t count_tcp_segments(size_t size) {
  // A 1,500-byte IPv4 packet has 52 bytes of IP and TCP headers.
  constexpr size_t segment_size = 1448;
  return (size + segment_size - 1) / segment_size;
}

/// Returns the time in which a link transmits `size` bytes of a stream, with their packet headers.
constexpr std::chrono::nanoseconds compute_transmission_time(size_t size, uint64_t bits_per_second) {
  constexpr size_t packet_header_size = 52;
  const size_t wire_size = size + count_tcp_segments(size) * packet_header_size;
  return std::chrono::nanoseconds(wire_size * 8 * 1'000'000'000 / bits_per_second);
}

/// The acknowledgement of a later segment takes a round trip, and the sender allows a quarter more for reordering.
constexpr Duration get_fast_retransmit_delay(Duration round_trip) {
  return round_trip + round_trip / 4;
}

struct LossRecovery {
  /// The time by which retransmissions delay the last byte.
  Duration delay{};
  /// Set if only the retransmission timeout would recover the last segment. A later segment reveals the loss sooner.
  bool has_tail_loss = false;
};

/// Calls `is_lost` for each transmission of each segment of `size` bytes.
LossRecovery draw_loss_recovery(size_t size, Duration round_trip, std::predicate auto is_lost) {
  // Linux adds at least 200 ms to the smoothed round trip.
  const Duration retransmission_timeout = round_trip + 200ms;
  LossRecovery recovery;
  bool has_lost_retransmission = false;
  for (size_t remaining_count = count_tcp_segments(size); remaining_count > 0; --remaining_count) {
    if (!is_lost()) continue;
    recovery.has_tail_loss = remaining_count == 1;
    Duration segment_delay = recovery.has_tail_loss ? retransmission_timeout : get_fast_retransmit_delay(round_trip);
    for (Duration timeout = retransmission_timeout; is_lost(); has_lost_retransmission = true) {
      timeout = std::min<Duration>(2 * timeout, 120s);
      segment_delay += timeout;
    }
    recovery.delay = std::max(recovery.delay, segment_delay);
  }
  if (has_lost_retransmission) recovery.has_tail_loss = false;
  return recovery;
}

}  // namespace proofledger
