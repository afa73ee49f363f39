#pragma once

#include "wallet/used_key_check.hpp"

namespace proofledger {

/// Proves that a statement between two account proofs omits nothing: it has as many distinct receipts as the account's
/// entry_count rose. That also exposes omissions whose amounts cancel out. All errors are "statement_inconsistent".
class CompletenessCheck {
 public:
  /// Both proofs are verified, are of one account, and have an entry_count.
  CompletenessCheck(const AccountProofAnswer& opening, const AccountProofAnswer& closing);
  /// For a statement from block 1 to the verified `closing`. UsedKeyCheck replaces the count, and proves less.
  explicit CompletenessCheck(const AccountProofAnswer& closing);

  bool has_entry_count() const { return expected_count_.has_value(); }

  /// Takes the statement's entries, in order.
  void add_entry(const OutcomeEntry& entry);

  /// Returns the query of the next page of receipts, or nothing after the last.
  std::optional<OutcomesQuery> get_next_query() const;
  /// Takes the answer to that query, whose receipts the client has verified.
  Status add_receipts(const OutcomesAnswer& answer);

  /// Succeeds if the receipts are all that the count allows, and are those of the entries.
  Status check_completeness() const;

 private:
  AccountId account_id_;
  Height last_height_;
  std::optional<uint64_t> expected_count_;
  // Used without expected_count_.
  UsedKeyCheck used_keys_{account_id_};
  Account closing_account_;
  uint64_t receipt_count_ = 0;
  /// Every receipt so far is below it.
  OutcomePosition next_position_;
  /// Hash chains, so that a statement of any length takes constant memory.
  Hash entry_digest_;
  Hash receipt_digest_;
};

}  // namespace proofledger
