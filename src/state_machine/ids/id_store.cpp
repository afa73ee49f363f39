#include "ids/id_store.hpp"

namespace proofledger {

const IdNodePtr& IdTries::get_root(AccountId account_id) const {
  static const IdNodePtr empty_root;
  const size_t chunk_index = account_id / chunk_account_count;
  if (chunk_index >= chunks_.size() || !chunks_[chunk_index]) return empty_root;
  return (*chunks_[chunk_index])[account_id % chunk_account_count];
}

void IdTries::set_root(AccountId account_id, IdNodePtr root) {
  const size_t chunk_index = account_id / chunk_account_count;
  chunks_.resize(std::max(chunks_.size(), chunk_index + 1));
  is_exclusive_.resize(chunks_.size());
  std::shared_ptr<Chunk>& chunk = chunks_[chunk_index];
  if (!is_exclusive_[chunk_index]) chunk = chunk ? std::make_shared<Chunk>(*chunk) : std::make_shared<Chunk>();
  is_exclusive_[chunk_index] = true;
  (*chunk)[account_id % chunk_account_count] = std::move(root);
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

IdNodePtr IdStore::get_root(AccountId account_id) const {
  const std::lock_guard lock(mutex_);
  return tries_.get_root(account_id);
}

IdTries IdStore::pin_tries() {
  const std::lock_guard lock(mutex_);
  return tries_.create_copy();
}

void IdStore::prefetch_pages(std::span<const AccountSlot> slots) const {
  for (const auto& [account_id, slot] : slots) {
    const IdNodePtr root = get_root(account_id);
    const IdBucket* bucket = find_id_bucket(root, slot);
    if (bucket == nullptr) continue;
    if (const IdPage page = bucket->get_page(); page.source) page.source->read_page(page.location);
  }
}

}  // namespace proofledger
