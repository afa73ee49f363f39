#pragma once

#include <unordered_map>

#include "chain/outcome.hpp"
#include "ledger/account_section.hpp"

namespace proofledger {

/// hash_sections() of the accounts that have a section. An account without one costs a bit.
class SectionTable {
 public:
  void set_sections(AccountId account_id, const AccountSections& sections) {
    if (account_id >= has_sections_.size()) {
      if (sections.empty()) return;
      has_sections_.resize(size_t{account_id} + 1);
    }
    has_sections_[account_id] = !sections.empty();
    if (sections.empty()) {
      hashes_.erase(account_id);
    } else {
      hashes_[account_id] = hash_sections(sections);
    }
  }

  /// Replaces the base hash of the account in `leaf` by its leaf.
  void extend_leaf(AccountId account_id, Hash& leaf) const {
    if (account_id < has_sections_.size() && has_sections_[account_id]) {
      leaf = hash_extended_leaf(leaf, hashes_.at(account_id));
    }
  }

  bool is_empty() const { return hashes_.empty(); }

 private:
  std::vector<bool> has_sections_;
  std::unordered_map<AccountId, Hash> hashes_;
};

}  // namespace proofledger
