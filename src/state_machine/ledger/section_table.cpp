#include "ledger/section_table.hpp"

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

const Hash* SectionTable::find_hash(AccountId account_id) const {
  if (account_id / chunk_account_count >= chunks_.size()) return nullptr;
  return chunks_[account_id / chunk_account_count].find_value(account_id % chunk_account_count);
}

}  // namespace proofledger
