#pragma once

#include <mutex>
#include <shared_mutex>

#include "access/grant.hpp"

namespace proofledger {

/// The accounts that a registrar has opened. It only grows. Thread-safe.
class OpenedAccounts {
 public:
  bool contains(AccountId account_id) const {
    const std::shared_lock lock(mutex_);
    return contains_account(ranges_, account_id);
  }

  /// Returns nothing if there are more than `range_count_max`.
  std::optional<std::vector<AccountRange>> list_ranges(size_t range_count_max = SIZE_MAX) const {
    const std::shared_lock lock(mutex_);
    return ranges_.size() <= range_count_max ? std::optional(ranges_) : std::nullopt;
  }

  /// `range` is above all earlier ones.
  void append_range(const AccountRange& range) {
    const std::unique_lock lock(mutex_);
    if (!ranges_.empty() && ranges_.back().last + 1 == range.first) {
      ranges_.back().last = range.last;
    } else {
      ranges_.push_back(range);
    }
  }

 private:
  mutable std::shared_mutex mutex_;
  std::vector<AccountRange> ranges_;
};

}  // namespace proofledger
