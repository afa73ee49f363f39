#include "replication/replica_feed.hpp"

#include "base/overloaded.hpp"
#include "net/frame.hpp"

namespace proofledger {
namespace {

constexpr size_t recent_block_count_max = 8;
constexpr uint32_t header_job_count_max = 8;
constexpr Height proof_header_count_target = 1024;

Status refuse_message(Channel channel, size_t tag) {
  return make_error("message_not_allowed", "a replica may not send message {} of channel {}", tag,
                    static_cast<int>(channel));
}

/// The feed gives all payment data, and does not meter it.
Status check_grant(const Result<GrantPtr>& grant) {
  PROOFLEDGER_RETURN_IF_ERROR(grant);
  if ((*grant)->can_read_all() && !(*grant)->queries_per_second) return {};
  return make_error("forbidden", "the token of a replica must cover all accounts, and have no quota of queries");
}

}  // namespace

ReplicaFeed::Servers::Servers(const RecoveryContext& recovery, const BlockTree& tree)
    : blocks(recovery.holder, recovery.block_store, tree),
      snapshots(recovery, [](Height) {}),
      results(recovery),
      certificates(recovery),
      id_ranges(recovery),
      header_queue(recovery.holder.runtime.scheduler.create_job_queue("header-serve", 1)),
      timestamps(recovery, header_queue, /*archive_count=*/1) {}

ReplicaFeed::ReplicaFeed(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      recovery_{.holder = context_,
                .host = dependencies_.recovery.host,
                .epochs = dependencies_.recovery.epochs,
                .pipeline = pipeline_,
                .header_store = dependencies_.recovery.header_store,
                .block_store = dependencies_.recovery.block_store,
                .outcome_index = dependencies_.recovery.outcome_index,
                .snapshot_directory = dependencies_.recovery.snapshot_directory,
                .genesis_accounts_path = dependencies_.recovery.genesis_accounts_path,
                .shards = dependencies_.recovery.shards} {}

void ReplicaFeed::start_servers() {
  servers_.emplace(recovery_, dependencies_.tree);
  servers_->blocks.set_read_failure_handler(dependencies_.repair_block);
  servers_->blocks.set_block_cache([this](const BlockKey& key) {
    const auto found =
        std::ranges::find(recent_blocks_, key, [](const auto& block) { return block->block->get_key(); });
    return found == recent_blocks_.end() ? nullptr : *found;
  });
}

Status ReplicaFeed::add_replica(NodeId client, const Tunnel::Frame& frame) {
  PROOFLEDGER_RETURN_IF_ERROR(check_grant(dependencies_.find_grant(client)));
  const auto message = decode<ReplicationMessage>(frame.message);
  const auto* subscription = message ? std::get_if<ReplicaSubscription>(&*message) : nullptr;
  if (frame.channel != Channel::replication || subscription == nullptr) {
    return make_error("message_not_allowed", "the first message of a replica must be its subscription");
  }
  if (subscription->version != node_protocol_version) {
    return make_error("version_mismatch", "the replica has protocol version {}, expected {}", subscription->version,
                      node_protocol_version);
  }
  const auto slot = std::ranges::find_if(slots_, [](const Slot& candidate) { return !candidate.client; });
  if (slot == slots_.end()) {
    return make_error("too_many_clients", "the limit of {} replicas is reached", replica_count_max);
  }
  if (!servers_) start_servers();
  const auto slot_index = static_cast<uint32_t>(slot - slots_.begin());
  slot->client = client;
  slot->announced_height.reset();
  slots_by_client_[client] = slot_index;
  replicas_.set_connected(slot_index, true);
  importer_.add_replica(slot_index);
  replicas_.send(slot_index, Channel::ordering, encode_status());
  announce_release();
  return {};
}

void ReplicaFeed::handle_disconnect(NodeId client) {
  const auto entry = slots_by_client_.extract(client);
  if (!entry) return;
  slots_[entry.mapped()].client.reset();
  replicas_.set_connected(entry.mapped(), false);
  importer_.remove_replica(entry.mapped());
  if (slots_by_client_.empty()) recent_blocks_.clear();
}

Status ReplicaFeed::handle_message(NodeId client, ByteSpan bytes) {
  const auto frame = Tunnel::decode_frame(bytes);
  PROOFLEDGER_RETURN_IF_ERROR(frame);
  const auto entry = slots_by_client_.find(client);
  if (entry == slots_by_client_.end()) return add_replica(client, *frame);
  if (frame->channel == Channel::replication) return handle_replication_message(entry->second, frame->message);
  if (frame->channel == Channel::ordering) return handle_ordering_message(entry->second, frame->message);
  if (frame->channel == Channel::snapshot) return handle_recovery_message(entry->second, frame->message);
  return make_error("channel_not_allowed", "a replica may not use channel {}", static_cast<int>(frame->channel));
}

Status ReplicaFeed::handle_replication_message(uint32_t slot_index, ByteSpan message) {
  const auto decoded = decode<ReplicationMessage>(message);
  PROOFLEDGER_RETURN_IF_ERROR(decoded);
  const HeaderStore& store = recovery_.header_store;
  if (const auto* probe = std::get_if<DelayProbe>(&*decoded)) {
    replicas_.send(slot_index, Channel::replication, encode_shared<ReplicationMessage>(DelayProbe{probe->id, true}));
  } else if (const auto* hash_request = std::get_if<HeaderHashRequest>(&*decoded)) {
    answer_from_headers(slot_index, hash_request->height, [&store, height = hash_request->height](Height) {
      const auto header = store.read_header(height);
      return header ? encode_shared<ReplicationMessage>(ReleasedHeader{height, hash_header(*header)}) : nullptr;
    });
  } else if (const auto* request = std::get_if<ProofRequest>(&*decoded)) {
    answer_from_headers(slot_index, request->first_height, [&store, height = request->first_height](Height released) {
      auto proof = store.read_finality_proof(height, std::min(proof_header_count_target, released - height + 1));
      return proof ? encode_shared<ReplicationMessage>(ProofResponse{std::move(*proof)}) : nullptr;
    });
  } else if (const auto* chunk = std::get_if<FinalBlocksChunk>(&*decoded)) {
    return importer_.handle_chunk(slot_index, *chunk);
  } else {
    return refuse_message(Channel::replication, decoded->index());
  }
  return {};
}

void ReplicaFeed::answer_from_headers(uint32_t slot_index, Height height, std::function<SharedBytes(Height)> read) {
  Slot& slot = slots_[slot_index];
  if (height == 0 || height > slot.announced_height || slot.header_job_count >= header_job_count_max) return;
  ++slot.header_job_count;
  run_job(
      servers_->header_queue, [read = std::move(read), released = *slot.announced_height] { return read(released); },
      [this, slot_index, client = slot.client](SharedBytes response) {
        --slots_[slot_index].header_job_count;
        if (response && slots_[slot_index].client == client) {
          replicas_.send(slot_index, Channel::replication, std::move(response));
        }
      });
}

Status ReplicaFeed::handle_ordering_message(uint32_t slot_index, ByteSpan message) {
  auto decoded = decode<OrderingMessage>(message);
  PROOFLEDGER_RETURN_IF_ERROR(decoded);
  if (const auto* probe = std::get_if<HeightProbe>(&*decoded)) {
    if (!dependencies_.is_current()) return {};
    replicas_.send(slot_index, Channel::ordering,
                   encode_shared<OrderingMessage>(dependencies_.freshness.make_report(*probe)));
  } else if (auto* request = std::get_if<BlockRequest>(&*decoded)) {
    servers_->blocks.handle_block_request(slot_index, std::move(*request));
  } else {
    return refuse_message(Channel::ordering, decoded->index());
  }
  return {};
}

Status ReplicaFeed::handle_recovery_message(uint32_t slot_index, ByteSpan message) {
  const auto decoded = decode<RecoveryMessage>(message);
  PROOFLEDGER_RETURN_IF_ERROR(decoded);
  Status status;
  std::visit(
      Overloaded{
          [&](const SnapshotRequest& request) { servers_->snapshots.handle_request(slot_index, request); },
          [&](const ResultsRequest& request) { servers_->results.handle_request(slot_index, request); },
          [&](const CertificateRequest& request) { servers_->certificates.handle_request(slot_index, request); },
          [&](const TimestampsRequest& request) { servers_->timestamps.handle_request(slot_index, request); },
          [&](const IdRangesRequest& request) { status = servers_->id_ranges.handle_request(slot_index, request); },
          [&](const auto&) { status = refuse_message(Channel::snapshot, decoded->index()); }},
      *decoded);
  return status;
}

void ReplicaFeed::handle_finalized(const OrderedBlockPtr& block) {
  if (slots_by_client_.empty()) return;
  recent_blocks_.push_back(block);
  if (recent_blocks_.size() > recent_block_count_max) recent_blocks_.pop_front();
  announce_release();
}

void ReplicaFeed::announce_release() {
  if (!dependencies_.is_current()) return;
  const Height height = pipeline_.get_finalized_height();
  const SharedBytes message =
      encode_shared<ReplicationMessage>(ReleasedHeader{height, hash_header(*pipeline_.find_header(height))});
  for (const auto& [client, slot_index] : slots_by_client_) {
    std::optional<Height>& announced_height = slots_[slot_index].announced_height;
    if (announced_height < height && replicas_.send(slot_index, Channel::replication, message)) {
      announced_height = height;
    }
  }
}

SharedBytes ReplicaFeed::encode_status() const {
  return encode_shared<OrderingMessage>(holder_.peers.get_status(holder_.self_index));
}

void ReplicaFeed::broadcast_status() {
  if (slots_by_client_.empty()) return;
  replicas_.broadcast(Channel::ordering, encode_status());
  announce_release();
}

}  // namespace proofledger
