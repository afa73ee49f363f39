#include "membership/admission_node.hpp"

#include "base/hex.hpp"

namespace proofledger {

AdmissionNode::AdmissionNode(const Runtime& runtime, std::unique_ptr<HandoverStore> store, NodeRole role,
                             const PublicKey& identity_key, std::optional<Duration> timeout)
    : store_(std::move(store)),
      finality_(scan_node_finality(runtime.file_system, store_->get_data_directory())),
      tracker_({.runtime = runtime,
                .store = *store_,
                .role = role,
                .identity_key = identity_key,
                .on_handovers = [this](std::span<const Handover>) { tracker_.start_epoch(); }}) {
  if (timeout) {
    runtime.logger.warn("cannot listen at the address of epoch {}: looking for a later one for {} s",
                        tracker_.get_chain()->membership.epoch, *timeout / 1s);
    runtime.scheduler.schedule(*timeout, [this] { has_timed_out_ = true; });
    return;
  }
  // A member or a replica has another reason to follow the hand-overs.
  if (!is_member_role(role) || tracker_.get_chain()->find_member(identity_key)) return;
  runtime.logger.warn("key {} is not a {} in epoch {}: waiting until a membership change admits it",
                      format_hex(identity_key), get_role_name(role), tracker_.get_chain()->membership.epoch);
}

NodeStatus AdmissionNode::get_status() const {
  NodeStatus status;
  tracker_.add_status(status);
  status.numbers["bootstrap_link_count"] = tracker_.list_peers().size();
  status.numbers["last_header_height"] = finality_.header_height;
  status.numbers["last_header_epoch"] = finality_.epoch;
  status.numbers["stored_final_height"] = finality_.height;
  status.labels["state"] = "awaiting_admission";
  return status;
}

}  // namespace proofledger
