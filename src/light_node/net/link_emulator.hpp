#pragma once

#include "net/delay_queue.hpp"
#include "net/host.hpp"

namespace proofledger {

/// Emulates the distance to other sites, and the home broadband link that all connections of one validator share.
/// Thread-safe.
class LinkEmulator {
 public:
  LinkEmulator(const Hash& chain_id, const HostOptions& options);

  /// Returns the emulated round trip to the site of `peer`, or 0 if either node is unknown to `chain`.
  Duration get_site_round_trip(const ChainContext& chain, NodeId peer) const;
  /// Returns a stream that delays both directions of `socket`, if there is anything to emulate. Only the end that
  /// dialled passes a `site_round_trip`. The stream must not be used after this object is destroyed.
  std::shared_ptr<ByteStream> create_stream(EventLoop& loop, TcpSocket socket, Duration site_round_trip);

 private:
  NodeId self_;
  SiteProfile site_profile_;
  uint32_t client_site_;
  /// Between this validator and the producers of its site; 0 without a home link.
  Duration home_round_trip_;
  double loss_probability_;
  LinkCapacity downlink_;
  LinkCapacity uplink_;
};

}  // namespace proofledger
