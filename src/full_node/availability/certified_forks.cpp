#include "availability/certified_forks.hpp"

#include <set>

namespace proofledger {
namespace {

constexpr size_t tip_count_max = 64;
constexpr size_t missing_block_count_max = 8;

}  // namespace

CertifiedForks find_certified_forks(const BlockTree& tree, const CustodyTracker& custody) {
  CertifiedForks forks;
  std::set<BlockKey> visited;
  for (const BlockKey& tip : custody.list_certified_blocks()) {
    if (tree.is_on_chain(tip) || visited.contains(tip)) continue;
    if (forks.tips.size() == tip_count_max || visited.size() >= tail_block_count_max) break;
    const bool can_be_finalized = tree.find_linkage(tip).state != Linkage::State::rejected;
    if (can_be_finalized) forks.tips.push_back(tip);
    for (BlockKey key = tip; !tree.is_on_chain(key) && visited.insert(key).second;) {
      const BlockTree::Entry* entry = tree.find_entry(key);
      if (can_be_finalized && (entry == nullptr || !entry->is_durable) &&
          forks.missing_blocks.size() < missing_block_count_max) {
        forks.missing_blocks.push_back(key);
      }
      if (entry == nullptr) break;
      key = entry->manifest.get_parent_key();
    }
  }
  return forks;
}

}  // namespace proofledger
