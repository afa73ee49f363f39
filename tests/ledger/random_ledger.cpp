#include "ledger/random_ledger.hpp"

#include <rapidcheck.h>

namespace proofledger {
namespace {

constexpr CurrencyCode second_currency{'E', 'U', 'R'};
constexpr CurrencyCode unknown_currency{'X', 'X', 'X'};

TestChainOptions make_chain_options(std::span<const Account> accounts) {
  return make_test_chain_options(
      accounts, {.validator_count = 1, .currencies = {{.code = second_currency}, {.code = test_currency}}});
}

}  // namespace

RandomLedger::RandomLedger(uint64_t seed, uint32_t account_count)
    : random_(seed),
      keys_{make_test_wallet_key(0), make_test_wallet_key(1), make_test_wallet_key(2)},
      initial_accounts_(draw_accounts(account_count)),
      chain_(make_chain_options(initial_accounts_)),
      ledger_(chain_.get_context(), initial_accounts_) {
  models_.emplace_back(initial_accounts_, std::set{test_currency, second_currency});
}

std::vector<Account> RandomLedger::draw_accounts(uint32_t account_count) {
  std::vector<Account> accounts(account_count);
  for (Account& account : accounts) {
    account = {.key = keys_[draw_integer<size_t>(0, keys_.size() - 1)].get_public_key(),
               .balance = draw_integer<Amount>(0, 200),
               .currency = draw_chance(85) ? test_currency : second_currency,
               .is_registrar = draw_chance(70),
               .salt = draw_chance(50) ? random_() : 0};
    if (draw_chance(10)) account.used_nonces = {{2, 3}, {6, 6}};
  }
  if (account_count > 1 && draw_chance(20)) {
    accounts[1].used_nonces.clear();
    for (Nonce index = 1; index <= nonce_range_count_max; ++index)
      accounts[1].used_nonces.push_back({4 * index, 4 * index});
  }
  // The next range converts these to a tree, with a full block and gaps on both sides of a page boundary.
  if (draw_chance(50)) {
    accounts[0].next_nonce = 1020;
    accounts[0].used_nonces.clear();
    for (Nonce index = 0; index < 32; ++index)
      accounts[0].used_nonces.push_back({1026 + 50 * index, 1026 + 50 * index});
  }
  return accounts;
}

AccountId RandomLedger::draw_account_id(uint32_t account_count) {
  if (draw_chance(40)) return draw_integer<AccountId>(0, 2);
  if (draw_chance(50)) return account_count - draw_integer<AccountId>(0, 3);
  return draw_integer<AccountId>(0, account_count);
}

PublicKey RandomLedger::draw_public_key() {
  return keys_[draw_integer<size_t>(0, keys_.size() - 1)].get_public_key();
}

Operation RandomLedger::draw_operation(const ReferenceModel& model, Nonce nonce) {
  if (draw_chance(20)) {
    const std::array currencies{test_currency, test_currency, second_currency, unknown_currency};
    return OpenAccount{draw_public_key(), currencies[draw_integer<size_t>(0, currencies.size() - 1)]};
  }
  if (draw_chance(10)) return RotateKey{draw_public_key()};
  if (draw_chance(8))
    return SaltAccounts{draw_account_id(model.get_account_count()), draw_account_id(model.get_account_count())};
  if (draw_chance(15)) return CancelNonces{nonce + draw_integer<Nonce>(0, 5) - 1};
  return Transfer{.recipient = draw_account_id(model.get_account_count()),
                  .amount = draw_integer<Amount>(0, 40) + (draw_chance(5) ? amount_max - 20 : 0)};
}

Transaction RandomLedger::draw_transaction(const ReferenceModel& model) {
  Transaction transaction{.sender = draw_account_id(model.get_account_count())};
  const Account sender =
      transaction.sender < model.get_account_count() ? model.get_account(transaction.sender) : Account();
  // Wraps around to UINT64_MAX for an account without used nonces.
  transaction.nonce = sender.next_nonce + (draw_chance(40) ? 0 : draw_integer<Nonce>(0, 12) - 1);
  transaction.expiry_height = get_executed_height() + (draw_chance(5) ? 0 : 1);
  transaction.operation = draw_operation(model, transaction.nonce);
  const auto key = std::ranges::find(keys_, sender.key, &SigningKey::get_public_key);
  sign_transaction(transaction, get_chain().chain_id, key == keys_.end() || draw_chance(5) ? keys_.front() : *key);
  return transaction;
}

void RandomLedger::append_random_block() {
  ReferenceModel model = models_.back();
  std::vector<Transaction> transactions(draw_chance(15) ? 0 : draw_integer<size_t>(1, 24));
  std::vector<ExecutionResult> expected_results;
  const RulesVersion rules_version = draw_chance(30) ? RulesVersion::version_1 : current_rules_version;
  const BlockDescriptor descriptor = make_test_block(ledger_.block_keys.back(), {}, 0, rules_version)->descriptor;
  for (Transaction& transaction : transactions) {
    transaction = draw_transaction(model);
    expected_results.push_back(model.execute(transaction, descriptor));
  }
  if (!transactions.empty() && rules_version == current_rules_version) {
    const std::optional<SkipReason> reason = ledger_.executor->find_skip_reason(transactions.front());
    const auto* expected_reason = std::get_if<SkipReason>(&expected_results.front());
    RC_ASSERT(reason == (expected_reason != nullptr ? std::optional(*expected_reason) : std::nullopt));
  }
  const ExecutedBlockPtr executed = ledger_.append_block(std::move(transactions), rules_version);
  RC_ASSERT(executed->results.results == expected_results);
  RC_ASSERT(executed->results.initial_account_count == models_.back().get_account_count());
  models_.push_back(std::move(model));
  blocks_.push_back(executed->block);
}

void RandomLedger::roll_back(Height height) {
  ledger_.roll_back(height);
  models_.erase(models_.begin() + static_cast<ptrdiff_t>(height) + 1, models_.end());
  blocks_.resize(height + 1);
}

ReferenceModel RandomLedger::compute_model(Height height, uint32_t transaction_count) const {
  ReferenceModel model = get_model(height - 1);
  for (uint32_t index = 0; index < transaction_count; ++index)
    model.execute(get_block(height).transactions[index], get_block(height).descriptor);
  return model;
}

}  // namespace proofledger
