#include "ledger/finalized_tree.hpp"

#include <numeric>

#include "base/radix_sort.hpp"
#include "ledger/state_hash.hpp"

namespace proofledger {
namespace {

constexpr uint32_t group_depth = FinalizedTree::group_depth;
constexpr uint32_t group_size = FinalizedTree::group_size;
constexpr uint32_t group_count = 4;
/// Every level from this one up is stored.
constexpr uint32_t complete_level = group_count * group_depth;
constexpr size_t prefetch_distance = 16;

constexpr uint32_t get_next_stored_level(uint32_t level) {
  return level + (level < complete_level ? group_depth : 1);
}

/// Returns the ascending indexes of the nodes at group_depth that `blocks` may change.
std::vector<uint32_t> list_changed_groups(std::span<const ExecutedBlockPtr> blocks, size_t node_count) {
  std::vector<uint32_t> indexes;
  if (std::ranges::any_of(blocks, [](const auto& executed) { return executed->generation_start != nullptr; })) {
    indexes.resize(node_count);
    std::iota(indexes.begin(), indexes.end(), 0);
    return indexes;
  }
  indexes.reserve(2 * blocks.front()->block->transactions.size());
  const auto list_group = [&](AccountId account_id) {
    if (account_id / group_size < node_count) indexes.push_back(account_id / group_size);
  };
  AccountId next_account_id = blocks.front()->results.initial_account_count;
  const auto list_groups = [&](const Transaction& transaction, Outcome outcome) {
    visit_modified_accounts(transaction, outcome, list_group);
    // A failure changes the entry counts of its cosigners, which need not exist.
    for (const Cosignature& cosignature : get_cosignatures(transaction.operation)) list_group(cosignature.account_id);
    if (opens_account(transaction, outcome)) list_group(next_account_id++);
  };
  for (const ExecutedBlockPtr& executed : blocks) get_executed_span(*executed).visit_outcomes(list_groups);
  sort_by_integer_key(std::span(indexes), std::identity());
  return indexes;
}

/// Writes the finalized leaves of the group of `account_id`, and returns their number.
uint32_t hash_group_leaves(const AccountStore& store, const IdTrieView& ids, AccountId account_id,
                           std::span<Hash> leaves) {
  const AccountId first_id = account_id - (account_id % group_size);
  const uint32_t count = std::min(group_size, store.get_finalized_account_count() - first_id);
  std::array<KeyedRecord, group_size> records{};
  for (uint32_t index = 0; index < count; ++index) records[index] = store.get_finalized_keyed_record(first_id + index);
  hash_account_records(std::span(records).first(count), store.get_nonce_table(), leaves.first(count));
  for (uint32_t index = 0; index < count; ++index) {
    const AccountSections sections =
        add_salted_sections(make_sections(ids.get_finalized_root(first_id + index)),
                            store.get_entry_counts().get_finalized_count(first_id + index),
                            store.get_reservations().get_finalized_set(first_id + index, *records[index].record),
                            store.get_finalized_controls(first_id + index), records[index].record->salt);
    leaves[index] = hash_leaf(leaves[index], sections);
  }
  return count;
}

}  // namespace

FinalizedTree::Update FinalizedTree::create_update(const StateTree& tree, std::span<const ExecutedBlockPtr> blocks) {
  std::vector<uint32_t> indexes = list_changed_groups(blocks, tree.get_level(group_depth).size());
  Update update;
  for (uint32_t level = group_depth; level <= StateTree::root_level; level = get_next_stored_level(level)) {
    const std::span<const Hash> nodes = tree.get_level(level);
    indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
    auto& changed_nodes = update.levels.emplace_back(Update::Level{level, nodes.size()}).changed_nodes;
    changed_nodes.reserve(indexes.size());
    for (size_t offset = 0; offset < indexes.size(); ++offset) {
      if (offset + prefetch_distance < indexes.size()) prefetch_address(&nodes[indexes[offset + prefetch_distance]]);
      changed_nodes.emplace_back(indexes[offset], nodes[indexes[offset]]);
      indexes[offset] >>= get_next_stored_level(level) - level;
    }
  }
  return update;
}

void FinalizedTree::reset_nodes(const StateTree& tree) {
  for (uint32_t level = group_depth; level <= StateTree::root_level; level = get_next_stored_level(level)) {
    levels_[level].resize(tree.get_level(level).size());
    std::ranges::copy(tree.get_level(level), levels_[level].data());
  }
}

void FinalizedTree::apply_update(const Update& update) {
  for (const auto& [level, node_count, changed_nodes] : update.levels) {
    FlatArray<Hash>& nodes = levels_[level];
    nodes.resize(node_count);
    for (size_t offset = 0; offset < changed_nodes.size(); ++offset) {
      if (offset + prefetch_distance < changed_nodes.size()) {
        prefetch_address(&nodes[changed_nodes[offset + prefetch_distance].first]);
      }
      nodes[changed_nodes[offset].first] = changed_nodes[offset].second;
    }
  }
}

// The four groups are hashed side by side, which fills the SIMD lanes.
std::vector<Hash> FinalizedTree::create_proof(const AccountStore& store, const IdTrieView& ids,
                                              AccountId account_id) const {
  std::array<Hash, size_t{group_count} * group_size> nodes;
  std::array<uint32_t, group_count> widths{};
  for (uint32_t group = 1; group < group_count; ++group) {
    const std::span<const Hash> level = levels_[size_t{group} * group_depth].get_span();
    const size_t first_index = (account_id >> ((group + 1) * group_depth)) * size_t{group_size};
    widths[group] = static_cast<uint32_t>(std::min<size_t>(group_size, level.size() - first_index));
    std::ranges::copy(level.subspan(first_index, widths[group]), &nodes[size_t{group} * group_size]);
  }
  widths[0] = hash_group_leaves(store, ids, account_id, nodes);

  std::array<std::optional<Hash>, complete_level> low_siblings;
  for (uint32_t depth = 0, stride = group_size;; stride /= 2) {
    for (uint32_t group = 0; group < group_count; ++group) {
      const uint32_t level = (group * group_depth) + depth;
      const uint32_t offset = ((account_id >> level) % stride) ^ 1U;
      if (offset < widths[group]) low_siblings[level] = nodes[(group * stride) + offset];
    }
    if (++depth == group_depth) break;
    std::array<Hash, nodes.size() / 2> parents;
    const size_t parent_count = size_t{group_count} * stride / 2;
    hash_merkle_level(std::span(nodes).first(2 * parent_count), std::span(parents).first(parent_count));
    for (uint32_t group = 0; group < group_count; ++group) {
      const uint32_t last_index = (group * stride) + widths[group] - 1;
      if (widths[group] % 2 == 1) parents[last_index / 2] = nodes[last_index];
      widths[group] = (widths[group] + 1) / 2;
    }
    std::copy_n(parents.begin(), parent_count, nodes.begin());
  }

  std::vector<Hash> siblings;
  siblings.reserve(StateTree::root_level);
  for (const std::optional<Hash>& sibling : low_siblings) {
    if (sibling) siblings.push_back(*sibling);
  }
  for (uint32_t level = complete_level; level < StateTree::root_level; ++level) {
    const uint32_t index = (account_id >> level) ^ 1U;
    if (index < levels_[level].size()) siblings.push_back(levels_[level][index]);
  }
  return siblings;
}

}  // namespace proofledger
