#pragma once

#include <cstdint>

#include "base/time.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// The table [consensus] of a node's configuration. No setting takes part in safety.
struct ConsensusSettings {
  /// A producer requests a view change after this long without a message from the leader.
  Duration leader_timeout = 600ms;
  /// A producer requests a view change after this long without a certificate that the leader could have obtained.
  Duration progress_timeout = 1000ms;
  /// Shortest interval between two proposals.
  Duration proposal_interval_min = 50ms;
  /// A restarted validator relies on its voting record only after a view change has been stuck for this long.
  Duration mass_restart_timeout = 400ms;
  /// Longest time that a relay waits before it verifies a vote while its group is incomplete.
  Duration vote_flush_interval = 40ms;
  /// Shortest time between two sums of unverified votes that a relay sends. With 0, only verified votes are forwarded.
  Duration provisional_vote_interval = 8ms;
  /// Longest time that a producer withholds a certificate from validators because the next proposal will carry it.
  Duration certificate_hold = 150ms;
  /// The share of a relay's uplink that proofs may take; all nodes must agree. It paces proposals with large proofs.
  uint32_t relay_uplink_kbit_s = 4200;
  /// 1 makes both upstreams of this validator push every proposal. It saves one fetch when an upstream goes silent, and
  /// is off because it doubles the traffic. Turn it on where links are fast and unmetered; see
  /// journal/decisions/network/fan-out.md.
  uint32_t redundant_push = 0;
  /// Proposals that a leader has in flight: 1 or 2. 1 halves the validators' CPU time and traffic, and is off because
  /// it adds about 100 ms to the slowest blocks. Choose it for weak or metered validators; see
  /// journal/decisions/network/fan-out.md.
  uint32_t open_proposal_count_max = 2;
  /// Most validators that a producer serves, besides those assigned to it, because their relays failed.
  uint32_t fallback_validator_count_max = 256;
  /// A validator keeps at least this many of the newest headers, and at most two segments more; 0 keeps all. The
  /// default is 55 minutes and under 80 MiB at peak load.
  uint64_t header_retention_count = 65536;
  /// A node that is farther behind skips all but the newest one or two segments of headers. Only tests change it.
  uint64_t header_skip_lag_min = 4 * HeaderStore::default_segment_height_count;
  /// It is part of the storage format, and so not a configuration key. Tests lower it to get old segments.
  uint64_t header_segment_height_count = HeaderStore::default_segment_height_count;

  template <typename Visitor>
  void visit_settings(Visitor&& visit) {
    visit("leader_timeout_ms", leader_timeout, 100ms);
    visit("progress_timeout_ms", progress_timeout, 100ms);
    visit("proposal_interval_min_ms", proposal_interval_min, 0ms, 2000ms);
    visit("mass_restart_timeout_ms", mass_restart_timeout);
    visit("vote_flush_interval_ms", vote_flush_interval);
    visit("provisional_vote_interval_ms", provisional_vote_interval);
    visit("certificate_hold_ms", certificate_hold);
    visit("relay_uplink_kbit_s", relay_uplink_kbit_s, 100);
    visit("redundant_push", redundant_push);
    visit("open_proposal_count_max", open_proposal_count_max);
    visit("fallback_validator_count_max", fallback_validator_count_max);
    visit("header_retention_count", header_retention_count);
  }
};

}  // namespace proofledger
