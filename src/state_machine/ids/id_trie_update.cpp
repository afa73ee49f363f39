#include "ids/id_trie_update.hpp"

#include "base/prefetch.hpp"
#include "ids/id_bucket_loader.hpp"
#include "ids/id_trie_tasks.hpp"

namespace proofledger {
namespace {

using Operand = IdHashBatch::Operand;

/// Returns how many of the ascending `segments` have a zero at `bit_index`, up to which they all agree.
template <typename Segment>
size_t count_left_segments(std::span<Segment> segments, uint32_t bit_index) {
  const auto is_left = [&](const IdNode& segment) { return !get_slot_bit(segment.prefix.bits, bit_index); };
  return static_cast<size_t>(std::ranges::partition_point(segments, is_left) - segments.begin());
}

/// `segments` must not be empty.
template <typename Segment>
IdPrefix compute_segment_prefix(std::span<Segment> segments) {
  return segments.front().prefix.truncate_to_match(segments.back().prefix.bits);
}

/// Returns those of `entries` that belong to `segment`. The search stays in what prefetch_id_segments() has loaded.
IdEntrySpan select_segment_entries(IdEntrySpan entries, const IdNode& segment) {
  const auto begin = std::ranges::lower_bound(entries, segment.prefix.bits, SlotLess(), &IdEntry::slot);
  const auto end = begin + std::min<ptrdiff_t>(segment.bucket_entry_count, entries.end() - begin);
  return {begin, std::find_if(begin, end, [&](const IdEntry& entry) { return !segment.prefix.matches(entry.slot); })};
}

/// Sets pointers to nodes, and raises their reference counts only when it is destroyed. An atomic increment waits for
/// all earlier stores, so between the stores to new nodes it would serialize their cache misses.
class DeferredReferences {
 public:
  DeferredReferences() = default;
  DeferredReferences(const DeferredReferences&) = delete;
  DeferredReferences& operator=(const DeferredReferences&) = delete;
  ~DeferredReferences() {
    for (const SharedIdNode* node : nodes_) intrusive_ptr_add_ref(node);
  }

  void reserve_nodes(size_t node_count) { nodes_.reserve(node_count); }
  /// `pointer` must keep its value, and `node` must exist, until this object is destroyed. `node` may be null.
  void set_pointer(IdNodePtr& pointer, const SharedIdNode* node) {
    if (node != nullptr) nodes_.push_back(node);
    pointer.reset(node, /*add_ref=*/false);
  }

 private:
  std::vector<const SharedIdNode*> nodes_;
};

/// Replaces a bucket by the nodes of its next version. It copies and hashes only the segments that change.
class BucketUpdater {
 public:
  /// `loaded_buckets` are some of those that will be updated, in that order.
  BucketUpdater(IdHashBatch& batch, std::span<LoadedIdBucket> loaded_buckets)
      : batch_(batch), loaded_buckets_(loaded_buckets) {}

  /// `bucket` is null for an empty subtree.
  Operand update_bucket(const IdBucket* bucket, IdEntrySpan changes, IdNodePtr& new_node) {
    if (!loaded_buckets_.empty() && loaded_buckets_.front().bucket == bucket) {
      old_ = &loaded_buckets_.front();
      loaded_buckets_ = loaded_buckets_.subspan(1);
    } else {
      other_bucket_ = LoadedIdBucket::create(bucket);
      old_ = &other_bucket_;
    }
    segments_.clear();
    changed_entries_.clear();
    append_segments(bucket == nullptr ? std::span<const IdNode>() : bucket->get_segments(), changes);
    buffer_.clear();
    delta_.clear();
    append_merged_entries(old_->storage.delta, changes, delta_);
    return build_nodes(segments_, new_node);
  }

 private:
  struct Segment : IdNode {
    /// Of its entries in `changed_entries_`. Absent if its hash is known.
    std::optional<size_t> entry_offset;
  };

  /// Returns the entries of the old page that belong to the old bucket and match `prefix`.
  IdEntrySpan read_page_entries(const IdPrefix& prefix) {
    const IdEntrySpan entries = old_->read_page_entries();
    if (entries.empty()) return {};
    const IdPrefix& old_prefix = old_->bucket->prefix;
    if (prefix.starts_with(old_prefix)) return select_by_prefix(entries, prefix);
    return old_prefix.starts_with(prefix) ? select_by_prefix(entries, old_prefix) : IdEntrySpan();
  }

  /// Appends the segments of the subtree that has `old_segments` and `changes`.
  void append_segments(std::span<const IdNode> old_segments, IdEntrySpan changes) {
    if (changes.empty()) {
      for (const IdNode& segment : old_segments) segments_.push_back({segment, std::nullopt});
    } else if (old_segments.size() > 1) {
      const IdPrefix prefix = compute_segment_prefix(old_segments)
                                  .truncate_to_match(changes.front().slot)
                                  .truncate_to_match(changes.back().slot);
      const size_t left_count = count_left_segments(old_segments, prefix.length);
      const auto halves = split_entries(changes, prefix);
      append_segments(old_segments.first(left_count), halves[0]);
      append_segments(old_segments.subspan(left_count), halves[1]);
    } else {
      const size_t offset = changed_entries_.size();
      if (old_segments.empty()) {
        changed_entries_.insert(changed_entries_.end(), changes.begin(), changes.end());
      } else {
        append_changed_entries(old_segments.front(), changes);
      }
      append_changed_segments(IdEntrySpan(changed_entries_).subspan(offset));
    }
  }

  void append_changed_entries(const IdNode& segment, IdEntrySpan changes) {
    delta_.clear();
    append_merged_entries(select_segment_entries(old_->storage.delta, segment), changes, delta_);
    buffer_.clear();
    append_merged_entries(select_segment_entries(old_->storage.get_base_entries(), segment), delta_, buffer_);
    append_merged_entries(select_segment_entries(old_->read_page_entries(), segment), buffer_, changed_entries_);
  }

  /// `entries` are a subtree in `changed_entries_`.
  void append_changed_segments(IdEntrySpan entries) {
    const IdPrefix prefix = compute_common_prefix(entries);
    if (entries.size() > id_segment_entry_count_max) {
      for (const IdEntrySpan half : split_entries(entries, prefix)) append_changed_segments(half);
    } else {
      segments_.push_back({{.prefix = prefix, .bucket_entry_count = static_cast<uint8_t>(entries.size())},
                           static_cast<size_t>(entries.data() - changed_entries_.data())});
    }
  }

  Operand build_nodes(std::span<const Segment> segments, IdNodePtr& new_node) {
    size_t entry_count = 0;
    for (const Segment& segment : segments) entry_count += segment.bucket_entry_count;
    const IdPrefix prefix = compute_segment_prefix(segments);
    if (entry_count > id_bucket_entry_count_max) {
      auto* branch = new IdBranch(prefix);
      new_node = branch;
      const size_t left_count = count_left_segments(segments, prefix.length);
      return batch_.add_branch(prefix, build_nodes(segments.first(left_count), branch->children[0]),
                               build_nodes(segments.subspan(left_count), branch->children[1]), branch->hash);
    }
    const IdNode node{.prefix = prefix, .bucket_entry_count = static_cast<uint8_t>(entry_count)};
    auto bucket = IdBucket::create(node, create_storage(node, /*is_split=*/segments.size() != segments_.size()),
                                   segments.size() == 1 ? 0 : segments.size());
    const Operand hash = hash_segments(segments, bucket->get_segments().data(), &bucket->hash);
    new_node = std::move(bucket);
    return hash;
  }

  IdBucket::StorageView create_storage(const IdNode& node, bool is_split) {
    if (!is_split && delta_.size() <= IdBucket::get_delta_count_max(node.bucket_entry_count))
      return {std::move(old_->storage.base), delta_};
    if (buffer_.empty()) append_merged_entries(old_->storage.get_base_entries(), delta_, buffer_);
    static const IdPage no_page;
    const bool needs_page = !is_split || !read_page_entries(node.prefix).empty();
    return IdBucket::StorageView::create(node.bucket_entry_count, needs_page ? old_->storage.get_page() : no_page,
                                         select_by_prefix<IdEntry>(buffer_, node.prefix));
  }

  /// Copies `segments` to `copies`. The hash of several segments goes to `output`, unless that is null.
  Operand hash_segments(std::span<const Segment> segments, IdNode* copies, Hash* output) {
    if (segments.size() == 1) {
      const Segment& segment = segments.front();
      *copies = static_cast<const IdNode&>(segment);
      if (!segment.entry_offset) return {&copies->hash};
      return batch_.add_subtree(
          IdEntrySpan(changed_entries_).subspan(*segment.entry_offset, segment.bucket_entry_count), copies->hash);
    }
    const IdPrefix prefix = compute_segment_prefix(segments);
    const size_t left_count = count_left_segments(segments, prefix.length);
    return batch_.add_branch(prefix, hash_segments(segments.first(left_count), copies, nullptr),
                             hash_segments(segments.subspan(left_count), copies + left_count, nullptr),
                             output != nullptr ? *output : batch_.allocate_hash());
  }

  IdHashBatch& batch_;
  /// Those that have not been updated yet.
  std::span<LoadedIdBucket> loaded_buckets_;
  /// The last updated bucket that was not among them.
  LoadedIdBucket other_bucket_;
  LoadedIdBucket* old_ = nullptr;
  /// Of the new version.
  std::vector<Segment> segments_;
  /// The entries of the segments that must be hashed.
  IdEntries changed_entries_;
  /// The old delta with the changes. While the segments are listed, only the part of one segment.
  IdEntries delta_;
  /// Likewise `delta_` with the entries of the old base. Empty until a new base needs it.
  IdEntries buffer_;
};

/// Sets the new root to a branch without its hash, and returns it with the updates of its children.
std::pair<IdBranch*, std::array<IdTrieUpdate, 2>> copy_branch(const IdBranch& old_branch, const IdTrieUpdate& update,
                                                              DeferredReferences& references) {
  const IdEntrySpan entries = update.entries;
  auto* branch =
      new IdBranch(old_branch.prefix.truncate_to_match(entries.front().slot).truncate_to_match(entries.back().slot));
  references.set_pointer(*update.new_root, branch);
  std::array<const SharedIdNode*, 2> old_children{};
  if (branch->prefix.length == old_branch.prefix.length) {
    old_children = {old_branch.children[0].get(), old_branch.children[1].get()};
  } else {
    old_children[get_slot_bit(old_branch.prefix.bits, branch->prefix.length) ? 1 : 0] = &old_branch;
  }
  const auto halves = split_entries(entries, branch->prefix);
  return {branch,
          {{{old_children[0], halves[0], &branch->children.front()},
            {old_children[1], halves[1], &branch->children.back()}}}};
}

Operand update_node(const IdTrieUpdate& update, BucketUpdater& buckets, IdHashBatch& batch,
                    DeferredReferences& references) {
  const SharedIdNode* node = update.old_root;
  if (update.entries.empty()) {
    references.set_pointer(*update.new_root, node);
    return {&node->hash};
  }
  if (node == nullptr) return buckets.update_bucket(nullptr, update.entries, *update.new_root);
  if (const IdBucket* bucket = get_bucket(*node))
    return buckets.update_bucket(bucket, update.entries, *update.new_root);
  const auto [branch, children] = copy_branch(*get_branch(*node), update, references);
  return batch.add_branch(branch->prefix, update_node(children[0], buckets, batch, references),
                          update_node(children[1], buckets, batch, references), branch->hash);
}

void run_updates(std::span<const IdTrieUpdate> updates) {
  // Two for each unshared level of a large trie.
  constexpr size_t reference_count_per_slot = 16;
  std::vector<IdPathCursor> cursors;
  cursors.reserve(2 * id_task_slot_count_max);
  for (const IdTrieUpdate& update : updates) {
    // A part with more entries is a single bucket.
    for (const IdEntry& entry : update.entries.first(std::min(update.entries.size(), id_task_slot_count_max)))
      cursors.push_back({update.old_root, &entry.slot});
  }
  descend_id_paths(cursors, /*prefetches_siblings=*/true);
  std::vector<LoadedIdBucket> loaded_buckets = load_id_buckets(cursors);
  prefetch_id_segments(loaded_buckets);
  IdHashBatch batch;
  BucketUpdater buckets(batch, loaded_buckets);
  DeferredReferences references;
  references.reserve_nodes(reference_count_per_slot * cursors.size());
  for (const IdTrieUpdate& update : updates) update_node(update, buckets, batch, references);
  batch.compute_hashes();
}

/// Replaces the branches above the subtrees with few entries, and leaves those subtrees to `parts`. Appends the new
/// branches to `branches`, children first.
void split_update(const IdTrieUpdate& update, size_t task_size, std::vector<IdTrieUpdate>& parts,
                  std::vector<IdBranch*>& branches, DeferredReferences& references) {
  if (update.entries.empty()) {
    *update.new_root = update.old_root;
  } else if (update.entries.size() <= task_size || update.old_root == nullptr ||
             get_branch(*update.old_root) == nullptr) {
    parts.push_back(update);
  } else {
    const auto [branch, children] = copy_branch(*get_branch(*update.old_root), update, references);
    for (const IdTrieUpdate& child : children) split_update(child, task_size, parts, branches, references);
    branches.push_back(branch);
  }
}

/// Goes breadth-first, so that the cache misses of many nodes overlap.
void release_nodes(std::span<ReplacedTrie> tries) {
  constexpr size_t window_size = 32;
  std::vector<IdNodePtr> nodes;
  for (ReplacedTrie& trie : tries) {
    if (trie.root) nodes.push_back(std::move(trie.root));
  }
  for (size_t begin = 0, end = 0; begin < nodes.size(); begin = end) {
    end = std::min(begin + window_size, nodes.size());
    for (size_t index = begin; index < end; ++index) prefetch_bytes(nodes[index].get(), sizeof(IdBranch));
    for (size_t index = begin; index < end; ++index) {
      const SharedIdNode& node = *nodes[index];
      if (!node.has_one_reference()) continue;
      if (const IdBucket* bucket = get_bucket(node)) {
        bucket->prefetch_base();
      } else {
        // No other thread can reach the branch.
        for (IdNodePtr& child : const_cast<IdBranch*>(get_branch(node))->children) {
          if (child) nodes.push_back(std::move(child));
        }
      }
    }
    for (size_t index = begin; index < end; ++index) nodes[index].reset();
  }
}

}  // namespace

void add_id_entries(std::span<const IdTrieUpdate> updates, WorkerPool& workers) {
  std::vector<IdTrieUpdate> parts;
  parts.reserve(updates.size());
  std::vector<IdBranch*> branches;
  size_t slot_count = 0;
  for (const IdTrieUpdate& update : updates) slot_count += update.entries.size();
  const size_t task_size = compute_id_task_size(slot_count);
  DeferredReferences references;
  for (const IdTrieUpdate& update : updates) split_update(update, task_size, parts, branches, references);
  run_id_tasks(parts, workers, run_updates, task_size);
  for (IdBranch* branch : branches) hash_branch(*branch);
}

void release_id_tries(std::vector<ReplacedTrie> tries, WorkerPool& workers) {
  constexpr size_t slot_count_min = 4 * id_task_slot_count_max;
  for (size_t index = 0; index < tries.size(); ++index) {
    if (!tries[index].root || tries[index].slot_count <= slot_count_min) continue;
    const ReplacedTrie large = std::exchange(tries[index], {});
    if (const IdBranch* branch = get_branch(*large.root)) {
      for (const IdNodePtr& child : branch->children) tries.push_back({child, large.slot_count / 2});
    }
  }
  run_id_tasks(tries, workers, release_nodes, slot_count_min);
}

}  // namespace proofledger
