#include "net/memory_quota.hpp"

namespace proofledger {

MemoryReservation::~MemoryReservation() {
  if (size_ == 0) return;
  const std::lock_guard lock(quota_->mutex_);
  quota_->free_size_ += size_;
  size_t& owner_size = quota_->sizes_by_owner_[owner_];
  owner_size -= size_;
  if (owner_size == 0) quota_->sizes_by_owner_.erase(owner_);
}

bool MemoryReservation::reserve(size_t size) {
  if (size <= size_) return true;
  const size_t added_size = size - size_;
  const std::lock_guard lock(quota_->mutex_);
  const auto entry = quota_->sizes_by_owner_.find(owner_);
  const size_t owner_size = (entry != quota_->sizes_by_owner_.end() ? entry->second : 0) + added_size;
  if (added_size + (owner_size == size ? 0 : owner_size) > quota_->free_size_) return false;
  quota_->sizes_by_owner_[owner_] = owner_size;
  quota_->free_size_ -= added_size;
  size_ = size;
  return true;
}

}  // namespace proofledger
