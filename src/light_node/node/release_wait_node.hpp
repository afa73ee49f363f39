#pragma once

#include "membership/admission_node.hpp"
#include "node/installed_releases.hpp"

namespace proofledger {

/// Runs while the program of the latest stored epoch's release is missing or fails its check. It says so, follows the
/// hand-overs, and asks to be replaced once that program is ready or a hand-over activates another release.
class ReleaseWaitNode final : public Node {
 public:
  ReleaseWaitNode(const Runtime& runtime, std::unique_ptr<HandoverStore> store, NodeRole role,
                  const PublicKey& identity_key, InstalledReleases& installed);

  void on_connected(NodeId peer) override { follower_.on_connected(peer); }
  void on_disconnected(NodeId peer) override { follower_.on_disconnected(peer); }
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    return follower_.on_message(peer, channel, message);
  }
  NodeStatus get_status() const override;
  bool is_slot_outdated() const override { return is_release_ready_ || follower_.is_slot_outdated(); }

 private:
  void poll_release();

  spdlog::logger& logger_;
  InstalledReleases& installed_;
  const ReleaseNumber release_;
  AdmissionNode follower_;
  Error error_{"release_missing", ""};
  bool is_release_ready_ = false;
};

}  // namespace proofledger
