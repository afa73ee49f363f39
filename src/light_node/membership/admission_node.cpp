#include "membership/admission_node.hpp"

#include "base/hex.hpp"

namespace proofledger {

AdmissionNode::AdmissionNode(const Runtime& runtime, std::unique_ptr<HandoverStore> store, NodeRole role,
                             const PublicKey& identity_key)
    : store_(std::move(store)),
      tracker_({.runtime = runtime,
                .store = *store_,
                .role = role,
                .identity_key = identity_key,
                .on_handovers = [this](std::span<const Handover>) { tracker_.start_epoch(); }}) {
  runtime.logger.warn("key {} is not a {} in epoch {}: waiting until a membership change admits it",
                      format_hex(identity_key), get_role_name(role), tracker_.get_chain()->membership.epoch);
}

NodeStatus AdmissionNode::get_status() const {
  NodeStatus status;
  tracker_.add_status(status);
  status.numbers["bootstrap_link_count"] = tracker_.list_peers().size();
  status.labels["state"] = "awaiting_admission";
  return status;
}

}  // namespace proofledger
