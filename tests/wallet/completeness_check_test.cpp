#include "wallet/completeness_check.hpp"

#include <gtest/gtest.h>

#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

/// In block 1, wallet 1 receives 5 and pays 5. The outcome with index 2 does not concern it.
class CompletenessCheckTest : public testing::Test {
 protected:
  CompletenessCheckTest() {
    const Hash& chain_id = chain.get_context().chain_id;
    ledger.append_block({make_test_transfer(chain_id, {0, 1, 5}), make_test_transfer(chain_id, {1, 2, 5}),
                         make_test_transfer(chain_id, {2, 0, 5})});
    block = ledger.committer->commit_block(1);
  }

  std::string check_statement(const std::vector<uint32_t>& entry_indexes, const std::vector<uint32_t>& receipt_indexes,
                              bool has_entry_count = true) {
    const std::vector<Transaction>& transactions = block->executed->block->transactions;
    CompletenessCheck check({{1, {.entry_count = 7}}, {{chain.get_context().genesis_header}}},
                            {{1, {.entry_count = 9}}, {{block->header}}});
    if (!has_entry_count) check = CompletenessCheck({{1, {.next_nonce = 1}}, {{block->header}}});
    for (const uint32_t index : entry_indexes) {
      check.add_entry({{1, index}, 0, block->outcomes.records[index], transactions[index].operation});
    }
    OutcomesAnswer answer{.next_position = {2, 0}};
    for (const uint32_t index : receipt_indexes) {
      answer.receipts.push_back(
          {{{index}, {block->outcomes.records[index]}, {}, {{block->header}}}, {transactions[index]}});
    }
    const Status status = check.add_receipts(answer).and_then([&] { return check.check_completeness(); });
    return get_error_code(status);
  }

  std::vector<Account> accounts = make_test_accounts(3);
  TestChain chain{make_test_chain_options(accounts)};
  TestLedger ledger{chain.get_context(), accounts};
  CommittedBlockPtr block;
};

TEST_F(CompletenessCheckTest, AcceptsAllEntriesWithTheirReceipts) {
  EXPECT_EQ(check_statement({0, 1}, {0, 1}), "ok");
}

TEST_F(CompletenessCheckTest, RejectsOmissionsThatCancelOut) {
  EXPECT_EQ(check_statement({}, {}), "statement_inconsistent");
  EXPECT_EQ(check_statement({}, {0, 1}), "statement_inconsistent");
}

TEST_F(CompletenessCheckTest, WholeHistoryNeedsNoEntryCount) {
  EXPECT_EQ(check_statement({0, 1}, {0, 1}, /*has_entry_count=*/false), "ok");
  EXPECT_EQ(check_statement({}, {}, /*has_entry_count=*/false), "statement_inconsistent");
  EXPECT_EQ(check_statement({}, {0, 1}, /*has_entry_count=*/false), "statement_inconsistent");
}

TEST_F(CompletenessCheckTest, RejectsARepeatedOrForeignReceipt) {
  EXPECT_EQ(check_statement({0, 0}, {0, 0}), "statement_inconsistent");
  EXPECT_EQ(check_statement({0, 2}, {0, 2}), "statement_inconsistent");
}

}  // namespace
}  // namespace proofledger
