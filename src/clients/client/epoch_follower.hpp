#pragma once

#include <functional>
#include <map>

#include "api/messages.hpp"
#include "chain/epoch_history.hpp"
#include "membership/bootstrap_dialler.hpp"

namespace proofledger {

/// Keeps a client's EpochHistory current. Producers push the hand-overs that follow the epoch which the client reports
/// on Channel::membership. A response that overtakes them waits here.
///
/// A lost chain and a copy of the cluster have valid hand-overs too, and one of those would invalidate every later
/// certificate. So a hand-over that at most f holders have sent waits while over f connected ones have not sent it.
class EpochFollower {
 public:
  struct Dependencies {
    Runtime runtime;
    EpochHistory& epochs;
    /// How long a response waits while no hand-over arrives.
    Duration timeout;
    /// If false, one sender always suffices.
    bool compares_holders = false;
    /// If it returns true, that holder does not delay a hand-over at `height` by not sending it.
    std::function<bool(uint32_t producer_index, Height height)> is_lagging;
    std::function<void(const ChainContext&)> on_epoch_started;
    /// Receives each deferred response once its epoch is known, or after the timeout.
    std::function<void(uint32_t producer_index, ClientResponse, size_t encoded_size)> on_response;
  };

  explicit EpochFollower(Dependencies dependencies);

  // `peer` is a producer or bootstrap_peer.
  void handle_connection(NodeId peer);
  void handle_disconnection(NodeId peer);
  Status handle_message(NodeId peer, ByteSpan message);
  void handle_tick();

  /// Takes `response` and returns true if it has a certificate of an unknown epoch, unless too many bytes are waiting.
  bool defer_response(uint32_t producer_index, ClientResponse& response, size_t encoded_size);

 private:
  struct DeferredResponse {
    ClientResponse response;
    Epoch epoch = 0;
    size_t encoded_size = 0;
    TimePoint arrival_time;
  };
  struct Peer {
    std::optional<Epoch> reported_epoch;
    /// The last batch that the peer has sent. It is unverified.
    std::vector<Handover> handovers;
    std::vector<DeferredResponse> responses;
    size_t deferred_size = 0;
  };

  void report_epoch(NodeId peer, Peer& state) const;
  bool is_confirmed(NodeId sender, const Handover& handover) const;
  /// Stores the confirmed prefix of the batch of `peer`, and starts the resulting epoch.
  Status adopt_handovers(NodeId peer);
  void release_responses();

  Dependencies dependencies_;
  BootstrapDialler bootstrap_;
  std::map<NodeId, Peer> peers_;
  Epoch epoch_;
  TimePoint epoch_time_;
  /// When a link last came up while there was no other.
  TimePoint connection_time_;
};

}  // namespace proofledger
