#include "ledger/transition.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "base/overloaded.hpp"
#include "chain/copy_guarantee.hpp"

namespace proofledger {
namespace {

NonceRange get_nonce_range(const Transaction& transaction) {
  return {transaction.nonce, get_last_nonce(transaction)};
}

/// The array's operator== calls memcmp(), whose 32-byte load reaches into the next record and misses the cache.
bool have_same_currency(const AccountRecord& left, const AccountRecord& right) {
  return std::ranges::equal(left.currency, right.currency, [](char first, char second) { return first == second; });
}

bool has_valid_fields(const Transaction& transaction, const TransitionContext& context, const AccountRecord& sender,
                      const NonceTable& nonce_table) {
  const NonceRange range = get_nonce_range(transaction);
  if (range.last < range.first || range.last > nonce_max) return false;
  return std::visit(
      Overloaded{[](const Transfer& transfer) { return transfer.amount != 0 && transfer.amount <= amount_max; },
                 [](const OpenAccount&) { return true; }, [](const RotateKey&) { return true; },
                 [](const ChangeMembership&) { return true; },
                 [&](const CancelNonces&) { return !nonce_table.is_any_nonce_used(sender, range); },
                 [&](const SaltAccounts& salting) {
                   return context.rules_version != RulesVersion::version_1 && is_account_range_valid(salting) &&
                          salting.last_account < context.account_count;
                 }},
      transaction.operation);
}

// Nonce use comes first, so that a resubmission is recognized even after its expiry or a key rotation.
std::optional<SkipReason> find_skip_reason(const Transaction& transaction, const TransitionContext& context,
                                           const AccountRecord& sender, const NonceTable& nonce_table) {
  if (nonce_table.is_any_nonce_used(sender, {transaction.nonce, transaction.nonce})) return SkipReason::nonce_used;
  if (transaction.expiry_height < context.height) return SkipReason::expired;
  if (transaction.public_key != sender.key) return SkipReason::wrong_key;
  if (!has_valid_fields(transaction, context, sender, nonce_table)) return SkipReason::invalid_fields;
  if (!nonce_table.can_consume_nonces(sender, get_nonce_range(transaction), context.rules_version)) {
    return SkipReason::nonce_ranges_full;
  }
  return std::nullopt;
}

Outcome evaluate_transfer(const Transfer& transfer, const AccountRecord& sender, const AccountRecord* recipient) {
  if (recipient == nullptr) return Outcome::unknown_recipient;
  if (!have_same_currency(sender, *recipient)) return Outcome::currency_mismatch;
  return sender.balance < transfer.amount ? Outcome::insufficient_funds : Outcome::applied;
}

Outcome evaluate_opening(const OpenAccount& opening, const AccountRecord& sender, const TransitionContext& context) {
  if (!sender.is_registrar) return Outcome::not_registrar;
  if (std::ranges::find(context.currencies, opening.currency, &Currency::code) == context.currencies.end()) {
    return Outcome::unknown_currency;
  }
  return context.account_count == UINT32_MAX ? Outcome::account_limit_reached : Outcome::applied;
}

/// A change that does not apply has no outcome, so that only the governance keys can put one in an honest block.
ExecutionResult evaluate_change(const MembershipChange& change, const TransitionContext& context) {
  if (context.membership == nullptr || !verify_governance_signatures(context.chain_id, *context.membership, change)) {
    return SkipReason::not_authorized;
  }
  const Result<Membership> next = apply_membership_delta(*context.membership, change.delta);
  if (!next || (context.rejects_mixed_order_keys && adds_mixed_order_key(*context.membership, *next))) {
    return SkipReason::invalid_fields;
  }
  if (context.rules_version != RulesVersion::version_1 && !check_copy_guarantee(*context.membership, *next)) {
    return SkipReason::invalid_fields;
  }
  return Outcome::applied;
}

/// The credit cannot overflow, because the balances of one currency sum to at most amount_max.
void move_funds(AccountRecord& source, AccountRecord& destination, Amount amount) {
  PROOFLEDGER_ASSERT(have_same_currency(source, destination) && amount <= source.balance,
                     "a debit of {} from a balance of {} does not conserve the supply", amount, source.balance);
  source.balance -= amount;
  PROOFLEDGER_ASSERT(destination.balance <= amount_max - amount, "a credit of {} overflows a balance of {}", amount,
                     destination.balance);
  destination.balance += amount;
}

}  // namespace

ExecutionResult evaluate_transaction(const Transaction& transaction, const TransitionContext& context,
                                     const AccountRecord* sender, const AccountRecord* recipient,
                                     const NonceTable& nonce_table) {
  if (sender == nullptr) return SkipReason::unknown_sender;
  if (const auto reason = find_skip_reason(transaction, context, *sender, nonce_table)) {
    return *reason;
  }
  if (const auto* transfer = std::get_if<Transfer>(&transaction.operation)) {
    return evaluate_transfer(*transfer, *sender, recipient);
  }
  if (const auto* opening = std::get_if<OpenAccount>(&transaction.operation)) {
    return evaluate_opening(*opening, *sender, context);
  }
  if (const MembershipChange* change = find_membership_change(transaction)) return evaluate_change(*change, context);
  return Outcome::applied;
}

uint64_t derive_salt(const Transaction& transaction, const BlockDescriptor& descriptor, AccountId account_id) {
  static constexpr HashDomain salt_domain("proofledger account salt");
  const Hash hash = hash_values(salt_domain, transaction.signature, descriptor.batch_list_hash, account_id);
  return Reader(hash.bytes).read<uint64_t>();
}

void transition_detail::apply_to_participants(const Transaction& transaction, Outcome outcome,
                                              RulesVersion rules_version, Participants<AccountRecord> participants,
                                              NonceTable& nonce_table) {
  nonce_table.consume_nonces(*participants.sender, get_nonce_range(transaction), rules_version);
  if (outcome != Outcome::applied) return;
  if (const auto* transfer = std::get_if<Transfer>(&transaction.operation)) {
    move_funds(*participants.sender, *participants.recipient, transfer->amount);
  } else if (const auto* rotation = std::get_if<RotateKey>(&transaction.operation)) {
    participants.sender->key = rotation->new_key;
  }
}

void transition_detail::revert_participants(const Transaction& transaction, Outcome outcome,
                                            Participants<AccountRecord> participants, NonceTable& nonce_table) {
  nonce_table.restore_nonces(*participants.sender, get_nonce_range(transaction));
  // A transaction has an outcome only if it carries the sender's key.
  participants.sender->key = transaction.public_key;
  const auto* transfer = std::get_if<Transfer>(&transaction.operation);
  if (transfer != nullptr && outcome == Outcome::applied) {
    move_funds(*participants.recipient, *participants.sender, transfer->amount);
  }
}

AccountRecord make_opened_record(const Transaction& transaction, const BlockDescriptor& descriptor,
                                 AccountId account_id) {
  const auto& opening = std::get<OpenAccount>(transaction.operation);
  const bool has_salt = descriptor.rules_version != RulesVersion::version_1;
  return {.key = opening.owner_key,
          .currency = opening.currency,
          .salt = has_salt ? derive_salt(transaction, descriptor, account_id) : 0};
}

Membership derive_next_membership(Membership membership, const Transaction& transaction) {
  const Status status = apply_slot_updates(membership, find_membership_change(transaction)->delta);
  PROOFLEDGER_ASSERT(status.has_value(), "an applied delta is invalid: {}", status.error().message);
  return membership;
}

}  // namespace proofledger
