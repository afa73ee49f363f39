#pragma once

// The state transition of one transaction: the only definition of the ledger's rules. evaluate_transaction() decides,
// apply_outcome() changes the state accordingly, and revert_outcome() is its exact inverse.

#include <optional>

#include "ledger/block.hpp"
#include "ledger/nonce_table.hpp"

namespace proofledger {

/// The records that a transaction names. A pointer is null if there is no such account. Both are equal for a transfer
/// to the sender.
template <typename Record>
struct Participants {
  Record* sender = nullptr;
  Record* recipient = nullptr;
};

/// Looks up the participants of `transaction` with `find_record`, which maps an account id to a pointer or null.
template <typename Finder>
auto find_participants(const Transaction& transaction, const Finder& find_record) {
  const auto* transfer = std::get_if<Transfer>(&transaction.operation);
  using Record = std::remove_pointer_t<decltype(find_record(transaction.sender))>;
  return Participants<Record>{find_record(transaction.sender),
                              transfer != nullptr ? find_record(transfer->recipient) : nullptr};
}

inline bool is_account_range_valid(const SaltAccounts& salting) {
  return salting.first_account <= salting.last_account &&
         salting.last_account - salting.first_account < salted_account_count_max;
}

/// Calls `visit` with each id in the range of a salt_accounts transaction, unless that range is invalid.
template <typename Visitor>
void visit_salted_accounts(const Transaction& transaction, const Visitor& visit) {
  const auto* salting = std::get_if<SaltAccounts>(&transaction.operation);
  if (salting == nullptr || !is_account_range_valid(*salting)) return;
  for (uint32_t offset = 0; offset <= salting->last_account - salting->first_account; ++offset) {
    visit(salting->first_account + offset);
  }
}

/// Calls `visit` with the id of each existing account that `outcome` modifies; twice for a transfer to the sender.
template <typename Visitor>
void visit_modified_accounts(const Transaction& transaction, Outcome outcome, const Visitor& visit) {
  visit(transaction.sender);
  const auto* transfer = std::get_if<Transfer>(&transaction.operation);
  if (transfer != nullptr && outcome == Outcome::applied) visit(transfer->recipient);
  visit_salted_accounts(transaction, visit);
}

/// Everything besides its participants that a transaction's result depends on.
struct TransitionContext {
  std::span<const Currency> currencies;
  Height height = 0;
  uint32_t account_count = 0;
  Hash chain_id;
  /// The block's membership. Null after an applied change in the block, because an epoch has only one.
  const Membership* membership = nullptr;
  RulesVersion rules_version = current_rules_version;
  /// Skips a change for which adds_mixed_order_key() holds. Set only to reproduce a certified block of rules version 1.
  bool rejects_mixed_order_keys = false;
};

/// Returns true if `transaction` ends the epoch when it has `result`.
inline bool changes_membership(const Transaction& transaction, const ExecutionResult& result) {
  return find_membership_change(transaction) != nullptr && std::holds_alternative<Outcome>(result);
}

/// Returns the membership after a transaction for which changes_membership() holds.
Membership derive_next_membership(Membership membership, const Transaction& transaction);

/// Returns the result of `transaction`. It checks governance signatures, but not the sender's.
ExecutionResult evaluate_transaction(const Transaction& transaction, const TransitionContext& context,
                                     const AccountRecord* sender, const AccountRecord* recipient,
                                     const NonceTable& nonce_table);

/// Returns a value that only those who see both `transaction` and `descriptor` can compute.
uint64_t derive_salt(const Transaction& transaction, const BlockDescriptor& descriptor, AccountId account_id);

namespace transition_detail {

void apply_to_participants(const Transaction& transaction, Outcome outcome, RulesVersion rules_version,
                           Participants<AccountRecord> participants, NonceTable& nonce_table);
void revert_participants(const Transaction& transaction, Outcome outcome, Participants<AccountRecord> participants,
                         NonceTable& nonce_table);

/// Is its own inverse.
template <typename Finder>
void change_salts(const Transaction& transaction, const BlockDescriptor& descriptor, const Finder& find_record) {
  visit_salted_accounts(transaction, [&](AccountId account_id) {
    find_record(account_id)->salt ^= derive_salt(transaction, descriptor, account_id);
  });
}

}  // namespace transition_detail

/// Applies the `outcome` that evaluate_transaction() returned, in the block of `descriptor`. If opens_account() holds,
/// the caller also appends make_opened_record().
template <typename Finder>
void apply_outcome(const Transaction& transaction, Outcome outcome, const BlockDescriptor& descriptor,
                   const Finder& find_record, NonceTable& nonce_table) {
  transition_detail::apply_to_participants(transaction, outcome, descriptor.rules_version,
                                           find_participants(transaction, find_record), nonce_table);
  transition_detail::change_salts(transaction, descriptor, find_record);
}

/// Undoes apply_outcome(), which must have been the last change of the accounts that it modified.
template <typename Finder>
void revert_outcome(const Transaction& transaction, Outcome outcome, const BlockDescriptor& descriptor,
                    const Finder& find_record, NonceTable& nonce_table) {
  transition_detail::change_salts(transaction, descriptor, find_record);
  transition_detail::revert_participants(transaction, outcome, find_participants(transaction, find_record),
                                         nonce_table);
}

AccountRecord make_opened_record(const Transaction& transaction, const BlockDescriptor& descriptor,
                                 AccountId account_id);

}  // namespace proofledger
