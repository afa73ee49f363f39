#include "ids/partial_id_trie.hpp"

#include "base/assert.hpp"
#include "base/hex.hpp"

namespace proofledger {
namespace {

using Node = PartialIdTrie::Node;

enum class NodeTag : uint8_t { empty, hidden, leaf, branch };

NodeTag get_tag(const Node& node) {
  if (node.hidden_hash) return NodeTag::hidden;
  if (!node.children.empty()) return NodeTag::branch;
  return node.entries.empty() ? NodeTag::empty : NodeTag::leaf;
}

IdHashBatch::Operand add_node(const Node& node, IdHashBatch& batch) {
  if (node.hidden_hash) return {&*node.hidden_hash};
  if (node.cached_hash) return {&*node.cached_hash};
  if (node.children.empty()) return batch.add_subtree(node.entries, node.cached_hash.emplace());
  return batch.add_branch(node.prefix, add_node(node.children[0], batch), add_node(node.children[1], batch),
                          node.cached_hash.emplace());
}

Hash hash_node(const Node& node) {
  if (node.hidden_hash) return *node.hidden_hash;
  if (node.cached_hash) return *node.cached_hash;
  IdHashBatch batch;
  const Hash* hash = add_node(node, batch).hash;
  batch.compute_hashes();
  return *hash;
}

/// For a mutable trie, it also drops the cached hashes of the path.
template <typename NodeType>
NodeType& find_path_end(NodeType& root, const IdSlot& slot) {
  for (NodeType* node = &root;; node = &node->children[get_slot_bit(slot, node->prefix.length) ? 1 : 0]) {
    if constexpr (!std::is_const_v<NodeType>) node->cached_hash.reset();
    if (node->children.empty() || !node->prefix.matches(slot)) return *node;
  }
}

template <typename NodeType>
NodeType& get_revealed_path_end(NodeType& root, const IdSlot& slot) {
  NodeType& node = find_path_end(root, slot);
  PROOFLEDGER_ASSERT(!node.hidden_hash, "id slot {} is not revealed", format_hex(slot));
  return node;
}

Node extract_node(const Node& node, std::span<const IdSlot> slots) {
  if (slots.empty() && get_tag(node) != NodeTag::empty) return {.hidden_hash = hash_node(node)};
  if (node.children.empty()) return node;
  Node branch{.prefix = node.prefix};
  branch.children.reserve(2);
  for (const bool bit : {false, true}) {
    branch.children.push_back(
        extract_node(node.children[bit ? 1 : 0], select_by_prefix(slots, node.prefix.append_bit(bit))));
  }
  return branch;
}

size_t get_encoded_size(const IdPrefix& prefix) {
  return (size_t{prefix.length} + 7) / 8;
}

void encode_node(const Node& node, Writer& writer) {
  const NodeTag tag = get_tag(node);
  writer.write(tag);
  if (tag == NodeTag::hidden) {
    writer.write(*node.hidden_hash);
  } else if (tag == NodeTag::leaf) {
    writer.write(static_cast<uint8_t>(node.entries.size()));
    for (const IdEntry& entry : node.entries) writer.write(entry);
  } else if (tag == NodeTag::branch) {
    writer.write(node.prefix.length);
    writer.write_raw(node.prefix.bits.bytes.data(), get_encoded_size(node.prefix));
    for (const Node& child : node.children) encode_node(child, writer);
  }
}

void decode_leaf(Reader& reader, const IdPrefix& position, Node& node) {
  const size_t count = reader.read<uint8_t>();
  if (count == 0 || count > id_leaf_entry_count_max) return reader.fail("id leaf does not have 1 to 8 entries");
  node.entries.resize(count);
  for (IdEntry& entry : node.entries) reader.read(entry);
  if (!are_valid_entries(node.entries)) return reader.fail("id entries are unordered or unused");
  if (!compute_common_prefix(node.entries).starts_with(position)) reader.fail("id entry is outside its subtree");
}

/// All slots of the subtree must match `position`. It grows with each level, which bounds the recursion.
void decode_node(Reader& reader, const IdPrefix& position, Node& node) {
  const NodeTag tag{reader.read<uint8_t>()};
  if (tag == NodeTag::empty && position.length == 0) return;
  if (tag == NodeTag::hidden) return reader.read(node.hidden_hash.emplace());
  if (tag == NodeTag::leaf) return decode_leaf(reader, position, node);
  if (tag != NodeTag::branch) return reader.fail("id node has an invalid tag");
  reader.read(node.prefix.length);
  if (node.prefix.length >= slot_bit_count) return reader.fail("id prefix has over 191 bits");
  reader.read_raw(node.prefix.bits.bytes.data(), get_encoded_size(node.prefix));
  if (!node.prefix.is_valid()) return reader.fail("id prefix has nonzero padding");
  if (!node.prefix.starts_with(position)) return reader.fail("id branch is outside its subtree");
  node.children.resize(2);
  decode_node(reader, node.prefix.append_bit(false), node.children[0]);
  decode_node(reader, node.prefix.append_bit(true), node.children[1]);
  if (std::ranges::all_of(node.children, [](const Node& child) { return get_tag(child) == NodeTag::leaf; }) &&
      node.children[0].entries.size() + node.children[1].entries.size() <= id_leaf_entry_count_max) {
    reader.fail("id branch has at most 8 entries");
  }
}

}  // namespace

Node Node::from_entries(IdEntrySpan entries, std::span<const IdSlot> slots) {
  Node node;
  IdHashBatch batch;
  node.assign_entries(entries, slots, batch);
  batch.compute_hashes();
  return node;
}

void Node::assign_entries(IdEntrySpan subtree_entries, std::span<const IdSlot> slots, IdHashBatch& batch) {
  if (slots.empty() && !subtree_entries.empty()) {
    batch.add_subtree(subtree_entries, hidden_hash.emplace());
  } else if (subtree_entries.size() <= id_leaf_entry_count_max) {
    entries.assign(subtree_entries.begin(), subtree_entries.end());
  } else {
    prefix = compute_common_prefix(subtree_entries);
    children.resize(2);
    const auto halves = split_entries(subtree_entries, prefix);
    for (const size_t side : {0, 1}) {
      children[side].assign_entries(halves[side], select_by_prefix(slots, prefix.append_bit(side == 1)), batch);
    }
  }
}

std::optional<Hash> PartialIdTrie::compute_root() const {
  if (get_tag(root_) == NodeTag::empty) return std::nullopt;
  return hash_node(root_);
}

bool PartialIdTrie::is_revealed(const IdSlot& slot) const {
  return !find_path_end(root_, slot).hidden_hash;
}

AttemptState PartialIdTrie::get_state(const IdSlot& slot, uint32_t index) const {
  return find_states(get_revealed_path_end(root_, slot).entries, slot).get_state(index);
}

void PartialIdTrie::set_state(const IdSlot& slot, uint32_t index, AttemptState state) {
  PROOFLEDGER_ASSERT(state != AttemptState::unused, "state {} of id slot {} is set to unused", index, format_hex(slot));
  Node& node = get_revealed_path_end(root_, slot);
  auto entry = std::ranges::lower_bound(node.entries, slot, {}, &IdEntry::slot);
  if (entry == node.entries.end() || entry->slot != slot) entry = node.entries.insert(entry, IdEntry{.slot = slot});
  entry->states.set_state(index, state);
  if (!node.children.empty()) {
    // The new entry becomes the sibling of the branch whose prefix it does not match.
    Node parent{.prefix = node.prefix.truncate_to_match(slot), .children = std::vector<Node>(2)};
    const size_t leaf_index = get_slot_bit(slot, parent.prefix.length) ? 1 : 0;
    parent.children[leaf_index].entries.swap(node.entries);
    parent.children[1 - leaf_index] = std::move(node);
    node = std::move(parent);
  } else if (node.entries.size() > id_leaf_entry_count_max) {
    node = Node::from_entries(node.entries, std::array{node.entries.front().slot, node.entries.back().slot});
  }
}

PartialIdTrie PartialIdTrie::extract_paths(std::span<const IdSlot> slots) const {
  return PartialIdTrie(extract_node(root_, sort_slots(slots)));
}

void PartialIdTrie::encode_to(Writer& writer) const {
  encode_node(root_, writer);
}

void PartialIdTrie::decode_from(Reader& reader) {
  root_ = {};
  decode_node(reader, {}, root_);
  if (reader.has_failed()) root_ = {};
}

std::vector<IdSlot> sort_slots(std::span<const IdSlot> slots) {
  std::vector<IdSlot> sorted(slots.begin(), slots.end());
  sorted.erase(std::ranges::unique(sorted).begin(), sorted.end());
  std::ranges::sort(sorted, SlotLess());
  return sorted;
}

}  // namespace proofledger
