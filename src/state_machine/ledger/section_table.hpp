#pragma once

#include "base/sparse_array.hpp"
#include "chain/outcome.hpp"
#include "ledger/account_section.hpp"

namespace proofledger {

/// hash_sections() of the accounts that have a section. An account without one costs at most half a byte.
class SectionTable {
 public:
  /// Different threads may set accounts in different chunks.
  static constexpr uint32_t chunk_account_count = SparseArray<Hash>::index_count;

  /// Must precede set_sections() for accounts below `account_count`.
  void reserve_accounts(size_t account_count);
  void set_sections(AccountId account_id, const AccountSections& sections);
  /// Starts to load the chunks of `account_ids`, which must have been reserved.
  void prefetch_accounts(std::span<const AccountId> account_ids) const;
  /// Returns null if the account has no section.
  const Hash* find_hash(AccountId account_id) const;
  /// Returns true if no account has been reserved.
  bool is_empty() const { return chunks_.empty(); }

 private:
  std::vector<SparseArray<Hash>> chunks_;
};

}  // namespace proofledger
