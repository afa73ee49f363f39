#pragma once

#include <deque>

#include "sessions/client_service.hpp"

namespace proofledger {

/// Throughput and latency over the last 10 seconds, for the status. No rule depends on them.
class ChainActivity {
 public:
  explicit ChainActivity(const ClientService::Dependencies& dependencies);

  void add_final_block(const BlockHeader& header);
  void add_status(NodeStatus& status) const;

 private:
  struct BlockSample {
    TimePoint time;
    uint32_t outcome_count = 0;
    uint64_t latency_ms = 0;
  };

  ClientService::Dependencies dependencies_;
  /// When the first block became final while this producer was ready.
  std::optional<TimePoint> start_time_;
  /// Of blocks with outcomes.
  std::deque<BlockSample> blocks_;
};

}  // namespace proofledger
