#include "ledger/authority.hpp"

#include "ledger/effects.hpp"

namespace proofledger {
namespace {

/// Returns null unless `account_id` is the sender or a cosigner.
const PublicKey* find_signing_key(const Transaction& transaction, AccountId account_id) {
  if (account_id == transaction.sender) return &transaction.public_key;
  const std::span<const Cosignature> cosignatures = get_cosignatures(transaction.operation);
  const auto entry = std::ranges::find(cosignatures, account_id, &Cosignature::account_id);
  return entry != cosignatures.end() ? &entry->public_key : nullptr;
}

bool is_hot_key(const PublicKey& signing_key, const PublicKey& account_key, const SignerPolicy& policy) {
  return signing_key == account_key && policy.hot_key_limit != 0;
}

bool is_payment_kind(const Operation& operation) {
  return visit_operation(
      operation, [](const OneOf<Transfer, AtomicTransfer, AbortAttempt, CancelId> auto&) { return true; },
      [](const ReservationKind auto&) { return true; }, [](const ControlKind auto&) { return false; },
      [](const OneOf<OpenAccount, RotateKey, CancelNonces, ChangeMembership, SaltAccounts, Issue, Redeem, SetFrozen,
                     ChangeRegistry, BeginImport, ImportIds, EnableIds, StartGeneration, EnableEntryCount> auto&) {
        return false;
      });
}

}  // namespace

bool reaches_threshold(const Transaction& transaction, AccountId account_id, const PublicKey& signing_key,
                       const SignerPolicy& policy) {
  const auto has_consented = [&](const PublicKey& key) {
    return key == signing_key || std::ranges::any_of(get_approvals(transaction), [&](const Approval& approval) {
             return approval.account_id == account_id && approval.public_key == key;
           });
  };
  return std::ranges::count_if(policy.keys, has_consented) >= policy.threshold;
}

bool accepts_key(const PublicKey& signing_key, const PublicKey& account_key, const OptionalControls& controls) {
  const SignerState* signers = find_signers(controls);
  if (signers == nullptr) return signing_key == account_key;
  return is_hot_key(signing_key, account_key, signers->policy) ||
         std::ranges::binary_search(signers->policy.keys, signing_key);
}

Authority get_authority(const Transaction& transaction, AccountId account_id, const PublicKey& signing_key,
                        const PublicKey& account_key, const OptionalControls& controls) {
  // Approvals alone do not suffice. A relay that could sign with its own key could also replace a cosignature, and so
  // make the attempt fail.
  if (!accepts_key(signing_key, account_key, controls)) return Authority::none;
  const SignerState* signers = find_signers(controls);
  if (signers == nullptr || reaches_threshold(transaction, account_id, signing_key, signers->policy)) {
    return Authority::full;
  }
  return is_hot_key(signing_key, account_key, signers->policy) ? Authority::hot_key : Authority::none;
}

bool is_sender_authorized(const Transaction& transaction, const PublicKey& account_key,
                          const OptionalControls& controls) {
  if (find_kind<ExpireReservation>(transaction.operation) != nullptr) return true;
  const Authority authority =
      get_authority(transaction, transaction.sender, transaction.public_key, account_key, controls);
  return authority == Authority::full || (authority == Authority::hot_key && is_payment_kind(transaction.operation));
}

Amount sum_hot_key_debits(const Transaction& transaction, AccountId account_id, const OptionalControls& controls) {
  const SignerState* signers = find_signers(controls);
  const PublicKey* signing_key = find_signing_key(transaction, account_id);
  if (signers == nullptr || signing_key == nullptr) return 0;
  if (reaches_threshold(transaction, account_id, *signing_key, signers->policy)) return 0;
  if (const auto* reserve = find_kind<Reserve>(transaction.operation)) return reserve->amount;
  Amount total = 0;
  visit_postings(transaction.sender, transaction.operation, [&](const Posting& posting) {
    if (posting.debited_account != account_id || posting.is_reserved) return;
    total += std::min(posting.amount, UINT64_MAX - total);
  });
  return total;
}

bool has_valid_approvals(const Transaction& transaction) {
  const std::span<const Approval> approvals = get_approvals(transaction);
  const auto is_valid = [&](const Approval& approval) {
    const bool expires_in_time =
        transaction.expiry_time_ms != 0 && transaction.expiry_time_ms <= approval.expiry_time_ms;
    return find_signing_key(transaction, approval.account_id) != nullptr &&
           (approval.expiry_time_ms == 0 || expires_in_time);
  };
  return std::ranges::adjacent_find(approvals, std::greater_equal(), get_approver) == approvals.end() &&
         std::ranges::all_of(approvals, is_valid);
}

}  // namespace proofledger
