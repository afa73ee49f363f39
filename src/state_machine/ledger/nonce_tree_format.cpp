// The hashes and the encoding of a NonceTree.

#include <algorithm>

#include "ledger/nonce_node.hpp"

namespace proofledger {
namespace {

using enum NonceNodeKind;
using NodePtr = std::shared_ptr<NonceNode>;

constexpr HashDomain page_domain("proofledger nonce page");
constexpr HashDomain branch_domain("proofledger nonce branch");
constexpr HashDomain root_domain("proofledger nonce root");

/// `buffer` is scratch space, which saves an allocation for each node.
const Hash& compute_digest(NonceNode& node, Writer& buffer) {
  if (std::exchange(node.has_digest, true)) return node.digest;
  if (node.label.kind == full) return node.digest = Hash();
  if (node.label.kind == page) {
    return node.digest = hash_bytes(page_domain, {reinterpret_cast<const uint8_t*>(&node.page), sizeof(node.page)});
  }
  for (const NodePtr& child : node.children) compute_digest(*child, buffer);
  buffer.clear();
  for (const NodePtr& child : node.children) {
    buffer.write(child->label);
    buffer.write(child->digest);
  }
  return node.digest = hash_bytes(branch_domain, buffer.get_bytes());
}

/// Reorders `revealed_ranges`.
void write_subtree(Writer& writer, NonceNode& node, std::span<NonceRange> revealed_ranges, Writer& buffer) {
  writer.write(node.label);
  if (node.label.kind == full) return;
  const auto others =
      std::ranges::partition(revealed_ranges, [&](NonceRange range) { return node.label.overlaps(range); });
  revealed_ranges = revealed_ranges.first(revealed_ranges.size() - others.size());
  writer.write(revealed_ranges.empty());
  if (revealed_ranges.empty()) return writer.write(compute_digest(node, buffer));
  if (node.label.kind == page) return writer.write(node.page);
  for (const NodePtr& child : node.children) write_subtree(writer, *child, revealed_ranges, buffer);
}

bool is_label_valid(const NonceNodeLabel& label, NonceRange bounds) {
  if (label.level < nonce_page_level || label.level > 64) return false;
  if (!label.contains(label.first) || !label.is_within(bounds)) return false;
  return label.kind == full ? label.get_last() <= nonce_max : (label.kind == page) == (label.level == nonce_page_level);
}

/// Each call halves `bounds` at least, so the recursion is at most 56 deep. Returns null if `reader` has failed.
NodePtr read_subtree(Reader& reader, NonceRange bounds) {
  auto node = std::make_shared<NonceNode>(NonceNode{.label = reader.read<NonceNodeLabel>()});
  const NonceNodeLabel& label = node->label;
  if (!is_label_valid(label, bounds)) reader.fail("a label is invalid at its position");
  if (reader.has_failed()) return nullptr;
  if (label.kind == full) return node;
  node->is_omitted = node->has_digest = reader.read<bool>();
  if (node->is_omitted) {
    reader.read(node->digest);
  } else if (label.kind == page) {
    reader.read(node->page);
    if (is_page_uniform(node->page, 0) || is_page_uniform(node->page, UINT64_MAX))
      reader.fail("a page is empty or full");
    if (label.get_last() > nonce_max && node->page.back() >> 63 != 0) reader.fail("a page uses 2^64 - 1");
  } else {
    for (size_t half = 0; half < 2; ++half) node->children[half] = read_subtree(reader, label.get_half(half));
    if (!reader.has_failed() && node->are_both_halves_full()) reader.fail("a branch is full");
  }
  return reader.has_failed() ? nullptr : node;
}

}  // namespace

Result<NonceTree> NonceTree::decode_nodes(ByteSpan bytes) {
  Reader reader(bytes);
  NonceTree tree;
  reader.read(tree.leaf_count_);
  tree.root_ = read_subtree(reader, all_nonces);
  if (const Status status = reader.finish(); !status)
    return make_error("nonce_tree_invalid", "{}", status.error().message);
  return tree;
}

Bytes NonceTree::encode_nodes(std::vector<NonceRange> revealed_ranges) const {
  cache_.clear();
  Writer writer;
  Writer buffer;
  writer.write(leaf_count_);
  write_subtree(writer, *root_, revealed_ranges, buffer);
  return std::move(writer).take_bytes();
}

Hash NonceTree::compute_root() const {
  cache_.clear();
  Writer buffer;
  return hash_values(root_domain, leaf_count_, root_->label, compute_digest(*root_, buffer));
}

}  // namespace proofledger
