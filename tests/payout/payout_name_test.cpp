#include "payout/payout_name.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

// Another result would make the named payouts of version 0.2.0 unrecognizable.
TEST(PayoutNameTest, NormalizationIsFixed) {
  EXPECT_EQ(normalize_payout_name("Payroll_2027/01 (MÄRZ)"), "payroll2027-01(mÄrz)");
  EXPECT_EQ(normalize_payout_name("--"), "--");
  EXPECT_EQ(normalize_payout_name("۱۴۰۵/۱۰"), "۱۴۰۵۱۰");
}

TEST(PayoutNameTest, FindsVerbatimKeysOfEarlierVersions) {
  const PayoutLog log{.batches = {{.file = {compute_name_key("Jan-2027")}}}};
  EXPECT_EQ(resolve_name_key(log, "Jan-2027"), compute_name_key("Jan-2027"));
  EXPECT_EQ(resolve_name_key(log, "Feb-2027"), compute_name_key("feb2027"));
}

PayoutLog make_log(std::initializer_list<const char*> names) {
  PayoutLog log;
  for (const char* name : names)
    log.batches.push_back(
        {.file = {compute_name_key(normalize_payout_name(name))}, .numeral_grouping = compute_numeral_grouping(name)});
  return log;
}

bool finds_recorded_name(const char* recorded_name, const char* name) {
  const PayoutLog log = make_log({recorded_name});
  return resolve_name_key(log, name) == log.batches.front().file.key;
}

TEST(PayoutNameTest, FindsAnotherCaseNormalizationFormOrSeparator) {
  for (const auto& [first, second] : {std::pair("März-2027", "MÄRZ 2027"),
                                      {"Зарплата Январь 2027", "ЗАРПЛАТА январь 2027"},
                                      {"février-2027", "FE\u0301VRIER-2027"},
                                      {"Payroll – January 2027", "Payroll - January-2027"},
                                      {"Payroll (January 2027)", "payroll-january-2027"},
                                      {"Löhne: 2027-01", "LÖHNE\u00A02027/01"}}) {
    EXPECT_TRUE(finds_recorded_name(first, second)) << first;
    EXPECT_TRUE(finds_recorded_name(second, first)) << second;
  }
}

TEST(PayoutNameTest, OtherNamesStayDistinct) {
  for (const auto& [first, second] : {std::pair("März", "Marz"),
                                      {"1:11", "11:1"},
                                      {"1–11", "111"},
                                      {"A+", "A"},
                                      {"(", ")"},
                                      {"\xFF", "\xFE"},
                                      {"ä 1 2 3 4 5 6 7 8 9 10 11 12 13", "ä 1"}}) {
    EXPECT_FALSE(finds_recorded_name(first, second)) << first;
    EXPECT_FALSE(finds_recorded_name(second, first)) << second;
  }
}

TEST(PayoutNameTest, DifferentlyGroupedNonAsciiDigitsAreDistinct) {
  for (const auto& [first, second] :
       {std::pair("۱/۱۱", "۱۱/۱"), {"۱–۱۱", "۱۱۱"}, {"1/１１", "1１/１"}, {"一/十一", "一十/一"}}) {
    const PayoutLog log = make_log({first});
    const bool is_distinct =
        resolve_name_key(log, second) != log.batches[0].file.key &&
        resolve_name_key(make_log({second}), first) != compute_name_key(normalize_payout_name(second));
    EXPECT_TRUE(is_distinct) << first;
  }
}

TEST(PayoutNameTest, IgnoresASeparatorBesideAWordWithANumeralCharacter) {
  for (const auto& [left, right] : {std::pair<std::string, std::string>("张三", "2027-01"),
                                    {"2027-01", "千葉"},
                                    {"２０２７", "九州"},
                                    {"2027-01", "九十九"},
                                    {"2027-01", "①"},
                                    {"张三", "一月"},
                                    {"第一", "千葉"},
                                    {"张三", "二〇二七"}}) {
    const std::string joined = left + right;
    for (const char* separator : {" ", "-", "_", "/"}) {
      const std::string separated = fmt::format("{}{}{}", left, separator, right);
      EXPECT_TRUE(finds_recorded_name(separated.c_str(), joined.c_str())) << separated;
      EXPECT_TRUE(finds_recorded_name(joined.c_str(), separated.c_str())) << separated;
    }
  }
}

TEST(PayoutNameTest, DifferentlyGroupedNumeralsBesideACjkWordAreDistinct) {
  EXPECT_FALSE(finds_recorded_name("工资 １/１１", "工资 １１/１"));
  for (const char* recorded_name : {"工资 二/十一", "工资 二十/一", "工资 二十一"}) {
    for (const std::string name : {"工资 二/十一", "工资 二十/一", "工资 二十一"})
      EXPECT_EQ(is_name_ambiguous(make_log({recorded_name}), name), name != recorded_name) << recorded_name << name;
  }
  EXPECT_TRUE(is_name_ambiguous(make_log({"工资 十/一"}), "工资 十一"));
  for (const char* name : {"工资-十-一", "工资十 一", "工资 十/二"})
    EXPECT_FALSE(is_name_ambiguous(make_log({"工资 十/一"}), name)) << name;
}

TEST(PayoutNameTest, EntriesKeepEachGroupingDistinctInEverySpelling) {
  const std::array<std::array<const char*, 3>, 3> spellings{{{"Rent ۱/۱۱", "rent-۱-۱۱", "Rent: ۱:۱۱"},
                                                             {"Rent ۱۱/۱", "RENT ۱۱.۱", "Rent ۱۱–۱"},
                                                             {"Rent ۱۱۱", "rent۱۱۱", "Rent (۱۱۱)"}}};
  PayoutLog log;
  for (const auto& names : spellings) {
    const PayoutBatch batch{.entry_nonce = log.next_entry_nonce,
                            .payout_nonce = log.next_entry_nonce,
                            .file = {resolve_name_key(log, names[0])},
                            .first_row_nonce = payout_row_nonces.first,
                            .checked_height = 7,
                            .numeral_grouping = compute_numeral_grouping(names[0])};
    EXPECT_TRUE(log.find_payout(batch.file.key).empty()) << names[0];
    log.add_transaction({0, batch.entry_nonce, encode_entry_expiry(batch), encode_log_entry(batch).value()}, 100);
    EXPECT_TRUE(log.batches.back() == batch);
  }
  // Version 0.2.0 must find the first.
  EXPECT_EQ(log.batches[0].file.key, compute_name_key("rent۱۱۱"));
  for (size_t index = 0; index < spellings.size(); ++index) {
    for (const char* name : spellings[index])
      EXPECT_EQ(resolve_name_key(log, name), log.batches[index].file.key) << name;
  }
}

TEST(PayoutNameTest, FindsTheKeyOfVersion020ForNonAsciiDigits) {
  const PayoutKey recorded_key = compute_name_key("rent۱۱۱");
  const PayoutLog log{.batches = {{.file = {recorded_key}, .records_skips = false}}};
  EXPECT_EQ(resolve_name_key(log, "Rent ۱/۱۱"), recorded_key);
  EXPECT_EQ(resolve_name_key(log, "Rent: ۱–۱۱"), recorded_key);
  for (const char* name : {"Rent ۱۱/۱", "Rent ۱/۱۱", "rent۱۱۱"}) EXPECT_TRUE(is_name_ambiguous(log, name)) << name;
  EXPECT_FALSE(is_name_ambiguous(log, "Rent ۱۱/۲"));
}

TEST(PayoutNameTest, EarlierKeyThatShowsTheGroupingIsUnambiguous) {
  for (const auto& [hashed_name, name] :
       {std::pair("rent1-11", "Rent 1/11"), {"张三2027-01", "张三 2027-01"}, {"Rent ۱/۱۱", "Rent ۱/۱۱"}}) {
    const PayoutLog log{.batches = {{.file = {compute_name_key(hashed_name)}, .records_skips = false}}};
    EXPECT_EQ(resolve_name_key(log, name), log.batches[0].file.key) << name;
    EXPECT_FALSE(is_name_ambiguous(log, name)) << name;
  }
}

TEST(PayoutNameTest, SpellingsThatWereRecordedSeparatelyStayDistinct) {
  const PayoutLog log = make_log({"März 1", "MÄRZ 1"});
  EXPECT_EQ(resolve_name_key(log, "märz-1"), log.batches[0].file.key);
  EXPECT_EQ(resolve_name_key(log, "MÄRZ-1"), log.batches[1].file.key);
  EXPECT_EQ(resolve_name_key(log, "März: 1"), compute_name_key("märz:1"));
}

}  // namespace
}  // namespace proofledger
