#include "availability/peer_table.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr Duration liveness_timeout = 5 * holder_status_interval;
/// Messages arrive in bursts after a pause of this process, one peer after another.
constexpr Duration suspected_silence_min = 80ms;

}  // namespace

void PeerTable::set_connected(uint32_t index, bool is_connected) {
  peers_[index] = {.is_connected = is_connected, .silence = peers_[index].silence};
}

void PeerTable::set_status(uint32_t index, HolderStatus status) {
  peers_[index].status = std::move(status);
  peers_[index].status_time = runtime_.scheduler.get_time();
}

void PeerTable::record_message(uint32_t index, bool is_routine) {
  Peer& peer = peers_[index];
  peer.message_time = runtime_.scheduler.get_time();
  peer.silence = {};
  peer.is_suspected = false;
  if (!is_routine) return;
  std::shift_left(peer.routine_times.begin(), peer.routine_times.end(), 1);
  peer.routine_times.back() = peer.message_time;
}

void PeerTable::update_silence(Duration interval) {
  for (uint32_t index = 0; index < holder_count_; ++index) {
    Peer& peer = peers_[index];
    if (!peer.is_connected) continue;
    peer.silence += interval;
    const auto has_sent_since = [&](const Peer& other) { return other.routine_times.front() > peer.message_time; };
    // This holder counts as one that has.
    peer.is_suspected = peer.silence >= suspected_silence_min &&
                        2 * (std::ranges::count_if(peers_, has_sent_since) + 1) > holder_count_;
  }
}

bool PeerTable::is_live(uint32_t index) const {
  const auto& status_time = peers_[index].status_time;
  return index == self_index_ || (status_time && runtime_.scheduler.get_time() - *status_time < liveness_timeout);
}

Duration PeerTable::get_excess_delay(uint32_t index) const {
  const std::vector<uint16_t>& delays_ms = get_status(self_index_).excess_delays_ms;
  return index < delays_ms.size() ? delays_ms[index] * 1ms : 0ms;
}

Duration PeerTable::get_reported_round_trip(uint32_t reporter_index, uint32_t index) const {
  const std::vector<uint16_t>& round_trips_ms = get_status(reporter_index).base_round_trips_ms;
  return index < round_trips_ms.size() ? round_trips_ms[index] * 1ms : 0ms;
}

bool PeerTable::send(uint32_t index, Channel channel, SharedBytes message) const {
  return is_connected(index) && runtime_.transport.send(make_producer_id(index), channel, std::move(message));
}

void PeerTable::broadcast(Channel channel, const SharedBytes& message) const {
  for (uint32_t index = 0; index < get_count(); ++index) send(index, channel, message);
}

}  // namespace proofledger
