#pragma once

#include <map>

#include "overlay/vote_set.hpp"

namespace proofledger {

/// The parts that the collector of a ballot has received but not verified.
///
/// Each relay sends several growing aggregates, and a slow ballot draws every vote again. Verifying all that takes
/// longer than a round, so parts are selected by their masks, and only those that would enter the certificate are
/// verified.
class ClaimSet {
 public:
  explicit ClaimSet(const Topology& topology) : topology_(topology) {}

  void add_part(const ReceivedPart& received);
  void remove_sender(NodeId sender);

  /// Removes and returns the selected parts, of all groups or only of the complete ones. They count as verified until
  /// set_verified_members() is called for their groups.
  std::vector<ReceivedPart> take_selected_parts(bool includes_incomplete_groups);
  void set_verified_members(uint32_t group, MemberMask members);

  /// Returns the signers of `group` if all selected parts are valid.
  MemberMask get_selected_members(uint32_t group) const;
  uint64_t get_selected_stake() const { return selected_stake_; }
  bool has_selected_parts() const;

 private:
  struct Claim {
    ReceivedPart received;
    uint64_t stake = 0;
    bool is_selected = false;
  };
  struct Group {
    /// In descending order of stake.
    std::vector<Claim> claims;
    MemberMask verified_members = 0;
    MemberMask selected_members = 0;

    /// Constant time, because every vote batch causes this call, and a faulty sender can lengthen `claims`.
    bool has_selected_claims() const { return selected_members != verified_members; }
  };

  void select_claims(uint32_t index, Group& group);

  const Topology& topology_;
  std::map<uint32_t, Group> groups_;
  uint64_t selected_stake_ = 0;
};

}  // namespace proofledger
