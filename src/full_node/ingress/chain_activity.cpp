#include "ingress/chain_activity.hpp"

namespace proofledger {
namespace {

constexpr Duration window_length = 10s;
/// A replay finalizes blocks much faster than 20 a second.
constexpr size_t block_count_max = 4096;

}  // namespace

ChainActivity::ChainActivity(const ClientService::Dependencies& dependencies) : dependencies_(dependencies) {}

void ChainActivity::add_final_block(const BlockHeader& header) {
  if (!dependencies_.host.is_ready()) return;
  const TimePoint now = dependencies_.runtime.scheduler.get_time();
  if (!start_time_) start_time_ = now;
  while (!blocks_.empty() && (blocks_.front().time + window_length < now || blocks_.size() == block_count_max)) {
    blocks_.pop_front();
  }
  const uint64_t latency_ms =
      std::max(dependencies_.host.get_median_time_ms(), header.timestamp_ms) - header.timestamp_ms;
  if (header.outcome_count != 0) blocks_.push_back({now, header.outcome_count, latency_ms});
}

void ChainActivity::add_status(NodeStatus& status) const {
  const TimePoint now = dependencies_.runtime.scheduler.get_time();
  const TimePoint window_start = now - window_length;
  std::vector<BlockSample> samples;
  uint64_t outcome_count = 0;
  for (const BlockSample& block : blocks_) {
    if (block.time >= window_start) outcome_count += samples.emplace_back(block).outcome_count;
  }
  std::ranges::sort(samples, {}, &BlockSample::latency_ms);
  const auto find_latency_ms = [&](uint64_t percent) -> uint64_t {
    uint64_t count = 0;
    for (const BlockSample& sample : samples) {
      count += sample.outcome_count;
      if (100 * count >= percent * outcome_count) return sample.latency_ms;
    }
    return 0;
  };
  // After a start, the samples cover only a part of the window.
  const Duration sampled_length = std::clamp<Duration>(now - start_time_.value_or(now), 1s, window_length);
  status.numbers["finalized_per_second"] = 1000 * outcome_count / (sampled_length / 1ms);
  status.numbers["finality_latency_p50_ms"] = find_latency_ms(50);
  status.numbers["finality_latency_p99_ms"] = find_latency_ms(99);
}

}  // namespace proofledger
