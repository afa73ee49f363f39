#pragma once

#include "chain/block_descriptor.hpp"
#include "ledger/account_record.hpp"
#include "ledger/nonce_tree.hpp"

namespace proofledger {

/// From version 2 on, a transaction that leaves its sender with more ranges converts them to a tree, permanently.
inline constexpr size_t listed_range_count_max = 32;

/// The used nonces of an account that has gaps. Either `tree` or the fields before it are unset.
struct UsedNonces {
  Nonce next_nonce = 0;
  std::vector<NonceRange> ranges;
  NonceTree tree;
  /// The nonce of the transaction that converted the ranges to `tree`, so that its rollback converts them back.
  std::optional<Nonce> conversion_nonce;
  /// This set's part of NonceTable::get_leaf_total(). Unset in the set of a copied record.
  std::optional<uint32_t> counted_leaf_count = 0;
};

/// The used nonces of the few records that have gaps.
class NonceTable {
 public:
  /// Returns null if `record` has no gap and no tree.
  const UsedNonces* find_set(const AccountRecord& record) const {
    return record.has_nonce_set ? &sets_[record.nonce_value] : nullptr;
  }

  bool is_any_nonce_used(const AccountRecord& record, NonceRange range) const;
  /// Returns false if `record` has no room for the unused `range`.
  bool can_consume_nonces(const AccountRecord& record, NonceRange range, RulesVersion rules_version) const;
  bool fits_full_tree(const AccountRecord& record, NonceRange range) const;
  /// For a list, returns an estimate of the full nodes that its conversion would create.
  uint32_t count_leaves(const AccountRecord& record) const;
  /// Returns the sum of count_leaves() over all records but those from copy_record().
  uint64_t get_leaf_total() const { return leaf_total_; }
  /// Marks the unused `range` as used by `record`.
  void consume_nonces(AccountRecord& record, NonceRange range, RulesVersion rules_version);
  /// Undoes the last consume_nonces() of `record`.
  void restore_nonces(AccountRecord& record, NonceRange range);

  /// account.nonce_tree must be empty or valid.
  AccountRecord create_record(const Account& account);
  /// Returns a copy of `record` that has its own set.
  AccountRecord copy_record(const AccountRecord& record);
  /// Releases the set of `record`, whose nonces are then undefined.
  void release_set(AccountRecord& record);

  /// Returns the form of snapshots and witnesses. A tree omits the subtrees outside `revealed_ranges`.
  Account export_account(KeyedRecord source, std::span<const NonceRange> revealed_ranges) const;
  /// Lists the lowest nonce_range_count_max ranges, without a nonce_tree. It hashes nothing.
  Account describe_account(KeyedRecord source) const;
  /// Returns the form of proofs, with at least nonce_range_count_max ranges from `first_nonce` on, if there are as
  /// many.
  Account export_proven_account(KeyedRecord source, Nonce first_nonce) const;

 private:
  /// Returns the set of `record`, and allocates it first if there is none.
  UsedNonces& acquire_set(AccountRecord& record);
  void release_set_without_gaps(AccountRecord& record);
  /// `record` must have a set.
  void update_leaf_total(const AccountRecord& record);

  std::vector<UsedNonces> sets_;
  std::vector<uint64_t> free_indexes_;
  uint64_t leaf_total_ = 0;
};

}  // namespace proofledger
