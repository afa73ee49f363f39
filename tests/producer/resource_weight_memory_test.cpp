// Compares the resource weight of a tail with the heap that it takes.

#include <gtest/gtest.h>

#include "execution/id_prefetcher.hpp"
#include "ordering/resource_weight.hpp"
#include "support/heap_size.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

constexpr AccountId wallet_count = 2048;
/// The hot key of each wallet from this one on may pay, and the wallet has the most signers.
constexpr AccountId first_controlled_wallet = wallet_count / 2;
constexpr AccountId importer = 1;

// Execution verifies no signature, so all wallets have this key, and no transaction is signed.
const PublicKey& get_wallet_key() {
  static const PublicKey key = make_test_wallet_key(0).get_public_key();
  return key;
}

SignerPolicy make_largest_policy() {
  SignerPolicy policy{.threshold = 1, .hot_key_limit = test_wallet_balance, .hot_key_period_ms = 1'000'000};
  for (uint8_t index = 1; index <= signer_count_max; ++index) policy.keys.emplace_back().bytes[0] = index;
  return policy;
}

std::vector<Account> make_accounts() {
  std::vector accounts(wallet_count, set_test_mode(make_test_accounts(1), AccountMode::ids).front());
  accounts[importer].mode = AccountMode::importing;
  for (Account& account : std::span(accounts).subspan(first_controlled_wallet))
    account.controls = OptionalControls({.signers = SignerState{.policy = make_largest_policy()}});
  return accounts;
}

PaymentAttempt make_random_attempt(uint64_t number) {
  return make_test_payment({}, 0, fmt::format("{}/key", number));
}

Transaction make_keyed_transaction(AccountId sender, uint32_t number, const Operation& operation) {
  return {.sender = sender, .nonce = no_nonce, .operation = operation, .payment = make_random_attempt(number)};
}

/// Consecutive values of `number` have different senders, from `first_sender` on.
Transaction make_nonce_transaction(uint32_t number, const Operation& operation, AccountId first_sender = 2) {
  constexpr uint32_t sender_count = 1000;
  return {.sender = first_sender + (number % sender_count), .nonce = number / sender_count, .operation = operation};
}

Transfer make_transfer(uint32_t number) {
  return {.recipient = 7 * number % wallet_count, .amount = 1, .currency = test_currency};
}

Transaction make_import(uint32_t number) {
  ImportIds import;
  for (uint32_t index = 0; index < imported_id_count_max; ++index)
    import.ids.push_back({make_random_attempt((number * imported_id_count_max) + index).id});
  return {.sender = importer,
          .nonce = no_nonce,
          .operation = import,
          .payment = PaymentAttempt{replace_payment_number({}, 2 + number)}};
}

Transaction make_atomic_transfer(uint32_t number) {
  Transaction transaction = make_nonce_transaction(number, Transfer(), first_controlled_wallet);
  AtomicTransfer transfer;
  for (uint32_t index = 0; index < leg_count_max; ++index) {
    const AccountId recipient = ((number * leg_count_max) + index) % first_controlled_wallet;
    transfer.legs.push_back({transaction.sender, recipient, 1, test_currency});
  }
  transaction.operation = transfer;
  return transaction;
}

struct Load {
  std::string_view name;
  /// The transactions that are final before the measurement.
  uint32_t final_count;
  Transaction (*make_transaction)(uint32_t number);
};

const auto loads = std::to_array<Load>({
    {"transfers", 1000, [](uint32_t number) { return make_nonce_transaction(number, make_transfer(number)); }},
    {"payments_of_hot_keys", 1000,
     [](uint32_t number) { return make_nonce_transaction(number, make_transfer(number), first_controlled_wallet); }},
    {"nonces_on_new_pages", 20'000,
     [](uint32_t number) { return Transaction{.nonce = Nonce{number} << 20, .operation = make_transfer(number)}; }},
    {"random_keys_of_one_wallet", 100'000,
     [](uint32_t number) { return make_keyed_transaction(0, number, make_transfer(number)); }},
    {"random_keys_of_many_wallets", 100'000,
     [](uint32_t number) { return make_keyed_transaction(2 + (number % 100), number, make_transfer(number)); }},
    {"imports", 400, make_import},
    {"atomic_transfers", 1000, make_atomic_transfer},
    {"reservations_of_one_wallet", 50'000,
     [](uint32_t number) {
       return make_keyed_transaction(
           0, number,
           Reserve{.recipient = 2, .resolver = 2, .amount = 1, .valid_for_ms = 1'000'000, .currency = test_currency});
     }},
    {"saltings", 0,
     [](uint32_t number) {
       const AccountId first = number * salted_account_count_max % wallet_count;
       return make_nonce_transaction(number, SaltAccounts{first, first + salted_account_count_max - 1});
     }},
    {"new_signers", 0,
     [](uint32_t number) {
       return make_nonce_transaction(number, SetSigners{make_largest_policy(), get_wallet_key()});
     }},
    {"openings", 0,
     [](uint32_t number) {
       return Transaction{.nonce = number,
                          .operation = OpenRecoverableAccount{get_wallet_key(), test_currency, {0, 1000, 1}}};
     }},
});

class ResourceWeightMemoryTest : public testing::TestWithParam<Load> {
 protected:
  /// Appends a block that has the next `transaction_count` transactions of the load.
  ExecutedBlockPtr append_block(uint32_t transaction_count) {
    std::vector<Transaction> transactions;
    transactions.reserve(transaction_count);
    while (transactions.size() < transaction_count) {
      Transaction& transaction = transactions.emplace_back(GetParam().make_transaction(next_number++));
      transaction.format = TransactionFormat::version_2;
      transaction.expiry_height = UINT32_MAX;
      transaction.public_key = get_wallet_key();
    }
    ExecutedBlockPtr executed = ledger.append_block(std::move(transactions));
    EXPECT_EQ(std::ranges::count(executed->results.results, ExecutionResult(Outcome::applied)), transaction_count);
    return executed;
  }

  const std::vector<Account> accounts = make_accounts();
  const TestChain chain{make_test_chain_options(accounts)};
  TestLedger ledger{chain.get_context(), accounts};
  uint32_t next_number = 0;
};

// Small blocks share the fewest nodes of the tries.
TEST_P(ResourceWeightMemoryTest, WeightCoversTheHeapOfATailOfSmallBlocks) {
  constexpr uint32_t block_size = 20;
  constexpr uint32_t block_count = 50;
  for (uint32_t count = 0; count < 10; ++count)
    ledger.finalize(append_block(GetParam().final_count / 10)->block->descriptor.height);

  const int64_t initial_size = measure_heap_size();
  std::vector<IdReadSetPtr> read_sets;
  uint64_t weight = 0;
  for (uint32_t count = 0; count < block_count; ++count) {
    const ExecutedBlockPtr executed = append_block(block_size);
    const BlockPtr& block = executed->block;
    read_sets.push_back(read_block_ids(ledger.id_store, *block));
    ledger.committer->commit_block(block->descriptor.height);
    weight += sum_resource_weights(block->transactions) + sum_state_weights(*executed);
  }
  const auto size = static_cast<uint64_t>(measure_heap_size() - initial_size);
  fmt::print("{} bytes for a transaction, and {} for a unit of weight\n", size / block_size / block_count,
             size / weight);
  // The allocator keeps caches for each thread, whatever the tail has.
  constexpr uint64_t allocator_size = 64 << 10;
  EXPECT_LE(size, (weight * memory_size_per_weight) + allocator_size);
}

INSTANTIATE_TEST_SUITE_P(Loads, ResourceWeightMemoryTest, testing::ValuesIn(loads),
                         [](const auto& test) { return std::string(test.param.name); });

}  // namespace
}  // namespace proofledger
