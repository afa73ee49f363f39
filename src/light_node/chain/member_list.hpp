#pragma once

#include "chain/chain_context.hpp"

namespace proofledger {

/// Returns the members of `chain` by role and index, without vacant slots.
inline std::vector<NodeId> list_members(const ChainContext& chain) {
  std::vector<NodeId> members;
  for (const NodeRole role : member_roles) {
    for (NodeId node{role, 0}; node.index < chain.get_member_count(role); ++node.index) {
      if (chain.is_member(node)) members.push_back(node);
    }
  }
  return members;
}

}  // namespace proofledger
