#include <gtest/gtest.h>

#include "ledger/key_table.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

TEST(LargeStateTest, InitialRootOfSeveralSubtreesEqualsTheRootOfAllLeaves) {
  for (const uint32_t account_count : {KeyTable::chunk_key_count, (2 * KeyTable::chunk_key_count) + 3}) {
    std::vector<Account> accounts(account_count, {.currency = test_currency});
    for (uint32_t index = 0; index < account_count; ++index) {
      std::memcpy(accounts[index].key.bytes.data(), &index, sizeof(index));
    }
    const std::unique_ptr<Committer> committer = Committer::create();
    committer->append_accounts(accounts);
    EXPECT_EQ(committer->compute_initial_root(), compute_test_state_root(accounts));
  }
}

}  // namespace
}  // namespace proofledger
