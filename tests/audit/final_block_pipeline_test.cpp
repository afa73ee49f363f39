#include "execution/final_block_pipeline.hpp"

#include <gmock/gmock.h>

#include "execution/id_prefetcher.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

class FinalBlockPipelineTest : public testing::TestWithParam<FinalBlockPipeline::RootCheck> {
 protected:
  static constexpr Height block_count = 300;

  /// Half of each block repeats the keys of the previous one.
  FinalBlockPipelineTest() {
    const Hash& chain_id = chain_.get_context().chain_id;
    TestLedger source(chain_.get_context(), accounts_);
    for (Height height = 1; height <= block_count; ++height) {
      std::vector<Transaction> transactions;
      for (const Height key : {height - 1, height}) {
        const auto sender = static_cast<AccountId>(key % 3);
        const PaymentAttempt payment = make_test_payment(chain_id, sender, fmt::format("{}-key", key));
        transactions.push_back(sign_test_format_2(chain_id, {.sender = sender,
                                                             .nonce = no_nonce,
                                                             .expiry_height = UINT64_MAX,
                                                             .operation = Transfer{3, 1},
                                                             .payment = payment}));
      }
      const BlockPtr block = source.append_block(std::move(transactions))->block;
      blocks.push_back({source.committer->commit_block(height)->header, block});
    }
  }

  /// Applies the blocks after the finalized one, up to the first error.
  Status apply_blocks() {
    FinalBlockPipeline pipeline(*ledger.executor, *ledger.committer, GetParam());
    Status status;
    for (Height height = ledger.executor->get_finalized_height();
         status && (height < block_count || !pipeline.is_empty());) {
      if (height == block_count || pipeline.should_finalize()) {
        status = pipeline.finalize_block().map([](const CommittedBlockPtr& /*block*/) {});
        continue;
      }
      CertifiedBlock block = blocks[height++];
      block.id_read_set = read_block_ids(ledger.id_store, *block.block);
      pipeline.add_block(std::move(block));
    }
    pipeline.stop();
    return status;
  }

  void expect_state_of(Height height) const {
    EXPECT_EQ(ledger.executor->get_executed_height(), height);
    EXPECT_TRUE(
        verify_account_proof(ledger.committer->prove_finalized_account(0, 0), blocks[height - 1].header.state_root));
  }

 private:
  std::vector<Account> accounts_ = set_test_mode(make_test_accounts(4), AccountMode::ids);
  TestChain chain_{make_test_chain_options(accounts_)};

 protected:
  TestLedger ledger{chain_.get_context(), accounts_};
  std::vector<CertifiedBlock> blocks;
};

TEST_P(FinalBlockPipelineTest, ReachesTheStateOfTheLastBlock) {
  EXPECT_EQ(get_error_code(apply_blocks()), "ok");
  expect_state_of(block_count);
}

TEST_P(FinalBlockPipelineTest, NamesTheFirstBlockOfADivergedStateAndStopsBelowIt) {
  for (size_t index = 100; index < block_count; ++index) {
    blocks[index].header.state_root = make_test_hash(index);
    blocks[index].header.parent_hash = hash_header(blocks[index - 1].header);
  }
  const Status status = apply_blocks();
  ASSERT_EQ(get_error_code(status), "header_mismatch");
  EXPECT_THAT(status.error().message, testing::HasSubstr("block 101 "));
  expect_state_of(100);
}

INSTANTIATE_TEST_SUITE_P(RootChecks, FinalBlockPipelineTest,
                         testing::Values(FinalBlockPipeline::RootCheck::every_block,
                                         FinalBlockPipeline::RootCheck::last_of_group));

}  // namespace
}  // namespace proofledger
