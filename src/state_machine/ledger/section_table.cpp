#include "ledger/section_table.hpp"

#include "base/prefetch.hpp"

namespace proofledger {

void SectionTable::reserve_accounts(size_t account_count) {
  chunks_.resize(std::max(chunks_.size(), (account_count + chunk_account_count - 1) / chunk_account_count));
}

void SectionTable::set_sections(AccountId account_id, const AccountSections& sections) {
  SparseArray<Hash>& hashes = chunks_[account_id / chunk_account_count];
  if (sections.empty()) {
    hashes.erase_value(account_id % chunk_account_count);
  } else {
    hashes.get_or_insert_value(account_id % chunk_account_count) = hash_sections(sections);
  }
}

void SectionTable::prefetch_accounts(std::span<const AccountId> account_ids) const {
  for (const AccountId account_id : account_ids) prefetch_address(&chunks_[account_id / chunk_account_count]);
  for (const AccountId account_id : account_ids) {
    const std::span<const Hash> hashes = chunks_[account_id / chunk_account_count].get_values();
    prefetch_bytes(hashes.data(), hashes.size_bytes());
  }
}

const Hash* SectionTable::find_hash(AccountId account_id) const {
  if (account_id / chunk_account_count >= chunks_.size()) return nullptr;
  return chunks_[account_id / chunk_account_count].find_value(account_id % chunk_account_count);
}

}  // namespace proofledger
