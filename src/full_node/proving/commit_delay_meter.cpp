#include "proving/commit_delay_meter.hpp"

#include <algorithm>
#include <numeric>

namespace proofledger {
namespace {

constexpr size_t block_count_max = 64;
constexpr int64_t averaged_sample_count = 32;

}  // namespace

void CommitDelayMeter::add_block(Height height, TimePoint time) {
  if (!grant_times_.empty() && height <= grant_times_.rbegin()->first) return;
  grant_times_.emplace(height, time);
  if (grant_times_.size() > block_count_max) grant_times_.erase(grant_times_.begin());
}

void CommitDelayMeter::handle_report(uint32_t producer_index, Height height, TimePoint time) {
  Producer& producer = producers_[producer_index];
  for (auto block = grant_times_.upper_bound(producer.reported_height);
       block != grant_times_.end() && block->first <= height; ++block) {
    producer.reported_height = block->first;
    producer.sample_count = std::min(producer.sample_count + 1, averaged_sample_count);
    producer.mean_delay += (time - block->second - producer.mean_delay) / producer.sample_count;
  }
}

Duration CommitDelayMeter::estimate_delay(uint32_t producer_index, TimePoint time) const {
  const Producer& producer = producers_[producer_index];
  const auto oldest = grant_times_.upper_bound(producer.reported_height);
  return oldest == grant_times_.end() ? producer.mean_delay : std::max(producer.mean_delay, time - oldest->second);
}

std::vector<std::optional<size_t>> assign_lessees(std::vector<LesseeDelay> delays, Duration lease_cost) {
  const auto get_delay = [&](size_t offset) { return delays[offset].value_or(Duration::max()); };
  std::vector<size_t> offsets(delays.size());
  std::iota(offsets.begin(), offsets.end(), 0);
  std::ranges::stable_sort(offsets, std::greater(), get_delay);
  std::vector<std::optional<size_t>> lessees(delays.size());
  for (const size_t owner : offsets) {
    const size_t fastest = std::ranges::min(offsets, {}, get_delay);
    if (!delays[fastest]) break;
    const bool is_lent = *delays[fastest] + lease_cost < get_delay(owner);
    lessees[owner] = is_lent ? fastest : owner;
    if (is_lent) *delays[fastest] += lease_cost;
  }
  return lessees;
}

}  // namespace proofledger
