#include "http_api/void_changes.hpp"

#include <gtest/gtest.h>

#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

class VoidChangeTest : public testing::Test {
 protected:
  Operation sign_delta(uint64_t sequence, uint64_t generation = 0) const {
    return make_test_registry_change(chain_id, {.sequence = sequence, .grants = {{Role::registrar, 1}}}, 1, generation);
  }
  Operation sign_membership_change(uint64_t generation = 0) const {
    return ChangeMembership{std::make_shared<const MembershipChange>(chain.make_membership_change({}, {}, generation))};
  }

  void execute_change(const Operation& operation) {
    const Height height = ledger.executor->get_executed_height();
    const ExecutedBlockPtr executed =
        ledger.append_block({sign_test_transaction(chain_id, {0, height, UINT32_MAX, operation})});
    ASSERT_EQ(executed->results.results.front(), ExecutionResult(Outcome::applied));
  }

  bool is_void(const Operation& operation, TransactionState state = TransactionState::unknown) const {
    const std::vector<StatusRequest> requests{{}, {.operation = operation}};
    const BatchResult result{.rows = {{}, {.status = {.state = state}}}};
    return VoidChangeFilter(chain_id, *ledger.executor)
        .mark_void_rows(list_named_changes(requests), result)
        .rows[1]
        .is_void;
  }

  const std::vector<Account> accounts = make_test_accounts(3);
  TestChain chain{make_test_chain_options(accounts, {.governance_key_count = 1})};
  const Hash chain_id = chain.get_context().chain_id;
  TestLedger ledger{chain.get_context(), accounts};
};

TEST_F(VoidChangeTest, OnlyAChangeOfAnotherGenerationIsVoid) {
  EXPECT_FALSE(is_void(Transfer{1, 1}));
  EXPECT_FALSE(is_void(sign_delta(0)));
  EXPECT_FALSE(is_void(sign_delta(1)));
  EXPECT_FALSE(is_void(sign_membership_change()));
  EXPECT_TRUE(is_void(sign_delta(0, 7)));
  EXPECT_TRUE(is_void(sign_membership_change(7), TransactionState::expired));
  EXPECT_FALSE(is_void(sign_membership_change(7), TransactionState::final));
  EXPECT_TRUE(is_void(ChangeRegistry()));
}

TEST_F(VoidChangeTest, ChangeIsVoidOnceItsSequenceOrEpochHasFinallyEnded) {
  for (const Operation& change : {sign_delta(0), sign_membership_change()}) {
    execute_change(change);
    EXPECT_FALSE(is_void(change));
    ledger.finalize(ledger.executor->get_executed_height());
    EXPECT_TRUE(is_void(change));
  }
}

}  // namespace
}  // namespace proofledger
