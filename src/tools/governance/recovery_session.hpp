#pragma once

// The blocking forms of RecoveryClient's operations. `genesis` is the context of epoch 0, and only the
// addresses of `endpoints` are used.

#include "client/client.hpp"
#include "governance/recovery_client.hpp"

namespace proofledger {

struct RecoverySession {
  std::shared_ptr<const ChainContext> genesis;
  ClientOptions endpoints;

  Result<RecoveryDraft> collect_draft(const DraftRequest& request) const;
  /// Returns a final height above both the recovery's kept blocks and the final height before the call. The holder
  /// that reports it is ready, so the draft's generation has started.
  Result<Height> apply_draft(const RecoveryDraft& draft, Duration timeout) const;
};

}  // namespace proofledger
