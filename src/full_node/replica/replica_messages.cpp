#include "availability/block_response.hpp"
#include "replica/replica_node.hpp"

namespace proofledger {
namespace {

constexpr size_t unchecked_size_max_per_holder = size_t{64} << 20;

Status refuse_message(Channel channel, size_t tag) {
  return make_error("message_not_allowed", "a holder may not send message {} of channel {} to a replica", tag,
                    static_cast<int>(channel));
}

}  // namespace

void ReplicaNode::on_connected(NodeId peer) {
  if (peer.role == NodeRole::client) return queries_.get_clients().on_connected(peer);
  if (peer.role == NodeRole::producer) {
    peers_.set_connected(peer.index, true);
    chains_.reset_holder(peer.index);
    links_.handle_connect(peer.index);
    fork_guard_.report_to_holder(peer.index);
  }
  epoch_tracker_.on_connected(peer);
}

void ReplicaNode::on_disconnected(NodeId peer) {
  if (peer.role == NodeRole::client) queries_.get_clients().on_disconnected(peer);
  if (peer.role == NodeRole::producer) {
    peers_.set_connected(peer.index, false);
    chains_.reset_holder(peer.index);
  }
  epoch_tracker_.on_disconnected(peer);
}

Status ReplicaNode::on_message(NodeId peer, Channel channel, ByteSpan message) {
  if (channel == Channel::membership) return epoch_tracker_.on_message(peer, channel, message);
  if (peer.role == NodeRole::client) return queries_.get_clients().on_message(peer, channel, message);
  if (peer.role == NodeRole::producer && channel == Channel::client) {
    return forwarder_.handle_response(peer.index, message);
  }
  if (peer.role == NodeRole::producer && channel == Channel::replication) {
    return handle_holder_message(peer.index, message);
  }
  return make_error("channel_not_allowed", "a {} may not use channel {}", get_role_name(peer.role),
                    static_cast<int>(channel));
}

Status ReplicaNode::handle_holder_message(uint32_t sender_index, ByteSpan bytes) {
  const auto frame = Tunnel::decode_frame(bytes);
  PROOFLEDGER_RETURN_IF_ERROR(frame);
  const auto& [channel, message] = *frame;
  if (channel == Channel::replication) return handle_replication_message(sender_index, message);
  if (channel == Channel::ordering) return handle_ordering_message(sender_index, message);
  if (channel == Channel::snapshot) return recovery_.handle_message(sender_index, message);
  if (channel != Channel::bulk) {
    return make_error("channel_not_allowed", "a holder may not send channel {} to a replica",
                      static_cast<int>(channel));
  }
  handle_block_response(sender_index, message);
  return {};
}

Status ReplicaNode::handle_replication_message(uint32_t sender_index, ByteSpan message) {
  auto decoded = decode<ReplicationMessage>(message);
  PROOFLEDGER_RETURN_IF_ERROR(decoded);
  if (const auto* claim = std::get_if<ReleasedHeader>(&*decoded)) {
    chains_.add_claim(sender_index, *claim);
  } else if (auto* response = std::get_if<ProofResponse>(&*decoded)) {
    headers_.handle_response(sender_index, std::move(*response));
  } else if (const auto* probe = std::get_if<DelayProbe>(&*decoded)) {
    links_.handle_probe_response(sender_index, *probe);
  } else if (const auto* request = std::get_if<FinalBlocksRequest>(&*decoded)) {
    if (request->first_header_height != 0) epoch_tracker_.send_handover(make_producer_id(sender_index), request->epoch);
    final_blocks_.handle_request(sender_index, *request);
  } else {
    return refuse_message(Channel::replication, decoded->index());
  }
  return {};
}

Status ReplicaNode::handle_ordering_message(uint32_t sender_index, ByteSpan message) {
  auto decoded = decode<OrderingMessage>(message);
  PROOFLEDGER_RETURN_IF_ERROR(decoded);
  peers_.record_message(sender_index, is_routine_message(*decoded));
  if (auto* status = std::get_if<HolderStatus>(&*decoded)) {
    PROOFLEDGER_RETURN_IF_ERROR(validate_holder_status(*status));
    peers_.set_status(sender_index, std::move(*status));
  } else if (auto* report = std::get_if<HeightReport>(&*decoded)) {
    // A restored holder reports a low height too, though the state here has blocks that its chain has lost.
    if (chains_.shares_chain(sender_index)) return freshness_.handle_report(sender_index, std::move(*report));
  } else if (const auto* missing = std::get_if<BlockMissing>(&*decoded)) {
    replica_.get_fetcher().handle_missing(sender_index, missing->block);
  } else {
    return refuse_message(Channel::ordering, decoded->index());
  }
  return {};
}

// A dropped or invalid response is requested again, from another holder.
void ReplicaNode::handle_block_response(uint32_t sender_index, ByteSpan message) {
  if (unchecked_sizes_[sender_index] > unchecked_size_max_per_holder) return;
  const size_t charged_size = message.size() + 1024;
  unchecked_sizes_[sender_index] += charged_size;
  run_job(
      block_check_queue_.get_sender_queue(sender_index),
      [bytes = Bytes(message.begin(), message.end())] {
        return decode<BulkMessage>(bytes).and_then([](BulkMessage decoded) -> Result<HashedBlockResponse> {
          auto* response = std::get_if<BlockResponse>(&decoded);
          if (response == nullptr) return tl::unexpected(refuse_message(Channel::bulk, decoded.index()).error());
          return hash_block_response(std::move(*response));
        });
      },
      [this, sender_index, charged_size](const Result<HashedBlockResponse>& response) {
        unchecked_sizes_[sender_index] -= charged_size;
        if (response) replica_.get_fetcher().handle_batches(response->manifest, response->batches);
      });
}

}  // namespace proofledger
