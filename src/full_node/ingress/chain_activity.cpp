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
  const Scheduler& scheduler = dependencies_.runtime.scheduler;
  const TimePoint now = scheduler.get_time();
  while (!blocks_.empty() && (blocks_.front().time + window_length < now || blocks_.size() == block_count_max)) {
    blocks_.pop_front();
  }
  const uint64_t latency_ms = std::max(scheduler.get_wall_time_ms(), header.timestamp_ms) - header.timestamp_ms;
  if (header.outcome_count != 0) blocks_.push_back({now, header.outcome_count, latency_ms});
}

void ChainActivity::add_status(NodeStatus& status) const {
  const TimePoint window_start = dependencies_.runtime.scheduler.get_time() - window_length;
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
  status.numbers["finalized_per_second"] = outcome_count / (window_length / 1s);
  status.numbers["finality_latency_p50_ms"] = find_latency_ms(50);
  status.numbers["finality_latency_p99_ms"] = find_latency_ms(99);
}

}  // namespace proofledger
