#include "ledger/state_tree.hpp"

#include <numeric>

#include "base/assert.hpp"
#include "base/radix_sort.hpp"
#include "ledger/state_hash.hpp"

namespace proofledger {
namespace {

constexpr uint32_t bucket_level = StateTree::bucket_level;
constexpr size_t bucket_account_count = size_t{1} << bucket_level;
/// Batches fill the SIMD slots at every level, and are small enough to be prefetched while the previous one is hashed.
constexpr size_t bucket_batch_size = 16;
constexpr size_t node_batch_size = 32;
constexpr size_t section_batch_size = 32;
/// Fewer buckets and sections take about 0.1 ms, so other threads would gain less than their wake-up costs.
constexpr size_t parallel_size_min = 512;
/// A task has enough buckets and sections to fill the SIMD lanes, and otherwise at most this part of an update.
constexpr size_t task_size_min = 256;
constexpr size_t task_size_divisor = 32;
/// Number of siblings by which a prefetch precedes their use.
constexpr size_t prefetch_distance = 16;
/// Each task of build_root() hashes the subtree of one node at this level.
constexpr uint32_t build_task_level = 16;

size_t get_level_width(size_t account_count, uint32_t level) {
  return (account_count + (size_t{1} << level) - 1) >> level;
}

/// Returns the at most `size_max` elements that start at `offset`, which may be out of range.
std::span<const uint32_t> get_batch(std::span<const uint32_t> indexes, size_t offset, size_t size_max) {
  const auto remaining = indexes.subspan(std::min(offset, indexes.size()));
  return remaining.first(std::min(size_max, remaining.size()));
}

void remove_adjacent_duplicates(std::vector<uint32_t>& indexes) {
  indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
}

std::vector<uint32_t> take_sorted_indexes(std::vector<uint32_t>& source) {
  std::vector<uint32_t> indexes = std::exchange(source, {});
  sort_by_integer_key(std::span(indexes), std::identity());
  remove_adjacent_duplicates(indexes);
  return indexes;
}

/// Returns the ascending `indexes` below `boundary`, and the others.
std::array<std::span<const uint32_t>, 2> split_indexes(std::span<const uint32_t> indexes, uint32_t boundary) {
  const auto middle = std::ranges::lower_bound(indexes, boundary);
  return {{{indexes.begin(), middle}, {middle, indexes.end()}}};
}

/// The nodes of some buckets, from their leaves to their roots.
class BucketNodes {
 public:
  /// `buckets` are strictly ascending. Only the last bucket of the store can be incomplete, so the levels of the
  /// concatenated buckets pair and promote nodes exactly as the whole tree does.
  void compute_nodes(const AccountStore& store, const SectionTable& sections, std::span<const uint32_t> buckets) {
    records_.clear();
    for (const size_t bucket : buckets) {
      const size_t end = std::min<size_t>((bucket + 1) * bucket_account_count, store.get_account_count());
      for (size_t account_id = bucket * bucket_account_count; account_id < end; ++account_id) {
        records_.push_back(store.get_keyed_record(static_cast<AccountId>(account_id)));
      }
    }
    levels_[0].resize(records_.size());
    hash_account_records(records_, store.get_nonce_table(), levels_[0]);
    if (!sections.is_empty()) extend_leaves(sections, buckets);
    for (uint32_t level = 1; level <= bucket_level; ++level) {
      levels_[level].resize(get_level_width(records_.size(), level));
      hash_merkle_level(levels_[level - 1], levels_[level]);
    }
  }

  /// Returns the node at `position` of the whole tree, which is in buckets[bucket_offset].
  const Hash& get_node(size_t bucket_offset, MerklePosition position) const {
    const size_t bucket_width = bucket_account_count >> position.level;
    return levels_[position.level][bucket_offset * bucket_width + position.index % bucket_width];
  }

 private:
  void extend_leaves(const SectionTable& sections, std::span<const uint32_t> buckets) {
    extended_indexes_.clear();
    extended_inputs_.clear();
    for (uint32_t index = 0; index < records_.size(); ++index) {
      const AccountId account_id =
          (buckets[index / bucket_account_count] << bucket_level) + (index % bucket_account_count);
      if (const Hash* hash = sections.find_hash(account_id)) {
        extended_indexes_.push_back(index);
        extended_inputs_.push_back({levels_[0][index], *hash});
      }
    }
    extended_leaves_.resize(extended_inputs_.size());
    hash_extended_leaves(extended_inputs_, extended_leaves_);
    for (size_t index = 0; index < extended_leaves_.size(); ++index)
      levels_[0][extended_indexes_[index]] = extended_leaves_[index];
  }

  std::vector<uint32_t> extended_indexes_;
  std::vector<std::array<Hash, 2>> extended_inputs_;
  std::vector<Hash> extended_leaves_;
  std::vector<KeyedRecord> records_;
  std::array<std::vector<Hash>, bucket_level + 1> levels_;
};

void prefetch_buckets(const AccountStore& store, std::span<const uint32_t> buckets) {
  for (const size_t bucket : buckets) {
    const size_t end = std::min<size_t>((bucket + 1) * bucket_account_count, store.get_account_count());
    store.prefetch_accounts(bucket * bucket_account_count, end);
  }
}

}  // namespace

Hash StateTree::build_root() {
  resize_levels();
  dirty_buckets_.clear();
  std::vector<uint32_t> roots(levels_[build_task_level].size());
  std::iota(roots.begin(), roots.end(), 0);
  WorkerPool workers(get_core_count());
  std::vector<std::vector<AccountId>> section_accounts(roots.size());
  workers.run_tasks(roots.size(), [&](size_t index) {
    const size_t end = std::min<size_t>((index + 1) << build_task_level, store_.get_account_count());
    for (auto account_id = static_cast<AccountId>(index << build_task_level); account_id < end; ++account_id) {
      if (ids_.get_finalized_root(account_id) || store_.get_entry_counts().get_count(account_id) != 0 ||
          store_.get_record(account_id).has_reservations || store_.get_record(account_id).has_controls) {
        section_accounts[index].push_back(account_id);
      }
    }
  });
  for (const std::vector<AccountId>& account_ids : section_accounts) {
    if (!account_ids.empty()) sections_.reserve_accounts(size_t{account_ids.back()} + 1);
  }
  workers.run_tasks(roots.size(), [&](size_t index) {
    constexpr size_t task_bucket_count = size_t{1} << (build_task_level - bucket_level);
    const size_t first_bucket = index * task_bucket_count;
    std::vector<uint32_t> buckets(std::min(task_bucket_count, levels_[bucket_level].size() - first_bucket));
    std::iota(buckets.begin(), buckets.end(), static_cast<uint32_t>(first_bucket));
    update_subtree({{build_task_level, roots[index]}, buckets, section_accounts[index]});
  });
  update_ancestors(roots, build_task_level, root_level);
  return hash_root();
}

void StateTree::resize_levels() {
  for (uint32_t level = bucket_level; level <= root_level; ++level) {
    levels_[level].resize(get_level_width(store_.get_account_count(), level));
  }
}

Hash StateTree::hash_root() const {
  const uint32_t account_count = store_.get_account_count();
  return hash_state_root(account_count, account_count == 0 ? Hash() : levels_[root_level][0],
                         hash_registry(store_.get_registry()));
}

std::vector<AccountId> StateTree::take_dirty_section_accounts() {
  std::vector<AccountId> account_ids = take_sorted_indexes(dirty_section_accounts_);
  if (account_ids.empty()) return {};
  ids_.update_tries();
  sections_.reserve_accounts(size_t{account_ids.back()} + 1);
  return account_ids;
}

void StateTree::update_sections(AccountId account_id) {
  if (account_id >= store_.get_account_count()) return sections_.set_sections(account_id, {});
  sections_.set_sections(
      account_id,
      add_salted_sections(make_sections(ids_.compute_root(account_id)), store_.get_entry_counts().get_count(account_id),
                          store_.get_reservation_set(account_id), store_.get_controls(account_id),
                          store_.get_record(account_id).salt));
}

Hash StateTree::update_root() {
  const std::vector<AccountId> section_accounts = take_dirty_section_accounts();
  resize_levels();
  const std::vector<uint32_t> buckets = take_sorted_indexes(dirty_buckets_);
  const auto bucket_count = static_cast<uint32_t>(levels_[bucket_level].size());
  const DirtySubtree tree{{root_level, 0}, split_indexes(buckets, bucket_count)[0], section_accounts};
  const size_t size_max = tree.get_size() < parallel_size_min
                              ? parallel_size_min
                              : std::max(task_size_min, tree.get_size() / task_size_divisor);
  std::vector<DirtySubtree> parts;
  std::vector<MerklePosition> ancestors;
  split_subtree(tree, size_max, parts, ancestors);
  workers_.run_tasks(parts.size(), [&](size_t index) { update_subtree(parts[index]); });
  for (const MerklePosition& ancestor : ancestors) update_nodes(ancestor.level, {&ancestor.index, 1});
  return hash_root();
}

void StateTree::split_subtree(const DirtySubtree& subtree, size_t size_max, std::vector<DirtySubtree>& parts,
                              std::vector<MerklePosition>& ancestors) {
  const auto [level, index] = subtree.position;
  if (subtree.get_size() == 0) return;
  if (subtree.get_size() <= size_max || (uint64_t{1} << level) <= SectionTable::chunk_account_count) {
    return parts.push_back(subtree);
  }
  const AccountId middle_id = ((2 * index) + 1) << (level - 1);
  const auto buckets = split_indexes(subtree.buckets, middle_id >> bucket_level);
  const auto accounts = split_indexes(subtree.section_accounts, middle_id);
  for (const uint32_t side : {0U, 1U}) {
    split_subtree({{level - 1, (2 * index) + side}, buckets[side], accounts[side]}, size_max, parts, ancestors);
  }
  if (!subtree.buckets.empty()) ancestors.push_back(subtree.position);
}

void StateTree::update_subtree(const DirtySubtree& subtree) {
  for (size_t offset = 0; offset < subtree.section_accounts.size(); offset += section_batch_size) {
    const auto batch = get_batch(subtree.section_accounts, offset, section_batch_size);
    for (const size_t account_id : batch)
      store_.prefetch_accounts(account_id, std::min<size_t>(account_id + 1, store_.get_account_count()));
    sections_.prefetch_accounts(batch);
    for (const AccountId account_id : batch) update_sections(account_id);
  }
  update_buckets(subtree.buckets);
  std::vector indexes(subtree.buckets.begin(), subtree.buckets.end());
  update_ancestors(indexes, bucket_level, subtree.position.level);
}

void StateTree::update_ancestors(std::vector<uint32_t>& indexes, uint32_t level, uint32_t top_level) {
  while (++level <= top_level) {
    for (uint32_t& index : indexes) index /= 2;
    remove_adjacent_duplicates(indexes);
    update_nodes(level, indexes);
  }
}

void StateTree::update_buckets(std::span<const uint32_t> buckets) {
  FlatArray<Hash>& roots = levels_[bucket_level];
  BucketNodes nodes;
  for (size_t offset = 0; offset < buckets.size(); offset += bucket_batch_size) {
    const auto batch = get_batch(buckets, offset, bucket_batch_size);
    prefetch_buckets(store_, get_batch(buckets, offset + bucket_batch_size, bucket_batch_size));
    for (const uint32_t bucket : batch) prefetch_address(&roots[bucket]);
    nodes.compute_nodes(store_, sections_, batch);
    for (size_t index = 0; index < batch.size(); ++index) {
      roots[batch[index]] = nodes.get_node(index, {bucket_level, batch[index]});
    }
  }
}

void StateTree::update_nodes(uint32_t level, std::span<const uint32_t> indexes) {
  const FlatArray<Hash>& children = levels_[level - 1];
  FlatArray<Hash>& parents = levels_[level];
  if (!indexes.empty() && size_t{2} * indexes.back() + 1 == children.size()) {
    parents[indexes.back()] = children[children.size() - 1];
    indexes = indexes.first(indexes.size() - 1);
  }
  std::array<const uint8_t*, node_batch_size> inputs{};
  std::array<Hash, node_batch_size> outputs;
  for (size_t offset = 0; offset < indexes.size(); offset += node_batch_size) {
    for (const size_t index : get_batch(indexes, offset + node_batch_size, node_batch_size)) {
      prefetch_address(&children[2 * index]);
      prefetch_address(&parents[index]);
    }
    const auto batch = get_batch(indexes, offset, node_batch_size);
    for (size_t index = 0; index < batch.size(); ++index) {
      inputs[index] = reinterpret_cast<const uint8_t*>(&children[size_t{2} * batch[index]]);
    }
    hash_many(merkle_node_domain, std::span(inputs).first(batch.size()), 2 * sizeof(Hash),
              std::span(outputs).first(batch.size()));
    for (size_t index = 0; index < batch.size(); ++index) parents[batch[index]] = outputs[index];
  }
}

std::vector<Hash> StateTree::create_multiproof(std::span<const AccountId> account_ids) const {
  PROOFLEDGER_ASSERT(dirty_buckets_.empty(), "{} accounts changed after update_root()", dirty_buckets_.size());
  std::vector<uint32_t> buckets;
  buckets.reserve(account_ids.size());
  for (const AccountId account_id : account_ids) buckets.push_back(account_id >> bucket_level);
  remove_adjacent_duplicates(buckets);
  prefetch_buckets(store_, buckets);
  BucketNodes nodes;
  nodes.compute_nodes(store_, sections_, buckets);

  const std::vector<MerklePosition> positions = list_sibling_positions(store_.get_account_count(), account_ids);
  std::vector<Hash> siblings(positions.size());
  // The positions ascend by level, and within a level by index.
  size_t index = 0;
  for (uint32_t level = 0; level < bucket_level; ++level) {
    for (size_t bucket_offset = 0; index < positions.size() && positions[index].level == level; ++index) {
      while (buckets[bucket_offset] < positions[index].index >> (bucket_level - level)) ++bucket_offset;
      siblings[index] = nodes.get_node(bucket_offset, positions[index]);
    }
  }
  const auto get_node = [&](size_t offset) { return &levels_[positions[offset].level][positions[offset].index]; };
  for (; index < positions.size(); ++index) {
    if (index + prefetch_distance < positions.size()) prefetch_address(get_node(index + prefetch_distance));
    siblings[index] = *get_node(index);
  }
  return siblings;
}

}  // namespace proofledger
