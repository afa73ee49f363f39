#include "ids/id_store.hpp"

#include "ids/id_page_file.hpp"

namespace proofledger {

const IdNodePtr& IdTries::get_root(AccountId account_id) const {
  static const IdNodePtr empty_root;
  const size_t chunk_index = account_id / chunk_account_count;
  if (chunk_index >= chunks_.size() || !chunks_[chunk_index]) return empty_root;
  return (*chunks_[chunk_index])[account_id % chunk_account_count];
}

IdNodePtr IdTries::set_root(AccountId account_id, IdNodePtr root) {
  const size_t chunk_index = account_id / chunk_account_count;
  chunks_.resize(std::max(chunks_.size(), chunk_index + 1));
  is_exclusive_.resize(chunks_.size());
  std::shared_ptr<Chunk>& chunk = chunks_[chunk_index];
  if (!is_exclusive_[chunk_index]) chunk = chunk ? std::make_shared<Chunk>(*chunk) : std::make_shared<Chunk>();
  is_exclusive_[chunk_index] = true;
  return std::exchange((*chunk)[account_id % chunk_account_count], std::move(root));
}

std::optional<AccountId> IdTries::find_next_account(uint64_t first_id) const {
  for (uint64_t account_id = first_id; account_id < chunks_.size() * chunk_account_count;) {
    const std::shared_ptr<Chunk>& chunk = chunks_[account_id / chunk_account_count];
    if (chunk && (*chunk)[account_id % chunk_account_count]) return static_cast<AccountId>(account_id);
    account_id += chunk ? 1 : chunk_account_count - account_id % chunk_account_count;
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
  read_states(slots);
} catch (const IdPageError&) {
  return;
}

std::vector<AttemptStates> IdStore::read_states(std::span<const AccountSlot> slots) const {
  // The reads that one thread queues at the disk.
  constexpr size_t window_size = 64;
  std::vector<AttemptStates> states;
  states.reserve(slots.size());
  while (!slots.empty()) {
    const auto window = slots.first(std::min(window_size, slots.size()));
    slots = slots.subspan(window.size());
    std::array<IdNodePtr, window_size> roots;
    std::unique_lock lock(mutex_);
    for (size_t index = 0; index < window.size(); ++index) roots[index] = tries_.get_root(window[index].account_id);
    lock.unlock();
    std::array<const IdBucket*, window_size> buckets{};
    for (size_t index = 0; index < window.size(); ++index) {
      buckets[index] = find_id_bucket(roots[index], window[index].slot);
      const IdPage page = buckets[index] == nullptr ? IdPage() : buckets[index]->get_page();
      if (page.file && !page.file->is_page_cached(page.offset)) page.file->start_read(page.offset, page.entry_count);
    }
    for (size_t index = 0; index < window.size(); ++index) {
      states.push_back(buckets[index] == nullptr ? AttemptStates() : buckets[index]->read_states(window[index].slot));
    }
  }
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
