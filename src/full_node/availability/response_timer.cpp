#include "availability/response_timer.hpp"

#include <algorithm>

namespace proofledger {
namespace {

/// An older number counts as started with the oldest of these.
constexpr size_t start_count_max = 1024;
/// For this long, a faster response does not replace a slower one. Responses arrive in bursts after a pause.
constexpr Duration peak_duration = 150ms;

}  // namespace

void ResponseTimer::start_number(uint64_t number, TimePoint now) {
  if (starts_.empty() || number > starts_.back().number) starts_.push_back({number, now});
  if (starts_.size() > start_count_max) starts_.pop_front();
}

std::optional<TimePoint> ResponseTimer::find_start_time(uint64_t number) const {
  const auto start = std::ranges::lower_bound(starts_, number, {}, &Start::number);
  return start != starts_.end() && start->number == number ? std::optional(start->time) : std::nullopt;
}

void ResponseTimer::record_response(uint32_t producer_index, uint64_t number, TimePoint now) {
  ProducerState& producer = producers_[producer_index];
  const Duration latency = get_wait(producer, now);
  if (number > producer.number && (latency >= producer.latency || now >= producer.response_time + peak_duration)) {
    producer.latency = latency;
    producer.response_time = now;
  }
  producer.number = number;
}

void ResponseTimer::reset_producer(uint32_t producer_index, TimePoint now) {
  producers_[producer_index] = {.reset_time = now};
}

Duration ResponseTimer::get_wait(const ProducerState& producer, TimePoint now) const {
  const auto start = std::ranges::upper_bound(starts_, producer.number, {}, &Start::number);
  return start == starts_.end() ? 0s : now - std::max(start->time, producer.reset_time);
}

Duration ResponseTimer::get_latency(uint32_t producer_index, TimePoint now, TimePoint response_time_min) const {
  const ProducerState& producer = producers_[producer_index];
  return std::max<Duration>(get_wait(producer, now),
                            producer.response_time < response_time_min ? 0s : producer.latency);
}

}  // namespace proofledger
