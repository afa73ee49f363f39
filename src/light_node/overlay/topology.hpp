#pragma once

#include <optional>
#include <vector>

#include "overlay/group_layout.hpp"
#include "overlay/messages.hpp"

namespace proofledger {

/// The disjoint validator groups of one epoch, and whom each validator dials. Immutable and thread-safe.
class Topology {
 public:
  static constexpr size_t group_size_max = GroupLayout::group_size_max;
  static constexpr size_t relays_per_group = GroupLayout::relays_per_group;

  /// Uses no relays if too few validators have an address. `chain` must outlive the topology.
  Topology(const ChainContext& chain, const GroupLayout& layout);
  /// For epoch 0.
  explicit Topology(const ChainContext& chain) : Topology(chain, GroupLayout(chain.membership)) {}

  uint32_t get_group_count() const { return static_cast<uint32_t>(groups_.size()); }
  /// Returns the validator indexes of `group`, in the order of the bits of a MemberMask.
  const std::vector<uint32_t>& get_members(uint32_t group) const { return groups_[group]; }
  uint32_t get_group(uint32_t validator_index) const { return positions_[validator_index].group; }
  MemberMask get_member_bit(uint32_t validator_index) const;
  MemberMask get_full_mask(uint32_t group) const;
  uint64_t get_stake(uint32_t group, MemberMask members) const;
  /// Returns the validator indexes of `members`.
  std::vector<uint32_t> list_validators(uint32_t group, MemberMask members) const;

  /// Returns the validator indexes of all relays; empty in direct mode.
  const std::vector<uint32_t>& get_relays() const { return relays_; }
  bool is_relay(NodeId node) const;
  /// Returns the producers and archives, without vacant slots.
  std::vector<NodeId> list_producers() const;
  /// Returns the nodes that a validator always subscribes to: its group's relays, or two producers in direct mode. For
  /// a relay they are a producer and the group's other relay.
  std::vector<NodeId> get_home_upstreams(uint32_t validator_index) const;
  /// Returns the index in get_home_upstreams() of the one that pushes proposals: a relay's producer, and otherwise each
  /// upstream for half of the group.
  size_t get_primary_upstream_index(uint32_t validator_index) const {
    return positions_[validator_index].offset % relays_per_group;
  }
  NodeId get_relay_producer(uint32_t relay_index) const;
  /// Returns the producers that get the aggregators' sums and the holders' acknowledgements, and assemble certificates:
  /// `leader` first, and if there are aggregators, the first leader candidate of each other failure domain.
  std::vector<NodeId> list_collectors(NodeId leader) const;

 private:
  struct Position {
    uint32_t group = 0;
    /// The default, which a vacant slot keeps, is not that of a relay.
    uint32_t offset = relays_per_group;
  };

  const ChainContext& chain_;
  std::vector<std::vector<uint32_t>> groups_;
  /// By group.
  std::vector<std::array<uint32_t, relays_per_group>> producers_;
  std::vector<Position> positions_;
  std::vector<uint32_t> relays_;
};

}  // namespace proofledger
