#pragma once

#include "chain/epoch_source.hpp"
#include "consensus/messages.hpp"
#include "consensus/settings.hpp"
#include "overlay/links.hpp"

namespace proofledger {

/// In every epoch but the first, this view starts on the epoch's base without a Join.
inline constexpr View implicit_view = 1;

/// What the hand-overs so far determine.
struct EpochStart {
  std::shared_ptr<const ChainContext> chain;
  /// Has the earlier epochs.
  const EpochSource* epochs = nullptr;
  GroupLayout layout;
  /// The previous epoch's finality certificate for chain->base_header; nothing in epoch 0.
  std::optional<QuorumCertificate> base_certificate;
  /// The previous release's process has shown that no process of this node has signed in this epoch or a later one.
  bool is_first_process = false;
};

/// What the consensus components of one node share during one epoch.
struct ConsensusContext {
  ConsensusContext(const Runtime& node_runtime, EpochStart epoch_start, const ConsensusSettings& consensus_settings,
                   NodeId node);
  ConsensusContext(const ConsensusContext&) = delete;
  ConsensusContext& operator=(const ConsensusContext&) = delete;

  TimePoint get_time() const { return runtime.scheduler.get_time(); }
  Hash draw_hash() const;
  /// Returns the time in which a relay pushes `proof_count` proofs to its half of a group, at relay_uplink_kbit_s.
  Duration estimate_push_duration(size_t proof_count) const;
  /// Returns the whole seconds for which the largest proposal can hold up other messages on a relay's uplink, if the
  /// uplink has twice relay_uplink_kbit_s: 0 for proofs of a few kilobytes, and 8 for 256 KiB and groups of 20.
  Duration estimate_relay_delay() const;
  /// Returns the shortest time between this node's batches of provisional votes.
  Duration select_provisional_interval() const;
  void send(NodeId peer, const ConsensusMessage& message) const { links.send(peer, encode_consensus_message(message)); }

  Runtime runtime;
  const EpochStart epoch;
  const ChainContext& chain;
  const ConsensusSettings settings;
  const NodeId self;
  const Topology topology;
  Links links;
  /// Runs all BLS work and proof verification.
  JobQueue& crypto_queue;
};

}  // namespace proofledger
