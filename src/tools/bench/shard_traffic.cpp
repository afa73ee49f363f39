#include "bench/shard_traffic.hpp"

namespace proofledger {

ShardTraffic::ShardTraffic(TrafficGenerator traffic, const LoadOptions& options)
    : traffic_(traffic),
      options_(options),
      light_rank_min_(traffic.count_ranks_above(
          light_sender_rate_max /
          static_cast<double>(options.rate + (options.surge.is_bulk ? 0 : options.surge.rate)))) {}

std::vector<DrawnTransfer> ShardTraffic::draw_block() {
  const uint64_t second = block_index_ / blocks_per_second;
  const uint64_t part = block_index_++ % blocks_per_second;
  const uint64_t rate = options_.rate + options_.get_surge_rate(second);
  const Duration burst_interval = options_.burst_interval_ms * 1ms;
  std::vector<DrawnTransfer> transfers;
  for (uint64_t index = rate * part / blocks_per_second; index < rate * (part + 1) / blocks_per_second; ++index) {
    const Duration time = second * 1s + Duration(index * Duration::period::den / rate);
    if (burst_interval > 0s && time >= burst_time_) {
      release_burst(burst_time_, transfers);
      burst_time_ = (time / burst_interval + 1) * burst_interval;
    }
    const bool is_bulk = options_.surge.is_bulk && index * options_.rate % rate >= options_.rate;
    const PlannedTransfer transfer = is_bulk ? traffic_.draw_bulk_transfer() : traffic_.draw_transfer();
    const bool is_hot = transfer.sender == traffic_.get_hot_wallet();
    const bool is_shared = is_hot || (options_.surge.is_bulk && transfer.sender == traffic_.get_bulk_wallet());
    const bool is_local =
        options_.shard.contains(is_shared ? shared_count_++ : (transfer.sender * 0xD6E8FEB86659FD93ULL) >> 40);
    if (!is_local && !is_shared) continue;
    const TransferTag tag{time, is_shared || traffic_.get_last_sender_rank() < light_rank_min_};
    (is_hot && burst_interval > 0s ? burst_ : transfers).push_back({transfer, tag, is_local});
  }
  if (block_index_ == get_block_count()) release_burst(options_.second_count * 1s - 1us, transfers);
  return transfers;
}

void ShardTraffic::release_burst(Duration time, std::vector<DrawnTransfer>& output) {
  for (DrawnTransfer& drawn : burst_) drawn.tag.scheduled_time = time;
  output.insert(output.end(), burst_.begin(), burst_.end());
  burst_.clear();
}

}  // namespace proofledger
