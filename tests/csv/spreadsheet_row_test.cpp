#include "csv/spreadsheet_row.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

std::string format_row(std::initializer_list<std::string_view> fields) {
  std::string text;
  append_spreadsheet_row(text, fields);
  return text;
}

TEST(SpreadsheetRow, LeavesOrdinaryFieldsUnchanged) {
  EXPECT_EQ(format_row({"", "0", "0.50", "99999999999.999", "pl-0000000042-1135", "INV-7", "e"}),
            ",0,0.50,99999999999.999,pl-0000000042-1135,INV-7,e\n");
  EXPECT_EQ(format_row({"a,\"b\"", "c\nd"}), "\"a,\"\"b\"\"\",\"c\nd\"\n");
}

TEST(SpreadsheetRow, DisablesFormulas) {
  EXPECT_EQ(format_row({"=1+1", "+1", "-1", "@SUM(A1)", " =1"}), "'=1+1,'+1,'-1,'@SUM(A1),' =1\n");
  EXPECT_EQ(format_row({"\t=1", "a;=1", "a\n@b", "a;\"=1"}), "\"'\t'=1\",\"a;'=1\",\"a\n'@b\",\"a;'\"\"=1\"\n");
}

TEST(SpreadsheetRow, KeepsTheDigitsOfNumbers) {
  EXPECT_EQ(format_row({"9223372036854775808", "123456789012", "00123", "12E5", "1.2345678901234567"}),
            "'9223372036854775808,'123456789012,'00123,'12E5,'1.2345678901234567\n");
}

TEST(SpreadsheetRow, UnescapingRemovesOnlyTheInsertedApostrophes) {
  EXPECT_EQ(unescape_field("'=a;'@b"), "=a;@b");
  EXPECT_EQ(unescape_field("'00123"), "00123");
  EXPECT_EQ(unescape_field("'t Hooft;'s"), "'t Hooft;'s");
}

}  // namespace
}  // namespace proofledger
