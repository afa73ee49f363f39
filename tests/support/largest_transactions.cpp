#include "support/largest_transactions.hpp"

#include "ledger/attempt.hpp"
#include "ledger/nonce_tree.hpp"

namespace proofledger {
namespace {

/// Account 0, the cosigners, and the recipients.
constexpr uint32_t account_count = 1 + (3 * leg_count_max);
/// The path of this unused nonce has a sibling at each level above the pages.
constexpr Nonce deepest_nonce = nonce_max;

SignerPolicy make_signer_policy() {
  SignerPolicy policy{.threshold = 1, .hot_key_limit = 1, .hot_key_period_ms = 1};
  for (AccountId index = 0; index < signer_count_max; ++index)
    policy.keys.push_back(make_test_wallet_key(account_count + index).get_public_key());
  std::ranges::sort(policy.keys);
  return policy;
}

Bytes make_full_nonce_tree() {
  NonceTree tree;
  const auto insert_nonce = [&](Nonce nonce) { tree.insert_nonces({nonce, nonce}); };
  for (uint32_t level = nonce_page_level - 1; level < 64; ++level) insert_nonce(deepest_nonce ^ (Nonce{1} << level));
  for (Nonce page = 0; tree.get_leaf_count() < nonce_leaf_count_max; ++page)
    insert_nonce((page << nonce_page_level) + 1);
  return tree.encode_nodes({all_nonces});
}

PaymentId make_id(uint64_t number) {
  return make_test_payment({}, 0, fmt::format("{}/key", number)).id;
}

Reservation make_numbered_reservation(uint32_t number) {
  return {.id = make_id(number), .recipient = 1, .resolver = 2, .amount = 1, .currency = test_currency};
}

std::vector<Account> make_largest_accounts() {
  std::vector<Account> accounts = add_test_salts(set_test_mode(make_test_accounts(account_count), AccountMode::ids));
  for (Account& account : accounts) {
    account.entry_count = 1;
    account.controls = OptionalControls(
        {SignerState{make_signer_policy()}, RecoveryState{{account_count - 1, 1, 1}, RecoveryRequest{account.key}}});
    for (Nonce index = 1; index <= nonce_range_count_max; ++index)
      account.used_nonces.push_back({2 * index, 2 * index});
  }
  Account& sender = accounts.front();
  sender.used_nonces.clear();
  sender.omitted_nonces = {all_nonces};
  sender.nonce_tree = make_full_nonce_tree();
  for (uint32_t number = 0; number < open_reservation_count_max; ++number)
    sender.reservations.insert({make_numbered_reservation(number), UINT32_MAX});
  return accounts;
}

/// No two legs share an account, and none has that of a cosigner.
std::vector<Leg> make_legs(size_t leg_count) {
  std::vector<Leg> legs;
  for (AccountId index = 1; index <= leg_count; ++index)
    legs.push_back({index, index + static_cast<AccountId>(leg_count_max), 1, test_currency});
  return legs;
}

/// A later attempt also reads the slot of the previous one.
std::vector<Cosignature> make_cosignatures() {
  std::vector<Cosignature> cosignatures;
  for (AccountId account_id = 1; account_id <= leg_count_max; ++account_id)
    cosignatures.push_back({.account_id = account_id, .payment = PaymentAttempt{make_id(account_id), attempt_max}});
  return cosignatures;
}

ChangeMembership make_membership_change() {
  MembershipChange change{.signatures = std::vector<GovernanceSignature>(governance_key_count_max)};
  while (encode(change.delta).size() <= membership_delta_size_max) change.delta.provers.emplace_back();
  change.delta.provers.pop_back();
  return {std::make_shared<const MembershipChange>(std::move(change))};
}

/// Returns `operation` with its lists filled, and with usable keys.
Operation enlarge_operation(const Operation& operation) {
  const PublicKey key = make_test_wallet_key(0).get_public_key();
  const std::vector<GovernanceSignature> signatures(governance_key_count_max);
  const RecoveryPolicy recovery{1, 1, 1};
  return visit_operation(
      operation, [](const Transfer&) -> Operation { return Transfer{.recipient = 1}; },
      [&](const OpenAccount&) -> Operation { return OpenAccount{key, test_currency}; },
      [&](const OpenRecoverableAccount&) -> Operation { return OpenRecoverableAccount{key, test_currency, recovery}; },
      [&](const RotateKey&) -> Operation { return RotateKey{key}; },
      [](const CancelNonces&) -> Operation { return CancelNonces{deepest_nonce}; },
      [](const SaltAccounts&) -> Operation { return SaltAccounts{1, salted_account_count_max}; },
      [](const AtomicTransfer&) -> Operation {
        return AtomicTransfer{.legs = make_legs(leg_count_max), .cosignatures = make_cosignatures()};
      },
      [](const Issue&) -> Operation { return Issue{account_count - 1, 1, {}, make_cosignatures()}; },
      [](const Redeem&) -> Operation { return Redeem{1, 1, {}, make_cosignatures()}; },
      [](const SetFrozen&) -> Operation { return SetFrozen{1}; },
      [](const ImportIds&) -> Operation {
        ImportIds import;
        while (import.ids.size() < imported_id_count_max)
          import.ids.push_back({make_id(import.ids.size()), OriginalTransaction()});
        return import;
      },
      [](const Reserve&) -> Operation { return Reserve{1, 2, 1, 1}; },
      [](const CaptureReservation&) -> Operation {
        return CaptureReservation{make_numbered_reservation(0), 1, make_legs(capture_leg_count_max),
                                  make_cosignatures()};
      },
      []<OneOf<VoidReservation, ExpireReservation> Kind>(const Kind&) -> Operation {
        return Kind{make_numbered_reservation(0)};
      },
      [&](const SetRecovery&) -> Operation { return SetRecovery{recovery}; },
      [&]<OneOf<RequestRecovery, CompleteRecovery> Kind>(const Kind&) -> Operation { return Kind{1, key}; },
      [](const CancelRecovery&) -> Operation { return CancelRecovery{1}; },
      [&](const SetSigners&) -> Operation { return SetSigners{make_signer_policy(), key}; },
      [](const ChangeMembership&) -> Operation { return make_membership_change(); },
      [&](const ChangeRegistry&) -> Operation {
        const std::vector roles(registry_delta_entry_count_max, RoleAssignment{Role::issuer, 1, test_currency});
        return ChangeRegistry{{0, 0, std::vector<NewCurrency>(registry_delta_entry_count_max), roles, roles},
                              signatures};
      },
      [&](const StartGeneration&) -> Operation {
        return StartGeneration{{.holder_process_ids = std::vector<Hash>(producer_count_max)}, signatures};
      },
      [&](const OneOf<AbortAttempt, CancelId, BeginImport, EnableIds, EnableEntryCount> auto&) { return operation; });
}

Transaction sign_with_approvals(const Hash& chain_id, const Transaction& draft, size_t approval_count) {
  Transaction transaction = sign_test_format_2(chain_id, draft);
  for (AccountId index = 0; index < approval_count; ++index) {
    const SigningKey key = make_test_wallet_key(account_count + (index % signer_count_max));
    add_approval(transaction,
                 make_approval(transaction, chain_id, static_cast<AccountId>(index / signer_count_max), key));
  }
  return sign_test_format_2(chain_id, transaction);
}

}  // namespace

const std::vector<Account>& get_largest_accounts() {
  static const std::vector<Account> accounts = make_largest_accounts();
  return accounts;
}

std::vector<Transaction> make_extreme_transactions(const Hash& chain_id) {
  std::vector<Transaction> drafts;
  boost::mp11::mp_for_each<Operation>([&](const auto& kind) {
    for (const Operation& operation : {Operation(kind), enlarge_operation(kind)}) {
      // A cancellation from nonce 0 spans the whole tree.
      const Nonce nonce = std::holds_alternative<CancelNonces>(operation) ? 0 : deepest_nonce;
      drafts.push_back({.nonce = nonce, .operation = operation});
      drafts.push_back({.operation = operation, .payment = PaymentAttempt{make_id(UINT32_MAX), attempt_max}});
    }
  });
  std::vector<Transaction> transactions;
  for (Transaction& draft : drafts) {
    draft.expiry_height = draft.expiry_time_ms = UINT64_MAX;
    for (const size_t approval_count : {size_t{0}, approval_count_max})
      transactions.push_back(sign_with_approvals(chain_id, draft, approval_count));
  }
  return transactions;
}

}  // namespace proofledger
