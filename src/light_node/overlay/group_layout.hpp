#pragma once

#include <array>
#include <map>
#include <vector>

#include "chain/membership_delta.hpp"

namespace proofledger {

/// Which validators form each group, and which producers serve it. It is a function of the genesis and all deltas, so
/// every node derives the same one, and a delta moves only as many validators as the balance of the groups needs.
class GroupLayout {
 public:
  static constexpr size_t group_size_target = 20;
  static constexpr size_t group_size_max = 64;
  static constexpr size_t relays_per_group = 2;

  struct Group {
    /// Validator indexes. If has_relays(), the first relays_per_group are the relays.
    std::vector<uint32_t> members;
    /// The producer of each relay; without relays, those of every member. They are in different failure domains, unless
    /// one domain has most producers.
    std::array<uint32_t, relays_per_group> producers{};
  };

  /// `membership` must be that of epoch 0.
  explicit GroupLayout(const Membership& membership);

  /// `delta` must be that of a verified hand-over.
  void apply_delta(const MembershipDelta& delta);

  const std::vector<Group>& get_groups() const { return groups_; }
  /// Returns false if too few validators have an address.
  bool has_relays() const { return has_relays_; }

 private:
  enum class SlotKind : uint8_t { vacant, unreachable, reachable };

  /// Sets has_relays_, and returns the number of groups for the current validators.
  size_t plan_groups();
  void deal_validators(size_t group_count);
  void resize_groups(size_t group_count, std::vector<uint32_t>& unassigned);
  void release_invalid_members(std::vector<uint32_t>& unassigned);
  uint32_t take_relay(Group& group, std::vector<uint32_t>& unassigned);
  void balance_groups(const std::vector<uint32_t>& unassigned);
  void balance_producers();

  std::vector<SlotKind> validators_;
  /// By producer index, without vacant slots.
  std::map<uint32_t, uint32_t> failure_domains_;
  std::vector<Group> groups_;
  bool has_relays_ = false;
};

}  // namespace proofledger
