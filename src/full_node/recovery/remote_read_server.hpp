#pragma once

#include "availability/fair_job_queue.hpp"
#include "recovery/block_restorer.hpp"

namespace proofledger {

/// Sends parts of stored final blocks to the holders that need them for a query.
class RemoteReadServer {
 public:
  RemoteReadServer(const RecoveryContext& context, BlockRestorer& restorer);

  void handle_request(uint32_t sender_index, const BlockPartRequest& request);

 private:
  /// Blocking.
  Result<Bytes> read_part(const BlockPart& part) const;

  const RecoveryContext& context_;
  BlockRestorer& restorer_;
  FairJobQueue queue_;
  /// For each holder, the number of its requests in queue_.
  std::vector<uint32_t> request_counts_;
};

}  // namespace proofledger
