#pragma once

#include <optional>

#include "ledger/account.hpp"

namespace proofledger {

/// Returns the unused nonces of one account in ascending order, so gaps are filled first. Two allocators for one
/// account return the same nonces: concurrent senders must share one, or handle SubmissionStatus::conflict.
class NonceAllocator {
 public:
  /// Skips account.omitted_nonces too.
  explicit NonceAllocator(const Account& account);

  /// Returns nothing once all nonces up to nonce_max are used.
  std::optional<Nonce> allocate_nonce();

 private:
  Nonce next_nonce_;
  /// Descending, so that the next range is at the back.
  std::vector<NonceRange> used_ranges_;
};

}  // namespace proofledger
