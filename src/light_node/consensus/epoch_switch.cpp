#include "consensus/epoch_switch.hpp"

#include "consensus/follower.hpp"

namespace proofledger {

EpochSwitch::EpochSwitch(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      epoch_start_{.epochs = &dependencies_.store,
                   .layout = GroupLayout(dependencies_.store.get_genesis_chain().membership)},
      tracker_({.runtime = dependencies_.runtime,
                .store = dependencies_.store,
                .role = dependencies_.role,
                .identity_key = dependencies_.identity_key.get_public_key(),
                .headers = &dependencies_.headers,
                .on_handovers =
                    [this](std::span<const Handover> handovers) {
                      add_handovers(handovers);
                      is_stopping_ = true;
                      replace_engine_when_idle();
                    },
                .on_peer_epoch = [this](NodeId peer) { connect_to_engine(peer); },
                .on_halt_message = std::bind_front(&EpochSwitch::handle_halt_message, this),
                .find_highest_certificate = [this] { return find_highest_certificate(); },
                .is_chain_running = [this] { return engine_->get_follower().get_recovery_height().has_value(); },
                .is_on_chain = dependencies_.is_on_chain,
                .list_empty_holders = [this] { return engine_->list_empty_holders(); },
                .is_trusted_peer = [this](NodeId peer) { return is_trusted_peer(peer); },
                .is_header_linked = [this](const BlockHeader& header) { return is_header_linked(header); },
                .on_handover_refuted = dependencies_.on_handover_refuted}) {
  for (Epoch epoch = 0; epoch < tracker_.get_chain()->membership.epoch;) {
    const std::vector<Handover> handovers = dependencies_.store.read_handovers(epoch, handover_batch_size_max);
    if (handovers.empty()) throw IoError(fmt::format("the stored hand-over of epoch {} is unreadable", epoch));
    add_handovers(handovers);
    epoch += handovers.size();
  }
  tracker_.note_progress();
}

// A holder's report lists its stored blocks, which is too slow for each check of a candidate.
QuorumCertificate EpochSwitch::find_highest_certificate() const {
  return dependencies_.role == NodeRole::producer ? engine_->get_follower().get_highest_certificate()
                                                  : engine_->get_consensus_state().highest_certificate;
}

// Thousands of validators cannot each ask f + 1 holders, so hand-overs pass down the overlay, but never up.
bool EpochSwitch::is_trusted_peer(NodeId peer) const {
  return dependencies_.role != NodeRole::producer && (peer == bootstrap_peer || dialled_peers_.contains(peer));
}

bool EpochSwitch::is_header_linked(const BlockHeader& header) const {
  const HeaderTree& headers = engine_->get_follower().get_headers();
  const HeaderTree::Key final_key = HeaderTree::get_key(make_reference(headers.get_final_header()));
  return headers.find_oldest_link(HeaderTree::get_parent_key(header), final_key.height) == final_key;
}

void EpochSwitch::add_handovers(std::span<const Handover> handovers) {
  for (const Handover& handover : handovers) epoch_start_.layout.apply_delta(handover.delta);
  epoch_start_.base_certificate = handovers.back().finality.certificate;
}

void EpochSwitch::replace_engine_when_idle() {
  if (!is_stopping_ || job_count_ != 0) return;
  dependencies_.runtime.scheduler.schedule(0s, [this] {
    if (!is_stopping_ || job_count_ != 0) return;
    for (const auto& [name, value] : engine_->get_status().numbers) {
      if (name.ends_with("_total")) past_totals_[name] += value;
    }
    tracker_.start_epoch();
    start_engine();
  });
}

void EpochSwitch::start_engine() {
  const Runtime& runtime = dependencies_.runtime;
  ++generation_;
  is_stopping_ = false;
  epoch_start_.chain = tracker_.get_chain();
  epoch_start_.is_first_process =
      epoch_start_.chain->membership.epoch >= dependencies_.first_process_epoch.value_or(UINT64_MAX);
  engine_peers_.clear();
  const std::set<NodeId> previous_peers = std::exchange(dialled_peers_, {});
  engine_ = &dependencies_.create_engine(
      {*this, transport_, runtime.file_system, runtime.random, runtime.cpu_burner, runtime.logger}, epoch_start_);
  recovery_.emplace(RecoveryExchange::Dependencies{runtime, epoch_start_.chain, dependencies_.identity_key, *engine_});
  for (const NodeId peer : previous_peers) {
    if (!dialled_peers_.contains(peer)) runtime.transport.disconnect(peer);
  }
  for (const NodeId peer : tracker_.list_peers()) connect_to_engine(peer);
}

void EpochSwitch::connect_to_engine(NodeId peer) {
  if (is_stopping_ || peer.role == NodeRole::prover || !tracker_.is_in_same_epoch(peer)) return;
  if (!engine_peers_.insert(peer).second) return;
  engine_->on_connected(peer);
  recovery_->add_member(peer);
}

Status EpochSwitch::handle_halt_message(NodeId peer, const HaltMessage& message) {
  connect_to_engine(peer);
  const bool is_engine_peer = engine_peers_.contains(peer) && tracker_.is_in_same_epoch(peer);
  if (is_stopping_ || (!is_engine_peer && peer.role != NodeRole::client)) return {};
  return recovery_->handle_message(peer, message);
}

void EpochSwitch::on_connected(NodeId peer) {
  tracker_.on_connected(peer);
  connect_to_engine(peer);
}

// The engine also learns of a peer that never reached its epoch, so that it does not wait for it.
void EpochSwitch::on_disconnected(NodeId peer) {
  tracker_.on_disconnected(peer);
  engine_peers_.erase(peer);
  recovery_->remove_peer(peer);
  if (follows_consensus(peer.role)) engine_->on_disconnected(peer);
}

Status EpochSwitch::on_message(NodeId peer, Channel channel, ByteSpan message) {
  if (channel == Channel::membership) return tracker_.on_message(peer, channel, message);
  if (!follows_consensus(peer.role)) {
    return make_error("message_not_allowed", "{} may not send consensus messages", format_node_id(peer));
  }
  if (is_stopping_ || !tracker_.is_in_same_epoch(peer)) return {};
  connect_to_engine(peer);
  return engine_->on_message(peer, channel, message);
}

std::optional<Epoch> EpochSwitch::find_first_process_epoch() const {
  const Epoch next_epoch = epoch_start_.chain->membership.epoch + 1;
  const std::shared_ptr<const ChainContext> chain = dependencies_.store.get_chain();
  if (chain->membership.epoch < next_epoch || !engine_->is_first_process_after_epoch(*chain)) return std::nullopt;
  return next_epoch;
}

NodeStatus EpochSwitch::get_status() const {
  NodeStatus status = engine_->get_status();
  for (const auto& [name, value] : past_totals_) status.numbers[name] += value;
  tracker_.add_status(status);
  return status;
}

void EpochSwitch::schedule(Duration delay, Callback callback) {
  dependencies_.runtime.scheduler.schedule(delay, [this, generation = generation_, callback = std::move(callback)] {
    if (generation == generation_ && !is_stopping_) callback();
  });
}

JobQueue& EpochSwitch::create_job_queue(std::string_view name, unsigned thread_count) {
  if (const auto entry = queues_.find(name); entry != queues_.end()) return entry->second;
  JobQueue& queue = dependencies_.runtime.scheduler.create_job_queue(name, thread_count);
  return queues_.try_emplace(std::string(name), *this, queue).first->second;
}

void EpochSwitch::CountingQueue::submit(Callback work, Callback on_done) {
  ++owner_.job_count_;
  queue_.submit(std::move(work), [&owner = owner_, on_done = std::move(on_done)] {
    on_done();
    --owner.job_count_;
    owner.replace_engine_when_idle();
  });
}

void EpochSwitch::EngineTransport::connect(NodeId peer) {
  owner_.dialled_peers_.insert(peer);
  inner_.connect(peer);
}

void EpochSwitch::EngineTransport::disconnect(NodeId peer) {
  owner_.dialled_peers_.erase(peer);
  inner_.disconnect(peer);
}

bool EpochSwitch::EngineTransport::send(NodeId peer, Channel channel, SharedBytes message) {
  return owner_.tracker_.is_in_same_epoch(peer) && inner_.send(peer, channel, std::move(message));
}

}  // namespace proofledger
