#pragma once

// Deterministic wallets, and builders of transactions and blocks for them.

#include "ledger/committer.hpp"
#include "support/test_chain.hpp"

namespace proofledger {

inline constexpr CurrencyCode test_currency{'U', 'S', 'D'};
inline constexpr Amount test_wallet_balance = 1'000'000;

/// Returns the key of wallet `account_id` in every test ledger.
SigningKey make_test_wallet_key(AccountId account_id);

/// Returns `count` wallets in test_currency. Wallet 0 is a registrar.
std::vector<Account> make_test_accounts(uint32_t count, Amount balance = test_wallet_balance);
std::vector<Account> set_test_mode(std::vector<Account> accounts, AccountMode mode);
std::vector<Account> add_test_salts(std::vector<Account> accounts);

Hash compute_test_state_root(std::span<const Account> accounts);

/// Returns `options` with the account count, state root and currency supplies of the genesis state `accounts`.
TestChainOptions make_test_chain_options(std::span<const Account> accounts, TestChainOptions options = {});

/// Returns `transaction` signed with the key of its sender's wallet.
Transaction sign_test_transaction(const Hash& chain_id, Transaction transaction);
/// The same, after adding the cosignature of each debited wallet.
Transaction cosign_test_transaction(const Hash& chain_id, Transaction transaction);

/// Signs `delta` with the first `signer_count` keys of make_test_governance_key().
ChangeRegistry make_test_registry_change(const Hash& chain_id, const RegistryDelta& delta, uint32_t signer_count,
                                         uint64_t generation = 0);

struct TestTransfer {
  AccountId sender = 0;
  AccountId recipient = 1;
  Amount amount = 1;
  Nonce nonce = 0;
  Height expiry_height = UINT64_MAX;
};

/// Returns a signed transfer.
Transaction make_test_transfer(const Hash& chain_id, const TestTransfer& transfer);

/// Returns the attempt of the valid idempotency `key`.
PaymentAttempt make_test_payment(const Hash& chain_id, AccountId account_id, std::string_view key,
                                 uint16_t attempt = 0);
/// Returns `transaction` in format 2, signed by the wallets of its sender, its cosignatures and its debits. An amount
/// without a currency gets test_currency.
Transaction sign_test_format_2(const Hash& chain_id, Transaction transaction,
                               SigningKey (*make_key)(AccountId) = make_test_wallet_key);
/// Returns `operation` in which each amount without a currency has that of get_currency(its first account).
Operation add_test_currencies(AccountId sender, const Operation& operation,
                              const std::function<CurrencyCode(AccountId)>& get_currency);

/// Returns the child of `parent` with `transactions`. Different values of `branch` give different ordering ids.
BlockPtr make_test_block(const BlockKey& parent, std::vector<Transaction> transactions, uint64_t branch = 0,
                         RulesVersion rules_version = current_rules_version,
                         uint32_t certified_account_count = UINT32_MAX, uint64_t paused_ms = 0);

/// An executor and a committer that start at the genesis state `accounts` of `chain`, which must outlive them.
struct TestLedger {
  TestLedger(const ChainContext& chain, std::span<const Account> accounts);

  /// Executes `transactions` as the child of the last executed block, and appends that block to the committer.
  ExecutedBlockPtr append_block(std::vector<Transaction> transactions,
                                RulesVersion rules_version = current_rules_version);
  void roll_back(Height height);
  /// Commits and finalizes the blocks up to `height`.
  void finalize(Height height);

  std::shared_ptr<IdStore> id_store;
  std::unique_ptr<Executor> executor;
  std::unique_ptr<Committer> committer;
  /// The genesis and the executed blocks, by height.
  std::vector<BlockKey> block_keys;
  /// The fields of the descriptors that append_block() creates.
  uint32_t certified_account_count = UINT32_MAX;
  uint64_t paused_ms = 0;
};

}  // namespace proofledger
