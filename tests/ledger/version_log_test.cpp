#include <numeric>
#include <random>

#include "ledger/ledger_fixture.hpp"

namespace proofledger {
namespace {

class VersionLogTest : public LedgerFixture {
 protected:
  static constexpr AccountId sender_count = 4;

  /// Each sender shuffles its nonces over a wider window, so it has no set, a passing list, a long list or a tree.
  VersionLogTest() {
    for (const int window_size : {1, 3, 40, 600}) {
      std::vector<Nonce>& nonces = nonces_by_sender.emplace_back(6000);
      std::iota(nonces.begin(), nonces.end(), 0);
      for (auto first = nonces.begin(); first != nonces.end(); first += window_size) {
        std::shuffle(first, first + window_size, random);
      }
    }
  }

  void append_random_block() {
    State state = states.back();
    std::vector<Transaction> transactions(random() % 24);
    for (Transaction& transaction : transactions) {
      const AccountId sender = random() % sender_count;
      transaction = {.sender = sender,
                     .nonce = nonces_by_sender[sender].at(state.sent_counts[sender]++),
                     .expiry_height = UINT64_MAX,
                     .operation = Transfer{.recipient = static_cast<AccountId>(random() % wallet_count), .amount = 1},
                     .public_key = accounts[sender].key};
    }
    ledger.append_block(transactions);
    for (AccountId id = 0; id < wallet_count; ++id)
      state.accounts[id] = ledger.executor->find_executed_account(id).value();
    state.root = ledger.committer->commit_block(states.size())->header.state_root;
    state.transaction_count = static_cast<uint32_t>(transactions.size());
    states.push_back(state);
  }

  struct State {
    std::vector<Account> accounts;
    Hash root;
    uint32_t transaction_count = 0;
    std::array<size_t, sender_count> sent_counts{};
  };

  std::mt19937_64 random{1};  // NOLINT(bugprone-random-generator-seed): the test must be reproducible.
  std::vector<std::vector<Nonce>> nonces_by_sender;
  /// By height.
  std::vector<State> states{{accounts, chain.genesis_header.state_root}};
};

TEST_F(VersionLogTest, FinalizedNonceSetsEqualThoseThatTheirBlocksLeft) {
  for (int step = 0; step < 2000; ++step) {
    const Height finalized_height = ledger.executor->get_finalized_height();
    const Height height = finalized_height + random() % (states.size() - finalized_height);
    if (const uint64_t action = random() % 10; action == 0) {
      ledger.roll_back(height);
      states.resize(height + 1);
    } else if (action == 1 && height > finalized_height && states[height].transaction_count != 0) {
      ledger.committer->compute_checkpoint(height, states[height].transaction_count / 2);
    } else if (action <= 3) {
      ledger.finalize(height);
    } else {
      append_random_block();
    }
    const State& expected = states[ledger.executor->get_finalized_height()];
    for (AccountId id = 0; id < wallet_count; ++id) {
      ASSERT_EQ(ledger.executor->find_finalized_account(id), expected.accounts[id]) << "step " << step;
      ASSERT_TRUE(verify_account_proof(ledger.committer->prove_finalized_account(id, 0), expected.root));
    }
  }
  EXPECT_GT(ledger.executor->count_nonce_leaves(sender_count - 1), 0);
}

}  // namespace
}  // namespace proofledger
