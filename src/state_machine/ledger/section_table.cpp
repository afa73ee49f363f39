#include "ledger/section_table.hpp"

#include <bit>

namespace proofledger {

void SectionTable::reserve_accounts(size_t account_count) {
  chunks_.resize(std::max(chunks_.size(), (account_count + chunk_account_count - 1) / chunk_account_count));
}

void SectionTable::set_sections(AccountId account_id, const AccountSections& sections) {
  auto& [account_bits, hashes] = chunks_[account_id / chunk_account_count];
  const uint64_t bit = uint64_t{1} << (account_id % chunk_account_count);
  const auto position = hashes.begin() + std::popcount(account_bits & (bit - 1));
  if (sections.empty()) {
    if ((account_bits & bit) != 0) hashes.erase(position);
    account_bits &= ~bit;
  } else {
    *((account_bits & bit) != 0 ? position : hashes.emplace(position)) = hash_sections(sections);
    account_bits |= bit;
  }
}

const Hash* SectionTable::find_hash(AccountId account_id) const {
  if (account_id / chunk_account_count >= chunks_.size()) return nullptr;
  const auto& [account_bits, hashes] = chunks_[account_id / chunk_account_count];
  const uint64_t bit = uint64_t{1} << (account_id % chunk_account_count);
  return (account_bits & bit) != 0 ? &hashes[std::popcount(account_bits & (bit - 1))] : nullptr;
}

}  // namespace proofledger
