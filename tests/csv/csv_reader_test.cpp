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

const CsvFormat plain_format{.required = {"id", "value"}, .optional = {"note"}};

/// Returns "LINE:id/value/note" for each row, or the error message.
std::string read_rows(const std::string& text, const CsvFormat& format = plain_format) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "input.csv";
  std::ofstream(path, std::ios::binary) << text;
  std::vector<std::string> rows;
  const auto result = read_csv_file(path, format, [&](const CsvRow& row) {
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

TEST(CsvReader, ReadsEveryDialectAlike) {
  for (const char* text : {
           "id,value,note\n1,2,a\n3,4,\n",
           "\xEF\xBB\xBFid,value,note\r\n1,2,a\r\n3,4,",
           "id,value,note\r1,2,a\r3,4,\r",
           "\"id\";\"value\";\"note\"\n\"1\";\"2\";\"a\"\n3;4\n",
           "id\tvalue\tnote\n1\t2\ta\n3\t4\t\n\t\t\n",
           "id|value|note\n1|2|a\n3|4|\n",
           " NOTE , Value ,ID\n a ,\" 2\u00A0\",1\n,4,3\n,,\n",
           ",id,value,note,,\n,1,2,a,,\n,3,4\n",
       }) {
    EXPECT_EQ(read_rows(text), "2:1/2/a 3:3/4/") << text;
  }
}

TEST(CsvReader, SkipsTitleRowsAndCountsEveryLine) {
  CsvFormat format = plain_format;
  format.controlled_key_index = 0;
  EXPECT_EQ(read_rows("sep=;\r\nPayroll \"A\", January 2027;;\r\nDate;2027-01-31;\r\n\r\nid;value;note\r\n"
                      "1;2;\"a\r\nb \"\"c\"\";\"\r\n;;\r\nid;value;note\r\n3;4,5;5\" pipe\r\n;6,5;Total\r\n",
                      format),
            "6:1/2/a\nb \"c\"; 10:3/4,5/5\" pipe");
}

TEST(CsvReader, ListsAllUnknownColumnsUntilEachIsIgnored) {
  CsvFormat format = plain_format;
  const std::string text = "id,Status,value,\"Due\ndate\",EMPFÄNGER,note\n1,x,2,y,z,a\n";
  EXPECT_THAT(read_rows(text, format), HasSubstr(R"(unknown columns "Status", "Due\ndate", "EMPFÄNGER")"));
  format.ignored = {"status", "empfänger", "absent"};
  EXPECT_THAT(read_rows(text, format), HasSubstr(R"(columns "Due\ndate" may change the meaning of a row; give --ig)"));
  format.ignored->insert(format.ignored->end(), {"due date", "note"});
  EXPECT_EQ(read_rows(text, format), "3:1/2/");
}

TEST(CsvReader, UnnamedColumnWithValuesMustBeIgnored) {
  CsvFormat format = plain_format;
  format.ignored.emplace();
  EXPECT_THAT(read_rows(",id,value\n0,1,2\n", format), HasSubstr("line 2: field 1 has the value \"0\""));
  format.ignored = {""};
  EXPECT_EQ(read_rows(",id,value\n0,1,2\n", format), "2:1/2/");
}

TEST(CsvReader, ConvertsTheDeclaredEncodingUnlessTheFileHasAByteOrderMark) {
  CsvFormat format = plain_format;
  format.encoding = "windows-1252";
  EXPECT_EQ(read_rows("id;value;note\n1;2 \x80;M\xFCller\n", format), "2:1/2 €/Müller");
  EXPECT_EQ(read_rows("\xEF\xBB\xBFid;value;note\n1;2 €;Müller\n", format), "2:1/2 €/Müller");
  format.encoding = "unknown";
  EXPECT_THAT(read_rows("id,value\n", format), HasSubstr("is unknown"));
}

TEST(CsvReader, ReportsEveryMalformedRow) {
  std::string text = "id,value\n";
  for (int index = 0; index < 30; ++index) text += "1,12,50\n2,3\n";
  EXPECT_THAT(read_rows(text), testing::AllOf(HasSubstr("line 2:"), HasSubstr("line 40:"), HasSubstr("30 errors")));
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
      {"", R"(expected a header with the columns "id", "value")"},
      {"\x1B[2J", "in the first 64 KiB"},
      {"PK\x03\x04\x1B[2J", "no complete xlsx workbook"},
      {"\xD0\xCF\x11\xE0", "is an .xls file or has a password"},
      {"id,\x1B[2J\n", R"(the row "id", "\x1b[2J" lacks "value")"},
      {std::string(65'527, '\n') + " id,value2\n1,2\n", "expected a header"},
      {"id,value\n1,2\nid;value\n3;4\n", "a header for each of the delimiters"},
      {"id,value,Value\n", "line 1: the header has the column \"value\" twice"},
      {"title\n1,2.50\nid,value\n3,4\n", "line 2: the row is above the header"},
      {"id,value\n1,12,50\n", "line 2: field 3 has the value \"50\", but no column name; a value with a comma needs"},
      {"id,value,,\n1,12,50,\n", "line 2: field 3 has the value"},
      {"id;value\n1;2;3\n", "line 2: field 3 has the value"},
      {"id,value,note\n1,2,\"\n3,4,\"\n", "line 2: a field has a line break"},
      {"id,value\n1,\"2\n3,4\n", "line 2: quoted field is not terminated"},
      {"id,value\n1,"s + std::string(2 * csv_record_size_max, '7'), "line 2: the row exceeds"},
  };
  for (const auto& [text, message] : cases) EXPECT_THAT(read_rows(text), HasSubstr(message));
}

}  // namespace
}  // namespace proofledger
