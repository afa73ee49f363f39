#include "membership/epoch_tracker.hpp"

#include <algorithm>

#include "chain/release_quorum.hpp"
#include "membership/handover_conflict.hpp"

namespace proofledger {
namespace {

constexpr Duration tick_interval = 500ms;
constexpr uint64_t candidate_warning_tick_count = 4;
constexpr Duration record_scrub_interval = 10s;
/// A removed relay or producer keeps its links this long, because others may get the hand-over only through it.
constexpr Duration slot_grace_duration = 1s;
/// Likewise before a switch of releases, unless all peers confirm the hand-over sooner. It covers the round trip of a
/// home link and a sync. A peer that misses the hand-over gets it on a bootstrap link.
constexpr Duration release_grace_duration = 300ms;
/// A holder without a final block for this long looks for holders that lack a hand-over.
constexpr Duration progress_timeout = 2s;
/// Bounds the work that clients can put ahead of a member's batch.
constexpr ptrdiff_t client_batch_count_max = 4;
/// The tag and the count of a batch.
constexpr size_t batch_overhead_size = 16;
/// A process id for each validator, and ample room for a certificate and the signatures.
constexpr size_t halt_message_size_max = member_count_max * sizeof(Hash) + (size_t{16} << 10);
/// A holder's report also lists its stored blocks.
constexpr size_t member_halt_message_size_max = halt_message_size_max + (stored_block_count_max * sizeof(StoredBlock));
constexpr size_t halt_message_tag = boost::mp11::mp_find<MembershipMessage, HaltMessage>::value;

// The receiver may be unable to decode what follows the activation of a release.
SharedBytes encode_batch(std::vector<Handover> handovers) {
  const auto activation =
      std::ranges::find_if(handovers, [](const auto& next) { return next.delta.release.has_value(); });
  if (activation != handovers.end()) handovers.erase(activation + 1, handovers.end());
  return encode_shared(MembershipMessage(HandoverBatch{std::move(handovers)}));
}

/// Returns true if the latest epoch has the release of `epoch`, and a holder of each of its release quorums.
bool can_dial_holders(const EpochSource& epochs, Epoch epoch) {
  const std::shared_ptr<const ChainContext> earlier = epochs.find_chain(epoch);
  const std::shared_ptr<const ChainContext> latest = epochs.get_chain();
  if (!earlier || earlier->membership.release != latest->membership.release) return false;
  const auto is_removed = [&](const ProducerMember& holder) {
    return !holder.is_vacant() && std::ranges::none_of(latest->membership.producers, [&](const ProducerMember& member) {
      return member.identity_key == holder.identity_key && member.address == holder.address;
    });
  };
  return std::cmp_less(std::ranges::count_if(earlier->membership.producers, is_removed),
                       compute_release_count(earlier->membership));
}

}  // namespace

EpochTracker::EpochTracker(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      chain_(dependencies_.store.get_chain()),
      slot_(find_member_slot(*chain_, dependencies_.role, dependencies_.identity_key)),
      bootstrap_(dependencies_.runtime, slot_ || !is_member_role(dependencies_.role)),
      bootstrap_link_(dynamic_cast<BootstrapLink*>(&dependencies_.runtime.transport)),
      append_queue_(dependencies_.runtime.scheduler.create_job_queue("handover-append", 1)),
      read_queue_(dependencies_.runtime.scheduler.create_job_queue("handover-read", 1)),
      running_epoch_(chain_->membership.epoch),
      stored_epoch_(running_epoch_) {
  dependencies_.runtime.transport.set_membership(chain_);
  if (dependencies_.store.has_retained_handovers()) {
    dependencies_.runtime.logger.warn(
        "the stored hand-over of epoch {} is corrupt; the later ones apply once a peer sends it", stored_epoch_);
  }
  postpone_comparison();
  bootstrap_.update_attempt(false);
  dependencies_.runtime.scheduler.schedule_periodic(tick_interval, [this] { run_tick(); });
  dependencies_.runtime.scheduler.schedule_periodic(record_scrub_interval, [this] { scrub_handovers(); });
}

void EpochTracker::on_connected(NodeId peer) {
  if (peer.role == NodeRole::client) return;
  if (running_epoch_ == 0 && is_member_role(peer.role) && is_member_role(dependencies_.role)) {
    peers_[peer] = {.epoch = 0};
  } else {
    send_status(peer);
  }
}

void EpochTracker::on_disconnected(NodeId peer) {
  peers_.erase(peer);
  candidates_.remove_peer(peer, dependencies_.runtime.scheduler.get_time());
}

Status EpochTracker::on_message(NodeId peer, Channel, ByteSpan message) {
  const bool is_halt_message = !message.empty() && message.front() == halt_message_tag;
  const size_t halt_size_max = peer.role == NodeRole::client ? halt_message_size_max : member_halt_message_size_max;
  if (message.size() > (is_halt_message ? halt_size_max : handover_batch_size_max + batch_overhead_size)) {
    return make_error("message_too_large", "membership message has {} bytes", message.size());
  }
  auto decoded = decode<MembershipMessage>(message);
  PROOFLEDGER_RETURN_IF_ERROR(decoded);
  if (peer == bootstrap_peer) {
    bootstrap_.note_response();
    const std::optional<PublicKey> key = bootstrap_link_ ? bootstrap_link_->find_bootstrap_key() : std::nullopt;
    if (std::exchange(bootstrap_key_, key) != key) sole_sender_time_ = dependencies_.runtime.scheduler.get_time();
  }
  if (const auto* status = std::get_if<EpochStatus>(&*decoded)) return handle_status(peer, *status);
  if (const auto* recovery = std::get_if<HaltMessage>(&*decoded)) {
    if (const auto* survey = std::get_if<SignedSurvey>(recovery)) handle_survey(*survey);
    return dependencies_.on_halt_message ? dependencies_.on_halt_message(peer, *recovery) : Status();
  }
  if (auto* refutation = std::get_if<HandoverRefutation>(&*decoded)) {
    return handle_refutation(peer, std::move(refutation->certificate));
  }
  return handle_batch(peer, std::move(std::get<HandoverBatch>(*decoded).handovers));
}

// No client can make a node leave its chain, not even with the certificate of a copy of the cluster.
Status EpochTracker::handle_refutation(NodeId peer, QuorumCertificate certificate) {
  if (peer != bootstrap_peer && peer.role != NodeRole::producer) {
    return make_error("message_not_allowed", "{} may not refute a hand-over", format_node_id(peer));
  }
  if (!dependencies_.on_handover_refuted || std::exchange(peers_[peer].has_sent_refutation, true)) return {};
  run_job(
      read_queue_,
      [&store = dependencies_.store, certificate = std::move(certificate)]() -> std::optional<FinalityProof> {
        const std::vector<Handover> handovers = store.read_handovers(certificate.vote.epoch, 0);
        if (handovers.empty() || check_handover_conflict(certificate.vote, handovers.front())) return std::nullopt;
        const std::shared_ptr<const ChainContext> chain = store.find_chain(certificate.vote.epoch);
        if (!chain || !verify_quorum_certificate(*chain, certificate)) return std::nullopt;
        return handovers.front().finality;
      },
      [this](const std::optional<FinalityProof>& proof) {
        if (!proof) return;
        dependencies_.runtime.logger.warn("a recovery has replaced the stored hand-over at height {}",
                                          proof->headers.front().height);
        dependencies_.on_handover_refuted(*proof);
      });
  return {};
}

// A node of a later epoch may have no key that this one knows, and then connects as a client. If its batch is dropped,
// it sends another on its next link.
Status EpochTracker::handle_batch(NodeId peer, std::vector<Handover> handovers) {
  Peer& state = peers_[peer];
  if (peer.role == NodeRole::client) {
    if (state.unanswered_status_count == 0) {
      return make_error("message_not_allowed", "a client may send hand-overs only in answer to a status");
    }
    --state.unanswered_status_count;
    const auto is_from_client = [](const Batch& batch) {
      return batch.sender && batch.sender->role == NodeRole::client;
    };
    if (std::ranges::count_if(batches_, is_from_client) >= client_batch_count_max) return {};
  }
  if (state.is_ignored) return {};
  if (std::ranges::any_of(handovers, [](const Handover& handover) { return handover.finality.headers.size() != 1; })) {
    reject_batch(peer, {"handover_invalid", "a hand-over must have exactly 1 header"});
    return {};
  }
  const bool is_reporter = peer.role == NodeRole::producer || (is_member_role(peer.role) && is_trusted_peer(peer));
  if (is_reporter && chain_->is_member(peer) && chain_->membership.epoch == running_epoch_) {
    candidates_.add_report(peer, chain_->get_identity_key(peer), handovers);
  } else if (peer == bootstrap_peer && bootstrap_link_ != nullptr) {
    if (const auto key = bootstrap_link_->find_bootstrap_key()) candidates_.add_report(peer, *key, handovers);
  }
  state.has_sent_batch = true;
  if (peer == bootstrap_peer && is_comparing()) compare_handovers(handovers);
  queue_batch(peer, std::move(handovers));
  return {};
}

// Statuses only rise, so one link costs at most one copy of the history.
Status EpochTracker::handle_status(NodeId peer, const EpochStatus& status) {
  Peer& state = peers_[peer];
  if (status.epoch < state.epoch) {
    return make_error("epoch_status_invalid", "status has epoch {}, expected at least {}", status.epoch, *state.epoch);
  }
  if (status.epoch == state.epoch) return {};
  state.epoch = status.epoch;
  state.has_batch = false;
  // An equal status tells a node that awaits admission to ask another endpoint.
  const bool needs_status =
      status.epoch > running_epoch_ || (status.epoch == running_epoch_ && !is_member_role(peer.role));
  if (!state.has_own_status && needs_status) send_status(peer);
  push_handovers();
  if (dependencies_.on_peer_epoch) dependencies_.on_peer_epoch(peer);
  return {};
}

// The bootstrap link carries no consensus messages, so a lower status on it requests stored hand-overs again.
void EpochTracker::send_status(NodeId peer) {
  // No peer of this release runs the stored epoch then, so that status only confirms the hand-over.
  const Epoch own_epoch = release_change_time_ ? stored_epoch_ : running_epoch_;
  const Epoch requested_epoch =
      dependencies_.store.find_damaged_epoch().value_or(is_comparing() ? compared_epoch_ : own_epoch);
  const Epoch epoch = peer == bootstrap_peer ? requested_epoch : own_epoch;
  Peer& state = peers_[peer];
  state.has_own_status = dependencies_.runtime.transport.send(peer, Channel::membership,
                                                              encode_shared(MembershipMessage(EpochStatus{epoch})));
  if (state.has_own_status) ++state.unanswered_status_count;
}

void EpochTracker::queue_batch(std::optional<NodeId> sender, std::vector<Handover> handovers) {
  std::erase_if(batches_, [&](const Batch& batch) { return sender && batch.sender == sender; });
  batches_.push_back({sender, std::move(handovers)});
  append_next_batch();
}

void EpochTracker::append_next_batch() {
  while (!is_appending_ && !batches_.empty()) {
    const auto batch = std::make_shared<Batch>(std::move(batches_.front()));
    batches_.pop_front();
    std::optional<Handover> replacement;
    const std::optional<Epoch> damaged_epoch = dependencies_.store.find_damaged_epoch();
    for (const Handover& handover : batch->handovers) {
      if (handover.delta.epoch == damaged_epoch) replacement = handover;
    }
    std::erase_if(batch->handovers, [&](const Handover& handover) { return handover.delta.epoch < stored_epoch_; });
    if (batch->handovers.empty() && !replacement) continue;
    if (batch->sender && !batch->handovers.empty()) {
      if (!accept_unrefuted_handover({*batch->sender}, batch->handovers.front())) continue;
      if (!is_batch_accepted(*batch)) {
        add_candidate(*batch->sender, std::exchange(batch->handovers, {}));
        // The repair needs no other sender, since the store knows the hash of the corrupt record.
        if (replacement) batches_.push_front({batch->sender, {std::move(*replacement)}});
        continue;
      }
    }
    is_appending_ = true;
    run_job(
        append_queue_,
        [&store = dependencies_.store, batch, replacement = std::move(replacement)]() -> Status {
          if (replacement) PROOFLEDGER_RETURN_IF_ERROR(store.repair_record(*replacement));
          if (batch->handovers.empty()) return {};
          PROOFLEDGER_RETURN_IF_ERROR(store.append(batch->handovers));
          const std::vector<Handover> retained = store.take_retained_handovers();
          if (!retained.empty() && store.append(retained)) {
            batch->handovers.insert(batch->handovers.end(), retained.begin(), retained.end());
          }
          return {};
        },
        [this, batch](const Status& status) {
          is_appending_ = false;
          if (!status) {
            reject_batch(batch->sender, status.error());
          } else if (!batch->handovers.empty()) {
            adopt_handovers(batch->handovers);
          }
          append_next_batch();
        });
  }
}

void EpochTracker::reject_batch(std::optional<NodeId> sender, const Error& error) {
  ++rejected_count_;
  dependencies_.runtime.logger.warn("rejected a hand-over from {}: {}: {}",
                                    sender ? format_node_id(*sender) : "this node", error.code, error.message);
  if (sender && peers_.contains(*sender)) peers_[*sender].is_ignored = true;
}

void EpochTracker::adopt_handovers(std::span<const Handover> handovers) {
  const std::shared_ptr<const ChainContext> chain = dependencies_.store.get_chain();
  const Runtime& runtime = dependencies_.runtime;
  const bool has_missed_epochs = stored_epoch_ != chain_->membership.epoch;
  stored_epoch_ = chain->membership.epoch;
  // The next status makes their senders repeat those that are still needed.
  candidates_.get_candidates().clear();
  latest_batch_ = encode_batch({handovers.back()});
  runtime.logger.info("epoch {} begins after height {}", stored_epoch_, chain->base_header.height);
  push_handovers();
  // The sync of the spare copy follows those of the epoch's first vote round.
  runtime.scheduler.schedule(tick_interval, [this] { scrub_handovers(); });
  if (chain->membership.release != chain_->membership.release) {
    runtime.logger.info("epoch {} runs release {}", stored_epoch_, format_release(chain->membership.release));
    if (!release_change_time_) release_change_time_ = runtime.scheduler.get_time();
    for (const NodeId peer : list_peers()) send_status(peer);
    return;
  }

  const std::optional<MemberSlot> slot = find_member_slot(*chain, dependencies_.role, dependencies_.identity_key);
  if (slot != slot_ && !slot_change_time_) slot_change_time_ = runtime.scheduler.get_time();
  if (has_missed_epochs || (slot_ && (!slot || slot->id != slot_->id))) return;
  chain_ = chain;
  dependencies_.on_handovers(handovers);
}

void EpochTracker::start_epoch() {
  running_epoch_ = chain_->membership.epoch;
  for (const NodeId peer : list_peers()) send_status(peer);
  dependencies_.runtime.transport.set_membership(chain_);
}

void EpochTracker::push_handovers() {
  for (auto& [peer, state] : peers_) {
    if (!state.epoch || *state.epoch >= stored_epoch_ || state.has_batch) continue;
    const auto& is_holder_current = dependencies_.is_holder_current;
    if (is_holder_current && peer.role == NodeRole::producer && !is_holder_current(peer.index)) continue;
    if (latest_batch_ && *state.epoch + 1 == stored_epoch_ && !(is_holder_current && peer == bootstrap_peer)) {
      state.has_batch = dependencies_.runtime.transport.send(peer, Channel::membership, latest_batch_);
    } else if (read_count_ == 0) {
      read_and_send_batch(peer, state, handover_batch_size_max);
    }
  }
}

void EpochTracker::send_handover(NodeId peer, Epoch epoch) {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end() || entry->second.epoch != epoch || epoch >= stored_epoch_ || entry->second.has_batch)
    return;
  read_and_send_batch(peer, entry->second, 0);
}

void EpochTracker::read_and_send_batch(NodeId peer, Peer& state, size_t size_max) {
  state.has_batch = true;
  ++read_count_;
  const Epoch epoch = state.epoch.value();
  run_job(
      read_queue_,
      [&store = dependencies_.store, epoch, size_max,
       prefers_import = peer == bootstrap_peer && dependencies_.is_holder_current]() -> SharedBytes {
        if (prefers_import && can_dial_holders(store, epoch)) return nullptr;
        return encode_batch(store.read_handovers(epoch, size_max));
      },
      [this, peer, epoch](const SharedBytes& batch) {
        --read_count_;
        const auto entry = peers_.find(peer);
        const bool is_due = batch && entry != peers_.end() && entry->second.epoch == epoch;
        const bool has_failed = is_due && !dependencies_.runtime.transport.send(peer, Channel::membership, batch);
        push_handovers();
        // The next tick retries.
        if (has_failed) entry->second.has_batch = false;
      });
}

void EpochTracker::scrub_handovers() {
  if (stored_epoch_ == 0) return;
  run_job(
      append_queue_, [&store = dependencies_.store] { return store.scrub_next_record(); },
      [this](const Status& status) {
        if (!status) dependencies_.runtime.logger.warn("cannot restore the hand-overs: {}", status.error().message);
      });
}

void EpochTracker::run_tick() {
  push_handovers();
  for (auto& [peer, state] : peers_) {
    if (!state.has_own_status && running_epoch_ != 0) send_status(peer);
    if (state.refutation && dependencies_.is_chain_running()) {
      dependencies_.runtime.transport.send(peer, Channel::membership, std::exchange(state.refutation, nullptr));
    }
  }
  candidates_.remove_expired(dependencies_.runtime.scheduler.get_time());
  update_candidates();
  append_next_batch();
  for (HandoverCandidates::Candidate& candidate : candidates_.get_candidates()) {
    if (++candidate.tick_count != candidate_warning_tick_count) continue;
    dependencies_.runtime.logger.warn(
        "not storing the hand-over at height {}: too few holders have sent it, so it may be of a lost chain. "
        "If the others have been restored, run recovery draft",
        candidate.handovers.front().finality.headers.front().height);
  }
  const bool needs_reports = !candidates_.get_candidates().empty();
  const bool is_delivery_in_doubt = is_handover_delivery_in_doubt();
  const bool needs_repair = dependencies_.store.find_damaged_epoch().has_value();
  // Another endpoint may have the hand-over that this one lacks, or lack one that it has.
  if (const auto entry = peers_.find(bootstrap_peer); entry != peers_.end() && !needs_repair) {
    const bool has_same_epoch = entry->second.epoch == stored_epoch_;
    if (needs_reports ? has_same_epoch || entry->second.has_sent_batch
                      : has_same_epoch && (is_delivery_in_doubt || !slot_)) {
      bootstrap_.expire_attempt();
    }
  }
  const bool has_member_link = !peers_.empty() && is_member_role(peers_.begin()->first.role);
  if (has_member_link || !needs_reports) sole_sender_time_ = dependencies_.runtime.scheduler.get_time();
  bootstrap_.update_attempt(has_member_link && !is_delivery_in_doubt && !needs_repair && !needs_reports &&
                            !is_comparing());
}

// Holders that joined together have links to each other, while those that lack their hand-over refuse them.
bool EpochTracker::is_handover_delivery_in_doubt() const {
  if (!slot_ || stored_epoch_ == 0 || dependencies_.runtime.scheduler.get_time() < progress_time_ + progress_timeout) {
    return false;
  }
  // So do relays. They deliver for the other validators, which would overload the holders in every halt.
  if (dependencies_.role != NodeRole::producer) {
    const auto is_holder = [](const auto& entry) { return entry.first.role == NodeRole::producer; };
    return !slot_->address.empty() && std::ranges::none_of(peers_, is_holder);
  }
  for (NodeId holder = make_producer_id(0); holder.index < chain_->membership.producers.size(); ++holder.index) {
    if (chain_->is_member(holder) && holder != slot_->id && !peers_.contains(holder)) return true;
  }
  return false;
}

void EpochTracker::note_progress() {
  progress_time_ = dependencies_.runtime.scheduler.get_time();
  bootstrap_.note_progress();
  postpone_comparison();
  update_candidates();
  append_next_batch();
}

bool EpochTracker::is_in_same_epoch(NodeId peer) const {
  const auto entry = peers_.find(peer);
  return entry != peers_.end() && is_member_role(peer.role) && entry->second.epoch == running_epoch_ &&
         (entry->second.has_own_status || running_epoch_ == 0);
}

std::vector<NodeId> EpochTracker::list_peers() const {
  std::vector<NodeId> peers;
  peers.reserve(peers_.size());
  for (const auto& [peer, state] : peers_) peers.push_back(peer);
  return peers;
}

bool EpochTracker::have_peers_stored_epoch() const {
  return std::ranges::all_of(peers_, [this](const auto& entry) { return entry.second.epoch >= stored_epoch_; });
}

bool EpochTracker::is_slot_outdated() const {
  if (release_change_time_) {
    return have_peers_stored_epoch() ||
           dependencies_.runtime.scheduler.get_time() >= *release_change_time_ + release_grace_duration;
  }
  return slot_change_time_ &&
         (!slot_ || dependencies_.runtime.scheduler.get_time() >= *slot_change_time_ + slot_grace_duration);
}

void EpochTracker::add_status(NodeStatus& status) const {
  status.numbers["epoch"] = running_epoch_;
  status.numbers["is_member"] = slot_ ? 1 : 0;
  status.numbers["handovers_rejected_total"] = rejected_count_;
}

}  // namespace proofledger
