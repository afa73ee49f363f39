#include "payout/rewritten_key.hpp"

#include <gmock/gmock.h>

namespace proofledger {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

std::vector<std::string> list_keys(std::string_view template_text, std::string_view key) {
  return list_earlier_keys(KeyTemplate::parse_text(template_text).value(), key).value();
}

TEST(RewrittenKeyTest, ListsBothDateSystemsInBothDirections) {
  EXPECT_THAT(list_keys("s-{a}-x", "s-2027-01-31-x"), UnorderedElementsAre("s-46418-x", "s-44956-x"));
  EXPECT_THAT(list_keys("s-{a}", "s-2027-02"), UnorderedElementsAre("s-46419", "s-44957"));
  EXPECT_THAT(list_keys("s-{a}", "s-46418"),
              UnorderedElementsAre("s-2027-01-31", "s-2027-01", "s-2031-02-01", "s-2031-02"));
}

TEST(RewrittenKeyTest, CombinesTheFormsOfAllFields) {
  EXPECT_THAT(list_keys("{a}/{b}//{c}", "46,418/46,000//2027-02"), Contains("2027-01-31/46000//46419"));
  const KeyTemplate key_template = KeyTemplate::parse_text("{a}/{b}/{c}/{d}/{e}").value();
  EXPECT_FALSE(list_earlier_keys(key_template, "46418/46418/46418/46418/46418"));
}

TEST(RewrittenKeyTest, OrdinaryKeyNeedsNoFurtherLookup) {
  for (const char* field : {"1042", "INV-1042", "1.5", "2027-0001", "2027-13", "2027-02-30", "99999", "464180", "a"})
    EXPECT_THAT(list_keys("salary-2027-01/{a}", std::string("salary-2027-01/") + field), IsEmpty()) << field;
  EXPECT_THAT(list_keys("{id}", "2027-01-31"), IsEmpty());
}

TEST(RewrittenKeyTest, NumberAfterAPrefixIsNoSerialNumber) {
  for (const char* key : {"INV-46418", "INV46418", "Invoice 46418", "refund-44926", "46418-A", "#46418", "INV-46418.1"})
    EXPECT_THAT(list_keys("{id}", key), IsEmpty()) << key;
  for (const char* key : {"s-$46418", "s-USD 46,418.00", "s-46.418,00 EUR", "s-CHF 46'418", "s-46418.00 USD"})
    EXPECT_THAT(list_keys("s-{a}", key), Contains("s-2027-01-31")) << key;
}

}  // namespace
}  // namespace proofledger
