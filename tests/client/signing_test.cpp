#include "client/signing.hpp"

#include <gmock/gmock.h>

#include "ledger/authority.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

const Hash chain_id = make_test_hash(1);

Transaction make_payment(uint64_t expiry_time_ms) {
  return make_attempt_transaction(7, make_test_payment(chain_id, 7, "invoice"), Transfer{1, 5, {}, test_currency}, 0,
                                  expiry_time_ms);
}

TEST(Signing, KeyApproverApprovesAgainForANewGeneration) {
  const ApprovalSource source = make_key_approver(chain_id, {{7, KeySeed{{1}}}, {7, KeySeed{{2}}}});
  Transaction transaction = make_payment(1000);
  for (const uint64_t generation : {0U, 5U}) {
    transaction.generation = generation;
    ASSERT_TRUE(collect_approvals(transaction, source));
    sign_transaction(transaction, chain_id, make_test_wallet_key(7));
    EXPECT_EQ(get_approvals(transaction).size(), 2);
    EXPECT_TRUE(has_valid_approvals(transaction));
    EXPECT_THAT(find_invalid_signatures({&transaction, 1}, chain_id), testing::IsEmpty());
  }
}

TEST(Signing, TransactionExpiresWithItsEarliestApproval) {
  const ApprovalSource source = [](const Transaction&) {
    return std::vector{make_approval(make_payment(500), chain_id, 7, make_test_wallet_key(1)),
                       make_approval(make_payment(700), chain_id, 7, make_test_wallet_key(2))};
  };
  for (const auto& [own_time_ms, expected] : {std::pair(0U, 500U), {400U, 400U}, {600U, 500U}}) {
    Transaction transaction = make_payment(own_time_ms);
    ASSERT_TRUE(collect_approvals(transaction, source));
    sign_transaction(transaction, chain_id, make_test_wallet_key(7));
    EXPECT_EQ(transaction.expiry_time_ms, expected);
    EXPECT_THAT(find_invalid_signatures({&transaction, 1}, chain_id), testing::IsEmpty());
  }
}

}  // namespace
}  // namespace proofledger
