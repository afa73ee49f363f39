#include "ids/id_trie.hpp"

#include <mutex>

namespace proofledger {
namespace {

static_assert(id_bucket_entry_count_max <= UINT8_MAX);

/// A mutex in each bucket would add a quarter to its size.
[[nodiscard]] std::unique_lock<std::mutex> lock_storage(const IdBucket& bucket) {
  static std::array<std::mutex, 64> mutexes;
  return std::unique_lock(mutexes[bucket.hash.bytes[0] % mutexes.size()]);
}

/// `entries` are the union of `buffer` and the matching entries of `page`.
IdNodePtr build_subtree(IdEntrySpan entries, const IdPage& page, IdEntrySpan buffer) {
  const IdPrefix prefix = compute_common_prefix(entries);
  if (entries.size() <= id_bucket_entry_count_max) {
    const bool needs_page = page.source && !std::ranges::equal(entries, buffer);
    return std::make_shared<const IdBucket>(
        IdNode{hash_id_subtree(entries), prefix, static_cast<uint8_t>(entries.size())},
        IdBucket::Storage{needs_page ? page : IdPage(), {buffer.begin(), buffer.end()}});
  }
  const auto halves = split_entries(entries, prefix);
  const auto buffers = split_entries(buffer, prefix);
  return create_id_branch(prefix, build_subtree(halves[0], page, buffers[0]),
                          build_subtree(halves[1], page, buffers[1]));
}

PartialIdTrie::Node extract_node(const IdNode& node, std::span<const IdSlot> slots) {
  if (slots.empty()) return {.hidden_hash = node.hash};
  const IdBranch* branch = get_branch(node);
  if (branch == nullptr) {
    return PartialIdTrie::Node::from_entries(static_cast<const IdBucket&>(node).read_entries(), slots);
  }
  PartialIdTrie::Node partial{.prefix = node.prefix};
  for (const bool bit : {false, true}) {
    partial.children.push_back(
        extract_node(*branch->children[bit ? 1 : 0], select_by_prefix(slots, node.prefix.append_bit(bit))));
  }
  return partial;
}

}  // namespace

AttemptStates IdBucket::read_states(const IdSlot& slot) const {
  if (!prefix.matches(slot)) return {};
  auto lock = lock_storage(*this);
  AttemptStates states = find_states(storage_.buffer, slot);
  const IdPage page = storage_.page;
  lock.unlock();
  if (page.source) states.add_states(find_states(*page.source->read_page(page.location), slot));
  return states;
}

IdEntries IdBucket::read_entries(const Storage& storage) const {
  if (!storage.page.source) return storage.buffer;
  const auto page_entries = storage.page.source->read_page(storage.page.location);
  return merge_entries(select_by_prefix<IdEntry>(*page_entries, prefix), storage.buffer);
}

IdBucket::Storage IdBucket::get_storage() const {
  const auto lock = lock_storage(*this);
  return storage_;
}

IdPage IdBucket::get_page() const {
  const auto lock = lock_storage(*this);
  return storage_.page;
}

void IdBucket::replace_storage(IdPage page) const {
  Storage storage{.page = std::move(page)};
  const auto lock = lock_storage(*this);
  std::swap(storage_, storage);
}

IdNodePtr create_id_branch(const IdPrefix& prefix, IdNodePtr left, IdNodePtr right) {
  const Hash hash = hash_id_branch(prefix, left->hash, right->hash);
  return std::make_shared<const IdBranch>(IdBranch{{hash, prefix}, {std::move(left), std::move(right)}});
}

const IdBucket* find_id_bucket(const IdNodePtr& root, const IdSlot& slot) {
  if (!root) return nullptr;
  const IdNode* node = root.get();
  while (const IdBranch* branch = get_branch(*node)) {
    if (!branch->prefix.matches(slot)) return nullptr;
    node = branch->children[get_slot_bit(slot, branch->prefix.length) ? 1 : 0].get();
  }
  return static_cast<const IdBucket*>(node);
}

AttemptStates read_id_states(const IdNodePtr& root, const IdSlot& slot) {
  const IdBucket* bucket = find_id_bucket(root, slot);
  return bucket == nullptr ? AttemptStates() : bucket->read_states(slot);
}

IdNodePtr add_id_entries(const IdNodePtr& root, IdEntrySpan entries) {
  if (entries.empty()) return root;
  if (!root) return build_subtree(entries, {}, entries);
  const IdBranch* branch = get_branch(*root);
  if (branch == nullptr) {
    const auto& bucket = static_cast<const IdBucket&>(*root);
    const IdBucket::Storage storage = bucket.get_storage();
    return build_subtree(merge_entries(bucket.read_entries(storage), entries), storage.page,
                         merge_entries(storage.buffer, entries));
  }
  const IdPrefix prefix = root->prefix.truncate_to_match(entries.front().slot).truncate_to_match(entries.back().slot);
  std::array<IdNodePtr, 2> children;
  if (prefix.length == root->prefix.length) {
    children = branch->children;
  } else {
    children[get_slot_bit(root->prefix.bits, prefix.length) ? 1 : 0] = root;
  }
  const auto halves = split_entries(entries, prefix);
  IdNodePtr left = add_id_entries(children[0], halves[0]);
  return create_id_branch(prefix, std::move(left), add_id_entries(children[1], halves[1]));
}

PartialIdTrie extract_id_paths(const IdNodePtr& root, std::span<const IdSlot> slots) {
  return root ? PartialIdTrie(extract_node(*root, sort_slots(slots))) : PartialIdTrie();
}

}  // namespace proofledger
