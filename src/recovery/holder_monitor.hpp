#pragma once

#include <deque>

#include "recovery/recovery_context.hpp"
#include "runtime/node.hpp"

namespace proofledger {

/// Reports what the heartbeats of all live holders, this one included, say about the copies of final blocks.
class HolderMonitor {
 public:
  explicit HolderMonitor(const RecoveryContext& context);

  void add_status(NodeStatus& status) const;

 private:
  void add_copy_counts(NodeStatus& status) const;

  const RecoveryContext& context_;
  /// The own finalized height in each of the last seconds, oldest first.
  std::deque<Height> sampled_heights_;
};

}  // namespace proofledger
