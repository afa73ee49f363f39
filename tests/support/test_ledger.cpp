#include "support/test_ledger.hpp"

#include <map>

#include "ids/id_store.hpp"
#include "ledger/effects.hpp"
#include "ledger/state_hash.hpp"

namespace proofledger {

SigningKey make_test_wallet_key(AccountId account_id) {
  static constexpr HashDomain wallet_domain("proofledger test wallet");
  return SigningKey(KeySeed{hash_values(wallet_domain, account_id).bytes});
}

std::vector<Account> set_test_mode(std::vector<Account> accounts, AccountMode mode) {
  for (Account& account : accounts) account.mode = mode;
  return accounts;
}

std::vector<Account> add_test_salts(std::vector<Account> accounts) {
  for (size_t index = 0; index < accounts.size(); ++index) accounts[index].salt = index + 1;
  return accounts;
}

std::vector<Account> make_test_accounts(uint32_t count, Amount balance) {
  std::vector<Account> accounts;
  accounts.reserve(count);
  for (AccountId account_id = 0; account_id < count; ++account_id) {
    accounts.push_back({.key = make_test_wallet_key(account_id).get_public_key(),
                        .balance = balance,
                        .currency = test_currency,
                        .is_registrar = account_id == 0});
  }
  return accounts;
}

Hash compute_test_state_root(std::span<const Account> accounts) {
  return hash_state_root(static_cast<uint32_t>(accounts.size()), MerkleTree(hash_accounts(accounts)).get_root(),
                         std::nullopt);
}

TestChainOptions make_test_chain_options(std::span<const Account> accounts, TestChainOptions options) {
  options.account_count = static_cast<uint32_t>(accounts.size());
  options.state_root = compute_test_state_root(accounts);
  for (Currency& currency : options.currencies) {
    currency.supply = 0;
    for (const Account& account : accounts) currency.supply += account.currency == currency.code ? account.balance : 0;
  }
  return options;
}

Transaction sign_test_transaction(const Hash& chain_id, Transaction transaction) {
  sign_transaction(transaction, chain_id, make_test_wallet_key(transaction.sender));
  return transaction;
}

Transaction cosign_test_transaction(const Hash& chain_id, Transaction transaction) {
  for (const AccountId account_id : list_cosigners(transaction.sender, transaction.operation)) {
    cosign_transaction(transaction, chain_id, account_id, make_test_wallet_key(account_id));
  }
  return sign_test_transaction(chain_id, std::move(transaction));
}

ChangeRegistry make_test_registry_change(const Hash& chain_id, const RegistryDelta& delta, uint32_t signer_count,
                                         uint64_t generation) {
  ChangeRegistry change{.delta = delta};
  for (uint32_t index = 0; index < signer_count; ++index) {
    change.signatures.push_back(
        {index, make_test_governance_key(index).sign(hash_governance_claim(chain_id, delta, generation).bytes)});
  }
  return change;
}

Transaction make_test_transfer(const Hash& chain_id, const TestTransfer& transfer) {
  return sign_test_transaction(chain_id,
                               {.sender = transfer.sender,
                                .nonce = transfer.nonce,
                                .expiry_height = transfer.expiry_height,
                                .operation = Transfer{.recipient = transfer.recipient, .amount = transfer.amount}});
}

PaymentAttempt make_test_payment(const Hash& chain_id, AccountId account_id, std::string_view key, uint16_t attempt) {
  return {derive_payment_id(chain_id, account_id, key).value(), attempt};
}

Operation add_test_currencies(AccountId sender, const Operation& operation,
                              const std::function<CurrencyCode(AccountId)>& get_currency) {
  const auto add_currency = [&](auto kind, AccountId account_id) {
    if (kind.currency == CurrencyCode()) kind.currency = get_currency(account_id);
    return kind;
  };
  if (const auto* transfer = find_kind<Transfer>(operation)) return add_currency(*transfer, sender);
  if (const auto* issuance = find_kind<Issue>(operation)) return add_currency(*issuance, issuance->recipient);
  if (const auto* redemption = find_kind<Redeem>(operation)) return add_currency(*redemption, redemption->account_id);
  if (find_kind<AtomicTransfer>(operation) == nullptr) return operation;
  AtomicTransfer transfer = *find_kind<AtomicTransfer>(operation);
  for (Leg& leg : transfer.legs) leg = add_currency(leg, leg.sender);
  return transfer;
}

Transaction sign_test_format_2(const Hash& chain_id, Transaction transaction, SigningKey (*make_key)(AccountId)) {
  transaction.format = TransactionFormat::version_2;
  if (transaction.payment) transaction.nonce = no_nonce;
  transaction.operation =
      add_test_currencies(transaction.sender, transaction.operation, [](AccountId) { return test_currency; });
  transaction.public_key = make_key(transaction.sender).get_public_key();
  std::map<AccountId, std::optional<PaymentAttempt>> payments;
  for (const AccountId account_id : list_cosigners(transaction.sender, transaction.operation)) payments[account_id];
  for (const Cosignature& entry : get_cosignatures(transaction.operation)) payments[entry.account_id] = entry.payment;
  for (const auto& [account_id, payment] : payments) {
    set_cosignature(transaction, {account_id, make_key(account_id).get_public_key(), {}, payment});
  }
  for (const auto& [account_id, payment] : payments) {
    cosign_transaction(transaction, chain_id, account_id, make_key(account_id));
  }
  sign_transaction(transaction, chain_id, make_key(transaction.sender));
  return transaction;
}

BlockPtr make_test_block(const BlockKey& parent, std::vector<Transaction> transactions, uint64_t branch,
                         RulesVersion rules_version, uint32_t certified_account_count, uint64_t paused_ms) {
  auto block = std::make_shared<Block>();
  block->data_tree = MerkleTree(hash_transactions(transactions));
  block->descriptor = {.parent_ordering_id = parent.ordering_id,
                       .height = parent.height + 1,
                       .timestamp_ms = parent.height + 1,
                       .transaction_count = static_cast<uint32_t>(transactions.size()),
                       .data_root = block->data_tree.get_root(),
                       .batch_list_hash = make_test_hash(branch),
                       .rules_version = rules_version};
  if (rules_version >= RulesVersion::version_4) {
    block->descriptor.certified_account_count = certified_account_count;
    block->descriptor.paused_ms = paused_ms;
  }
  block->ordering_id = compute_ordering_id(block->descriptor);
  block->transactions = std::move(transactions);
  return block;
}

TestLedger::TestLedger(const ChainContext& chain, std::span<const Account> accounts)
    : id_store(std::make_shared<IdStore>()),
      executor(Executor::create(chain, 0, id_store)),
      committer(Committer::create(id_store)),
      block_keys{{0, chain.genesis_header.ordering_id}} {
  executor->append_accounts(accounts);
  committer->append_accounts(accounts);
  committer->set_registry(make_genesis_registry(chain.genesis));
  committer->start_at(chain.genesis_header);
}

ExecutedBlockPtr TestLedger::append_block(std::vector<Transaction> transactions, RulesVersion rules_version) {
  ExecutedBlockPtr executed = executor->execute_block(make_test_block(
      block_keys.back(), std::move(transactions), 0, rules_version, certified_account_count, paused_ms));
  committer->append_block(executed);
  block_keys.push_back(executed->block->get_key());
  return executed;
}

void TestLedger::roll_back(Height height) {
  executor->roll_back(height);
  committer->roll_back(height);
  block_keys.resize(executor->get_executed_height() + 1);
}

void TestLedger::finalize(Height height) {
  if (height > executor->get_finalized_height()) committer->commit_block(height);
  executor->finalize(height);
  committer->finalize(height);
}

}  // namespace proofledger
