#include "payout/reference_revision.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

TEST(ReferenceRevision, RemovesOnlyARevisionMarkerAfterANumber) {
  for (const char* reference : {"INV-1b", "INV-1-R", "INV-1 v2", "INV-1_rev1", "INV-1 (corrected)", "INV-1 Corr."})
    EXPECT_EQ(find_original_reference(reference), "INV-1") << reference;
  for (const char* reference : {"", "b", "1", "INV-1", "INV-10", "INV-1-2", "2027-Q1", "2027-01 bonus", "Plan B", "v2"})
    EXPECT_EQ(find_original_reference(reference), "") << reference;
}

}  // namespace
}  // namespace proofledger
