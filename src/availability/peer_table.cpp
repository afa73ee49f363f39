#include "availability/peer_table.hpp"

namespace proofledger {
namespace {

constexpr Duration liveness_timeout = 5 * holder_status_interval;

}  // namespace

void PeerTable::set_connected(uint32_t index, bool is_connected) {
  peers_[index] = {.is_connected = is_connected};
}

void PeerTable::set_status(uint32_t index, HolderStatus status) {
  peers_[index].status = std::move(status);
  peers_[index].status_time = runtime_.scheduler.get_time();
}

bool PeerTable::is_live(uint32_t index) const {
  const auto& status_time = peers_[index].status_time;
  return index == self_index_ || (status_time && runtime_.scheduler.get_time() - *status_time < liveness_timeout);
}

Duration PeerTable::get_excess_delay(uint32_t index) const {
  const std::vector<uint16_t>& delays_ms = get_status(self_index_).excess_delays_ms;
  return index < delays_ms.size() ? delays_ms[index] * 1ms : 0ms;
}

bool PeerTable::send(uint32_t index, Channel channel, SharedBytes message) const {
  return is_connected(index) && runtime_.transport.send(make_producer_id(index), channel, std::move(message));
}

void PeerTable::broadcast(Channel channel, const SharedBytes& message) const {
  for (uint32_t index = 0; index < get_count(); ++index) send(index, channel, message);
}

}  // namespace proofledger
