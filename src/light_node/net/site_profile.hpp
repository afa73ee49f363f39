#pragma once

// The emulated distances between sites. Real processes and the simulator both use these definitions.

#include <array>
#include <optional>
#include <string_view>

#include "base/time.hpp"
#include "chain/membership.hpp"
#include "runtime/node_id.hpp"

namespace proofledger {

enum class SiteProfile : uint8_t { none, regional, global };

/// Indexed by SiteProfile.
inline constexpr std::array<const char*, 3> site_profile_names{"none", "regional", "global"};
/// In the profile `global`, the sites are east America, west America, Europe and Asia.
inline constexpr uint32_t site_count = 4;

constexpr const char* get_site_profile_name(SiteProfile profile) {
  return site_profile_names.at(static_cast<size_t>(profile));
}

inline std::optional<SiteProfile> find_site_profile(std::string_view name) {
  for (size_t index = 0; index < site_profile_names.size(); ++index) {
    if (name == site_profile_names[index]) return static_cast<SiteProfile>(index);
  }
  return std::nullopt;
}

/// Both sites must be below site_count. A home link adds its own round trip to the result.
constexpr Duration get_site_round_trip(SiteProfile profile, uint32_t first_site, uint32_t second_site) {
  constexpr std::array<std::array<Duration, site_count>, site_count> global_round_trips{{
      {0ms, 70ms, 90ms, 220ms},
      {70ms, 0ms, 150ms, 170ms},
      {90ms, 150ms, 0ms, 160ms},
      {220ms, 170ms, 160ms, 0ms},
  }};
  if (profile == SiteProfile::global) return global_round_trips[first_site][second_site];
  return profile == SiteProfile::regional && first_site != second_site ? 20ms : 0ms;
}

constexpr uint32_t get_failure_domain_site(uint32_t failure_domain) {
  return failure_domain % site_count;
}

/// Returns the site of a holder's or aggregator's failure domain, or that of a prover's home producer. Validators are
/// spread evenly, and so is every tenth of them, which is a relay in a generated cluster. `member` must have a slot in
/// `membership`.
inline uint32_t get_member_site(const Membership& membership, NodeId member) {
  if (member.role == NodeRole::validator) return (member.index + member.index / 10) % site_count;
  if (member.role == NodeRole::aggregator)
    return get_failure_domain_site(membership.aggregators.at(member.index).failure_domain);
  const uint32_t producer_index =
      member.role == NodeRole::prover ? membership.provers.at(member.index).home_producer : member.index;
  return get_failure_domain_site(membership.producers.at(producer_index).failure_domain);
}

}  // namespace proofledger
