#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>

namespace proofledger {

/// An archive has the role `producer`. The roles before `replica` are those of members. A holder sees a replica as a
/// client, and a client sees it as a producer.
enum class NodeRole : uint8_t { producer, prover, validator, aggregator, replica, client, bootstrap };
constexpr NodeRole get_last_enumerator(NodeRole) {
  return NodeRole::bootstrap;
}
inline constexpr size_t node_role_count = static_cast<size_t>(get_last_enumerator(NodeRole{})) + 1;

constexpr bool is_member_role(NodeRole role) {
  return role < NodeRole::replica;
}
inline constexpr std::array member_roles{NodeRole::producer, NodeRole::prover, NodeRole::validator,
                                         NodeRole::aggregator};
/// Returns true for the roles that use Channel::consensus.
constexpr bool follows_consensus(NodeRole role) {
  return is_member_role(role) && role != NodeRole::prover;
}
/// Returns true for the roles that have the ledger, and serve clients.
constexpr bool serves_clients(NodeRole role) {
  return role == NodeRole::producer || role == NodeRole::replica;
}

/// A member's index in the membership list of its role. For a client, the index of its connection, never reused.
struct NodeId {
  NodeRole role = NodeRole::producer;
  uint32_t index = 0;

  auto operator<=>(const NodeId&) const = default;
};

constexpr NodeId make_producer_id(uint32_t index) {
  return {NodeRole::producer, index};
}
constexpr NodeId make_prover_id(uint32_t index) {
  return {NodeRole::prover, index};
}
constexpr NodeId make_validator_id(uint32_t index) {
  return {NodeRole::validator, index};
}
constexpr NodeId make_aggregator_id(uint32_t index) {
  return {NodeRole::aggregator, index};
}

/// The most replicas that one holder serves.
inline constexpr uint32_t replica_count_max = 64;

/// The index of a node that waits for its admission.
inline constexpr uint32_t unadmitted_index = UINT32_MAX;

/// Any producer, dialled without keys: neither side is authenticated, and the producer sees a client. Each attempt goes
/// to another configured endpoint or producer address. The link carries only hand-overs, which certify themselves.
inline constexpr NodeId bootstrap_peer{NodeRole::bootstrap, 0};

const char* get_role_name(NodeRole role);
/// Returns a name such as "producer-3".
std::string format_node_id(NodeId node);

}  // namespace proofledger
