#include "payout/payout_name.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

using NamePairs = std::vector<std::pair<std::string, std::string>>;

bool is_similar_name(const std::string& earlier_name, const std::string& name) {
  return list_similar_names(name).contains(compute_name_key(normalize_payout_name(earlier_name)));
}

TEST(PayoutNameTest, FindsSingleTypingErrors) {
  for (const char* name : {"jam-2027", "Jn-2027", "jann_2027", "jna 2027", "jan-2026", "jan-2072", "jan-20277",
                           "jan-227", "jan-2O27", "jan=2027", "jan-2027,", "j4an-2027", "jän-2027", "an-2027"}) {
    EXPECT_TRUE(is_similar_name("Jan-2027", name)) << name;
  }
  for (const char* name : {"202701", "2027-1", "2027-011", "2027-001", "20270-1"})
    EXPECT_TRUE(is_similar_name("2027-01", name)) << name;
}

TEST(PayoutNameTest, AcceptsLaterNamesOfASequence) {
  const NamePairs pairs{{"2027-01", "2027-02"},       {"2027-01", "2027-10"},   {"q1-2027", "q2-2027"},
                        {"2027-bonus", "2028-bonus"}, {"run-1", "run-10"},      {"run-1012", "run-1021"},
                        {"run-a", "run-b"},           {"bonus", "bonus2"},      {"2027-01", "2027-01-2"},
                        {"20270101", "20270108"},     {"Jun-2027", "Jul-2027"}, {"juni", "juli"}};
  for (const auto& [earlier_name, name] : pairs) EXPECT_FALSE(is_similar_name(earlier_name, name)) << name;
}

TEST(PayoutNameTest, FindsVerbatimKeysOfEarlierVersions) {
  EXPECT_EQ(list_similar_names("Jan_2027").at(compute_name_key("Jan-2027")), "Jan-2027");
}

TEST(PayoutNameTest, HandlesInvalidUtf8AndLongNames) {
  EXPECT_TRUE(is_similar_name("\x80z", "\x80"));
  EXPECT_TRUE(is_similar_name(std::string(255, 'a'), std::string(256, 'a')));
  EXPECT_TRUE(list_similar_names(std::string(257, 'a')).empty());
}

}  // namespace
}  // namespace proofledger
