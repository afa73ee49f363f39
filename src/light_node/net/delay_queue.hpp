#pragma once

#include <chrono>
#include <deque>
#include <mutex>
#include <random>

#include "net/byte_stream.hpp"

namespace proofledger {

/// One direction of a link with a fixed bit rate, which transmits in the order of reservation. Thread-safe.
class LinkCapacity {
 public:
  using Clock = std::chrono::steady_clock;

  /// With 0, the rate is unlimited.
  explicit LinkCapacity(uint64_t bits_per_second) : bits_per_second_(bits_per_second) {}

  /// Reserves the link for `size` bytes of a TCP stream, and returns the time at which the last one is transmitted.
  Clock::time_point reserve_transmission(size_t size, Clock::time_point now);

 private:
  const uint64_t bits_per_second_;
  std::mutex mutex_;
  Clock::time_point idle_time_;
};

/// The bytes of one TCP connection on their way through one direction of a link. They arrive in order, so a lost
/// segment delays all later ones until its retransmission arrives.
class DelayQueue {
 public:
  using Clock = LinkCapacity::Clock;

  struct Path {
    /// Of the connection; it determines the retransmission delays.
    Duration round_trip{};
    /// The probability that one transmission of a segment is lost, below 1.
    double loss_probability = 0;
    /// Bounds the bytes in the queue. The default exceeds the bandwidth-delay product of a home link.
    size_t window_size = size_t{512} << 10;
  };

  struct Chunk {
    Bytes bytes;
    /// Ends the stream.
    SystemErrorCode error;
  };

  DelayQueue(LinkCapacity& capacity, const Path& path, uint64_t seed)
      : capacity_(capacity),
        round_trip_(path.round_trip),
        window_size_(path.window_size),
        is_lost_(path.loss_probability),
        generator_(seed) {}

  /// `delay` is the propagation time.
  void push_chunk(Chunk chunk, Duration delay, Clock::time_point now);
  Chunk pop_chunk();

  /// Returns the earliest time for push_chunk(), or the maximum if it must wait for pop_chunk().
  Clock::time_point get_push_time() const;
  /// Returns the earliest time for pop_chunk(), or the maximum if the queue is empty. A push can make it earlier.
  Clock::time_point get_pop_time() const;

 private:
  struct Entry {
    Chunk chunk;
    Clock::time_point arrival_time;
    /// See LossRecovery.
    bool has_tail_loss = false;
  };

  LinkCapacity& capacity_;
  Duration round_trip_;
  size_t window_size_;
  std::bernoulli_distribution is_lost_;
  std::minstd_rand generator_;
  std::deque<Entry> entries_;
  size_t size_ = 0;
  Clock::time_point transmitted_time_;
};

}  // namespace proofledger
