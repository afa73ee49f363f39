#include "csv/csv_reader.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "csv/record_parser.hpp"
#include "support/temporary_directory.hpp"

namespace proofledger {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

/// Returns "LINE:id/value/note" for each row, or the error message.
std::string read_rows(const std::string& text, const std::string& amount_column = "") {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "input.csv";
  std::ofstream(path, std::ios::binary) << text;
  std::vector<std::string> rows;
  const auto result = read_csv_file(path, {.required = {"id", "value"}, .optional = {"note"}, .amount = amount_column},
                                    [&](const CsvRow& row) {
                                      rows.push_back(fmt::format("{}:{}", row.line_number, fmt::join(row.fields, "/")));
                                      return Status{};
                                    });
  if (!result) return result.error().message;
  return fmt::format("{}", fmt::join(rows, " "));
}

std::string encode_utf16(std::u16string_view text, bool is_big_endian) {
  std::string bytes;
  for (const char16_t unit : text) {
    bytes += static_cast<char>(is_big_endian ? unit >> 8 : unit);
    bytes += static_cast<char>(is_big_endian ? unit : unit >> 8);
  }
  return bytes;
}

TEST(CsvReader, RefusesAShortRowWhoseAmountMayBeOfAnUnlistedColumn) {
  for (const char* text : {"id;value;year\n1;5;2026\n2;2027", "id\tvalue\tstaff\n1\t5\t7\n2\t1002",
                           "id;value;year\n1;5;2026;\n2;2027;", "id;staff;value;note\n1;7;5;a\n2;5;1"})
    EXPECT_THAT(read_rows(text, "value"), HasSubstr("line 3: expected")) << text;
  for (const char* text :
       {"id;value;year\n1;5;2026\n2;7;", "id;value;name\n1;5;Ana\n2;7", "id;name;value;year\n1;Ana;5\n2;Bo;7"})
    EXPECT_EQ(read_rows(text, "value"), "2:1/5/ 3:2/7/") << text;
  EXPECT_EQ(read_rows("id;value;note\n1;5;1\n2;7", "value"), "2:1/5/1 3:2/7/");
}

TEST(CsvReader, ReadsEveryDialectAlike) {
  for (const char* text : {
           "id,value,note\n1,2,a\n3,4,\n",
           "\xEF\xBB\xBFid,value,note\r\n1,2,a\r\n3,4,",
           "id,value,note\r1,2,a\r3,4,\r",
           "\"id\";\"value\";\"note\"\n\"1\";\"2\";\"a\"\n3;4\n",
           "id\tvalue\tnote\n1\t2\ta\n3\t4\t\n\t\t\n",
           "id|value|note\n1|2|a\n3|4|\n",
           " NOTE , Value ,ID\n a ,\" 2\u00A0\",1\n,4,3\n,,\n",
           ",id,name,value,note,,\n0,1,x,2,a,,\n1,3,y,4,,,\n",
       }) {
    EXPECT_EQ(read_rows(text), "2:1/2/a 3:3/4/") << text;
  }
}

TEST(CsvReader, SkipsTitleRowsAndCountsEveryLine) {
  EXPECT_EQ(read_rows("sep=;\r\nPayroll, January 2027;;\r\nDate;2027-01-31;\r\n\r\nid;value;note\r\n"
                      "1;2;\"a\r\nb \"\"c\"\";\"\r\n;;\r\n3;4,5;\r\n"),
            "6:1/2/a\nb \"c\"; 9:3/4,5/");
}

TEST(CsvReader, TitleOfMinorUnitsStatesNoOtherScale) {
  const TemporaryDirectory directory;
  const auto is_accepted = [&](const std::string& title, const std::string& currency_code) {
    std::ofstream(directory.get_path() / "balances.csv") << title << "\nwallet,balance\n1,5\n";
    const CsvColumns columns{.required = {"wallet", "balance"}, .amount = "balance", .currency_code = currency_code};
    return read_csv_file(directory.get_path() / "balances.csv", columns, [](const CsvRow&) { return Status(); })
        .has_value();
  };
  for (const char* currency_code : {"USD", ""}) {
    for (const char* title : {"Opening balances", "Balances (USD)", "Balances in US cents", "USD, minor units"})
      EXPECT_TRUE(is_accepted(title, currency_code)) << title;
    for (const char* title : {"Opening balances (USD thousands)", "Balances in dollars", "Balances ($)"})
      EXPECT_FALSE(is_accepted(title, currency_code)) << title;
  }
  EXPECT_FALSE(is_accepted("Balances (EUR)", "USD"));
}

TEST(CsvReader, DecodesUtf16AcrossBlockBoundaries) {
  std::u16string text = u"\uFEFFid\tvalue\r\n";
  for (int index = 0; index < 20'000; ++index) text += u"7\t\U0001F600\r\n\n";
  for (const bool is_big_endian : {false, true}) {
    const std::string bytes = encode_utf16(text, is_big_endian);
    EXPECT_THAT(read_rows(bytes), testing::EndsWith(" 40000:7/\U0001F600/"));
    EXPECT_THAT(read_rows(bytes + "x"), HasSubstr("not valid UTF-16"));
  }
}

TEST(CsvReader, RefusesWhatCouldBeMisread) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "line 1: expected the header \"id,value\""},
      {"PK\x03\x04\x1B[2J", R"(got "PK\x03\x04\x1b[2J")"},
      {"id,value,Value\n", "line 1: the header has the column \"value\" twice"},
      {"title\n1,2.50\nid,value\n3,4\n", "line 2: the row is above the header"},
      {"id,value\n1,12,50\n", "line 2: expected 2 fields, got 3; a value with a comma needs quotation marks"},
      {"id,value,note\n1,12,50,\n", "line 2: expected 3 fields, got 4"},
      {"id,value,note\n1,12,50\n2,13\n", "line 3: expected 3 fields, got 2"},
      {"id,value,,\n1,12,50,\n", "line 2: expected 2 fields, got 4"},
      {"id;value\n1;2;3\n", "line 2: expected 2 fields, got 3"},
      {"id,value\n1,2\n3,4\"\n", "line 3: misplaced quotation mark"},
      {"id,value\n1,\"2\n3,4\n", "line 2: quoted field is not terminated"},
      {"id,value\n1,"s + std::string(2 * csv_record_size_max, '7'), "line 2: the row exceeds"},
  };
  for (const auto& [text, message] : cases) EXPECT_THAT(read_rows(text), HasSubstr(message));
}

}  // namespace
}  // namespace proofledger
