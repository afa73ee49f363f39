#pragma once

// A naive model of docs/internals/ledger.md that shares no logic with src/state_machine/ledger: a list of accounts, a
// set of every used nonce, a map of every used attempt, and a recursive rebuild of the whole tree for each root. It
// knows only the genesis membership, with the test governance keys.

#include <deque>
#include <map>
#include <set>

#include "ledger/account.hpp"
#include "ledger/attempt.hpp"
#include "ledger/block.hpp"

namespace proofledger {

class ReferenceModel {
 public:
  /// The nonces of `accounts` must be small.
  ReferenceModel(std::span<const Account> accounts, const ChainContext& chain);

  ExecutionResult execute(const Transaction& transaction, const BlockDescriptor& descriptor);
  /// Checks neither whether the nonce is used, nor governance signatures.
  std::optional<SkipReason> find_skip_reason(const Transaction& transaction, const BlockDescriptor& descriptor) const;
  /// Executes a transaction that is not skipped, and uses its attempts but not its nonce.
  Outcome execute_operation(const Transaction& transaction, const BlockDescriptor& descriptor);

  /// Applies a start that is valid.
  void start_generation(const GenerationStart& start, const BlockDescriptor& descriptor);

  const Registry& get_registry() const { return registry_; }
  bool has_role(const RoleAssignment& assignment) const;
  uint32_t get_account_count() const { return static_cast<uint32_t>(wallets_.size()); }
  AttemptState get_attempt_state(AccountId account_id, const PaymentAttempt& payment) const;
  IdStatus get_id_status(AccountId account_id, const PaymentId& id) const;
  const std::vector<OpenReservation>& get_reservations(AccountId account_id) const {
    return wallets_.at(account_id).reservations;
  }
  /// Without those of the entry count, the reservations and the controls.
  AccountSections compute_sections(AccountId account_id) const;
  /// Lists all used nonces, and no section.
  Account get_account(AccountId account_id) const;
  /// Returns true if `account` equals get_account(), apart from its sections, its tree and nonces that it has to omit.
  bool is_consistent_with(AccountId account_id, Account account) const;
  /// Returns the accounts of a snapshot.
  std::vector<Account> list_accounts() const;
  Hash compute_tree_root() const { return hash_subtree(0, get_account_count()); }
  Hash compute_state_root() const;

 private:
  struct Wallet {
    PublicKey key;
    Amount balance = 0;
    CurrencyCode currency{};
    bool is_registrar = false;
    uint64_t salt = 0;
    std::set<Nonce> used_nonces;
    bool has_tree = false;
    bool is_frozen = false;
    AccountMode mode = AccountMode::legacy;
    std::map<PaymentAttempt, AttemptState> attempts;
    uint64_t entry_count = 0;
    std::vector<OpenReservation> reservations;
    AccountControls controls;
  };

  bool has_account(AccountId account_id) const {
    return account_id < wallets_.size() && wallets_[account_id].mode != AccountMode::placeholder;
  }
  bool is_open(AccountId account_id, const PaymentAttempt& payment) const;
  bool has_valid_fields(const Transaction& transaction, RulesVersion rules_version) const;
  bool has_valid_ids(const Transaction& transaction) const;
  Outcome apply_operation(const Transaction& transaction, const BlockDescriptor& descriptor);
  bool is_authorized(const ChangeRegistry& change) const;
  bool is_valid_delta(const RegistryDelta& delta) const;
  Outcome apply_delta(const RegistryDelta& delta);
  Outcome apply_postings(const Transaction& transaction, const BlockDescriptor& descriptor);
  // The next four are in reference_reservations.cpp.
  static bool has_valid_terms(const Transaction& transaction);
  const OpenReservation* find_open_reservation(const Reservation& reservation) const;
  Outcome apply_reserve(const Transaction& transaction, const BlockDescriptor& descriptor);
  Outcome apply_resolution(const Transaction& transaction, const BlockDescriptor& descriptor);
  // The next seven are in reference_controls.cpp.
  static bool has_valid_controls(const Transaction& transaction);
  /// Returns true if `key` and the approvals act for the account without any limit.
  bool has_full_authority(const Transaction& transaction, AccountId account_id, const PublicKey& key) const;
  /// Returns true if `key` has full authority, or is the hot key.
  bool can_pay(const Transaction& transaction, AccountId account_id, const PublicKey& key) const;
  bool can_execute_during_suspension(const Transaction& transaction) const;
  bool can_send(const Transaction& transaction) const;
  /// Returns the account's controls after it has paid `amounts`, or nothing if they exceed the limit.
  std::optional<AccountControls> charge_hot_key(const Transaction& transaction, AccountId account_id,
                                                const std::vector<Amount>& amounts, uint64_t timestamp_ms) const;
  Outcome apply_recovery_step(const Transaction& transaction, AccountId account_id, const BlockDescriptor& descriptor);
  /// Returns nothing unless the kind is one of 22 to 26.
  std::optional<Outcome> apply_control_change(const Transaction& transaction, const BlockDescriptor& descriptor);
  void count_entries(const Transaction& transaction, Outcome outcome);
  Hash hash_base(AccountId account_id) const;
  Hash hash_subtree(AccountId first_id, uint32_t account_count) const;

  std::deque<Wallet> wallets_;
  Registry registry_;
  Hash chain_id_;
  std::set<PublicKey> governance_keys_;
  uint32_t governance_threshold_;
};

}  // namespace proofledger
