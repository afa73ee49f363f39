#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "payout/revision_table.hpp"
#include "support/known_failure.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

using Payments = std::vector<std::pair<AccountId, std::string>>;

size_t count_matches(const Payments& payments, const Payments& rows) {
  RevisionTable table;
  for (const auto& [recipient, text] : rows) table.add_row({recipient, 2, encode_reference(text).value()}, text);
  Nonce nonce = 0;
  for (const auto& [recipient, text] : payments) {
    const PaidTransfer paid{{recipient, 1, encode_reference(text).value()}, nonce++};
    const Fingerprint fingerprint = compute_fingerprint(paid.transfer);
    if (table.may_match_any_row(fingerprint) && table.may_match_open_row(fingerprint)) table.match_transfer(paid);
  }
  return std::move(table).take_matches().size();
}

/// The payment has the recipient 1.
bool is_revision(const std::string& paid, const std::string& row, AccountId recipient = 1) {
  return count_matches({{1, paid}}, {{recipient, row}}) != 0;
}

constexpr std::array marked_patterns{
    "{} v2",           "{}_rev1",        "{} (corrected)",  "{} Corr.",        "{} rev 2",       "{} Rev.2",
    "{} Rev. 1",       "{} Rev A",       "{} rev b",        "{}-R01",          "{}, corrected",  "{} revision",
    "{} [corrected]",  "{} – corrected", "{} v1 corrected", "{} v2 corrected", "{} (rev 03)",    "{} v30",
    "{} v1.1",         "Corrected: {}",  "Corrected ({})",  "Corrected ({}",   "Corrected [{}]", "Corrected ( {} )",
    "Corrected ({}).", "Corrected “{}”"};

TEST(ReferenceRevision, EveryMarkerRevisesOnlyItsOriginal) {
  const std::array originals{
      "INV-1", "INV-10", "INV-1-2", "給与", "Salary January", "Invoice 2027-000123", "Fees of Acme (Europe) Inc."};
  for (const char* pattern : marked_patterns) {
    for (const char* original : originals) {
      const std::string row = fmt::format(fmt::runtime(pattern), original);
      for (const char* paid : originals) {
        for (const AccountId recipient : {1, 2})
          EXPECT_EQ(is_revision(paid, row, recipient), paid == original) << paid << ", " << row;
      }
    }
  }
}

TEST(ReferenceRevision, EveryMarkerReplacesEveryOtherOfAShortReference) {
  for (const char* paid_pattern : marked_patterns) {
    const std::string paid = fmt::format(fmt::runtime(paid_pattern), "A-1");
    if (paid.size() > sizeof(ClientReference)) continue;
    EXPECT_TRUE(is_revision(paid, "a 1")) << paid;
    for (const char* pattern : marked_patterns) {
      EXPECT_EQ(is_revision(paid, fmt::format(fmt::runtime(pattern), "A-1")), pattern != paid_pattern)
          << paid << ", " << pattern;
      EXPECT_FALSE(is_revision(paid, fmt::format(fmt::runtime(pattern), "A-2"))) << paid << ", " << pattern;
    }
  }
}

TEST(ReferenceRevision, AnotherMarkerReplacesThatOfAHashedReference) {
  EXPECT_TRUE(is_revision("Invoice 2027-000123 v1 corrected", "Invoice 2027-000123 v2 corrected"));
  EXPECT_TRUE(is_revision("Invoice 2027-000123 rev a", "Invoice 2027-000123 Rev B"));
  EXPECT_TRUE(is_revision("Invoice 2027-000123 Rev A", "Invoice 2027-000123 rev b"));
  EXPECT_TRUE(is_revision("Invoice 2027-000123 v2", "Corrected Invoice 2027-000123"));
  for (const char* paid_pattern : {"{} v2", "{}-v3", "{} Rev 1", "{} (corrected)", "Corrected {}", "Revised: {}"}) {
    const std::string paid = fmt::format(fmt::runtime(paid_pattern), "Invoice 2027-000123");
    for (const char* pattern : marked_patterns) {
      const std::string row = fmt::format(fmt::runtime(pattern), "Invoice 2027-000123");
      EXPECT_EQ(is_revision(paid, row), paid != row) << paid << ", " << row;
      EXPECT_FALSE(is_revision(paid, fmt::format(fmt::runtime(pattern), "Invoice 2027-000124"))) << pattern;
    }
  }
}

TEST(ReferenceRevision, FindsAnUncommonOrRemovedMarkerOfAHashedReference) {
  for (const auto& [paid, row] : {std::pair("Invoice 2027-0123 [fix 2]", "Corrected Invoice 2027-0123"),
                                  {"Invoice 2027-0123 v2", "Invoice 2027-0123"}}) {
    SCOPED_TRACE(row);
    const bool is_refused = is_revision(paid, row);
    expect_known_failure("a hash has no stem", [&] { EXPECT_TRUE(is_refused); });
  }
}

TEST(ReferenceRevision, ReplacedMarkerKeepsThePunctuationOfTheOriginal) {
  for (const std::string original : {"#2027-0123 Hosting", "Invoice (2027-0123)", "2027-0123 Acme Inc."}) {
    EXPECT_TRUE(is_revision(original + " v2", original + " corrected")) << original;
    EXPECT_TRUE(is_revision(original + " v2", "Corrected: " + original)) << original;
    EXPECT_TRUE(is_revision("Corrected " + original, original + " (v3)")) << original;
  }
  EXPECT_FALSE(is_revision("#2027-0123 Hosting v2", "#2027-0124 Hosting corrected"));
}

TEST(ReferenceRevision, SeparatorOfAReplacedMarkerIsNotPartOfTheOriginal) {
  for (const auto& [paid, row] : {std::pair("#2027-0123 Hosting-v2", "#2027-0123 Hosting-corrected"),
                                  {"#2027-0123 Hosting_v2", "#2027-0123 Hosting_corrected"},
                                  {"#2027-0123 Hosting v2", "#2027-0123 Hosting, corrected"},
                                  {"#2027-0123 Hosting v2", "Corrected:#2027-0123 Hosting"},
                                  {"Invoice (2027-0123)-v2", "Invoice (2027-0123)-corrected"},
                                  {"# 2027-0123 Hosting v2", "# 2027-0123 Hosting corrected"}}) {
    EXPECT_TRUE(is_revision(paid, row)) << row;
  }
  EXPECT_FALSE(is_revision("#2027-0123 Hosting-v2", "#2027-0124 Hosting-corrected"));
}

TEST(ReferenceRevision, FindsALeadingVersionOfABareNumber) {
  for (const auto& [paid, row] :
       {std::pair("#1002", "[v2] #1002"), {"#1002", "Rev 2, #1002"}, {"Rev 1: #1002", "Rev 2: #1002"}}) {
    SCOPED_TRACE(row);
    const bool is_refused = is_revision(paid, row);
    expect_known_failure("the version may start a serial number", [&] { EXPECT_TRUE(is_refused); });
  }
}

TEST(ReferenceRevision, LeadingSerialNumberIsNoVersion) {
  const bool is_refused = is_revision("Rev 01/2027 share", "Rev 02/2027 share");
  expect_known_failure("the month has the form of a version", [&] { EXPECT_FALSE(is_refused); });
}

TEST(ReferenceRevision, CaseOfALeadingVersionDoesNotMatter) {
  EXPECT_TRUE(is_revision("V1 Invoice 2027-0123", "v2 Invoice 2027-0123"));
  EXPECT_TRUE(is_revision("[v1] Invoice 2027-0123", "[V2] Invoice 2027-0123"));
}

TEST(ReferenceRevision, FindsTheOriginalOfALeadingOrMinorVersion) {
  for (const auto& [paid, row] : {std::pair("1", "Rev 1-b"),
                                  {"INV-1", "v2 INV-1"},
                                  {"Invoice 2027-0123 v1.1", "Invoice 2027-0123 v1.2"},
                                  {"1001", "v2 1001"},
                                  {"#1002", "Rev 2: #1002"},
                                  {"INV-1", "Rev. 2: INV-1"},
                                  {"INV-1", "v1.1 INV-1"},
                                  {"v2 INV-1", "v3 INV-1"},
                                  {"Invoice 2027-0123", "[V2] Invoice 2027-0123"},
                                  {"Invoice 2027-0123 v1", "Invoice 2027-0123 v1.1"},
                                  {"Invoice 2027-0123 v1.3", "Invoice 2027-0123 v2.0"},
                                  {"Invoice 2027-0123 v1.3", "Invoice 2027-0123 v2"}}) {
    EXPECT_TRUE(is_revision(paid, row)) << paid << ", " << row;
  }
}

TEST(ReferenceRevision, LeadingSerialNumberOrWeekIsNoVersion) {
  for (const auto& [paid, row] : {std::pair("V01-2027", "V02-2027"),
                                  {"v1 lön", "v2 lön"},
                                  {"Rev 01 2027", "Rev 02 2027"},
                                  {"V12 Jan 2027", "V12 Feb 2027"},
                                  {"INV-1", "v2 INV-2"}})
    EXPECT_FALSE(is_revision(paid, row)) << row;
  EXPECT_FALSE(is_revision("V1 Rent 2027", "V2 Rent 2027", 2));
  EXPECT_EQ(count_matches({{1, "v1 lön 2027"}, {2, "v1 lön 2027"}}, {{1, "v2 lön 2027"}, {2, "v2 lön 2027"}}), 0);
}

TEST(ReferenceRevision, AnyUnicodePunctuationSeparatesAMarker) {
  for (const std::string original : {"1001", "給与", "請求書2027-000123"}) {
    for (const char* marker : {"：v2", "［v2］", "＿v2", "・v2", "〔v2〕", "｜v2", "～v2", "･v2", "«v2»", "·v2", "،v2"})
      EXPECT_TRUE(is_revision(original, original + marker)) << original << marker;
    EXPECT_TRUE(is_revision(original, "Corrected：" + original)) << original;
  }
  for (const std::string original : {"（）", "・・・", "§"})
    EXPECT_TRUE(is_revision(original, original + "v2")) << original;
  for (const auto& [paid, row] : {std::pair("給与：１月", "給与：２月"),
                                  {"1・11", "11・1"},
                                  {"給与＿Ａ", "給与＿Ｂ"},
                                  {"ビル", "ビール"},
                                  {"佐木", "佐々木"}})
    EXPECT_FALSE(is_revision(paid, row)) << row;
}

TEST(ReferenceRevision, FindsAMarkerInFullWidthPunctuation) {
  for (const char* row : {"INV-1\uFF08v2\uFF09", "INV-1\u3000v2", "INV-1\u3010v2\u3011"}) {
    EXPECT_TRUE(is_revision("INV-1", row)) << row;
  }
  EXPECT_FALSE(is_revision("INV-1", "INV-2\uFF08v2\uFF09"));
}

TEST(ReferenceRevision, FindsALowerCounterInEveryCaseAndPadding) {
  for (const std::string original : {"INV-1", "Invoice 2027-000123"}) {
    for (const auto& [paid, row] : {std::pair(" V0", " v1"),
                                    {"_REV0", "_rev1"},
                                    {" Rev 1", " rev 2"},
                                    {" rev.1", " Rev.2"},
                                    {"-r0", "-R01"},
                                    {"-R00", "-R01"},
                                    {" (rev 02)", " (rev 03)"}})
      EXPECT_TRUE(is_revision(original + paid, original + row)) << original << paid;
  }
}

TEST(ReferenceRevision, FindsALowerCounterOfAnotherRecipient) {
  for (const std::string prefix : {"INV-1 v", "INV-1 rev ", "Invoice 2027-000123 v", "Salary January Rev."})
    EXPECT_TRUE(is_revision(prefix + "1", prefix + "2", 2)) << prefix;
  for (const std::string prefix : {"INV-1-R0", "Salary January v"}) {
    const bool is_refused = is_revision(prefix + "1", prefix + "2", 2);
    expect_known_failure("the counter has the form of a serial number", [&] { EXPECT_TRUE(is_refused) << prefix; });
  }
}

TEST(ReferenceRevision, AnyWordsAroundAnIdentifierReviseItsPaymentToTheSameRecipient) {
  for (const char* original : {"INV-1", "Invoice 2027-000123"}) {
    for (const char* pattern : {"Korrektur {}", "{} corrigé", "{} (訂正)", "Nueva factura {}", "{} v2 final"}) {
      const std::string row = fmt::format(fmt::runtime(pattern), original);
      EXPECT_TRUE(is_revision(original, row)) << row;
      EXPECT_FALSE(is_revision(original, row, 2)) << row;
    }
  }
  for (const char* row : {"INV-1b", "INV-1-R"}) EXPECT_TRUE(is_revision("INV-1", row, 2)) << row;
  EXPECT_EQ(count_matches({{1, "Jan 2027"}, {2, "Jan 2027"}}, {{1, "Bonus Jan 2027"}, {2, "Bonus Jan 2027"}}), 0);
}

TEST(ReferenceRevision, PeriodsInstalmentsAndOtherNumbersAreNoRevisions) {
  const std::array references{"",
                              ".",
                              "b",
                              "1",
                              "2",
                              "-5",
                              "v2",
                              "corrected",
                              "Rev 2",
                              "Rev A",
                              "Newton 1",
                              "Plan",
                              "Plan B",
                              "INV-R1001",
                              "INV-1a",
                              "INV-1b",
                              "INV-2",
                              "INV-10",
                              "INV-1-2",
                              "INV-12",
                              "2027-Q1",
                              "2027-Q2",
                              "2027-01",
                              "2027-02",
                              "2027-01 bonus",
                              "Fee",
                              "Fee 1.0",
                              "Fee 2.0",
                              "(Jan) rent",
                              "(Feb) rent",
                              "rent",
                              "EMP-7 Jan",
                              "EMP-7 Feb",
                              "EMP-7 W1",
                              "EMP-7 W2",
                              "Jan EMP-7",
                              "Feb EMP-7",
                              "Salary January 2027",
                              "Salary February 2027",
                              "Jan 2027",
                              "Feb 2027",
                              "2027年1月",
                              "2027年2月"};
  for (const char* paid : references) {
    for (const char* row : references) EXPECT_FALSE(is_revision(paid, row)) << paid << ", " << row;
  }
  EXPECT_FALSE(is_revision("payout", "New payout"));
}

TEST(ReferenceRevision, AnotherRecipientsSerialNumberOrSharedReferenceIsNoRevision) {
  for (const std::string prefix : {"Room R1", "2027-R0", "Villa V1", "Deposit 2027 for room R1"}) {
    EXPECT_FALSE(is_revision(prefix + "2", prefix + "3", 2)) << prefix;
    EXPECT_TRUE(is_revision(prefix + "2", prefix + "3")) << prefix;
  }
  EXPECT_EQ(count_matches({{1, "Salary"}, {2, "Salary"}}, {{3, "Salary v2"}}), 0);
  EXPECT_EQ(count_matches({{1, "Salary"}}, {{2, "Salary v2"}, {3, "Salary v2"}}), 0);
  EXPECT_EQ(count_matches({{1, "Salary"}, {2, "Salary"}, {3, "Salary"}}, {{3, "Salary v2"}}), 1);
  EXPECT_EQ(count_matches({{1, "Salary"}, {2, "Salary"}}, {{2, "Salary v2"}, {1, "Salary v2"}}), 2);
  EXPECT_EQ(count_matches({{1, "INV-1"}, {1, "INV-1 v2"}}, {{3, "INV-1 v3"}}), 1);
}

TEST(ReferenceRevision, AnAddedMarkerRevisesAnyReferenceOfAnyRecipient) {
  for (const char* paid : {"R-12", "V12", "Fix 12", "INV-1\nMarch", "A\tB 1", "New hire bonus", "New York", "Bug fix",
                           "Room R12", "INV-1 R1", "***", "Invoice \"2027-0123\"...)"}) {
    for (const char* pattern : marked_patterns) {
      const std::string row = fmt::format(fmt::runtime(pattern), paid);
      for (const AccountId recipient : {1, 2}) EXPECT_TRUE(is_revision(paid, row, recipient)) << row << recipient;
    }
  }
  EXPECT_TRUE(is_revision("給与", "給与v2", 2));
  EXPECT_TRUE(is_revision("給与v1", "給与v2"));
  EXPECT_TRUE(is_revision("A\t1 v1", "A\t1 v2", 2));
  EXPECT_TRUE(is_revision("New York office 2027", "New York office 2027b", 2));
  EXPECT_FALSE(is_revision("Mär 26", "Mär 27"));
}

TEST(ReferenceRevision, AnotherRecipientsMarkerIsReplacedOnlyOnAStemWithANumber) {
  EXPECT_FALSE(is_revision("Bug fix 12", "Bug fix 37", 2));
  EXPECT_FALSE(is_revision("Fixed fee", "New fee", 2));
  EXPECT_TRUE(is_revision("INV-1 v2", "Corrected INV-1", 2));
  EXPECT_TRUE(is_revision("Rent Rev. 1", "Rent Rev 2", 2));
  EXPECT_TRUE(is_revision("Room R12 Rev 1", "Room R12 Rev 2", 2));
}

TEST(ReferenceRevision, ASharedReferenceDoesNotHideAUniqueOneWithItsStem) {
  EXPECT_EQ(count_matches({{1, "INV-1"}, {1, "INV-1"}, {1, "INV-1 v2"}}, {{3, "INV-1 v3"}}), 1);
}

TEST(ReferenceRevision, FindsTheEarlierRevisionsOfOnlyTheSameOriginal) {
  const std::vector<std::string> originals{
      "INV-1", "INV-11", "42", "PO-1A", "PO-1B", "New York Co.", "[A-1]", "給与", "Invoice 2027-000123"};
  const std::set<std::string> enumerated_references{"Invoice 2027-000123 v2", "Invoice 2027-000123 v3",
                                                    "Invoice 2027-000123 (rev 2)", "Invoice 2027-000123 (rev 3)"};
  for (const char* pattern : {"{0} v{1}", "{0}-R{1:02}", "{0} (rev {1})", "{0} Rev {2:c}", "{0} v{1}.0"}) {
    const auto format_revision = [&](const std::string& original, int number) {
      return fmt::format(fmt::runtime(pattern), original, number, 'A' + number - 1);
    };
    for (const char* prefix : {"", "Corrected ", "Corrected – ", "UPDATED: "}) {
      for (const std::string& original : originals) {
        for (int number = 1; number <= 10; ++number) {
          const std::string revision = prefix + format_revision(original, number);
          for (const std::string& other : originals) {
            ASSERT_EQ(is_revision(other, revision), other == original) << revision << ", " << other;
            for (int paid_number = 1; paid_number <= 10; ++paid_number) {
              const std::string paid = format_revision(other, paid_number);
              // A short reference, or a common marker after a number, also shows that a later revision is paid.
              const bool is_comparable = paid_number <= number || paid.size() <= sizeof(ClientReference) ||
                                         enumerated_references.contains(paid);
              ASSERT_EQ(is_revision(paid, revision), other == original && is_comparable && paid != revision)
                  << revision << ", " << paid;
            }
          }
        }
      }
    }
  }
}

}  // namespace
}  // namespace proofledger
