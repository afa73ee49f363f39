#pragma once

#include <algorithm>
#include <array>

#include "base/time.hpp"

namespace proofledger {

/// Estimates what the committer needs to move back over a transaction and forward again. That is about the time of its
/// commit, which depends on the kind of keys, the size of the state and the host.
class RewindCostMeter {
 public:
  /// That of plain transfers in a large state. It also applies in the simulator, where a call takes no time.
  static constexpr auto cost_min = 1500ns;
  /// In a smaller block, the costs of each block exceed those of its transactions.
  static constexpr uint64_t transaction_count_min = 1024;

  /// `cursor_time` is CommitQueue::get_cursor_time() after the commit of a block of `transaction_count` transactions.
  void add_block(Duration cursor_time, uint64_t transaction_count) {
    const std::chrono::nanoseconds duration = cursor_time - std::exchange(cursor_time_, cursor_time);
    if (transaction_count < transaction_count_min) return;
    std::shift_right(samples_.begin(), samples_.end(), 1);
    samples_.front() = duration / static_cast<int64_t>(transaction_count);
    // The median ignores the blocks that waited for a rewind, or for a stall of the host.
    auto samples = samples_;
    std::ranges::sort(samples);
    cost_ = std::max(samples[samples.size() / 2], cost_min);
  }

  std::chrono::nanoseconds get_cost() const { return cost_; }

 private:
  Duration cursor_time_{};
  /// The newest first.
  std::array<std::chrono::nanoseconds, 15> samples_{};
  std::chrono::nanoseconds cost_ = cost_min;
};

}  // namespace proofledger
