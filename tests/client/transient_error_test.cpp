#include "client/transient_error.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

TEST(TransientErrorTest, RetryableColumnOfEveryModuleDecides) {
  for (const ErrorCode& code :
       std::vector<ErrorCode>{"token_not_received", "timeout", "index_lagging", "query_timeout", "overloaded"})
    EXPECT_TRUE(is_transient_error({code, ""})) << code;
  for (const ErrorCode& code :
       std::vector<ErrorCode>{"unauthenticated", "chain_mismatch", "possible_duplicate", "pruned", "unknown_account"})
    EXPECT_FALSE(is_transient_error({code, ""})) << code;
  EXPECT_FALSE(is_transient_error({ErrorCode::from_name("retryable"), ""}));
}

}  // namespace
}  // namespace proofledger
