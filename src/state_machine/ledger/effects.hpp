#pragma once

// What an applied operation does to accounts. visit_postings() and visit_attribute_changes() list it for every kind.
// Execution, rollback, witnesses, signers, conservation, the index and statements all derive from these two.

#include "ledger/transaction.hpp"

namespace proofledger {

/// A movement of money in one currency. Without a debited account it raises the supply, and without a credited one it
/// lowers the supply.
struct Posting {
  std::optional<AccountId> debited_account;
  std::optional<AccountId> credited_account;
  Amount amount = 0;
  /// The signed currency; zeros in format 1.
  CurrencyCode currency{};
  /// A reservation authorizes the debit, so that account need not sign.
  bool is_reserved = false;
};

/// Calls `visit` with each posting of `operation`, in order of application.
template <typename Visitor>
void visit_postings(AccountId sender, const Operation& operation, const Visitor& visit) {
  const auto visit_legs = [&](std::span<const Leg> legs) {
    for (const Leg& leg : legs) visit(Posting{leg.sender, leg.recipient, leg.amount, leg.currency});
  };
  visit_operation(
      operation,
      [&](const Transfer& transfer) { visit(Posting{sender, transfer.recipient, transfer.amount, transfer.currency}); },
      [&](const AtomicTransfer& transfer) { visit_legs(transfer.legs); },
      [&](const Issue& issuance) {
        visit(Posting{std::nullopt, issuance.recipient, issuance.amount, issuance.currency});
      },
      [&](const Redeem& redemption) {
        visit(Posting{redemption.account_id, std::nullopt, redemption.amount, redemption.currency});
      },
      [&](const CaptureReservation& capture) {
        const Reservation& terms = capture.reservation;
        visit(Posting{terms.payer, terms.recipient, capture.amount, terms.currency, /*is_reserved=*/true});
        visit_legs(capture.legs);
      },
      [](const OneOf<OpenAccount, RotateKey, CancelNonces, ChangeMembership, SaltAccounts, SetFrozen, ChangeRegistry,
                     StartGeneration, Reserve, VoidReservation, ExpireReservation> auto&) {},
      [](const IdMaintenance auto&) {}, [](const ControlKind auto&) {});
}

/// A field of an account other than its balance, nonces, ids, reservations and what its hot key has spent.
enum class Attribute : uint8_t { key, salt, frozen_flag, registrar_flag, mode, controls };

inline bool is_account_range_valid(const SaltAccounts& salting) {
  return salting.first_account <= salting.last_account &&
         salting.last_account - salting.first_account < salted_account_count_max;
}

/// Calls visit(account_id, attribute) for each attribute that `transaction` changes if it applies.
template <typename Visitor>
void visit_attribute_changes(const Transaction& transaction, const Visitor& visit) {
  visit_operation(
      transaction.operation, [&](const RotateKey&) { visit(transaction.sender, Attribute::key); },
      [&](const SaltAccounts& salting) {
        if (!is_account_range_valid(salting)) return;
        for (uint32_t offset = 0; offset <= salting.last_account - salting.first_account; ++offset) {
          visit(salting.first_account + offset, Attribute::salt);
        }
      },
      [&](const SetFrozen& freezing) { visit(freezing.account_id, Attribute::frozen_flag); },
      [&](const ChangeRegistry& change) {
        for (const auto* assignments : {&change.delta.grants, &change.delta.revocations}) {
          for (const RoleAssignment& assignment : *assignments) {
            if (assignment.role == Role::registrar) visit(assignment.account_id, Attribute::registrar_flag);
          }
        }
      },
      [&](const OneOf<BeginImport, EnableIds> auto&) { visit(transaction.sender, Attribute::mode); },
      [&](const OneOf<SetRecovery, SetSigners> auto&) { visit(transaction.sender, Attribute::controls); },
      [&](const RecoveryStep auto& step) { visit(step.account_id, Attribute::controls); },
      [](const OneOf<Transfer, OpenAccount, OpenRecoverableAccount, CancelNonces, ChangeMembership, AtomicTransfer,
                     Issue, Redeem, AbortAttempt, CancelId, ImportIds, StartGeneration, EnableEntryCount> auto&) {},
      [](const ReservationKind auto&) {});
}

/// Calls `visit` with the id of each account that executing `transaction` may read or write. Ids may repeat, and the
/// accounts need not exist.
template <typename Visitor>
void visit_named_accounts(const Transaction& transaction, const Visitor& visit) {
  visit(transaction.sender);
  visit_postings(transaction.sender, transaction.operation, [&](const Posting& posting) {
    if (posting.debited_account && *posting.debited_account != transaction.sender) visit(*posting.debited_account);
    if (posting.credited_account) visit(*posting.credited_account);
  });
  visit_attribute_changes(transaction, [&](AccountId account_id, Attribute) { visit(account_id); });
  for (const Cosignature& cosignature : get_cosignatures(transaction.operation)) visit(cosignature.account_id);
  if (const auto* reserve = find_kind<Reserve>(transaction.operation)) {
    for (const AccountId account_id : {reserve->recipient, reserve->resolver}) visit(account_id);
  } else if (const auto resolved = find_resolution(transaction.operation)) {
    const Reservation& terms = resolved->reservation;
    for (const AccountId account_id : {terms.payer, terms.recipient, terms.resolver}) visit(account_id);
  } else if (const RecoveryPolicy* policy = find_recovery_policy(transaction.operation)) {
    visit(policy->recovery_account);
  }
}

/// Calls `visit` with the id of each existing account that `outcome` modifies. Ids may repeat.
template <typename Visitor>
void visit_modified_accounts(const Transaction& transaction, Outcome outcome, const Visitor& visit) {
  if (outcome == Outcome::applied) {
    visit_named_accounts(transaction, visit);
  } else {
    visit(transaction.sender);
  }
}

/// Returns the ascending ids of the debited accounts other than `sender`, except by a reservation. Each must cosign.
std::vector<AccountId> list_cosigners(AccountId sender, const Operation& operation);

/// A difference of balances modulo 2^64, so that sums in any order cannot overflow.
using BalanceChange = uint64_t;

/// Returns the net effect of the first `posting_count` postings of `operation` on the balance of `account_id`.
BalanceChange sum_postings(AccountId sender, const Operation& operation, AccountId account_id,
                           size_t posting_count = SIZE_MAX);

/// Replaces `account_ids` by the distinct accounts whose statements have the outcome: those that it opens or modifies,
/// other than by a salt, and the cosigners. A failed outcome may name cosigners that do not exist.
void list_statement_accounts(const OutcomeRecord& record, const Transaction& transaction,
                             std::vector<AccountId>& account_ids);

/// Calls `visit(account_id, change)` once for each account of list_statement_accounts().
template <typename Visitor>
void visit_statement_accounts(const OutcomeRecord& record, const Transaction& transaction, const Visitor& visit) {
  // The index calls this for every outcome, so the list is not allocated each time.
  thread_local std::vector<AccountId> account_ids;
  list_statement_accounts(record, transaction, account_ids);
  for (const AccountId account_id : account_ids) {
    const bool is_applied = record.outcome == Outcome::applied;
    visit(account_id, is_applied ? sum_postings(record.sender, transaction.operation, account_id) : 0);
  }
}

}  // namespace proofledger
