#include "membership/admission_node.hpp"

#include "base/hex.hpp"
#include "membership/abandoned_marker.hpp"
#include "storage/value_file.hpp"

namespace proofledger {

AdmissionNode::AdmissionNode(const Runtime& runtime, std::unique_ptr<HandoverStore> store, NodeRole role,
                             const PublicKey& identity_key, std::optional<Duration> timeout)
    : store_(std::move(store)),
      finality_(scan_node_finality(runtime.file_system, store_->get_data_directory())),
      tracker_({.runtime = runtime,
                .store = *store_,
                .role = role,
                .identity_key = identity_key,
                .on_handovers = [this](std::span<const Handover>) { tracker_.start_epoch(); },
                .is_trusted_peer = [](NodeId peer) { return peer == bootstrap_peer; },
                .on_handover_refuted =
                    [this, runtime, role](const FinalityProof& proof) {
                      if (role == NodeRole::replica) abandon_chain(runtime, proof);
                    }}) {
  if (timeout) {
    runtime.logger.warn("cannot listen at the address of epoch {}: looking for a later one for {} s",
                        tracker_.get_chain()->membership.epoch, *timeout / 1s);
    runtime.scheduler.schedule(*timeout, [this] { needs_restart_ = true; });
    return;
  }
  // A member or a replica has another reason to follow the hand-overs.
  if (!is_member_role(role) || tracker_.get_chain()->find_member(identity_key)) return;
  runtime.logger.warn("key {} is not a {} in epoch {}: waiting until a membership change admits it",
                      format_hex(identity_key), get_role_name(role), tracker_.get_chain()->membership.epoch);
}

void AdmissionNode::abandon_chain(const Runtime& runtime, const FinalityProof& proof) {
  if (std::exchange(is_abandoning_, true)) return;
  runtime.logger.error("keeping the lost chain in {}, and syncing again", store_->get_data_directory().string());
  const auto write_marker = [this, &file_system = runtime.file_system, proof] {
    write_value_file(file_system, store_->get_data_directory() / abandoned_marker_name,
                     {abandoned_marker_format, store_->get_genesis_chain().chain_id}, std::optional(proof));
  };
  runtime.scheduler.create_job_queue("abandoned-write", 1).submit(write_marker, [this] { needs_restart_ = true; });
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
