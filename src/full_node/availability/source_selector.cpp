#include "availability/source_selector.hpp"

namespace proofledger {
namespace {

/// Holders whose delays are equal at this resolution are asked round-robin.
constexpr Duration delay_resolution = 25ms;
/// A slow or silent holder is tried again after this time, which costs one request timeout.
constexpr Duration sample_lifetime = 30s;
constexpr int overdue_latency_factor = 4;

}  // namespace

bool SourceSelector::has_recent_sample(const Source& source) const {
  return source.sample_time && context_.get_time() - *source.sample_time < sample_lifetime;
}

Duration SourceSelector::estimate_delay(uint32_t holder_index) const {
  const Source& source = sources_[holder_index];
  if (!has_recent_sample(source)) return 0s;
  return std::max<Duration>(source.latency, source.is_awaited ? context_.get_time() - *source.sample_time : 0s);
}

std::optional<uint32_t> SourceSelector::find_fastest_holder(const Attempts& attempts,
                                                            const FindPenalty& find_penalty) const {
  std::optional<uint32_t> best_index;
  int64_t best_rank = INT64_MAX;
  for (uint32_t step = 1; step <= context_.peers.get_count(); ++step) {
    const uint32_t index = (previous_index_ + step) % context_.peers.get_count();
    if (index == context_.self_index || attempts.asked_holders.contains(index)) continue;
    const std::optional<Duration> penalty = find_penalty(index);
    if (!penalty) continue;
    const Duration delay = std::max(estimate_delay(index), context_.peers.get_excess_delay(index));
    if (const int64_t rank = (delay + *penalty) / delay_resolution; rank < best_rank) {
      best_rank = rank;
      best_index = index;
    }
  }
  return best_index;
}

std::optional<uint32_t> SourceSelector::start_attempt(Attempts& attempts, const FindPenalty& find_penalty) {
  std::optional<uint32_t> index = find_fastest_holder(attempts, find_penalty);
  if (!index) {
    attempts.asked_holders.clear();
    index = find_fastest_holder(attempts, find_penalty);
  }
  if (!index) return std::nullopt;
  ++attempts.count;
  attempts.holder_index = previous_index_ = *index;
  attempts.request_time = context_.get_time();
  attempts.asked_holders.insert(*index);
  Source& source = sources_[*index];
  if (!has_recent_sample(source)) source = {};
  if (!std::exchange(source.is_awaited, true)) source.sample_time = context_.get_time();
  return index;
}

void SourceSelector::record_delivery(const Attempts& attempts) {
  if (attempts.count == 0) return;
  last_delivery_time_ = context_.get_time();
  last_latency_ = last_delivery_time_ - attempts.request_time;
  sources_[attempts.holder_index] = {.latency = last_latency_, .sample_time = last_delivery_time_};
}

bool SourceSelector::is_overdue(const Attempts& attempts) const {
  return attempts.count != 0 && last_delivery_time_ > attempts.request_time &&
         sources_[attempts.holder_index].is_awaited &&
         std::min<Duration>(estimate_delay(attempts.holder_index), context_.get_time() - attempts.request_time) >
             2 * delay_resolution + overdue_latency_factor * last_latency_;
}

}  // namespace proofledger
