#pragma once

#include "membership/epoch_tracker.hpp"
#include "storage/stored_finality.hpp"

namespace proofledger {

/// Runs in place of a producer, prover or validator whose key is not a member. It follows the hand-overs through
/// `bootstrap_peer`, needs no listening address, and reports an outdated slot once the key is admitted.
///
/// With a `timeout`, it runs in place of a member whose stored entry may be outdated, until that changes or the
/// timeout.
class AdmissionNode final : public Node {
 public:
  AdmissionNode(const Runtime& runtime, std::unique_ptr<HandoverStore> store, NodeRole role,
                const PublicKey& identity_key, std::optional<Duration> timeout = {});

  void on_connected(NodeId peer) override { tracker_.on_connected(peer); }
  void on_disconnected(NodeId peer) override { tracker_.on_disconnected(peer); }
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    return tracker_.on_message(peer, channel, message);
  }
  NodeStatus get_status() const override;
  bool is_slot_outdated() const override { return needs_restart_ || tracker_.is_slot_outdated(); }

 private:
  /// For a replica that awaits the release which a lost hand-over has activated.
  void abandon_chain(const Runtime& runtime, const FinalityProof& proof);

  std::unique_ptr<HandoverStore> store_;
  /// A former member has final headers, and so has a member that lost the hand-over which admitted it.
  StoredFinality finality_;
  EpochTracker tracker_;
  bool is_abandoning_ = false;
  bool needs_restart_ = false;
};

}  // namespace proofledger
