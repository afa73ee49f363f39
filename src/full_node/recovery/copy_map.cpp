#include "recovery/copy_map.hpp"

#include "availability/holdings.hpp"

namespace proofledger {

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
