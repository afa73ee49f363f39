#pragma once

#include <bitset>
#include <optional>

#include "overlay/upstream_selector.hpp"

namespace proofledger {

/// The validator's side of hybrid fan-out. A validator whose votes usually come too late for the quorum asks a producer
/// for one of its spare connections. Its relays stay connected, on standby.
class DirectLink {
 public:
  DirectLink(const Runtime& runtime, const ChainContext& chain, const UpstreamSelector& upstreams, Links& links)
      : runtime_(runtime), chain_(chain), upstreams_(upstreams), links_(links) {}

  /// Keeps the link of the previous epoch, and the time of the next attempt.
  void inherit_state(const DirectLink& previous);
  /// Returns the producer that is dialled or connected.
  std::optional<NodeId> get_producer() const { return producer_; }
  /// Notes whether a new certificate lacks this validator's vote, and dials a producer if most recent ones did.
  void note_certificate(bool is_vote_missing);
  /// For a link that the producer refused or closed, or that was slower than a relay.
  void drop_link();

 private:
  Runtime runtime_;
  const ChainContext& chain_;
  const UpstreamSelector& upstreams_;
  Links& links_;
  std::optional<NodeId> producer_;
  /// A bit for each recent certificate.
  std::bitset<16> missing_votes_;
  TimePoint next_attempt_time_ = TimePoint::min();
};

}  // namespace proofledger
