#pragma once

#include <map>

#include "overlay/rate_limiter.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Bounds the work that one peer can cause. Its state outlives the peer's connection.
class PeerGuard {
 public:
  explicit PeerGuard(Scheduler& scheduler) : scheduler_(scheduler) {}

  /// Returns true if `peer` may have one more request answered, or one more signature checked that may be useless.
  bool try_admit(NodeId peer) { return peers_[peer].limiter.try_admit(scheduler_.get_time()); }

  /// Returns true if a validator may send the holder `peer` one more finality proof. Its votes share that uplink.
  bool try_admit_repair(NodeId peer) { return peers_[peer].repair_limiter.try_admit(scheduler_.get_time()); }

  /// For a peer that sent what no honest node sends.
  void ban_peer(NodeId peer) { peers_[peer].ban_end = scheduler_.get_time() + ban_duration; }

  bool is_banned(NodeId peer) const {
    const auto state = peers_.find(peer);
    return state != peers_.end() && scheduler_.get_time() < state->second.ban_end;
  }

 private:
  static constexpr Duration ban_duration = 5s;

  struct PeerState {
    RateLimiter limiter{5ms, 64};
    RateLimiter repair_limiter{500ms, 4};
    TimePoint ban_end = TimePoint::min();
  };

  Scheduler& scheduler_;
  std::map<NodeId, PeerState> peers_;
};

}  // namespace proofledger
