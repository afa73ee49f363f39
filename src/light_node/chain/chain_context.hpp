#pragma once

#include <memory>
#include <optional>

#include "chain/genesis.hpp"
#include "runtime/node_id.hpp"

namespace proofledger {

using View = uint64_t;

/// The genesis and the membership of one epoch, with the values derived from them. Immutable and thread-safe.
struct ChainContext {
  Genesis genesis;
  Hash chain_id;
  /// Its parent_hash and ordering_id are the chain id.
  BlockHeader genesis_header;
  Hash proof_profile_hash;
  Hash supply_hash;

  Membership membership;
  Hash membership_hash;
  /// The last header of the previous epoch, which names this membership. In epoch 0, the genesis header.
  BlockHeader base_header;
  uint64_t total_stake = 0;
  /// Decompressed keys, by validator index. A vacant slot has the empty sum.
  std::vector<BlsKeySum> voting_keys;
  BlsKeySum voting_key_total;
  /// Indexes of the producers that are not archives.
  std::vector<uint32_t> leader_candidates;

  /// Returns true if `stake` is strictly more than two-thirds of total_stake.
  bool is_quorum(uint64_t stake) const;
  /// Returns the producer index leader_candidates[(view - 1) mod size]. The first view is 1.
  uint32_t get_leader(View view) const;
  /// Returns the number of slots of `role`, vacant ones included; 0 for clients.
  uint32_t get_member_count(NodeRole role) const;
  /// Returns true if the slot of `node` exists and is not vacant.
  bool is_member(NodeId node) const;
  /// Returns the member with `identity_key`, in time linear in the number of slots.
  std::optional<NodeId> find_member(const PublicKey& identity_key) const;
  /// The slot of `node` must exist. A vacant slot has a zero key and an empty address.
  const PublicKey& get_identity_key(NodeId node) const;
  const std::string& get_address(NodeId node) const;
};

/// Validates `genesis` and builds the context of epoch 0.
Result<std::shared_ptr<const ChainContext>> create_chain_context(Genesis genesis);

/// Validates `membership`, checks that `base_header` names it, and builds the context of its epoch. Reuses the
/// decompressed keys of `known`, the context of any epoch of the chain. The caller must know `base_header` to be final.
Result<std::shared_ptr<const ChainContext>> create_epoch_context(const ChainContext& known, Membership membership,
                                                                 const BlockHeader& base_header);

}  // namespace proofledger
