#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <fstream>

#include "files/text_file.hpp"
#include "payout/legs_file.hpp"
#include "payout/payout_file.hpp"
#include "payout/row_numbering.hpp"
#include "support/corporate_files.hpp"
#include "support/temporary_directory.hpp"
#include "xml/xml_reader.hpp"

namespace proofledger {
namespace {

using testing::HasSubstr;

std::string make_row(std::initializer_list<std::string> cells) {
  return fmt::format("<row>{}</row>", fmt::join(cells, ""));
}

const std::string header = make_row(
    {make_text_cell("id"), make_text_cell("recipient"), make_text_cell("amount"), make_text_cell("reference")});

std::string make_payment(const std::string& amount_cell, const std::string& reference_cell = "") {
  return header + make_row({make_text_cell("a-1"), make_number_cell("7"), amount_cell, reference_cell});
}

class WorkbookTest : public testing::Test {
 protected:
  /// Returns "LINE:KEY>RECIPIENT:AMOUNT:REFERENCE" for each row, or the error's message.
  std::string read_file() const {
    RowErrors errors(path);
    const Result<PayoutFile> file = read_payout_file(options, errors);
    if (!file) return file.error().message;
    std::vector<std::string> rows;
    file->rows.visit_rows([&](const PayoutRow& row) {
      rows.push_back(
          fmt::format("{}:{}>{}:{}:{}", row.line_number, row.key, row.recipient, row.amount, row.reference_text));
    });
    return fmt::to_string(fmt::join(rows, " "));
  }

  std::string read_parts(const WorkbookParts& parts) const {
    write_zip_file(path, parts);
    return read_file();
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "payout.xlsx";
  PayoutFileOptions options{
      .profile = {.allows_plain_ids = true}, .currency = {{'U', 'S', 'D'}, 2}, .has_control_values = false};
};

TEST_F(WorkbookTest, ReadsSharedRichAndSparseCells) {
  const std::string strings =
      "<si><r><t>a-</t></r><r><rPr/><t>1</t></r><rPh><t>guide</t></rPh></si><si><t/></si>"
      "<si><t> x_x000D_\ny _x005F_x0041_ _xD83D__xDE00_ =1+1</t></si>";
  const std::string rows = make_row({make_text_cell("Payroll")}) + header +
                           R"(<row r="9"><c r="A9" t="s"><v>0</v></c><c><v>7</v></c><c><f>1+2</f><v>3</v></c>)"
                           R"(<c t="s"><v>2</v></c><c r="XFD9" t="s"><v>1</v></c></row>)"
                           R"(<row><c r="C10"><f>SUM(C9)</f><v>3</v></c></row>)";
  EXPECT_EQ(read_parts(make_workbook(rows, "0", strings)), "9:a-1>7:300:x\ny _x0041_ \U0001F600 =1+1");
}

TEST_F(WorkbookTest, ReadsBinaryFractionsAsTheDecimalsThatWereTyped) {
  const std::vector<std::pair<std::string, Amount>> cases{{"1234.5599999999999", 123456},
                                                          {"0.30000000000000004", 30},
                                                          {"7.0000000000000007E-2", 7},
                                                          {"1E3", 100000},
                                                          {"9999999999999.9902", 999999999999999}};
  for (const auto& [number, amount] : cases)
    EXPECT_EQ(read_parts(make_workbook(make_payment(make_number_cell(number)))), fmt::format("2:a-1>7:{}:", amount));
  EXPECT_EQ(read_parts(make_workbook(make_payment(R"(<c t="inlineStr"><v>5</v><is><t>5</t></is></c>)"))),
            "2:a-1>7:500:");
  options.currency = {{'X', 'B', 'T'}, 8};
  EXPECT_EQ(read_parts(make_workbook(make_payment(make_number_cell("1.2E-7")))), "2:a-1>7:12:");
}

TEST_F(WorkbookTest, RefusesAmountsThatMayDifferFromWhatIsShown) {
  const std::vector<std::tuple<std::string, std::string, std::string>> cases{
      {make_number_cell("33.333333333333336", 1), "General", "has 13 decimals"},
      {make_number_cell("33.333333333333336", 1), "0.00", "more decimals than its format shows"},
      {make_number_cell("12345678901234.56"), "0", "may have lost digits"},
      {make_number_cell("1E+15"), "0", "in cell C2 has over 15 digits"},
      {make_number_cell("-5"), "0", "is not positive"},
      {make_number_cell("46143", 2), "0", "is a date"},
      {make_number_cell("5", 1), "#,##0.00\\ [$€-407]", "is not a number in USD"},
      {make_number_cell("5", 1), R"(0.0,,"M")", "has a number format"},
      {make_number_cell("5000", 1), "#,##0,", "has a number format"},
      {make_number_cell("0.5", 1), "0%", "has a number format"},
      {"<c><v>1</v><v>2</v></c>", "0", "has two values"},
      {make_number_cell("NaN"), "0", "error value"},
      {R"(<c t="e"><f>1/0</f><v>#DIV/0!</v></c>)", "0", "error value"},
      {"<c><f>1+1</f><v/></c>", "0", "formula without a stored result"},
      {R"(<c t="b"><v>1</v></c>)", "0", "is not a number"},
  };
  for (const auto& [cell, format_code, message] : cases)
    EXPECT_THAT(read_parts(make_workbook(make_payment(cell), format_code)), HasSubstr(message));
  for (const char* format_code : {R"(_("$"* #,##0.00_);_("$"* \(#,##0.00\))", "[Red]General", "[$USD] 0.00", "@"})
    EXPECT_EQ(read_parts(make_workbook(make_payment(make_number_cell("5", 1)), format_code)), "2:a-1>7:500:");
}

TEST_F(WorkbookTest, AcceptsOnlyFormatsThatShowTheAmount) {
  const auto read_amount = [&](const char* format_code) {
    return read_parts(make_workbook(make_payment(make_number_cell("1234.5", 1)), format_code));
  };
  for (const char* format_code :
       {"0.0", "#,##0.00", "#,##0.##", R"(#\ ##0.00)", "[$$-409]#,##0.00;[Red]-[$$-409]#,##0.00", "[$$-en-US]0.00",
        R"(\$#,##0.00_);[Color10]\(\$#,##0.00\))", R"(0.00" USD")", "[$-409]0.00", R"(General" $")"})
    EXPECT_EQ(read_amount(format_code), "2:a-1>7:123450:") << format_code;
  for (const char* format_code :
       {R"("$"#,##0,)", "#,##0,.00", R"(0.00,"$")", "[&lt;1]0.00;0.00%", "0.00;[&gt;5]0.00,", ";;;", R"("7")",
        R"(0.00"0")", R"(0"."00.00)", "*90.00", "[White]0.00", "0.00E+00", "# ?/?", "0.00%", "[DBNum1]0.00"})
    EXPECT_THAT(read_amount(format_code), HasSubstr("in cell C2 has a number format")) << format_code;
  for (const char* format_code : {"0", "#,##0", R"("$"#,##0)"})
    EXPECT_THAT(read_amount(format_code), HasSubstr("in cell C2 is a fraction with more decimals")) << format_code;
  for (const char* format_code : {"[$$-1009]0.00", "[$$-C09]0.00", "[$$-80A]0.00", "[$$-en-CA]0.00", "[$€-2] 0.00"})
    EXPECT_THAT(read_amount(format_code), HasSubstr("is not a number in USD")) << format_code;
  options.currency = {{'E', 'U', 'R'}, 2};
  for (const char* format_code : {"0.00 [$€-407]", "[$€-2] 0.00", "[$€-x-euro2] 0.00", R"(0.00 "€")"})
    EXPECT_EQ(read_amount(format_code), "2:a-1>7:123450:") << format_code;
}

TEST_F(WorkbookTest, TextMustBeShownUnchanged) {
  const std::string rows = make_payment(make_number_cell("1"), R"(<c s="1" t="inlineStr"><is><t>A17</t></is></c>)");
  for (const char* format_code : {"@", "0.00%", "yyyy-mm-dd;@", "0;0;0;_(@_)"})
    EXPECT_EQ(read_parts(make_workbook(rows, format_code)), "2:a-1>7:100:A17") << format_code;
  for (const char* format_code : {R"("INV-"@)", R"(;;;"B18")", ";;;", "0;@@"})
    EXPECT_THAT(read_parts(make_workbook(rows, format_code)), HasSubstr("in cell D2 has a number format"))
        << format_code;
}

TEST_F(WorkbookTest, FormulaNeedsAComputedResult) {
  const auto make_formula_workbook = [](const char* cell) {
    return make_workbook(make_payment(make_number_cell("1"), cell));
  };
  EXPECT_EQ(read_parts(make_formula_workbook(R"(<c t="str"><f>""</f><v></v></c>)")), "2:a-1>7:100:");
  EXPECT_THAT(read_parts(make_formula_workbook(R"(<c t="str"><f>A1</f></c>)")), HasSubstr("in cell D2 is a formula"));
  const std::string array_row = R"(<row><c r="D1"><f t="array" ref="D1:D3">F1:F3</f></c></row>)";
  EXPECT_THAT(read_parts(make_workbook(array_row + make_payment(make_number_cell("1")))),
              HasSubstr("in cell D3 is a formula"));
  for (const char* attributes : {R"(fullCalcOnLoad="1")", R"(calcMode="manual" calcOnSave="0")"}) {
    WorkbookParts parts = make_formula_workbook("<c><f>A1</f><v>0</v></c>");
    boost::replace_first(parts["xl/workbook.xml"], "</sheets>", fmt::format("</sheets><calcPr {}/>", attributes));
    EXPECT_THAT(read_parts(parts), HasSubstr("in cell D2 is a formula"));
  }
}

TEST_F(WorkbookTest, HiddenRowIsNeitherPaidNorSkipped) {
  const std::string rows =
      boost::replace_last_copy(make_payment(make_number_cell("1")), "<row>", R"(<row hidden="1">)");
  EXPECT_THAT(read_parts(make_workbook(rows)), HasSubstr("line 2: the row is hidden"));
}

TEST_F(WorkbookTest, HeaderMustBeShownUnchanged) {
  const std::string rows = make_payment(make_number_cell("1"));
  EXPECT_THAT(read_parts(make_workbook(boost::replace_first_copy(rows, "<row>", R"(<row hidden="1">)"))),
              HasSubstr("line 1: the row is hidden"));
  EXPECT_THAT(read_parts(make_workbook(boost::replace_first_copy(rows, "<c ", R"(<c s="1" )"), R"(;;;"note")")),
              HasSubstr("in cell A1 has a number format"));
  WorkbookParts parts = make_workbook(rows);
  boost::replace_first(parts["xl/pay.xml"], "</sheetData>",
                       "</sheetData><extLst><conditionalFormatting><cfRule><dxf><numFmt/></dxf></cfRule>"
                       "<sqref>F7 B1</sqref></conditionalFormatting></extLst>");
  EXPECT_THAT(read_parts(parts), HasSubstr("in cell B1 has a conditional number format"));
}

TEST_F(WorkbookTest, NumberHasOnlyOneReading) {
  options = {.profile = options.profile, .currency = {{'K', 'W', 'D'}, 3}, .row_count = 1, .total_amount = 1'234'000};
  EXPECT_THAT(read_parts(make_workbook(make_payment(make_number_cell("1.234")))),
              HasSubstr("with the total 1.234, but"));
  options.row_count = 2;
  options.total_amount = 1'234 + 1'234'500;
  const std::string text_row = make_row({make_text_cell("a-2"), make_number_cell("7"), make_text_cell("1.234,5")});
  EXPECT_EQ(read_parts(make_workbook(make_payment(make_number_cell("1.234")) + text_row)),
            "2:a-1>7:1234: 3:a-2>7:1234500:");

  write_zip_file(
      path, make_workbook(make_row({make_text_cell("sender"), make_text_cell("recipient"), make_text_cell("amount")}) +
                          make_row({make_number_cell("1"), make_number_cell("2"), make_number_cell("1.234")})));
  RowErrors errors(path);
  const auto legs =
      convert_legs(errors, read_legs_file(errors).value(), ',', [&](const LegRow&) { return options.currency; });
  EXPECT_EQ(legs.value().at(0).amount, 1234U);
}

TEST_F(WorkbookTest, IdentifiersAreThoseOfTheCsvExportOrRefused) {
  options.profile.id_template = "x-{reference}";
  options.profile.ignored_columns = {"id"};
  const std::vector<std::tuple<std::string, std::string, std::string>> cases{
      {make_number_cell("123456789012345"), "0", "x-123456789012345>7:100:123456789012345"},
      {make_number_cell("42", 1), "00000", "x-42>7:100:00042"},
      {make_number_cell("46418.5", 1), R"(yyyy\-mm\-dd;@)", "x-2027-01-31>"},
      {make_number_cell("46418", 1), "YYYY-MM", "x-2027-01>"},
      {R"(<c t="d" s="1"><v>2027-01-31T00:00:00</v></c>)", "yyyy-mm-dd", "x-2027-01-31>"},
      {make_number_cell("1.2345678901234568E+17"), "0", "in cell D2 has over 15 digits"},
      {make_number_cell("46418", 1), "[$-107041E]yyyy-mm-dd", "is a date"},
      {make_number_cell("46418", 1), "mmm-yy", "is a date"},
      {make_number_cell("46418", 2), "0", "is a date"},
      {make_number_cell("42", 1), R"("INV-"0000)", "a formatted number"},
      {make_number_cell("1042", 1), "#,##0", "a formatted number"},
      {make_number_cell("1042", 1), R"(0000"."0000)", "has a number format"},
      {make_number_cell("1042", 1), "0,", "has a number format"},
      {make_number_cell("1042.4", 1), "0", "a fraction"},
      {make_number_cell("2027.1"), "0", "a fraction"},
  };
  for (const auto& [cell, format_code, text] : cases)
    EXPECT_THAT(read_parts(make_workbook(make_payment(make_number_cell("1"), cell), format_code)), HasSubstr(text));
  WorkbookParts parts = make_workbook(make_payment(make_number_cell("1"), make_number_cell("44956", 1)), "yyyy-mm-dd");
  boost::replace_first(parts["xl/workbook.xml"], R"(date1904="0")", R"(date1904="1")");
  EXPECT_THAT(read_parts(parts), HasSubstr("x-2027-01-31>"));
}

TEST_F(WorkbookTest, RecipientIsNeverRoundedOrADate) {
  for (const std::string& cell :
       {make_number_cell("7.4"), make_number_cell("46418", 2), make_number_cell("4294967303")}) {
    EXPECT_THAT(read_parts(make_workbook(header + make_row({make_text_cell("a-1"), cell, make_number_cell("1")}))),
                HasSubstr("line 2: recipient"));
  }
}

TEST_F(WorkbookTest, ChoosesTheOneVisibleSheetWithTheHeader) {
  WorkbookParts parts = make_workbook(make_payment(make_number_cell("1")));
  parts["xl/notes.xml"] = make_sheet(make_payment(make_number_cell("2")));
  EXPECT_THAT(read_parts(parts),
              HasSubstr(R"(each of the sheets "Notes", "Pay" has the header; select one with --sheet)"));
  boost::replace_first(parts["xl/workbook.xml"], "visible", "hidden");
  EXPECT_EQ(read_parts(parts), "2:a-1>7:100:");
  options.profile.sheet_name = "notes";
  EXPECT_EQ(read_file(), "2:a-1>7:200:");
  options.profile.sheet_name = "May";
  EXPECT_THAT(read_file(), HasSubstr(R"(--sheet is "May", but the workbook has the sheets "Notes", "Pay")"));
}

TEST_F(WorkbookTest, NumberedCopyIsCsv) {
  write_zip_file(path, make_workbook(make_row({make_text_cell("recipient"), make_text_cell("amount")}) +
                                     make_row({make_number_cell("7"), make_number_cell("0.1")})));
  EXPECT_EQ(add_row_ids(path, {}, "a-").value(),
            "id,recipient,amount\na-1,7,0.1\nDecimals kept by the spreadsheet: 14\n");
}

TEST_F(WorkbookTest, NumberedCopyHasNoAmountThatMayBeRounded) {
  options.currency.decimal_count = 8;
  // A spreadsheet stores this for 12345678.10000004.
  const std::string amount = make_number_cell("12345678.1");
  ASSERT_THAT(read_parts(make_workbook(make_payment(amount))), HasSubstr("may have lost digits"));
  write_zip_file(path, make_workbook(make_row({make_text_cell("recipient"), make_text_cell("amount")}) +
                                     make_row({make_number_cell("7"), amount})));
  const std::string copy = add_row_ids(path, {}, "a-").value();
  std::ofstream(path) << copy;
  options.has_control_values = true;
  options.row_count = 1;
  options.total_amount = 1234567810000000;
  EXPECT_THAT(read_file(), HasSubstr("line 3: the spreadsheet may have rounded the amounts to 7 decimals"));
  options.currency.decimal_count = 7;
  options.total_amount /= 10;
  EXPECT_EQ(read_file(), "2:a-1>7:123456781000000:");
}

TEST_F(WorkbookTest, BoundsWhatAFileExpandsTo) {
  const std::string payment = make_payment(make_number_cell("1"));
  std::string nested;
  std::string distinct_names;
  std::string repeated_strings;
  for (size_t index = 0; index < xml_depth_max; ++index) nested.insert(0, "<a>").append("</a>");
  for (int index = 0; index < 400'000; ++index) distinct_names += fmt::format("<a a{}=''/>", index);
  for (int index = 0; index < 1000; ++index) repeated_strings += R"(<row><c t="s"><v>0</v></c></row>)";
  const std::vector<std::pair<WorkbookParts, std::string>> cases{
      {make_workbook(payment + nested), "nested over 64 deep"},
      {make_workbook(payment + distinct_names), "distinct names need over"},
      {make_workbook(payment + "<a>" + std::string(2 * xml_text_size_max, 'x') + "</a>"), "text of an element exceeds"},
      {make_workbook(payment + repeated_strings, "0", "<si><t>" + std::string(30'000, 'x') + "</t></si>"),
       "expands to over 200 times its size"},
      {make_workbook(payment + R"(<row r="2"/>)"), "row 2 follows row 2"},
      {make_workbook(payment + R"(<row><c r="B3"/><c r="B3"/></row>)"), "cell B3 is repeated"},
      {make_workbook(payment + R"(<row><c t="s"><v>0</v></c></row>)"), "cell A3 refers to a missing string"},
      {{{"content.xml", "<a/>"}}, "no xlsx workbook"},
  };
  for (const auto& [parts, message] : cases) EXPECT_THAT(read_parts(parts), HasSubstr(message));
  WorkbookParts parts = make_workbook(payment);
  parts["xl/pay.xml"].insert(0, R"(<!DOCTYPE worksheet [<!ENTITY a "1">]>)");
  EXPECT_THAT(read_parts(parts), HasSubstr("has a DOCTYPE"));
}

TEST_F(WorkbookTest, DamagedArchiveIsRefused) {
  write_zip_file(path, make_workbook(make_payment(make_number_cell("1111"))), /*is_compressed=*/false);
  const std::string bytes = read_text_file(path).value();
  std::ofstream(path) << boost::replace_first_copy(bytes, "<v>1111", "<v>9111");
  EXPECT_THAT(read_file(), HasSubstr("CRC error"));
  std::ofstream(path) << bytes.substr(0, bytes.size() / 2);
  EXPECT_THAT(read_file(), HasSubstr("no complete xlsx workbook"));
}

}  // namespace
}  // namespace proofledger
