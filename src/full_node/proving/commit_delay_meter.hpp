#pragma once

#include <map>

#include "base/time.hpp"
#include "chain/chain_context.hpp"

namespace proofledger {

/// How long each producer needs from the leader's grant of a block to the report that it has committed the block. That
/// path has the same links and threads as a lease, but no prover, and needs no lease.
class CommitDelayMeter {
 public:
  /// Records that the block at `height` is fully leased. A repeated call has no effect.
  void add_block(Height height, TimePoint time);
  void handle_report(uint32_t producer_index, Height height, TimePoint time);
  /// Returns the moving average, or the age of the oldest unreported block if that is more.
  Duration estimate_delay(uint32_t producer_index, TimePoint time) const;

 private:
  struct Producer {
    Height reported_height = 0;
    Duration mean_delay{};
    int64_t sample_count = 0;
  };

  /// Of the latest blocks.
  std::map<Height, TimePoint> grant_times_;
  std::array<Producer, producer_count_max> producers_{};
};

/// The estimate_delay() of a producer that can take leases, or nothing for one that cannot.
using LesseeDelay = std::optional<Duration>;

/// For the producers of one failure domain, returns the offset of the one that should build the witnesses for each
/// one's provers, or nothing if none can. A lessee needs `lease_cost` longer for each further lease.
std::vector<std::optional<size_t>> assign_lessees(std::vector<LesseeDelay> delays, Duration lease_cost);

}  // namespace proofledger
