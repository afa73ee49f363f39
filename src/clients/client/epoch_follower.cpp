#include "client/epoch_follower.hpp"

#include <algorithm>

#include "chain/copy_guarantee.hpp"
#include "client/response_visitor.hpp"
#include "membership/messages.hpp"

namespace proofledger {
namespace {

/// While one producer supplies a long history, the others are not asked for each further batch of it.
constexpr Duration report_delay = 100ms;
/// How long after the first link the other holders may take to connect. It is below ClientSettings::attempt_timeout.
constexpr Duration connection_delay_max = 1s;

}  // namespace

EpochFollower::EpochFollower(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      bootstrap_(dependencies_.runtime, true),
      epoch_(dependencies_.epochs.get_chain()->membership.epoch),
      epoch_time_(dependencies_.runtime.scheduler.get_time()) {}

void EpochFollower::handle_connection(NodeId peer) {
  if (peers_.empty()) connection_time_ = dependencies_.runtime.scheduler.get_time();
  report_epoch(peer, peers_[peer]);
}

void EpochFollower::handle_disconnection(NodeId peer) {
  peers_.erase(peer);
}

void EpochFollower::report_epoch(NodeId peer, Peer& state) const {
  if (state.reported_epoch == epoch_) return;
  const SharedBytes message = encode_shared(MembershipMessage(EpochStatus{epoch_}));
  if (dependencies_.runtime.transport.send(peer, Channel::membership, message)) state.reported_epoch = epoch_;
}

Status EpochFollower::handle_message(NodeId peer, ByteSpan message) {
  auto decoded = decode<MembershipMessage>(message);
  PROOFLEDGER_RETURN_IF_ERROR(decoded);
  if (peer == bootstrap_peer) bootstrap_.note_response();
  auto* batch = std::get_if<HandoverBatch>(&*decoded);
  if (batch == nullptr) return {};
  peers_[peer].handovers = std::move(batch->handovers);
  return adopt_handovers(peer);
}

bool EpochFollower::is_confirmed(NodeId sender, const Handover& handover) const {
  // The verification rejects a hand-over without a header.
  if (!dependencies_.compares_holders || handover.finality.headers.empty()) return true;
  const auto is_equal = [&](const Handover& other) {
    return other.delta.epoch == handover.delta.epoch && other.finality.headers == handover.finality.headers;
  };
  uint32_t sender_count = 0;
  uint32_t other_count = 0;
  for (const auto& [peer, state] : peers_) {
    if (peer == bootstrap_peer) continue;
    if (std::ranges::any_of(state.handovers, is_equal)) {
      ++sender_count;
    } else if (!dependencies_.is_lagging(peer.index, handover.finality.headers.front().height)) {
      ++other_count;
    }
  }
  const uint32_t holder_count = count_holders(dependencies_.epochs.get_chain()->membership);
  if (3 * sender_count >= holder_count) return true;
  // Over f holders include an honest one, which sends a true hand-over as soon as it has it.
  if (3 * other_count >= holder_count) return false;
  return sender == bootstrap_peer ||
         dependencies_.runtime.scheduler.get_time() >= connection_time_ + connection_delay_max;
}

Status EpochFollower::adopt_handovers(NodeId peer) {
  std::vector<Handover>& handovers = peers_[peer].handovers;
  Status status;
  size_t count = 0;
  for (; status && count < handovers.size(); ++count) {
    if (handovers[count].delta.epoch < epoch_) continue;
    if (!is_confirmed(peer, handovers[count])) break;
    status = dependencies_.epochs.add_handovers(std::span(handovers).subspan(count, 1));
  }
  if (!status || count == handovers.size()) handovers.clear();
  const std::shared_ptr<const ChainContext> chain = dependencies_.epochs.get_chain();
  if (std::exchange(epoch_, chain->membership.epoch) == chain->membership.epoch) return status;
  epoch_time_ = dependencies_.runtime.scheduler.get_time();
  report_epoch(peer, peers_[peer]);
  release_responses();
  dependencies_.runtime.transport.set_membership(chain);
  dependencies_.on_epoch_started(*chain);
  return status;
}

bool EpochFollower::defer_response(uint32_t producer_index, ClientResponse& response, size_t encoded_size) {
  Epoch epoch = 0;
  visit_response_parts<FinalityProof>(
      response, [&](const FinalityProof& proof) { epoch = std::max(epoch, proof.certificate.vote.epoch); });
  if (epoch <= epoch_) return false;
  const NodeId peer = make_producer_id(producer_index);
  Peer& state = peers_[peer];
  report_epoch(peer, state);
  const size_t charged_size = encoded_size + sizeof(DeferredResponse);
  if (state.deferred_size + charged_size > deferred_size_max_per_producer) return false;
  state.deferred_size += charged_size;
  state.responses.push_back({std::move(response), epoch, charged_size, dependencies_.runtime.scheduler.get_time()});
  return true;
}

void EpochFollower::release_responses() {
  const TimePoint now = dependencies_.runtime.scheduler.get_time();
  for (auto& [peer, state] : peers_) {
    for (DeferredResponse& deferred : std::exchange(state.responses, {})) {
      if (deferred.epoch > epoch_ && now < std::max(deferred.arrival_time, epoch_time_) + dependencies_.timeout) {
        state.responses.push_back(std::move(deferred));
      } else {
        state.deferred_size -= deferred.encoded_size;
        dependencies_.on_response(peer.index, std::move(deferred.response), deferred.encoded_size);
      }
    }
  }
}

void EpochFollower::handle_tick() {
  std::vector<NodeId> senders;
  for (const auto& [peer, state] : peers_) {
    if (!state.handovers.empty()) senders.push_back(peer);
  }
  // A new epoch can close links. An invalid batch is dropped, so the sender's deferred responses become invalid.
  for (const NodeId peer : senders) {
    if (peers_.contains(peer)) std::ignore = adopt_handovers(peer);
  }
  release_responses();
  if (dependencies_.runtime.scheduler.get_time() >= epoch_time_ + report_delay) {
    for (auto& [peer, state] : peers_) report_epoch(peer, state);
  }
  bootstrap_.update_attempt(peers_.size() > peers_.count(bootstrap_peer));
}

}  // namespace proofledger
