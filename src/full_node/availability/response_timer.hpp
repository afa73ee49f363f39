#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/time.hpp"

namespace proofledger {

/// Times how long each producer takes to reach the numbers of one ascending sequence, such as probe ids or heights.
class ResponseTimer {
 public:
  explicit ResponseTimer(size_t producer_count) : producers_(producer_count) {}

  /// Starts the time of the numbers up to `number`.
  void start_number(uint64_t number, TimePoint now);
  /// Returns the time at which exactly `number` was started, if it is recent.
  std::optional<TimePoint> find_start_time(uint64_t number) const;
  /// Records that a producer has reached all numbers up to `number`.
  void record_response(uint32_t producer_index, uint64_t number, TimePoint now);
  /// Discards a producer's latency, and counts no time before `now` against it.
  void reset_producer(uint32_t producer_index, TimePoint now);
  /// Returns the age of the oldest number that a producer has not reached or, if longer, the latency of its slowest
  /// recent response, unless that arrived before `response_time_min`.
  Duration get_latency(uint32_t producer_index, TimePoint now, TimePoint response_time_min = TimePoint::min()) const;

 private:
  struct Start {
    uint64_t number = 0;
    TimePoint time;
  };
  struct ProducerState {
    uint64_t number = 0;
    TimePoint reset_time;
    TimePoint response_time;
    Duration latency{};
  };

  Duration get_wait(const ProducerState& producer, TimePoint now) const;

  std::deque<Start> starts_;
  std::vector<ProducerState> producers_;
};

}  // namespace proofledger
