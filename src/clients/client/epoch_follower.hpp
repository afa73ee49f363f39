#pragma once

#include <functional>
#include <map>

#include "api/messages.hpp"
#include "chain/epoch_history.hpp"
#include "membership/bootstrap_dialler.hpp"

namespace proofledger {

/// Keeps a client's EpochHistory current. Producers push the hand-overs that follow the epoch which the client reports
/// on Channel::membership. A response that overtakes them waits here.
class EpochFollower {
 public:
  struct Dependencies {
    Runtime runtime;
    EpochHistory& epochs;
    /// How long a response waits while no hand-over arrives.
    Duration timeout;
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
    std::vector<DeferredResponse> responses;
    size_t deferred_size = 0;
  };

  void report_epoch(NodeId peer, Peer& state) const;
  void release_responses();

  Dependencies dependencies_;
  BootstrapDialler bootstrap_;
  std::map<NodeId, Peer> peers_;
  Epoch epoch_;
  TimePoint epoch_time_;
};

}  // namespace proofledger
