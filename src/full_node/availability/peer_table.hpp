#pragma once

#include <array>

#include "availability/messages.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

inline constexpr Duration holder_status_interval = 100ms;
/// The copies that every final block must have.
inline constexpr uint32_t block_copy_count_min = 3;

/// The `self_index` of a node that has no slot among the holders.
inline constexpr uint32_t non_member_index = producer_count_max;

/// Returns true for the kinds that all holders send at the same rate.
inline bool is_routine_message(const OrderingMessage& message) {
  return std::holds_alternative<HolderStatus>(message) || std::holds_alternative<AttestationList>(message) ||
         std::holds_alternative<ReleaseGrant>(message);
}

/// What this holder knows about the other holders, and its way to send to them.
class PeerTable {
 public:
  PeerTable(const Runtime& runtime, uint32_t holder_count, uint32_t self_index)
      : runtime_(runtime), self_index_(self_index), holder_count_(holder_count), peers_(non_member_index + 1) {}

  void set_connected(uint32_t index, bool is_connected);
  /// Also records this holder's own status.
  void set_status(uint32_t index, HolderStatus status);
  /// Records what an attestation shows between two statuses.
  void raise_durable_height(uint32_t index, Height height) {
    peers_[index].status.durable_height = std::max(peers_[index].status.durable_height, height);
  }

  void record_message(uint32_t index, bool is_routine);
  /// Call it every `interval`.
  void update_silence(Duration interval);

  void set_count(uint32_t holder_count) { holder_count_ = holder_count; }
  /// Returns the number of slots, vacant ones included. A new epoch can raise it up to producer_count_max.
  uint32_t get_count() const { return holder_count_; }
  bool is_connected(uint32_t index) const { return peers_[index].is_connected; }
  /// Returns true for this holder, and for a connected one whose status is recent.
  bool is_live(uint32_t index) const;
  /// Returns true for a live holder, unless most holders have sent several routine messages since its last message.
  /// Under load, that takes about 100 ms. See journal/decisions/faults/domain-failover.md.
  bool is_responsive(uint32_t index) const { return is_live(index) && !peers_[index].is_suspected; }
  /// Returns for how long the link was open since the holder's last message. Pauses of this process do not count.
  Duration get_silence(uint32_t index) const { return peers_[index].silence; }
  /// Returns true for a live holder that is not draining.
  bool is_serving(uint32_t index) const { return is_live(index) && !get_status(index).is_draining; }
  /// Returns true for a connected holder that has caught up since its start.
  bool has_current_state(uint32_t index) const { return get_status(index).history.state != HistoryState::catching_up; }
  /// Returns how much slower than its peers this holder found another one at its last status.
  Duration get_excess_delay(uint32_t index) const;
  /// Returns the round trip without queues to holder `index`, as of this holder's last status.
  Duration get_base_round_trip(uint32_t index) const { return get_reported_round_trip(self_index_, index); }
  /// Returns the same as holder `reporter_index` claims it.
  Duration get_reported_round_trip(uint32_t reporter_index, uint32_t index) const;
  const HolderStatus& get_status(uint32_t index) const { return peers_[index].status; }

  bool send(uint32_t index, Channel channel, SharedBytes message) const;
  void broadcast(Channel channel, const SharedBytes& message) const;

 private:
  struct Peer {
    bool is_connected = false;
    HolderStatus status;
    std::optional<TimePoint> status_time;
    TimePoint message_time;
    /// Of the last routine messages, oldest first.
    std::array<TimePoint, 5> routine_times{};
    Duration silence{};
    bool is_suspected = false;
  };

  Runtime runtime_;
  uint32_t self_index_;
  uint32_t holder_count_;
  std::vector<Peer> peers_;
};

/// What all parts of a holder share.
struct HolderContext {
  Runtime runtime;
  /// The latest epoch, which a lagging pipeline may not have reached. A job must capture its own copy of the pointer.
  std::shared_ptr<const ChainContext> chain;
  uint32_t self_index;
  const SigningKey& key;
  PeerTable& peers;
  /// Asks the producer to call every part's update function soon. Parts call it after any change of state.
  Callback request_update;

  TimePoint get_time() const { return runtime.scheduler.get_time(); }
  bool is_member() const { return self_index != non_member_index; }
  Epoch get_epoch() const { return chain->membership.epoch; }
};

}  // namespace proofledger
