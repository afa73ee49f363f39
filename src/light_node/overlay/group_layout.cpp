#include "overlay/group_layout.hpp"

#include <algorithm>
#include <map>

#include "base/assert.hpp"

namespace proofledger {
namespace {

/// Marks a relay or a producer of a group that has to be chosen.
constexpr uint32_t no_index = UINT32_MAX;
/// Groups are left alone while their sizes differ by at most this.
constexpr size_t size_difference_max = 4;

size_t get_group_size(const GroupLayout::Group& group) {
  return group.members.size();
}

}  // namespace

GroupLayout::GroupLayout(const Membership& membership) {
  for (const ValidatorMember& validator : membership.validators) {
    validators_.push_back(validator.address.empty() ? SlotKind::unreachable : SlotKind::reachable);
  }
  deal_validators(plan_groups());
  for (uint32_t index = 0; index < membership.producers.size(); ++index) {
    failure_domains_[index] = membership.producers[index].failure_domain;
  }
  balance_producers();
}

size_t GroupLayout::plan_groups() {
  const size_t reachable_count = std::ranges::count(validators_, SlotKind::reachable);
  const size_t validator_count = reachable_count + std::ranges::count(validators_, SlotKind::unreachable);
  const size_t target_count = (validator_count + group_size_target - 1) / group_size_target;
  const size_t relayed_count = std::min(target_count, reachable_count / relays_per_group);
  has_relays_ = relayed_count * group_size_max >= validator_count;
  return has_relays_ ? relayed_count : target_count;
}

// Dealing the validators with an address first puts two of them at offsets 0 and 1 of every group.
void GroupLayout::deal_validators(size_t group_count) {
  groups_.resize(group_count, {.producers = {no_index, no_index}});
  for (Group& group : groups_) group.members.clear();
  size_t dealt_count = 0;
  for (const SlotKind kind : {SlotKind::reachable, SlotKind::unreachable}) {
    for (uint32_t index = 0; index < validators_.size(); ++index) {
      if (validators_[index] == kind) groups_[dealt_count++ % group_count].members.push_back(index);
    }
  }
}

void GroupLayout::apply_delta(const MembershipDelta& delta) {
  std::vector<uint32_t> unassigned;
  for (const auto& [index, member] : delta.validators) {
    validators_.resize(std::max<size_t>(validators_.size(), index + 1));
    if (member && validators_[index] == SlotKind::vacant) unassigned.push_back(index);
    validators_[index] = SlotKind::vacant;
    if (member) validators_[index] = member->address.empty() ? SlotKind::unreachable : SlotKind::reachable;
  }
  for (const auto& [index, member] : delta.producers) {
    failure_domains_.erase(index);
    if (member) failure_domains_[index] = member->failure_domain;
  }
  const bool had_relays = has_relays_;
  const size_t group_count = plan_groups();
  if (has_relays_ != had_relays) {
    deal_validators(group_count);
  } else {
    release_invalid_members(unassigned);
    resize_groups(group_count, unassigned);
    for (Group& group : groups_) {
      for (size_t offset = 0; has_relays_ && offset < relays_per_group; ++offset) {
        if (group.members[offset] == no_index) group.members[offset] = take_relay(group, unassigned);
      }
    }
    balance_groups(unassigned);
  }
  balance_producers();
}

void GroupLayout::release_invalid_members(std::vector<uint32_t>& unassigned) {
  for (Group& group : groups_) {
    for (size_t offset = 0; has_relays_ && offset < relays_per_group; ++offset) {
      const SlotKind kind = validators_[group.members[offset]];
      if (kind == SlotKind::unreachable) unassigned.push_back(group.members[offset]);
      if (kind != SlotKind::reachable) group.members[offset] = no_index;
    }
    std::erase_if(group.members,
                  [&](uint32_t index) { return index != no_index && validators_[index] == SlotKind::vacant; });
  }
}

// A group that has lost a relay is dissolved first: its members have to dial anyway.
void GroupLayout::resize_groups(size_t group_count, std::vector<uint32_t>& unassigned) {
  while (groups_.size() > group_count) {
    const auto dissolved = std::ranges::min_element(groups_, {}, [](const Group& group) {
      return std::pair(-std::ranges::count(group.members, no_index), group.members.size());
    });
    std::ranges::remove_copy(dissolved->members, std::back_inserter(unassigned), no_index);
    groups_.erase(dissolved);
  }
  groups_.resize(group_count, {std::vector(has_relays_ ? relays_per_group : 0, no_index), {no_index, no_index}});
}

// Prefers a member of `group`, then a validator without a group. plan_groups() has left enough with an address.
uint32_t GroupLayout::take_relay(Group& group, std::vector<uint32_t>& unassigned) {
  const auto take_reachable = [&](std::vector<uint32_t>& indexes, std::ptrdiff_t first_offset) {
    const auto found = std::find_if(indexes.begin() + first_offset, indexes.end(),
                                    [&](uint32_t index) { return validators_[index] == SlotKind::reachable; });
    if (found == indexes.end()) return no_index;
    const uint32_t index = *found;
    indexes.erase(found);
    return index;
  };
  uint32_t relay = take_reachable(group.members, relays_per_group);
  if (relay == no_index) relay = take_reachable(unassigned, 0);
  for (auto other = groups_.begin(); relay == no_index && other != groups_.end(); ++other) {
    relay = take_reachable(other->members, relays_per_group);
  }
  PROOFLEDGER_ASSERT(relay != no_index, "{} groups have too few validators with an address", groups_.size());
  return relay;
}

void GroupLayout::balance_groups(const std::vector<uint32_t>& unassigned) {
  for (const uint32_t index : unassigned)
    std::ranges::min_element(groups_, {}, get_group_size)->members.push_back(index);
  while (true) {
    const auto [smallest, largest] = std::ranges::minmax_element(groups_, {}, get_group_size);
    if (largest->members.size() <= std::min(smallest->members.size() + size_difference_max, group_size_max)) return;
    smallest->members.push_back(largest->members.back());
    largest->members.pop_back();
  }
}

// A group that keeps both producers gives up at most one, so it stays connected while it dials the other.
void GroupLayout::balance_producers() {
  std::map<uint32_t, size_t> link_counts;
  for (const auto& [index, failure_domain] : failure_domains_) link_counts[index] = 0;
  const auto get_partner = [](const Group& group, const uint32_t& slot) {
    return &slot == &group.producers.front() ? group.producers.back() : group.producers.front();
  };
  std::map<uint32_t, size_t> domain_sizes;
  for (const auto& [index, failure_domain] : failure_domains_) ++domain_sizes[failure_domain];
  // A domain with most of the producers is exempt, because the few others would serve half of all relays.
  const auto shares_domain = [&](uint32_t index, uint32_t partner) {
    const uint32_t domain = failure_domains_.at(index);
    return failure_domains_.contains(partner) && failure_domains_.at(partner) == domain &&
           2 * domain_sizes.at(domain) <= failure_domains_.size();
  };
  for (Group& group : groups_) {
    for (uint32_t& producer : group.producers) {
      if (!link_counts.contains(producer) || shares_domain(producer, get_partner(group, producer))) producer = no_index;
      if (producer != no_index) ++link_counts[producer];
    }
  }
  const auto find_least_used = [&](const Group& group, const uint32_t& slot) {
    return std::ranges::min_element(link_counts, {}, [&](const auto& entry) {
      return std::tuple(shares_domain(entry.first, get_partner(group, slot)),
                        std::ranges::count(group.producers, entry.first), entry.second);
    });
  };
  std::vector<Group*> intact_groups;
  for (Group& group : groups_) {
    if (std::ranges::count(group.producers, no_index) == 0) intact_groups.push_back(&group);
    for (uint32_t& producer : group.producers) {
      if (producer != no_index) continue;
      const auto least_used = find_least_used(group, producer);
      producer = least_used->first;
      ++least_used->second;
    }
  }
  for (Group* group : intact_groups) {
    uint32_t& busier =
        *std::ranges::max_element(group->producers, {}, [&](uint32_t index) { return link_counts[index]; });
    const auto least_used = find_least_used(*group, busier);
    if (link_counts[busier] <= least_used->second + 1) continue;
    --link_counts[std::exchange(busier, least_used->first)];
    ++least_used->second;
  }
}

}  // namespace proofledger
