#pragma once

#include <functional>

#include "consensus/consensus_context.hpp"

namespace proofledger {

/// Verifies finality certificates of earlier epochs against the stored hand-overs, one at a time.
class EarlierEpochVerifier {
 public:
  explicit EarlierEpochVerifier(const ConsensusContext& context)
      : context_(context), queue_(context.runtime.scheduler.create_job_queue("earlier-epoch", 1)) {}

  /// Passes null to `on_verified` if `certificate` is invalid. Never calls it if another verification is running,
  /// or a stored hand-over is unreadable.
  void verify_certificate(const QuorumCertificate& certificate,
                          std::function<void(const QuorumCertificate*)> on_verified);

 private:
  const ConsensusContext& context_;
  JobQueue& queue_;
  bool is_verifying_ = false;
};

}  // namespace proofledger
