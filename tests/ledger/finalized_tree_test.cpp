#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

/// Every account has the key of wallet 0.
std::vector<Account> make_equal_accounts(size_t count) {
  std::vector<Account> accounts(count, make_test_accounts(1).front());
  for (size_t index = 0; index < count; ++index) accounts[index].balance += index;
  return accounts;
}

// The counts end a group of each stored level, or leave it with an odd number of nodes.
TEST(FinalizedTreeTest, ProvesAccountsAtTheEdgesOfEachStoredLevelWhileTheLedgerGrows) {
  for (const uint32_t count : {1U, 15U, 16U, 255U, 256U, 257U + 48, 4095U, 4096U, 65'535U, 65'536U, 131'072U + 4353}) {
    const std::vector<Account> accounts = make_equal_accounts(count);
    const TestChain chain(make_test_chain_options(accounts));
    const Hash& chain_id = chain.get_context().chain_id;
    TestLedger ledger(chain.get_context(), accounts);
    const OpenAccount opening{make_test_wallet_key(1).get_public_key(), test_currency};
    for (Nonce nonce = 0; nonce < 6; nonce += 2) {
      ledger.append_block({make_test_transfer(chain_id, {.recipient = count / 2, .nonce = nonce}),
                           sign_test_transaction(chain_id, {0, nonce + 1, 9, opening})});
    }
    ledger.committer->commit_block(3);
    for (Height height = 1; height <= 3; ++height) {
      const Hash state_root = ledger.committer->commit_block(height)->header.state_root;
      ledger.finalize(height);
      const auto last_id = static_cast<AccountId>(count + height - 1);
      for (const AccountId account_id : {0U, count / 3, count / 2, count - 1, last_id}) {
        const FinalAccountProof result = ledger.committer->try_prove_account(account_id, 0).value();
        EXPECT_EQ(result.height, height);
        EXPECT_TRUE(verify_account_proof(result.proof, state_root)) << account_id << " of " << count;
      }
    }
  }
}

TEST(FinalizedTreeTest, ThreadsProveAccountsWhileBlocksAreCommittedDroppedAndFinalized) {
  constexpr uint32_t account_count = 300;
  constexpr Height block_count = 100;
  const std::vector<Account> accounts = make_equal_accounts(account_count);
  const TestChain chain(make_test_chain_options(accounts));
  TestLedger ledger(chain.get_context(), accounts);
  std::vector<Hash> state_roots(block_count + 1, chain.get_context().genesis.state_root);
  std::atomic<uint32_t> proof_count = 0;
  const auto prove_accounts = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const auto [height, proof] = ledger.committer->try_prove_account(proof_count++ % account_count, 0).value();
      EXPECT_TRUE(verify_account_proof(proof, state_roots[height]));
    }
  };
  const std::array threads{std::jthread(prove_accounts), std::jthread(prove_accounts)};
  for (Height height = 1; height <= block_count; ++height) {
    for (const AccountId step : {7U, 11U}) {
      ledger.roll_back(height - 1);
      const auto recipient = static_cast<AccountId>(height * step % account_count);
      ledger.append_block(
          {make_test_transfer(chain.get_context().chain_id, {.recipient = recipient, .nonce = height - 1})});
      state_roots[height] = ledger.committer->commit_block(height)->header.state_root;
    }
    ledger.finalize(height - 1);
    while (proof_count < 10 * height) std::this_thread::yield();
  }
}

}  // namespace
}  // namespace proofledger
