#include "recovery/copy_map.hpp"

#include "availability/holdings.hpp"

namespace proofledger {

std::vector<HeightSet> list_independent_copies(std::span<const Holding> holdings) {
  std::vector<HeightSet> copies;
  for (const Holding& holding : holdings) copies.push_back(holding.get_local_heights());
  for (size_t copy_count = 1; copy_count <= block_copy_count_min; ++copy_count) {
    std::vector<HeightSet> claims;
    for (const auto& [heights, offload] : holdings) {
      if (offload.copy_count >= copy_count) claims.push_back(heights & HeightInterval(0, offload.height + 1));
    }
    const std::vector<HeightSet> groups = group_by_copy_count(HeightSet(HeightInterval(1, UINT64_MAX)), claims);
    HeightSet& heights = copies.emplace_back();
    for (size_t claim_count = copy_count; claim_count < groups.size(); ++claim_count) heights += groups[claim_count];
  }
  return copies;
}

HeightSet get_held_heights(const HolderStatus& status) {
  HeightSet heights;
  for (const auto& [begin, end] : list_held_ranges(status)) {
    if (begin < end) heights += HeightInterval(begin, end);
  }
  return heights;
}

std::vector<HeightSet> group_by_copy_count(const HeightSet& heights, std::span<const HeightSet> holdings) {
  std::vector<HeightSet> groups{heights};
  for (const HeightSet& held_heights : holdings) {
    groups.emplace_back();
    for (size_t copy_count = groups.size() - 1; copy_count > 0; --copy_count) {
      const HeightSet promoted_heights = groups[copy_count - 1] & held_heights;
      groups[copy_count - 1] -= promoted_heights;
      groups[copy_count] += promoted_heights;
    }
  }
  return groups;
}

}  // namespace proofledger
