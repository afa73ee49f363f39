#include "overlay/topology.hpp"

#include <algorithm>
#include <bit>

namespace proofledger {

// The groups do not depend on `is_direct`, so a vote means the same to nodes that disagree on it.
Topology::Topology(const ChainContext& chain, const GroupLayout& layout, bool is_direct)
    : chain_(chain), positions_(chain.membership.validators.size()) {
  for (const auto& [members, producers] : layout.get_groups()) {
    for (uint32_t offset = 0; offset < members.size(); ++offset) {
      positions_[members[offset]] = {get_group_count(), offset};
      if (offset < relays_per_group && layout.has_relays() && !is_direct) relays_.push_back(members[offset]);
    }
    groups_.push_back(members);
    producers_.push_back(producers);
  }
  std::ranges::sort(relays_);
}

MemberMask Topology::get_member_bit(uint32_t validator_index) const {
  return MemberMask{1} << positions_[validator_index].offset;
}

MemberMask Topology::get_full_mask(uint32_t group) const {
  return ~MemberMask{0} >> (group_size_max - groups_[group].size());
}

uint64_t Topology::get_stake(uint32_t group, MemberMask members) const {
  uint64_t stake = 0;
  for (; members != 0; members &= members - 1) {
    stake += chain_.membership.validators[groups_[group][std::countr_zero(members)]].stake;
  }
  return stake;
}

std::vector<uint32_t> Topology::list_validators(uint32_t group, MemberMask members) const {
  std::vector<uint32_t> indexes;
  indexes.reserve(std::popcount(members));
  for (; members != 0; members &= members - 1) indexes.push_back(groups_[group][std::countr_zero(members)]);
  return indexes;
}

bool Topology::is_relay(NodeId node) const {
  return node.role == NodeRole::validator && !relays_.empty() && positions_[node.index].offset < relays_per_group;
}

std::vector<NodeId> Topology::list_producers() const {
  std::vector<NodeId> producers;
  for (NodeId node = make_producer_id(0); node.index < chain_.get_member_count(node.role); ++node.index) {
    if (chain_.is_member(node)) producers.push_back(node);
  }
  return producers;
}

std::vector<NodeId> Topology::get_home_upstreams(uint32_t validator_index) const {
  const Position position = positions_[validator_index];
  std::vector<NodeId> upstreams;
  for (size_t offset = 0; offset < relays_per_group; ++offset) {
    if (relays_.empty() || offset == position.offset) {
      upstreams.push_back(make_producer_id(producers_[position.group].at(offset)));
    } else {
      upstreams.push_back(make_validator_id(groups_[position.group][offset]));
    }
  }
  return upstreams;
}

NodeId Topology::get_relay_producer(uint32_t relay_index) const {
  const Position position = positions_[relay_index];
  return make_producer_id(producers_[position.group].at(position.offset));
}

uint32_t Topology::get_supergroup_count() const {
  if (relays_.empty() || get_group_count() < groups_per_supergroup) return 0;
  return (get_group_count() + groups_per_supergroup - 1) / groups_per_supergroup;
}

std::vector<NodeId> Topology::list_hub_candidates(uint32_t supergroup) const {
  std::vector<NodeId> candidates;
  const uint32_t end_group = std::min((supergroup + 1) * groups_per_supergroup, get_group_count());
  for (uint32_t group = supergroup * groups_per_supergroup; group < end_group; ++group) {
    for (size_t offset = 0; offset < relays_per_group; ++offset) {
      candidates.push_back(make_validator_id(groups_[group][offset]));
    }
  }
  return candidates;
}

bool Topology::is_hub_candidate(NodeId relay, NodeId voter) const {
  return get_supergroup_count() != 0 && is_relay(relay) && voter.role == NodeRole::validator &&
         chain_.is_member(voter) && get_supergroup(relay.index) == get_supergroup(voter.index);
}

std::optional<NodeId> Topology::find_hub(const HubList& hubs, uint32_t validator_index) const {
  if (hubs.empty() || hubs.size() != get_supergroup_count()) return std::nullopt;
  const uint32_t supergroup = get_supergroup(validator_index);
  const std::vector<NodeId> candidates = list_hub_candidates(supergroup);
  return hubs[supergroup] < candidates.size() ? std::optional(candidates[hubs[supergroup]]) : std::nullopt;
}

}  // namespace proofledger
