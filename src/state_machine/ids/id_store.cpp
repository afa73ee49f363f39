#include "ids/id_store.hpp"

#include "base/prefetch.hpp"
#include "ids/id_bucket_loader.hpp"
#include "ids/id_page_file.hpp"

namespace proofledger {
namespace {

/// Calls visit(offset, cursors, buckets) for consecutive parts of `slots`, with their cached pages. `mutex` guards
/// `tries`.
template <typename Visitor>
void visit_loaded_buckets(const IdTries& tries, std::mutex& mutex, std::span<const AccountSlot> slots,
                          const Visitor& visit) {
  // The reads that one thread queues at the disk.
  constexpr size_t window_size = IdTries::prefetch_count_max;
  for (size_t offset = 0; offset < slots.size(); offset += window_size) {
    const auto window = slots.subspan(offset, std::min(window_size, slots.size() - offset));
    std::array<AccountId, window_size> account_ids{};
    std::ranges::transform(window, account_ids.begin(), &AccountSlot::account_id);
    std::array<IdPathCursor, window_size> cursors;
    std::array<IdNodePtr, window_size> roots;
    std::unique_lock lock(mutex);
    tries.prefetch_roots(std::span(account_ids).first(window.size()));
    for (size_t index = 0; index < window.size(); ++index) {
      cursors[index] = {tries.get_root(account_ids[index]).get(), &window[index].slot};
      if (cursors[index].node != nullptr) prefetch_bytes(cursors[index].node, sizeof(IdBranch));
    }
    // All threads contend for the reference count of a busy account's root, so a window takes it once.
    for (size_t index = 0; index < window.size(); ++index) {
      const auto previous_ids = std::span(account_ids).first(index);
      if (std::ranges::find(previous_ids, account_ids[index]) == previous_ids.end()) roots[index] = cursors[index].node;
    }
    lock.unlock();
    const auto paths = std::span(cursors).first(window.size());
    descend_id_paths(paths, /*prefetches_siblings=*/false);
    std::vector<LoadedIdBucket> buckets = load_id_buckets(paths);
    visit(offset, paths, buckets);
  }
}

}  // namespace

const IdTries::Roots* IdTries::find_roots(AccountId account_id) const {
  const size_t chunk_index = account_id / chunk_account_count;
  if (chunk_index >= chunks_.size() || !chunks_[chunk_index]) return nullptr;
  return &(*chunks_[chunk_index])[account_id % chunk_account_count / Roots::index_count];
}

const IdNodePtr& IdTries::get_root(AccountId account_id) const {
  static const IdNodePtr empty_root;
  const Roots* roots = find_roots(account_id);
  const IdNodePtr* root = roots == nullptr ? nullptr : roots->find_value(account_id % Roots::index_count);
  return root == nullptr ? empty_root : *root;
}

void IdTries::prefetch_roots(std::span<const AccountId> account_ids) const {
  for (const AccountId account_id : account_ids) {
    if (account_id / chunk_account_count < chunks_.size()) prefetch_address(&chunks_[account_id / chunk_account_count]);
  }
  for (const AccountId account_id : account_ids) {
    if (const Roots* roots = find_roots(account_id)) prefetch_bytes(roots, sizeof(Roots));
  }
  for (const AccountId account_id : account_ids) {
    if (const Roots* roots = find_roots(account_id))
      prefetch_bytes(roots->get_values().data(), roots->get_values().size_bytes());
  }
}

IdNodePtr IdTries::set_root(AccountId account_id, IdNodePtr root) {
  const size_t chunk_index = account_id / chunk_account_count;
  chunks_.resize(std::max(chunks_.size(), chunk_index + 1));
  is_exclusive_.resize(chunks_.size());
  std::shared_ptr<Chunk>& chunk = chunks_[chunk_index];
  if (!chunk) {
    chunk = std::make_shared<Chunk>();
  } else if (!is_exclusive_[chunk_index]) {
    for (const Roots& roots : *chunk) {
      for (const IdNodePtr& shared_root : roots.get_values()) prefetch_bytes(shared_root.get(), sizeof(SharedIdNode));
    }
    chunk = std::make_shared<Chunk>(*chunk);
  }
  is_exclusive_[chunk_index] = true;
  Roots& roots = (*chunk)[account_id % chunk_account_count / Roots::index_count];
  return std::exchange(roots.get_or_insert_value(account_id % Roots::index_count), std::move(root));
}

std::optional<AccountId> IdTries::find_next_account(uint64_t first_id) const {
  for (uint64_t account_id = first_id; account_id < chunks_.size() * chunk_account_count;) {
    if (get_root(static_cast<AccountId>(account_id))) return static_cast<AccountId>(account_id);
    const bool has_chunk = chunks_[account_id / chunk_account_count] != nullptr;
    account_id += has_chunk ? 1 : chunk_account_count - (account_id % chunk_account_count);
  }
  return std::nullopt;
}

IdTries IdTries::create_copy() {
  is_exclusive_.clear();
  IdTries copy;
  copy.chunks_ = chunks_;
  return copy;
}

IdBucketPtr IdBucketCursor::advance(const IdTries& tries) {
  IdBucketPtr bucket = find_next_id_bucket(tries.get_root(account_id_), previous_bits_);
  if (!bucket) {
    const std::optional<AccountId> next_id = tries.find_next_account(uint64_t{account_id_} + 1);
    if (!next_id) return nullptr;
    account_id_ = *next_id;
    bucket = find_next_id_bucket(tries.get_root(account_id_), std::nullopt);
  }
  previous_bits_ = bucket->prefix.bits;
  return bucket;
}

bool IdStore::has_pages() const {
  return page_directory_ && page_directory_->get_file_size_total() != 0;
}

bool IdStore::has_failed() const {
  return page_directory_ && page_directory_->has_failed();
}

IdNodePtr IdStore::get_root(AccountId account_id) const {
  const std::lock_guard lock(mutex_);
  return tries_.get_root(account_id);
}

Height IdStore::get_settled_height() const {
  const std::lock_guard lock(mutex_);
  return retained_heights_.empty() ? height_.load() : *retained_heights_.begin();
}

Height IdStore::retain_height() const {
  const std::lock_guard lock(mutex_);
  return *retained_heights_.insert(height_);
}

void IdStore::release_height(Height height) const {
  const std::lock_guard lock(mutex_);
  retained_heights_.erase(retained_heights_.find(height));
}

IdTries IdStore::pin_tries() {
  const std::lock_guard lock(mutex_);
  return tries_.create_copy();
}

IdPage IdStore::find_page(const AccountSlot& key) const {
  const IdNodePtr root = get_root(key.account_id);
  const IdBucket* bucket = find_id_bucket(root, key.slot);
  return bucket == nullptr ? IdPage() : bucket->get_page();
}

bool IdStore::are_pages_cached(std::span<const AccountSlot> slots) const {
  return std::ranges::all_of(slots, [this](const AccountSlot& key) {
    const IdPage page = find_page(key);
    return !page.file || page.file->is_page_cached(page.offset);
  });
}

void IdStore::prefetch_pages(std::span<const AccountSlot> slots) const try {
  visit_loaded_buckets(tries_, mutex_, slots,
                       [](size_t, const auto&, auto& buckets) { read_missing_id_pages(buckets); });
} catch (const IdPageError&) {
  return;
}

void IdStore::prefetch_states(std::span<const AccountSlot> slots) const {
  visit_loaded_buckets(tries_, mutex_, slots, [](size_t, const auto& cursors, const auto& buckets) {
    std::array<AttemptStates, IdTries::prefetch_count_max> states;
    find_id_states(buckets, cursors, states);
  });
}

std::vector<AttemptStates> IdStore::read_states(std::span<const AccountSlot> slots) const {
  std::vector<AttemptStates> states(slots.size());
  visit_loaded_buckets(tries_, mutex_, slots, [&](size_t offset, const auto& cursors, auto& buckets) {
    read_missing_id_pages(buckets);
    find_id_states(buckets, cursors, std::span(states).subspan(offset));
  });
  return states;
}

bool IdStore::scrub_pages(IdBucketCursor& cursor, size_t bucket_count) const {
  for (size_t count = 0; count < bucket_count; ++count) {
    std::unique_lock lock(mutex_);
    const IdBucketPtr bucket = cursor.advance(tries_);
    lock.unlock();
    if (!bucket) return false;
    if (const IdPage page = bucket->get_page(); page.file) page.file->read_page(page.offset, page.entry_count);
  }
  return true;
}

}  // namespace proofledger
