#include "payout/spreadsheet_amount.hpp"

#include <gmock/gmock.h>

namespace proofledger {
namespace {

constexpr Currency usd{{'U', 'S', 'D'}, 2};
constexpr Currency eur{{'E', 'U', 'R'}, 2};
constexpr Currency jpy{{'J', 'P', 'Y'}, 0};
constexpr Currency kwd{{'K', 'W', 'D'}, 3};

/// Reads `text` as the only amount of a file without a declared total.
Result<Amount> read_amount(std::string_view text, const Currency& currency = usd, char decimal_separator = 0) {
  const AmountParser parser(currency);
  DecimalSurvey survey;
  survey.add_amount(parser, text, 1);
  return (decimal_separator != 0 ? Result<char>(decimal_separator) : survey.choose_separator(std::nullopt))
      .and_then([&](char separator) { return parser.read_amount(text, separator).amount; });
}

struct AmountCase {
  std::string_view text;
  Amount amount = 0;
  Currency currency = usd;
  char decimal_separator = 0;
};

TEST(SpreadsheetAmount, ReadsEveryTextThatHasOneReading) {
  const std::vector<AmountCase> cases{
      {"12", 1200},
      {"12.5", 1250},
      {"12,50", 1250},
      {".5", 50},
      {"007.00", 700},
      {"1,234.50", 123450},
      {"1.234,50", 123450},
      {"1 234,5", 123450},
      {"1\u00A0234", 123400},
      {"1\u202F234,50", 123450},
      {"1'234.50", 123450},
      {"1\u2019234.50", 123450},
      {"1,234,567", 123456700},
      {"1.234.567", 123456700},
      {"12,34,567.00", 123456700},
      {"$1,234.50", 123450},
      {"usd 5", 500},
      {"US$5", 500},
      {"12.5000", 1250},
      {.text = "5.0", .amount = 5, .currency = jpy},
      {"92233720368547758.07", amount_max},
      {.text = "12,50\u00A0€", .amount = 1250, .currency = eur},
      {.text = "¥1,234,567", .amount = 1234567, .currency = jpy},
      {.text = "0.125", .amount = 125, .currency = kwd},
      {.text = "1234,567", .amount = 1234567, .currency = kwd},
      {.text = "1,234.567", .amount = 1234567, .currency = kwd},
      {.text = "1,234", .amount = 123400, .decimal_separator = '.'},
      {.text = "1.234", .amount = 1234, .currency = jpy, .decimal_separator = ','},
      {.text = "1.234", .amount = 1234, .currency = kwd, .decimal_separator = '.'},
      {.text = "1.234", .amount = 1234000, .currency = kwd, .decimal_separator = ','},
  };
  for (const AmountCase& entry : cases) {
    const auto parsed = read_amount(entry.text, entry.currency, entry.decimal_separator);
    ASSERT_TRUE(parsed) << parsed.error().message;
    EXPECT_EQ(*parsed, entry.amount) << entry.text;
  }
}

TEST(SpreadsheetAmount, NamesTheCauseOfEachRefusal) {
  const std::vector<std::pair<std::string_view, std::vector<std::string_view>>> cases{
      {"is ambiguous", {"1,234", "1.234", "999.000"}},
      {"decimals, but USD has 2", {"0.125", "1234.567", "1.2345", "1,234.567"}},
      {"scientific notation", {"1.23E+15", "1e3", "1,23E-02"}},
      {"is not positive", {"0", "0,00", "-5", "5-", "(5.00)", "-$5"}},
      {"is not a number", {"", "NaN", "#REF!", "€5", "5 EUR", "5%", "5k", "12.", "=5", "0x"}},
      {"is not a number with the file's decimal",
       {"1,23.45", "12,34,56", "1.2.3", "1 2", "1,234 567", "1234,567.00", "0,123.00", "1..2", "1-2", "1/2"}},
      {"exceeds the maximum", {"92233720368547758.08", "184467440737095516160"}},
  };
  for (const auto& [cause, texts] : cases) {
    for (const std::string_view text : texts) {
      const auto parsed = read_amount(text);
      ASSERT_FALSE(parsed) << text;
      EXPECT_THAT(parsed.error().message, testing::HasSubstr(cause));
    }
  }
  EXPECT_FALSE(read_amount("12,50", usd, '.'));
  EXPECT_FALSE(read_amount("1.234", usd, '.'));
  EXPECT_FALSE(read_amount("1,234", jpy));
  EXPECT_FALSE(read_amount("5.5", jpy));
  EXPECT_FALSE(read_amount("1.234", kwd));
}

}  // namespace
}  // namespace proofledger
