#include "net/authenticator.hpp"

#include "base/hex.hpp"
#include "net/frame.hpp"

namespace proofledger {

Result<NodeId> Authenticator::identify_acceptor(NodeId expected_peer, const std::optional<PublicKey>& key) const {
  if (expected_peer == bootstrap_peer) return expected_peer;
  const PublicKey& expected_key = chain_.get_identity_key(expected_peer);
  if (key == expected_key) return expected_peer;
  return make_error("peer_key_mismatch", "the dialled node has key {}, expected key {} of {}",
                    key ? format_hex(*key) : "none", format_hex(expected_key), format_node_id(expected_peer));
}

Result<NodeId> Authenticator::identify_dialler(const std::optional<PublicKey>& key) const {
  const std::optional<NodeId> peer = key ? chain_.find_member(*key) : NodeId{NodeRole::client, 0};
  if (!peer) {
    return make_error("peer_unknown", "key {} is not a member of chain {} in epoch {}", format_hex(*key),
                      format_hex(chain_.chain_id), chain_.membership.epoch);
  }
  if (peer == self_ || (key && self_.role == NodeRole::replica) ||
      get_message_policy(chain_, peer->role, self_.role).channel_mask == 0) {
    return make_error("role_forbidden", "{} accepts no connection from {}", format_node_id(self_),
                      key ? format_node_id(*peer) : "a client");
  }
  return *peer;
}

}  // namespace proofledger
