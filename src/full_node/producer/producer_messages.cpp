#include "base/overloaded.hpp"
#include "producer/producer_node.hpp"

namespace proofledger {

void ProducerNode::connect_peers() const {
  const Membership& membership = context_.chain->membership;
  for (uint32_t index = 0; index < membership.producers.size(); ++index) {
    if (index != context_.self_index) context_.runtime.transport.connect(make_producer_id(index));
  }
  if (membership.producers[context_.self_index].is_archive) return;
  for (uint32_t index = 0; index < membership.provers.size(); ++index) {
    context_.runtime.transport.connect(make_prover_id(index));
  }
}

void ProducerNode::on_connected(NodeId peer) {
  if (peer.role == NodeRole::client) return queries_.get_clients().on_connected(peer);
  if (peer.role == NodeRole::producer) {
    peers_.set_connected(peer.index, true);
    holder_.handle_connect(peer.index);
    sequencer_.handle_connect(peer.index);
    proving_.handle_connect(peer);
  }
  consensus_->on_connected(peer);
}

void ProducerNode::on_disconnected(NodeId peer) {
  if (peer.role == NodeRole::client) {
    queries_.get_clients().on_disconnected(peer);
    replica_feed_.handle_disconnect(peer);
  }
  if (peer.role == NodeRole::producer) peers_.set_connected(peer.index, false);
  if (peer.role == NodeRole::producer || peer.role == NodeRole::prover) proving_.handle_disconnect(peer);
  consensus_->on_disconnected(peer);
}

Status ProducerNode::on_message(NodeId peer, Channel channel, ByteSpan message) {
  const bool is_producer = peer.role == NodeRole::producer;
  if (channel == Channel::client && peer.role == NodeRole::client)
    return queries_.get_clients().on_message(peer, channel, message);
  if (channel == Channel::replication && peer.role == NodeRole::client)
    return replica_feed_.handle_message(peer, message);
  if (channel == Channel::membership || channel == Channel::consensus) {
    return consensus_->on_message(peer, channel, message);
  }
  if (channel == Channel::proving && (is_producer || peer.role == NodeRole::prover)) {
    return proving_.handle_message(peer, message);
  }
  if (channel == Channel::ordering && is_producer) return handle_ordering_message(peer.index, message);
  if (channel == Channel::snapshot && is_producer) return recovery_.handle_message(peer.index, message);
  if (channel == Channel::bulk && is_producer) {
    sequencer_.get_exchange().handle_message(peer.index, message);
    return {};
  }
  return make_error("channel_not_allowed", "a {} may not use channel {}", get_role_name(peer.role),
                    static_cast<int>(channel));
}

Status ProducerNode::handle_ordering_message(uint32_t sender_index, ByteSpan message) {
  auto decoded = decode<OrderingMessage>(message);
  PROOFLEDGER_RETURN_IF_ERROR(decoded);
  peers_.record_message(sender_index, is_routine_message(*decoded));
  const Epoch previous_epoch = peers_.get_status(sender_index).epoch;
  PROOFLEDGER_RETURN_IF_ERROR(dispatch_ordering_message(sender_index, std::move(*decoded)));
  if (previous_epoch < context_.get_epoch() && peers_.get_status(sender_index).epoch == context_.get_epoch()) {
    sequencer_.resend_custody(sender_index);
    proving_.handle_connect(make_producer_id(sender_index));
  }
  return {};
}

Status ProducerNode::dispatch_ordering_message(uint32_t sender_index, OrderingMessage message) {
  // A holder announces a new epoch on this channel before it signs anything in it.
  const bool is_same_epoch = peers_.get_status(sender_index).epoch == context_.get_epoch();
  Status status;
  std::visit(
      Overloaded{
          [&](HolderStatus& holder_status) {
            status = sequencer_.handle_status(sender_index, std::move(holder_status));
          },
          [&](BlockOrder& order) { status = sequencer_.handle_block_order(sender_index, std::move(order)); },
          [&](ManifestRequest& request) { holder_.get_server().handle_manifest_request(sender_index, request); },
          [&](ManifestResponse& response) { status = replica_.get_fetcher().handle_manifests(std::move(response)); },
          [&](BlockRequest& request) { holder_.get_server().handle_block_request(sender_index, std::move(request)); },
          [&](HeightProbe& probe) { holder_.get_freshness().handle_probe(sender_index, probe); },
          [&](HeightReport& report) {
            status = holder_.get_freshness().handle_report(sender_index, std::move(report));
          },
          [&](ReleaseGrant& grant) { holder_.get_releases().handle_grant(sender_index, grant); },
          [&](RecoveryStatus& recovery_status) { sequencer_.get_fence().handle_status(sender_index, recovery_status); },
          [&](SignedRecovery& recovery) { sequencer_.get_fence().handle_recovery(sender_index, std::move(recovery)); },
          [&](StartGeneration& operation) {
            sequencer_.get_generation_guard().add_peer_start(sender_index, operation,
                                                             consensus_->does_start_fit(operation.start));
          },
          [&](BlockMissing& missing) { replica_.get_fetcher().handle_missing(sender_index, missing.block); },
          [&](CustodyCertificate& certificate) {
            if (is_same_epoch) status = holder_.get_custody().handle_certificate(certificate);
          },
          [&](AttestationList& list) {
            if (is_same_epoch) status = holder_.get_custody().handle_attestations(sender_index, list);
          }},
      message);
  return status;
}

}  // namespace proofledger
