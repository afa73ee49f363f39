#pragma once

#include <optional>

#include "chain/chain_context.hpp"

namespace proofledger {

/// The part of a member's entry that a running node cannot adopt. When it changes, the node is created again.
struct MemberSlot {
  NodeId id;
  std::string address;
  bool is_archive = false;
  BlsPublicKey voting_key;

  bool operator==(const MemberSlot&) const = default;
};

/// Returns nothing unless `identity_key` belongs to a member with `role`.
inline std::optional<MemberSlot> find_member_slot(const ChainContext& chain, NodeRole role,
                                                  const PublicKey& identity_key) {
  const std::optional<NodeId> id = chain.find_member(identity_key);
  if (!id || id->role != role) return std::nullopt;
  MemberSlot slot{.id = *id, .address = chain.get_address(*id)};
  if (role == NodeRole::producer) slot.is_archive = chain.membership.producers[id->index].is_archive;
  if (role == NodeRole::validator) slot.voting_key = chain.membership.validators[id->index].voting_key;
  return slot;
}

}  // namespace proofledger
