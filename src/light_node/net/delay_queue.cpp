#include "net/delay_queue.hpp"

#include "net/tcp_model.hpp"

namespace proofledger {
namespace {

using Clock = LinkCapacity::Clock;

/// A connection reserves the link at most this far ahead, which also covers the lateness of timers.
constexpr Duration reservation_lead_max = 5ms;

}  // namespace

Clock::time_point LinkCapacity::reserve_transmission(size_t size, Clock::time_point now) {
  if (bits_per_second_ == 0) return now;
  const std::lock_guard lock(mutex_);
  idle_time_ = std::max(idle_time_, now) + compute_transmission_time(size, bits_per_second_);
  return idle_time_;
}

void DelayQueue::push_chunk(Chunk chunk, Duration delay, Clock::time_point now) {
  transmitted_time_ = capacity_.reserve_transmission(chunk.bytes.size(), now);
  const Clock::time_point lossless_time = transmitted_time_ + delay;
  if (!entries_.empty() && entries_.back().has_tail_loss) {
    Clock::time_point& previous_time = entries_.back().arrival_time;
    previous_time = std::min(previous_time, lossless_time + get_fast_retransmit_delay(round_trip_));
  }

  const LossRecovery recovery =
      is_lost_.p() == 0 ? LossRecovery()
                        : draw_loss_recovery(chunk.bytes.size(), round_trip_, [this] { return is_lost_(generator_); });
  size_ += chunk.bytes.size();
  entries_.push_back({std::move(chunk), lossless_time + recovery.delay, recovery.has_tail_loss});
}

DelayQueue::Chunk DelayQueue::pop_chunk() {
  Chunk chunk = std::move(entries_.front().chunk);
  entries_.pop_front();
  size_ -= chunk.bytes.size();
  return chunk;
}

Clock::time_point DelayQueue::get_push_time() const {
  return size_ < window_size_ ? transmitted_time_ - reservation_lead_max : Clock::time_point::max();
}

Clock::time_point DelayQueue::get_pop_time() const {
  return entries_.empty() ? Clock::time_point::max() : entries_.front().arrival_time;
}

}  // namespace proofledger
