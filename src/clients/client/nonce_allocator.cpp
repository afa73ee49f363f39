#include "client/nonce_allocator.hpp"

namespace proofledger {

NonceAllocator::NonceAllocator(const Account& account)
    : next_nonce_(account.next_nonce), used_ranges_(account.used_nonces) {
  used_ranges_.insert(used_ranges_.end(), account.omitted_nonces.begin(), account.omitted_nonces.end());
  std::ranges::sort(used_ranges_, std::greater(), &NonceRange::first);
}

std::optional<Nonce> NonceAllocator::allocate_nonce() {
  while (!used_ranges_.empty() && used_ranges_.back().first <= next_nonce_) {
    next_nonce_ = std::max(next_nonce_, std::min(used_ranges_.back().last, nonce_max) + 1);
    used_ranges_.pop_back();
  }
  if (next_nonce_ > nonce_max) return std::nullopt;
  return next_nonce_++;
}

}  // namespace proofledger
