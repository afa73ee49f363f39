#include "payout/payout_name.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

// Another result would make the named payouts of version 0.2.0 unrecognizable.
TEST(PayoutNameTest, NormalizationIsFixed) {
  EXPECT_EQ(normalize_payout_name("Payroll_2027/01 (MÄRZ)"), "payroll2027-01(mÄrz)");
  EXPECT_EQ(normalize_payout_name("--"), "--");
}

TEST(PayoutNameTest, FindsVerbatimKeysOfEarlierVersions) {
  const PayoutLog log{.batches = {{.file = {compute_name_key("Jan-2027")}}}};
  EXPECT_EQ(resolve_name_key(log, "Jan-2027"), compute_name_key("Jan-2027"));
  EXPECT_EQ(resolve_name_key(log, "Feb-2027"), compute_name_key("feb2027"));
}

}  // namespace
}  // namespace proofledger
