#pragma once

#include <set>

#include "access/registry_watcher.hpp"
#include "base/codec.hpp"

namespace proofledger {

/// Names the sealed registry that a node uses. All zero if it has none.
struct RegistryVersion {
  PublicKey authority_key;
  uint64_t sequence = 0;
  Signature signature;
};

/// A version asks for any later registry. A registry is answered with the version that is in use afterwards.
using RegistryMessage = std::variant<RegistryVersion, SignedRegistry>;

/// The messages share Channel::membership, and begin with a byte that none of its other messages has.
bool is_registry_message(Channel channel, ByteSpan message);
SharedBytes encode_registry_message(const RegistryMessage& message);
Result<RegistryMessage> decode_registry_message(ByteSpan message);

/// Spreads a sealed token registry among holders, and to the replicas that dial them. Passes all else to the node.
class RegistryExchange final : public TransportHandler {
 public:
  /// `can_read_all` says whether a client has a token for all accounts, as a replica does.
  RegistryExchange(const Runtime& runtime, std::shared_ptr<RegistryWatcher> watcher, TransportHandler& node,
                   std::function<bool(NodeId client)> can_read_all);

  void on_connected(NodeId peer) override;
  void on_disconnected(NodeId peer) override;
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override;

 private:
  RegistryVersion get_version();
  void send_message(NodeId peer, const RegistryMessage& message);
  void request_later_registry(NodeId holder);

  Runtime runtime_;
  const std::shared_ptr<RegistryWatcher> watcher_;
  TransportHandler& node_;
  const std::function<bool(NodeId)> can_read_all_;
  std::set<NodeId> holders_;
  /// The peers that have asked for a later registry, and are notified of one.
  std::set<NodeId> followers_;
};

}  // namespace proofledger
