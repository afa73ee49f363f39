#include "ledger/reservation_set.hpp"

#include "base/assert.hpp"

namespace proofledger {

/// A subtree at depth `d` has the keys that share their first `d` bits. One with a single key is a Leaf, and one with
/// more a Branch, unless it is hidden. A null pointer is an empty subtree.
struct ReservationSet::Node {
  Hash hash;
  uint64_t earliest_expiry_time_ms = UINT64_MAX;
  uint32_t count = 0;
  bool is_hidden = false;
};

namespace {

using Node = ReservationSet::Node;
using NodePtr = std::shared_ptr<const Node>;
using Children = std::array<NodePtr, 2>;

constexpr uint32_t key_bit_count = 8 * sizeof(Hash);
enum Tag : uint8_t { empty_tag, hidden_tag, leaf_tag, branch_tag, list_tag };

struct Leaf : Node {
  Hash key;
  /// Meaningful only in a complete set.
  Reservation reservation;
};

struct Branch : Node {
  Children children;
};

const Leaf* get_leaf(const NodePtr& node) {
  return node && !node->is_hidden && node->count == 1 ? static_cast<const Leaf*>(node.get()) : nullptr;
}

const Branch* get_branch(const NodePtr& node) {
  return node && !node->is_hidden && node->count > 1 ? static_cast<const Branch*>(node.get()) : nullptr;
}

size_t get_key_bit(const Hash& key, uint32_t depth) {
  return (key.bytes.at(depth / 8) >> (7 - (depth % 8))) & 1U;
}

Node get_summary(const NodePtr& node) {
  return node ? *node : Node();
}

NodePtr create_hidden_node(uint32_t count, const Hash& hash) {
  return std::make_shared<const Node>(Node{.hash = hash, .count = count, .is_hidden = true});
}

NodePtr create_leaf(const Hash& key, uint64_t expiry_time_ms, const Reservation& reservation) {
  static constexpr HashDomain leaf_domain("proofledger reservation leaf");
  return std::make_shared<const Leaf>(
      Leaf{{hash_values(leaf_domain, key, expiry_time_ms), expiry_time_ms, 1}, key, reservation});
}

/// Returns the only child if it has at most one key.
NodePtr join_children(Children children) {
  static constexpr HashDomain branch_domain("proofledger reservation branch");
  const Node left = get_summary(children[0]);
  const Node right = get_summary(children[1]);
  if (left.count + right.count <= 1) return children[children[0] ? 0 : 1];
  const Node summary{hash_values(branch_domain, left.count, left.hash, right.count, right.hash),
                     std::min(left.earliest_expiry_time_ms, right.earliest_expiry_time_ms), left.count + right.count};
  return std::make_shared<const Branch>(Branch{summary, std::move(children)});
}

/// Returns `node` with `new_leaf` as the entry of `key`. A null `new_leaf` erases that entry.
NodePtr replace_leaf(const NodePtr& node, uint32_t depth, const Hash& key, const NodePtr& new_leaf) {
  const Leaf* leaf = get_leaf(node);
  if (!node || (leaf != nullptr && leaf->key == key)) return new_leaf;
  PROOFLEDGER_ASSERT(!node->is_hidden, "a change reaches a hidden subtree of {} reservations", node->count);
  Children children;
  if (leaf != nullptr) {
    children.at(get_key_bit(leaf->key, depth)) = node;
  } else {
    children = get_branch(node)->children;
  }
  NodePtr& child = children.at(get_key_bit(key, depth));
  child = replace_leaf(child, depth + 1, key, new_leaf);
  return join_children(std::move(children));
}

/// Returns the node at which the path of `key` ends.
NodePtr find_path_end(const NodePtr& node, uint32_t depth, const Hash& key) {
  const Branch* branch = get_branch(node);
  return branch != nullptr ? find_path_end(branch->children.at(get_key_bit(key, depth)), depth + 1, key) : node;
}

/// Splits the ascending `elements`, whose keys share their first `depth` bits, by the next bit.
template <typename Element, typename Projection>
std::array<std::span<Element>, 2> split_by_bit(std::span<Element> elements, uint32_t depth, Projection get_key) {
  const auto middle =
      std::ranges::partition_point(elements, [&](const Hash& key) { return get_key_bit(key, depth) == 0; }, get_key);
  return {{{elements.begin(), middle}, {middle, elements.end()}}};
}

// A leaf stays revealed, because erasing its sibling moves it onto the paths of other keys.
NodePtr extract_node(const NodePtr& node, uint32_t depth, std::span<Hash> keys) {
  const Branch* branch = get_branch(node);
  if (branch == nullptr) return node;
  if (keys.empty()) return create_hidden_node(node->count, node->hash);
  const auto halves = split_by_bit(keys, depth, std::identity());
  return std::make_shared<const Branch>(Branch{*node,
                                               {extract_node(branch->children[0], depth + 1, halves[0]),
                                                extract_node(branch->children[1], depth + 1, halves[1])}});
}

/// Calls `visit` with each leaf for which `is_selected` holds, as for all its ancestors, by ascending key.
template <typename Predicate, typename Visitor>
void visit_leaves(const NodePtr& node, const Predicate& is_selected, const Visitor& visit) {
  if (!node || !is_selected(*node)) return;
  if (const Leaf* leaf = get_leaf(node))
    return visit(OpenReservation{leaf->reservation, leaf->earliest_expiry_time_ms});
  for (const NodePtr& child : get_branch(node)->children) visit_leaves(child, is_selected, visit);
}

void write_node(Writer& writer, const NodePtr& node) {
  const auto write_values = [&](uint8_t tag, const auto&... values) {
    writer.write(tag);
    (writer.write(values), ...);
  };
  if (!node) return write_values(empty_tag);
  if (node->is_hidden) return write_values(hidden_tag, node->count, node->hash);
  if (const Leaf* leaf = get_leaf(node)) return write_values(leaf_tag, leaf->key, leaf->earliest_expiry_time_ms);
  write_values(branch_tag);
  for (const NodePtr& child : get_branch(node)->children) write_node(writer, child);
}

NodePtr fail_reading(Reader& reader, const char* reason) {
  reader.fail(reason);
  return nullptr;
}

/// `path` has the side of each ancestor, from the root on.
NodePtr read_node(Reader& reader, uint8_t tag, std::vector<size_t>& path) {
  if (tag == empty_tag) return nullptr;
  if (tag == hidden_tag) {
    const auto count = reader.read<uint32_t>();
    if (count < (path.empty() ? 1 : 2) || count > open_reservation_count_max) {
      return fail_reading(reader, "the count of a hidden subtree of reservations is out of range");
    }
    return create_hidden_node(count, reader.read<Hash>());
  }
  if (tag == leaf_tag) {
    const auto key = reader.read<Hash>();
    for (uint32_t depth = 0; depth < path.size(); ++depth) {
      if (get_key_bit(key, depth) != path[depth]) return fail_reading(reader, "a reservation is not on its key's path");
    }
    return create_leaf(key, reader.read<uint64_t>(), {});
  }
  if (tag != branch_tag || path.size() == key_bit_count) return fail_reading(reader, "tag is unknown");
  Children children;
  for (const size_t side : {0, 1}) {
    path.push_back(side);
    children.at(side) = read_node(reader, reader.read<uint8_t>(), path);
    path.pop_back();
  }
  NodePtr branch = join_children(std::move(children));
  if (get_branch(branch) != nullptr && branch->count <= open_reservation_count_max) return branch;
  return fail_reading(reader, "the count of a branch of reservations is out of range");
}

const Hash& get_leaf_key(const NodePtr& node) {
  return static_cast<const Leaf&>(*node).key;
}

/// `leaves` ascend strictly.
NodePtr build_node(std::span<NodePtr> leaves, uint32_t depth) {
  if (leaves.size() <= 1) return leaves.empty() ? nullptr : leaves.front();
  const auto halves = split_by_bit(leaves, depth, get_leaf_key);
  return join_children({build_node(halves[0], depth + 1), build_node(halves[1], depth + 1)});
}

NodePtr read_list(Reader& reader, Amount expected_amount) {
  const auto count = reader.read<uint32_t>();
  if (count > open_reservation_count_max) return fail_reading(reader, "a list of reservations exceeds its size limit");
  std::vector<NodePtr> leaves;
  while (leaves.size() < count && !reader.has_failed()) {
    const auto [reservation, expiry_time_ms] = reader.read<OpenReservation>();
    const Hash key = hash_reservation(reservation);
    if (!leaves.empty() && key <= get_leaf_key(leaves.back())) reader.fail("the keys of reservations do not ascend");
    if (reservation.amount > expected_amount) reader.fail("the reservations exceed their total amount");
    expected_amount -= reservation.amount;
    leaves.push_back(create_leaf(key, expiry_time_ms, reservation));
  }
  if (expected_amount != 0) reader.fail("the reservations do not reach their total amount");
  return reader.has_failed() ? nullptr : build_node(leaves, 0);
}

}  // namespace

Hash hash_reservation(const Reservation& reservation) {
  static constexpr HashDomain reservation_domain("proofledger reservation");
  return hash_values(reservation_domain, reservation);
}

ReservationSet::ReservationSet(uint32_t count, Amount amount, const Hash& root)
    : root_(create_hidden_node(count, root)), amount_(amount), is_complete_(false) {}

uint32_t ReservationSet::get_count() const {
  return get_summary(root_).count;
}

Hash ReservationSet::get_root() const {
  return get_summary(root_).hash;
}

bool ReservationSet::is_revealed(const Hash& key) const {
  return !get_summary(find_path_end(root_, 0, key)).is_hidden;
}

std::optional<uint64_t> ReservationSet::find_expiry_time(const Reservation& reservation) const {
  const Hash key = hash_reservation(reservation);
  const NodePtr node = find_path_end(root_, 0, key);
  PROOFLEDGER_ASSERT(!node || !node->is_hidden, "a reservation of account {} is hidden", reservation.payer);
  // Only the invented state of a witness has a reservation above the total.
  if (!node || get_leaf_key(node) != key || reservation.amount > amount_) return std::nullopt;
  return node->earliest_expiry_time_ms;
}

void ReservationSet::insert(const OpenReservation& entry) {
  const Hash key = hash_reservation(entry.reservation);
  root_ = replace_leaf(root_, 0, key, create_leaf(key, entry.expiry_time_ms, entry.reservation));
  amount_ += entry.reservation.amount;
}

void ReservationSet::erase(const Reservation& reservation) {
  root_ = replace_leaf(root_, 0, hash_reservation(reservation), nullptr);
  amount_ -= reservation.amount;
  if (is_empty()) *this = {};
}

ReservationSet ReservationSet::extract_paths(std::vector<Hash> keys) const {
  if (is_empty()) return {};
  if (keys.empty()) return {get_count(), amount_, get_root()};
  std::ranges::sort(keys);
  ReservationSet paths = *this;
  paths.root_ = extract_node(root_, 0, keys);
  paths.is_complete_ = false;
  return paths;
}

uint64_t ReservationSet::get_earliest_expiry_time() const {
  return get_summary(root_).earliest_expiry_time_ms;
}

void ReservationSet::collect_expired(uint64_t time_ms, size_t count_max, std::vector<OpenReservation>& entries) const {
  visit_leaves(
      root_, [&](const Node& node) { return entries.size() < count_max && node.earliest_expiry_time_ms < time_ms; },
      [&](const OpenReservation& entry) { entries.push_back(entry); });
}

void ReservationSet::encode_to(Writer& writer) const {
  writer.write(amount_);
  if (!is_complete_) return write_node(writer, root_);
  writer.write(uint8_t{list_tag});
  writer.write(get_count());
  visit_leaves(root_, [](const Node&) { return true; }, [&](const OpenReservation& entry) { writer.write(entry); });
}

void ReservationSet::decode_from(Reader& reader) {
  reader.read(amount_);
  const auto tag = reader.read<uint8_t>();
  is_complete_ = tag == list_tag;
  std::vector<size_t> path;
  root_ = is_complete_ ? read_list(reader, amount_) : read_node(reader, tag, path);
  if (is_empty()) reader.fail("an encoded set of reservations is empty");
}

bool ReservationSet::operator==(const ReservationSet& other) const {
  return is_empty() || other.is_empty() ? root_ == other.root_ : encode(*this) == encode(other);
}

}  // namespace proofledger
