#include "overlay/claim_set.hpp"

#include <algorithm>

namespace proofledger {
namespace {

/// For one sender and group. Individual signatures are exempt: each replaces the sender's last one for that member.
constexpr std::ptrdiff_t aggregate_count_max = Topology::group_size_max;

}  // namespace

void ClaimSet::add_part(const ReceivedPart& received) {
  const VotePart& part = received.part;
  Group& group = groups_[part.group];
  const auto is_from_sender = [&](const Claim& claim) { return claim.received.sender == received.sender; };
  // A sender supersedes only its own claims, so that a false claim cannot erase a true one. Individual signatures stay,
  // because they complete another sender's aggregate.
  std::erase_if(group.claims, [&](const Claim& claim) {
    const VotePart& other = claim.received.part;
    return is_from_sender(claim) && (other.is_individual ? other.members == part.members && part.is_individual
                                                         : (other.members & ~part.members) == 0);
  });
  const auto is_aggregate_from_sender = [&](const Claim& claim) {
    return is_from_sender(claim) && !claim.received.part.is_individual;
  };
  if (part.is_individual || std::ranges::count_if(group.claims, is_aggregate_from_sender) < aggregate_count_max) {
    const uint64_t stake = topology_.get_stake(part.group, part.members);
    group.claims.insert(std::ranges::upper_bound(group.claims, stake, std::greater(), &Claim::stake),
                        {received, stake});
  }
  select_claims(part.group, group);
}

void ClaimSet::remove_sender(NodeId sender) {
  for (auto& [index, group] : groups_) {
    const auto is_from_sender = [&](const Claim& claim) { return claim.received.sender == sender; };
    if (std::erase_if(group.claims, is_from_sender) != 0) select_claims(index, group);
  }
}

// Greedy, largest stake first, like VoteSet. The verified members are one candidate, which wins ties.
void ClaimSet::select_claims(uint32_t index, Group& group) {
  const uint64_t verified_stake = topology_.get_stake(index, group.verified_members);
  const bool is_verified_replaced = std::ranges::any_of(group.claims, [&](const Claim& claim) {
    return claim.stake > verified_stake && (claim.received.part.members & group.verified_members) != 0;
  });
  MemberMask members = is_verified_replaced ? 0 : group.verified_members;
  for (Claim& claim : group.claims) {
    claim.is_selected = (claim.received.part.members & members) == 0;
    if (claim.is_selected) members |= claim.received.part.members;
  }
  selected_stake_ -= topology_.get_stake(index, group.selected_members);
  selected_stake_ += topology_.get_stake(index, members);
  group.selected_members = members;
}

std::vector<ReceivedPart> ClaimSet::take_selected_parts(bool includes_incomplete_groups) {
  std::vector<ReceivedPart> parts;
  for (auto& [index, group] : groups_) {
    if (!group.has_selected_claims()) continue;
    if (!includes_incomplete_groups && group.selected_members != topology_.get_full_mask(index)) continue;
    for (const Claim& claim : group.claims) {
      if (claim.is_selected) parts.push_back(claim.received);
    }
    std::erase_if(group.claims, [](const Claim& claim) { return claim.is_selected; });
    group.verified_members = group.selected_members;
  }
  return parts;
}

void ClaimSet::set_verified_members(uint32_t group, MemberMask members) {
  groups_[group].verified_members = members;
  select_claims(group, groups_[group]);
}

MemberMask ClaimSet::get_selected_members(uint32_t group) const {
  const auto found = groups_.find(group);
  return found == groups_.end() ? 0 : found->second.selected_members;
}

bool ClaimSet::has_selected_parts() const {
  return std::ranges::any_of(groups_, [](const auto& entry) { return entry.second.has_selected_claims(); });
}

}  // namespace proofledger
