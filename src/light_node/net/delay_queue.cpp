#include "net/delay_queue.hpp"

namespace proofledger {
namespace {

using Clock = LinkCapacity::Clock;

/// A 1,500-byte IPv4 packet has 52 bytes of IP and TCP headers.
constexpr size_t segment_size = 1448;
constexpr size_t packet_header_size = 52;
/// A connection reserves the link at most this far ahead, which also covers the lateness of timers.
constexpr Duration reservation_lead_max = 5ms;
/// Bounds the bytes in one direction of a connection; more than the bandwidth-delay product.
constexpr size_t delayed_size_max = size_t{512} << 10;

size_t count_segments(size_t size) {
  return (size + segment_size - 1) / segment_size;
}

}  // namespace

Clock::time_point LinkCapacity::reserve_transmission(size_t size, Clock::time_point now) {
  const size_t wire_size = size + count_segments(size) * packet_header_size;
  const std::lock_guard lock(mutex_);
  idle_time_ = std::max(idle_time_, now) + std::chrono::nanoseconds(wire_size * 8 * 1'000'000'000 / bits_per_second_);
  return idle_time_;
}

// The acknowledgement of a later segment takes a round trip, and the sender allows a quarter more for reordering.
Duration DelayQueue::get_fast_retransmit_delay() const {
  return round_trip_ + round_trip_ / 4;
}

// Linux adds at least 200 ms to the smoothed round trip.
Duration DelayQueue::get_retransmission_timeout() const {
  return round_trip_ + 200ms;
}

void DelayQueue::push_chunk(Chunk chunk, Duration delay, Clock::time_point now) {
  transmitted_time_ = capacity_.reserve_transmission(chunk.bytes.size(), now);
  const Clock::time_point lossless_time = transmitted_time_ + delay;
  if (!entries_.empty() && entries_.back().has_tail_loss) {
    Clock::time_point& previous_time = entries_.back().arrival_time;
    previous_time = std::min(previous_time, lossless_time + get_fast_retransmit_delay());
  }

  Duration recovery_delay{};
  bool has_tail_loss = false;
  bool has_lost_retransmission = false;
  for (size_t remaining_count = count_segments(chunk.bytes.size()); remaining_count > 0; --remaining_count) {
    if (!is_lost_(generator_)) continue;
    has_tail_loss = remaining_count == 1;
    Duration segment_delay = has_tail_loss ? get_retransmission_timeout() : get_fast_retransmit_delay();
    for (Duration timeout = get_retransmission_timeout(); is_lost_(generator_); has_lost_retransmission = true) {
      timeout = std::min<Duration>(2 * timeout, 120s);
      segment_delay += timeout;
    }
    recovery_delay = std::max(recovery_delay, segment_delay);
  }
  size_ += chunk.bytes.size();
  entries_.push_back({std::move(chunk), lossless_time + recovery_delay, has_tail_loss && !has_lost_retransmission});
}

DelayQueue::Chunk DelayQueue::pop_chunk() {
  Chunk chunk = std::move(entries_.front().chunk);
  entries_.pop_front();
  size_ -= chunk.bytes.size();
  return chunk;
}

Clock::time_point DelayQueue::get_push_time() const {
  return size_ < delayed_size_max ? transmitted_time_ - reservation_lead_max : Clock::time_point::max();
}

Clock::time_point DelayQueue::get_pop_time() const {
  return entries_.empty() ? Clock::time_point::max() : entries_.front().arrival_time;
}

}  // namespace proofledger
