#include "payout/reference_revision.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace proofledger {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

TEST(ReferenceRevision, RemovesOnlyARevisionMarkerAfterANumber) {
  for (const char* reference : {"INV-1b", "INV-1-R", "INV-1 v2", "INV-1_rev1", "INV-1 (corrected)", "INV-1 Corr."})
    EXPECT_THAT(list_earlier_references(reference), Contains("INV-1")) << reference;
  for (const char* reference : {"", "b", "1", "INV-1", "INV-10", "INV-1-2", "2027-Q1", "2027-01 bonus", "Plan B", "v2"})
    EXPECT_THAT(list_earlier_references(reference), IsEmpty()) << reference;
}

TEST(ReferenceRevision, RemovesAMarkerOfSeveralTokensOrAtTheStart) {
  for (const char* reference : {"INV-1 rev 2", "INV-1 Rev.2", "INV-1 Rev A", "INV-1-R01", "INV-1, corrected",
                                "INV-1 revision", "INV-1 [corrected]", "INV-1 – corrected", "Corrected: INV-1"})
    EXPECT_THAT(list_earlier_references(reference), Contains("INV-1")) << reference;
  EXPECT_THAT(list_earlier_references("Salary January v2"), Contains("Salary January"));
  EXPECT_THAT(list_earlier_references("給与 corrected"), Contains("給与"));
  for (const char* reference : {"corrected", "Rev 2", "Rev A", "Newton 1", "INV-R1001", "–v2"})
    EXPECT_THAT(list_earlier_references(reference), IsEmpty()) << reference;
}

TEST(ReferenceRevision, RemovesBracketsAfterALeadingMarker) {
  for (const char* reference : {"Corrected (INV-1)", "Corrected (INV-1", "Corrected [INV-1]"})
    EXPECT_TRUE(list_earlier_references(reference).contains("INV-1")) << reference;
}

TEST(ReferenceRevision, ListsNoSpuriousCandidate) {
  for (const char* reference :
       {"INV-1b", "INV-1-R", "INV-1 (corrected)", "INV-1 Corr.", "INV-1 Rev A", "INV-1, corrected", "INV-1 revision",
        "INV-1 [corrected]", "INV-1 – corrected", "Corrected: INV-1"})
    EXPECT_THAT(list_earlier_references(reference), ElementsAre("INV-1")) << reference;
  EXPECT_THAT(list_earlier_references("給与 corrected"), ElementsAre("給与"));
  EXPECT_THAT(list_earlier_references("INV-1 v1"), ElementsAre("INV-1", "INV-1 V0", "INV-1 v0"));
  EXPECT_THAT(list_earlier_references("INV-1_rev1"), ElementsAre("INV-1", "INV-1_REV0", "INV-1_Rev0", "INV-1_rev0"));
  EXPECT_THAT(list_earlier_references("INV-1-R01"),
              ElementsAre("INV-1", "INV-1-R0", "INV-1-R00", "INV-1-r0", "INV-1-r00"));
  EXPECT_THAT(list_earlier_references("INV-1 rev 2"), ElementsAre("INV-1", "INV-1 REV 0", "INV-1 REV 1", "INV-1 Rev 0",
                                                                  "INV-1 Rev 1", "INV-1 rev 0", "INV-1 rev 1"));
  EXPECT_THAT(list_earlier_references("INV-1 Rev.2"), ElementsAre("INV-1", "INV-1 REV.0", "INV-1 REV.1", "INV-1 Rev.0",
                                                                  "INV-1 Rev.1", "INV-1 rev.0", "INV-1 rev.1"));
  EXPECT_THAT(list_earlier_references("Salary January v2"),
              ElementsAre("Salary January", "Salary January V0", "Salary January V1", "Salary January v0",
                          "Salary January v1"));
}

TEST(ReferenceRevision, ListsBothCasesOfARevisionLetter) {
  EXPECT_THAT(list_earlier_references("INV-1 Rev B"), Contains("INV-1 rev a"));
  EXPECT_THAT(list_earlier_references("INV-1 rev b"), Contains("INV-1 Rev A"));
}

TEST(ReferenceRevision, DecrementsOnlyARevisionNumber) {
  EXPECT_THAT(list_earlier_references("INV-1 v2"),
              ElementsAre("INV-1", "INV-1 V0", "INV-1 V1", "INV-1 v0", "INV-1 v1"));
  EXPECT_THAT(list_earlier_references("INV-1 (rev 03)"), Contains("INV-1 (rev 02)"));
  EXPECT_THAT(list_earlier_references("INV-1b"), ElementsAre("INV-1"));
  for (const char* reference : {"", ".", "INV-2", "2027-Q2", "Fee 2.0", "-5", "(Jan) rent"})
    EXPECT_THAT(list_earlier_references(reference), IsEmpty()) << reference;
}

TEST(ReferenceRevision, ListsExactlyTheEarlierRevisionsOfTheSameOriginal) {
  const std::vector<std::string> originals{"INV-1", "INV-11", "42", "PO-1A", "PO-1B", "New York Co.", "[A-1]", "給与"};
  for (const char* pattern : {"{0} v{1}", "{0}-R{1:02}", "{0} (rev {1})", "{0} Rev {2:c}", "{0} v{1}.0"}) {
    const auto format_revision = [&](const std::string& original, int number) {
      return fmt::format(fmt::runtime(pattern), original, number, 'A' + number - 1);
    };
    for (const char* prefix : {"", "Corrected ", "Corrected – ", "UPDATED: "}) {
      for (const std::string& original : originals) {
        for (int number = 1; number <= 10; ++number) {
          const std::string revision = prefix + format_revision(original, number);
          const std::set<std::string> references = list_earlier_references(revision);
          for (const std::string& other : originals) {
            ASSERT_EQ(references.contains(other), other == original) << revision << ", " << other;
            for (int paid_number = 1; paid_number <= 10; ++paid_number) {
              const bool is_earlier = paid_number < number || (paid_number == number && *prefix != 0);
              const std::string paid = format_revision(other, paid_number);
              ASSERT_EQ(references.contains(paid), other == original && is_earlier) << revision << ", " << paid;
            }
          }
        }
      }
    }
  }
}

}  // namespace
}  // namespace proofledger
