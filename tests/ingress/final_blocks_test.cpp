#include "queries/final_blocks.hpp"

#include <gtest/gtest.h>

#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

TEST(ReceiptNoticeTest, LargestBlockWithConflictsAndTheLongestFinalityProofFitsInMessages) {
  std::vector<Transaction> transactions(block_transaction_count_max, {.operation = OpenAccount{}});
  std::vector<ReceiptRequest> requests(transactions.size());
  for (uint32_t index = 0; index < requests.size(); ++index) requests[index].record_index = index;
  const BlockPtr block = make_test_block({}, std::move(transactions));
  const BlockResults results{std::vector<ExecutionResult>(block_transaction_count_max, Outcome::not_registrar)};
  const auto outcomes = std::make_shared<const BlockOutcomes>(build_block_outcomes(*block, results));
  const FinalBlock final_block{block, outcomes};
  const BlockHeader header{.outcome_count = block_transaction_count_max, .outcome_root = outcomes->tree.get_root()};
  const FinalityProof finality{std::vector(finality_header_count_max, header),
                               {.aggregate = {SignerSet::create_empty(member_count_max)}}};

  ResponseBatch responses;
  add_receipt_notices(final_block, finality, requests, responses);
  size_t transaction_count = 0;
  for (const SharedBytes& message : responses.messages) {
    EXPECT_LE(message->size(), message_size_max);
    const auto notice = std::get<ReceiptNotice>(decode<ClientResponse>(*message).value());
    EXPECT_TRUE(verify_outcome_inclusion(notice.proof));
    transaction_count += notice.other_transactions.size();
  }
  EXPECT_EQ(transaction_count, block_transaction_count_max);
}

}  // namespace
}  // namespace proofledger
