#pragma once

#include "recovery/recovery_context.hpp"

namespace proofledger {

/// Answers other holders' requests for the results of indexed blocks.
class ResultsServer {
 public:
  explicit ResultsServer(const RecoveryContext& context);

  /// Drops the request if the holder has too many outstanding.
  void handle_request(uint32_t sender_index, const ResultsRequest& request);

 private:
  const RecoveryContext& context_;
  JobQueue& queue_;
  /// For each holder, the number of its requests in queue_.
  std::vector<uint32_t> request_counts_;
};

}  // namespace proofledger
