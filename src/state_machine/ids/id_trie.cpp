#include "ids/id_trie.hpp"

#include "base/prefetch.hpp"
#include "ids/id_trie_tasks.hpp"

namespace proofledger {
namespace {

/// Calls `visit` for each bucket whose prefix starts with `prefix`, or is the start of it.
template <typename Visitor>
void visit_overlapping_buckets(const SharedIdNode& node, const IdPrefix& prefix, const Visitor& visit) {
  if (!node.prefix.starts_with(prefix) && !prefix.starts_with(node.prefix)) return;
  const IdBranch* branch = get_branch(node);
  if (branch == nullptr) return visit(static_cast<const IdBucket&>(node));
  for (const bool bit : {false, true}) {
    if (prefix.length <= node.prefix.length || get_slot_bit(prefix.bits, node.prefix.length) == bit) {
      visit_overlapping_buckets(*branch->children[bit ? 1 : 0], prefix, visit);
    }
  }
}

struct ExtractedPart {
  const SharedIdNode* node;
  std::span<const IdSlot> slots;
  PartialIdTrie::Node* partial;

  size_t get_slot_count() const { return slots.size(); }
};

/// Sets the branches of `part.partial`, and passes each part that is a bucket, or has at most `slot_count_max` slots,
/// to `visit`.
template <typename Visitor>
void extract_branches(const ExtractedPart& part, size_t slot_count_max, const Visitor& visit) {
  const auto& [node, slots, partial] = part;
  if (slots.empty()) {
    partial->hidden_hash = node->hash;
  } else if (slots.size() <= slot_count_max || get_branch(*node) == nullptr) {
    visit(part);
  } else {
    partial->prefix = node->prefix;
    partial->children.resize(2);
    for (const size_t side : {0, 1}) {
      extract_branches({get_branch(*node)->children[side].get(),
                        select_by_prefix(slots, node->prefix.append_bit(side == 1)), &partial->children[side]},
                       slot_count_max, visit);
    }
  }
}

/// Moves `cursor` to a child, or to null. Returns false if it has ended at a bucket or at null.
bool descend_one_level(IdPathCursor& cursor) {
  const IdBranch* branch = cursor.node == nullptr ? nullptr : get_branch(*cursor.node);
  if (branch == nullptr) return false;
  const bool is_inside = branch->prefix.matches(*cursor.slot);
  cursor.node = is_inside ? branch->children[get_slot_bit(*cursor.slot, branch->prefix.length) ? 1 : 0].get() : nullptr;
  return is_inside;
}

/// Calls `visit` once for consecutive `cursors` that have ended at the same bucket.
void visit_cursor_buckets(std::span<const IdPathCursor> cursors, void (IdBucket::*visit)() const) {
  for (const SharedIdNode* previous_node = nullptr; const IdPathCursor& cursor : cursors) {
    if (cursor.node != nullptr && std::exchange(previous_node, cursor.node) != cursor.node)
      (get_bucket(*cursor.node)->*visit)();
  }
}

}  // namespace

IdNode create_bucket_node(IdEntrySpan entries) {
  return {hash_id_subtree(entries), compute_common_prefix(entries), static_cast<uint8_t>(entries.size())};
}

void hash_branch(IdBranch& branch) {
  branch.hash = hash_id_branch(branch.prefix, branch.children[0]->hash, branch.children[1]->hash);
}

IdNodePtr create_id_branch(const IdPrefix& prefix, IdNodePtr left, IdNodePtr right) {
  auto* branch = new IdBranch(prefix);
  branch->children = {std::move(left), std::move(right)};
  hash_branch(*branch);
  return branch;
}

const IdBucket* find_id_bucket(const IdNodePtr& root, const IdSlot& slot) {
  IdPathCursor cursor{root.get(), &slot};
  while (descend_one_level(cursor)) continue;
  return static_cast<const IdBucket*>(cursor.node);
}

void descend_id_paths(std::span<IdPathCursor> cursors, bool prefetches_siblings) {
  std::vector<IdPathCursor*> moving_cursors;
  moving_cursors.reserve(cursors.size());
  for (IdPathCursor& cursor : cursors) {
    if (cursor.node == nullptr) continue;
    prefetch_bytes(cursor.node, sizeof(IdBranch));
    moving_cursors.push_back(&cursor);
  }
  while (!moving_cursors.empty()) {
    std::erase_if(moving_cursors, [&](IdPathCursor* cursor) {
      const SharedIdNode& node = *cursor->node;
      if (!descend_one_level(*cursor)) return true;
      if (prefetches_siblings) {
        for (const IdNodePtr& child : get_branch(node)->children) prefetch_bytes(child.get(), sizeof(IdBranch));
      } else {
        prefetch_bytes(cursor->node, sizeof(IdBranch));
      }
      return false;
    });
  }
  // Its lock would make each prefetch of the descent wait for the previous one.
  visit_cursor_buckets(cursors, &IdBucket::prefetch_base);
}

IdBucketPtr find_next_id_bucket(const IdNodePtr& root, const std::optional<IdSlot>& previous_bits) {
  if (!root) return nullptr;
  const IdBranch* branch = get_branch(*root);
  if (branch == nullptr) {
    return previous_bits < root->prefix.bits ? get_bucket(*root) : nullptr;
  }
  IdBucketPtr bucket;
  if (previous_bits < root->prefix.append_bit(true).bits)
    bucket = find_next_id_bucket(branch->children[0], previous_bits);
  return bucket ? bucket : find_next_id_bucket(branch->children[1], previous_bits);
}

// Buckets split, but never merge. So what an overlapping bucket has in its page is among the entries of `written`.
void adopt_id_page(const SharedIdNode& root, const IdBucket& written, const IdPage& page) {
  const IdEntries written_states = written.get_storage().buffer;
  visit_overlapping_buckets(root, written.prefix,
                            [&](const IdBucket& bucket) { bucket.replace_page(page, written_states); });
}

AttemptStates read_id_states(const IdNodePtr& root, const IdSlot& slot) {
  const IdBucket* bucket = find_id_bucket(root, slot);
  return bucket == nullptr ? AttemptStates() : bucket->read_states(slot);
}

std::vector<PartialIdTrie> extract_id_paths(std::vector<IdPathRequest> requests, WorkerPool& workers) {
  std::vector<PartialIdTrie::Node> roots(requests.size());
  std::vector<ExtractedPart> parts;
  size_t slot_count = 0;
  for (const IdPathRequest& request : requests) slot_count += request.slots.size();
  const size_t task_size = compute_id_task_size(slot_count);
  for (size_t index = 0; index < requests.size(); ++index) {
    auto& [root, slots] = requests[index];
    if (root == nullptr) continue;
    slots = sort_slots(slots);
    extract_branches({root, slots, &roots[index]}, task_size,
                     [&](const ExtractedPart& part) { parts.push_back(part); });
  }
  const auto run_task = [](std::span<const ExtractedPart> subtrees) {
    std::vector<IdPathCursor> cursors;
    for (const ExtractedPart& subtree : subtrees) {
      for (const IdSlot& slot : subtree.slots) cursors.push_back({subtree.node, &slot});
    }
    descend_id_paths(cursors, /*prefetches_siblings=*/true);
    visit_cursor_buckets(cursors, &IdBucket::prefetch_entries);
    IdHashBatch batch;
    for (const ExtractedPart& subtree : subtrees) {
      extract_branches(subtree, 0, [&](const ExtractedPart& part) {
        const IdBucket& bucket = *get_bucket(*part.node);
        part.partial->assign_entries(bucket.read_entries(bucket.get_storage()), part.slots, batch);
      });
    }
    batch.compute_hashes();
  };
  run_id_tasks(parts, workers, run_task, task_size);
  return {std::make_move_iterator(roots.begin()), std::make_move_iterator(roots.end())};
}

PartialIdTrie extract_id_paths(const IdNodePtr& root, std::span<const IdSlot> slots, WorkerPool& workers) {
  return std::move(extract_id_paths({{root.get(), {slots.begin(), slots.end()}}}, workers).front());
}

}  // namespace proofledger
