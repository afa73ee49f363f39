#include "ids/id_trie.hpp"

#include "ids/id_page_file.hpp"

namespace proofledger {
namespace {

static_assert(id_bucket_entry_count_max <= UINT8_MAX);

/// A mutex in each bucket would add a quarter to its size.
[[nodiscard]] std::unique_lock<std::mutex> lock_storage(const IdBucket& bucket) {
  static std::array<std::mutex, 64> mutexes;
  return std::unique_lock(mutexes[bucket.hash.bytes[0] % mutexes.size()]);
}

IdEntries merge_page(const IdBucket& bucket, IdEntrySpan page_entries, IdEntrySpan buffer) {
  return merge_entries(select_by_prefix(page_entries, bucket.prefix), buffer);
}

/// Calls `visit` for each bucket whose prefix starts with `prefix`, or is the start of it.
template <typename Visitor>
void visit_overlapping_buckets(const IdNode& node, const IdPrefix& prefix, const Visitor& visit) {
  if (!node.prefix.starts_with(prefix) && !prefix.starts_with(node.prefix)) return;
  const IdBranch* branch = get_branch(node);
  if (branch == nullptr) return visit(static_cast<const IdBucket&>(node));
  for (const bool bit : {false, true}) {
    if (prefix.length <= node.prefix.length || get_slot_bit(prefix.bits, node.prefix.length) == bit) {
      visit_overlapping_buckets(*branch->children[bit ? 1 : 0], prefix, visit);
    }
  }
}

/// `entries` are the union of `buffer` and the matching entries of `page`.
IdNodePtr build_subtree(IdEntrySpan entries, const IdPage& page, IdEntrySpan buffer) {
  if (entries.size() <= id_bucket_entry_count_max) {
    const bool needs_page = page.file && !std::ranges::equal(entries, buffer);
    return std::make_shared<const IdBucket>(
        create_bucket_node(entries), IdBucket::Storage{needs_page ? page : IdPage(), {buffer.begin(), buffer.end()}});
  }
  const IdPrefix prefix = compute_common_prefix(entries);
  const auto halves = split_entries(entries, prefix);
  const auto buffers = split_entries(buffer, prefix);
  return create_id_branch(prefix, build_subtree(halves[0], page, buffers[0]),
                          build_subtree(halves[1], page, buffers[1]));
}

/// The parts of a batch that need different subtrees.
using SubtreeTasks = std::vector<std::function<void()>>;

/// Enough to outweigh the start of a task. A smaller batch stays on the calling thread.
constexpr size_t task_slot_count_max = 32;

void run_subtree_tasks(const SubtreeTasks& tasks, WorkerPool& workers) {
  workers.run_tasks(tasks.size(), [&](size_t index) { tasks[index](); });
}

/// Sets `partial`. With `tasks`, it leaves the subtrees with few slots to them.
void extract_node(const IdNode& node, std::span<const IdSlot> slots, PartialIdTrie::Node& partial,
                  SubtreeTasks* tasks) {
  const IdBranch* branch = get_branch(node);
  if (slots.empty()) {
    partial.hidden_hash = node.hash;
  } else if (tasks != nullptr && slots.size() <= task_slot_count_max) {
    tasks->emplace_back([&node, slots, &partial] { extract_node(node, slots, partial, nullptr); });
  } else if (branch == nullptr) {
    const auto& bucket = static_cast<const IdBucket&>(node);
    partial = PartialIdTrie::Node::from_entries(bucket.read_entries(bucket.get_storage()), slots);
  } else {
    partial.prefix = node.prefix;
    partial.children.resize(2);
    for (const size_t side : {0, 1}) {
      extract_node(*branch->children[side], select_by_prefix(slots, node.prefix.append_bit(side == 1)),
                   partial.children[side], tasks);
    }
  }
}

void hash_branch(IdBranch& branch) {
  branch.hash = hash_id_branch(branch.prefix, branch.children[0]->hash, branch.children[1]->hash);
}

struct DeferredUpdates {
  SubtreeTasks tasks;
  /// They are hashed after the tasks. Children precede their parents.
  std::vector<IdBranch*> branches;
};

/// Replaces `node` by its new version. With `deferred`, it leaves the subtrees with few entries to its tasks.
void update_node(IdNodePtr& node, IdEntrySpan entries, DeferredUpdates* deferred) {
  if (entries.empty()) return;
  if (deferred != nullptr && entries.size() <= task_slot_count_max) {
    deferred->tasks.emplace_back([&node, entries] { update_node(node, entries, nullptr); });
  } else if (!node) {
    node = build_subtree(entries, {}, entries);
  } else if (const IdBranch* old_branch = get_branch(*node); old_branch == nullptr) {
    const auto& bucket = static_cast<const IdBucket&>(*node);
    const IdBucket::Storage storage = bucket.get_storage();
    node = build_subtree(merge_entries(bucket.read_entries(storage), entries), storage.page,
                         merge_entries(storage.buffer, entries));
  } else {
    const auto branch = std::make_shared<IdBranch>();
    branch->prefix = node->prefix.truncate_to_match(entries.front().slot).truncate_to_match(entries.back().slot);
    if (branch->prefix.length == node->prefix.length) {
      branch->children = old_branch->children;
    } else {
      branch->children[get_slot_bit(node->prefix.bits, branch->prefix.length) ? 1 : 0] = node;
    }
    const auto halves = split_entries(entries, branch->prefix);
    for (const size_t side : {0, 1}) update_node(branch->children[side], halves[side], deferred);
    deferred == nullptr ? hash_branch(*branch) : deferred->branches.push_back(branch.get());
    node = branch;
  }
}

}  // namespace

AttemptStates IdBucket::read_states(const IdSlot& slot) const {
  if (!prefix.matches(slot)) return {};
  auto lock = lock_storage(*this);
  AttemptStates states = find_states(storage_.buffer, slot);
  const IdPage page = storage_.page;
  lock.unlock();
  if (page.file) states.add_states(find_states(*page.file->read_cached_page(page.offset, page.entry_count), slot));
  return states;
}

IdEntries IdBucket::read_entries(const Storage& storage) const {
  const IdPage& page = storage.page;
  if (!page.file) return storage.buffer;
  return merge_page(*this, *page.file->read_cached_page(page.offset, page.entry_count), storage.buffer);
}

IdEntries IdBucket::read_uncached_entries() const {
  auto [page, buffer] = get_storage();
  return page.file ? merge_page(*this, page.file->read_page(page.offset, page.entry_count), buffer) : std::move(buffer);
}

IdBucket::Storage IdBucket::get_storage() const {
  const auto lock = lock_storage(*this);
  return storage_;
}

IdPage IdBucket::get_page() const {
  const auto lock = lock_storage(*this);
  return storage_.page;
}

void IdBucket::replace_page(const IdPage& page, IdEntrySpan written_states) const {
  const auto lock = lock_storage(*this);
  IdEntries buffer;
  for (IdEntry entry : storage_.buffer) {
    entry.states.remove_states(find_states(written_states, entry.slot));
    if (!entry.states.is_unused()) buffer.push_back(entry);
  }
  if (storage_.page.file || buffer != storage_.buffer) storage_ = {page, std::move(buffer)};
}

IdNode create_bucket_node(IdEntrySpan entries) {
  return {hash_id_subtree(entries), compute_common_prefix(entries), static_cast<uint8_t>(entries.size())};
}

IdNodePtr create_id_branch(const IdPrefix& prefix, IdNodePtr left, IdNodePtr right) {
  const auto branch = std::make_shared<IdBranch>(IdBranch{{.prefix = prefix}, {std::move(left), std::move(right)}});
  hash_branch(*branch);
  return branch;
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

IdBucketPtr find_next_id_bucket(const IdNodePtr& root, const std::optional<IdSlot>& previous_bits) {
  if (!root) return nullptr;
  const IdBranch* branch = get_branch(*root);
  if (branch == nullptr) {
    return previous_bits < root->prefix.bits ? std::static_pointer_cast<const IdBucket>(root) : nullptr;
  }
  IdBucketPtr bucket;
  if (previous_bits < root->prefix.append_bit(true).bits)
    bucket = find_next_id_bucket(branch->children[0], previous_bits);
  return bucket ? bucket : find_next_id_bucket(branch->children[1], previous_bits);
}

// Buckets split, but never merge. So what an overlapping bucket has in its page is among the entries of `written`.
void adopt_id_page(const IdNode& root, const IdBucket& written, const IdPage& page) {
  const IdEntries written_states = written.get_storage().buffer;
  visit_overlapping_buckets(root, written.prefix,
                            [&](const IdBucket& bucket) { bucket.replace_page(page, written_states); });
}

AttemptStates read_id_states(const IdNodePtr& root, const IdSlot& slot) {
  const IdBucket* bucket = find_id_bucket(root, slot);
  return bucket == nullptr ? AttemptStates() : bucket->read_states(slot);
}

IdNodePtr add_id_entries(const IdNodePtr& root, IdEntrySpan entries, WorkerPool& workers) {
  IdNodePtr new_root = root;
  DeferredUpdates deferred;
  update_node(new_root, entries, &deferred);
  run_subtree_tasks(deferred.tasks, workers);
  for (IdBranch* branch : deferred.branches) hash_branch(*branch);
  return new_root;
}

PartialIdTrie extract_id_paths(const IdNodePtr& root, std::span<const IdSlot> slots, WorkerPool& workers) {
  if (!root) return {};
  const std::vector<IdSlot> sorted_slots = sort_slots(slots);
  PartialIdTrie::Node partial;
  SubtreeTasks tasks;
  extract_node(*root, sorted_slots, partial, &tasks);
  run_subtree_tasks(tasks, workers);
  return PartialIdTrie(std::move(partial));
}

}  // namespace proofledger
