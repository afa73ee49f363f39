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

TEST(ReferenceRevision, RemovesAMarkerOfSeveralTokensOrAtTheStart) {
  for (const char* reference : {"INV-1 rev 2", "INV-1 Rev.2", "INV-1 Rev A", "INV-1-R01", "INV-1, corrected",
                                "INV-1 revision", "INV-1 [corrected]", "INV-1 – corrected", "Corrected: INV-1"})
    EXPECT_EQ(find_original_reference(reference), "INV-1") << reference;
  EXPECT_EQ(find_original_reference("Salary January v2"), "Salary January");
  EXPECT_EQ(find_original_reference("給与 corrected"), "給与");
  for (const char* reference : {"corrected", "Rev 2", "Rev A", "Newton 1", "INV-R1001", "–v2"})
    EXPECT_EQ(find_original_reference(reference), "") << reference;
}

TEST(ReferenceRevision, DecrementsOnlyARevisionNumber) {
  EXPECT_EQ(find_previous_revision("INV-1 v2"), "INV-1 v1");
  EXPECT_EQ(find_previous_revision("INV-1 (rev 03)"), "INV-1 (rev 02)");
  for (const char* reference : {"", ".", "INV-2", "INV-1 v1", "INV-1b", "2027-Q2"})
    EXPECT_EQ(find_previous_revision(reference), "") << reference;
}

}  // namespace
}  // namespace proofledger
