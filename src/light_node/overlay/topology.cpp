#include "overlay/topology.hpp"

#include <algorithm>
#include <bit>
#include <set>

namespace proofledger {

Topology::Topology(const ChainContext& chain, const GroupLayout& layout)
    : chain_(chain), positions_(chain.membership.validators.size()) {
  for (const auto& [members, producers] : layout.get_groups()) {
    for (uint32_t offset = 0; offset < members.size(); ++offset) {
      positions_[members[offset]] = {get_group_count(), offset};
      if (offset < relays_per_group && layout.has_relays()) relays_.push_back(members[offset]);
    }
    groups_.push_back(members);
    producers_.push_back(producers);
  }
  std::ranges::sort(relays_);
}

std::vector<NodeId> Topology::list_collectors(NodeId leader) const {
  std::vector collectors{leader};
  const Membership& membership = chain_.membership;
  if (std::ranges::all_of(membership.aggregators, &AggregatorMember::is_vacant)) return collectors;
  std::set domains{membership.producers[leader.index].failure_domain};
  for (const uint32_t index : chain_.leader_candidates) {
    if (domains.insert(membership.producers[index].failure_domain).second)
      collectors.push_back(make_producer_id(index));
  }
  return collectors;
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

}  // namespace proofledger
