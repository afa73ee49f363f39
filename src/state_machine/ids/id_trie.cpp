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

/// Sets `node`. `entries` are the union of `buffer` and the matching entries of `page`.
IdHashBatch::Operand build_subtree(IdEntrySpan entries, const IdPage& page, IdEntrySpan buffer, IdNodePtr& node,
                                   IdHashBatch& batch) {
  const IdPrefix prefix = compute_common_prefix(entries);
  if (entries.size() <= id_bucket_entry_count_max) {
    const bool needs_page = page.file && !std::ranges::equal(entries, buffer);
    auto bucket =
        std::make_shared<IdBucket>(IdNode{{}, prefix, static_cast<uint8_t>(entries.size())},
                                   IdBucket::Storage{needs_page ? page : IdPage(), {buffer.begin(), buffer.end()}});
    const IdHashBatch::Operand hash = batch.add_subtree(entries, bucket->hash);
    node = std::move(bucket);
    return hash;
  }
  const auto halves = split_entries(entries, prefix);
  const auto buffers = split_entries(buffer, prefix);
  const auto branch = std::make_shared<IdBranch>(IdBranch{{.prefix = prefix}, {}});
  node = branch;
  return batch.add_branch(prefix, build_subtree(halves[0], page, buffers[0], branch->children[0], batch),
                          build_subtree(halves[1], page, buffers[1], branch->children[1], batch), branch->hash);
}

/// Enough to fill the SIMD lanes, and to outweigh the start of a task. A smaller batch stays on the calling thread.
constexpr size_t task_slot_count_min = 64;

/// Calls run_part(part, batch) for each of `parts`, in tasks that share a batch. A part has get_slot_count().
template <typename Part, typename Function>
void run_parts(std::vector<Part>& parts, WorkerPool& workers, const Function& run_part,
               size_t slot_count_min = task_slot_count_min) {
  std::vector<size_t> task_ends;
  for (size_t index = 0, slot_count = 0; index < parts.size(); ++index) {
    slot_count += parts[index].get_slot_count();
    if (slot_count < slot_count_min && index + 1 < parts.size()) continue;
    task_ends.push_back(index + 1);
    slot_count = 0;
  }
  workers.run_tasks(task_ends.size(), [&](size_t task_index) {
    IdHashBatch batch;
    for (size_t index = task_index == 0 ? 0 : task_ends[task_index - 1]; index < task_ends[task_index]; ++index) {
      run_part(parts[index], batch);
    }
    batch.compute_hashes();
  });
}

struct ExtractedPart {
  const IdNode* node;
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

/// Returns the branch that replaces `old_branch` for `entries`, without their changes and without its hash.
std::shared_ptr<IdBranch> copy_branch(const IdNodePtr& old_branch, IdEntrySpan entries) {
  auto branch = std::make_shared<IdBranch>();
  branch->prefix = old_branch->prefix.truncate_to_match(entries.front().slot).truncate_to_match(entries.back().slot);
  if (branch->prefix.length == old_branch->prefix.length) {
    branch->children = get_branch(*old_branch)->children;
  } else {
    branch->children[get_slot_bit(old_branch->prefix.bits, branch->prefix.length) ? 1 : 0] = old_branch;
  }
  return branch;
}

/// Replaces `node` by its new version.
IdHashBatch::Operand update_node(IdNodePtr& node, IdEntrySpan entries, IdHashBatch& batch) {
  if (entries.empty()) return {&node->hash};
  if (!node) return build_subtree(entries, {}, entries, node, batch);
  if (get_branch(*node) == nullptr) {
    const auto& bucket = static_cast<const IdBucket&>(*node);
    IdBucket::Storage storage = bucket.get_storage();
    storage.buffer = merge_entries(storage.buffer, entries);
    if (!storage.page.file) return build_subtree(storage.buffer, {}, storage.buffer, node, batch);
    return build_subtree(bucket.read_entries(storage), storage.page, storage.buffer, node, batch);
  }
  const std::shared_ptr<IdBranch> branch = copy_branch(node, entries);
  node = branch;
  const auto halves = split_entries(entries, branch->prefix);
  return batch.add_branch(branch->prefix, update_node(branch->children[0], halves[0], batch),
                          update_node(branch->children[1], halves[1], batch), branch->hash);
}

struct UpdatedPart {
  IdNodePtr* node;
  IdEntrySpan entries;

  size_t get_slot_count() const { return entries.size(); }
};

/// Replaces the branches above the subtrees with few entries, and leaves those subtrees to `parts`. Appends the new
/// branches to `branches`, children first.
void split_update(const UpdatedPart& part, std::vector<UpdatedPart>& parts, std::vector<IdBranch*>& branches) {
  const auto& [node, entries] = part;
  if (entries.empty()) return;
  if (entries.size() <= task_slot_count_min || !*node || get_branch(**node) == nullptr) return parts.push_back(part);
  const std::shared_ptr<IdBranch> branch = copy_branch(*node, entries);
  *node = branch;
  const auto halves = split_entries(entries, branch->prefix);
  for (const size_t side : {0, 1}) split_update({&branch->children[side], halves[side]}, parts, branches);
  branches.push_back(branch.get());
}

void hash_branch(IdBranch& branch) {
  branch.hash = hash_id_branch(branch.prefix, branch.children[0]->hash, branch.children[1]->hash);
}

}  // namespace

AttemptStates IdBucket::read_states(const IdSlot& slot) const {
  auto lock = lock_storage(*this);
  AttemptStates states = find_states(storage_.buffer, slot);
  const IdPage page = storage_.page;
  lock.unlock();
  if (page.file) states.add_states(find_states(*page.file->read_cached_page(page.offset, page.entry_count), slot));
  return prefix.matches(slot) ? states : AttemptStates();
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

void add_id_entries(std::span<IdTrieUpdate> updates, WorkerPool& workers) {
  std::vector<UpdatedPart> parts;
  std::vector<IdBranch*> branches;
  for (IdTrieUpdate& update : updates) split_update({&update.root, update.entries}, parts, branches);
  run_parts(parts, workers,
            [](const UpdatedPart& part, IdHashBatch& batch) { update_node(*part.node, part.entries, batch); });
  for (IdBranch* branch : branches) hash_branch(*branch);
}

void release_id_tries(std::vector<ReplacedTrie> tries, WorkerPool& workers) {
  constexpr size_t slot_count_min = 8 * task_slot_count_min;
  for (size_t index = 0; index < tries.size(); ++index) {
    if (!tries[index].root || tries[index].slot_count <= slot_count_min) continue;
    const ReplacedTrie large = std::exchange(tries[index], {});
    if (const IdBranch* branch = get_branch(*large.root)) {
      for (const IdNodePtr& child : branch->children) tries.push_back({child, large.slot_count / 2});
    }
  }
  run_parts(tries, workers, [](ReplacedTrie& trie, IdHashBatch& /*batch*/) { trie.root.reset(); }, slot_count_min);
}

std::vector<PartialIdTrie> extract_id_paths(std::vector<IdPathRequest> requests, WorkerPool& workers) {
  std::vector<PartialIdTrie::Node> roots(requests.size());
  std::vector<ExtractedPart> parts;
  for (size_t index = 0; index < requests.size(); ++index) {
    auto& [root, slots] = requests[index];
    if (root == nullptr) continue;
    slots = sort_slots(slots);
    extract_branches({root, slots, &roots[index]}, task_slot_count_min,
                     [&](const ExtractedPart& part) { parts.push_back(part); });
  }
  run_parts(parts, workers, [](const ExtractedPart& subtree, IdHashBatch& batch) {
    extract_branches(subtree, 0, [&](const ExtractedPart& part) {
      const auto& bucket = static_cast<const IdBucket&>(*part.node);
      part.partial->assign_entries(bucket.read_entries(bucket.get_storage()), part.slots, batch);
    });
  });
  return {std::make_move_iterator(roots.begin()), std::make_move_iterator(roots.end())};
}

PartialIdTrie extract_id_paths(const IdNodePtr& root, std::span<const IdSlot> slots, WorkerPool& workers) {
  return std::move(extract_id_paths({{root.get(), {slots.begin(), slots.end()}}}, workers).front());
}

}  // namespace proofledger
