#include "payout/payout_file.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "files/text_file.hpp"
#include "payout/legs_file.hpp"
#include "payout/payout_results.hpp"
#include "payout/row_numbering.hpp"
#include "support/known_failure.hpp"
#include "support/temporary_directory.hpp"

namespace proofledger {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;
using testing::StartsWith;

constexpr Currency usd{{'U', 'S', 'D'}, 2};
constexpr Currency kwd{{'K', 'W', 'D'}, 3};

class PayoutFileTest : public testing::Test {
 protected:
  std::filesystem::path write_file(const std::string& text, const std::string& name = "payout.csv") const {
    std::ofstream(directory.get_path() / name, std::ios::binary) << text;
    return directory.get_path() / name;
  }

  Result<PayoutFile> read_file(const std::string& text, uint32_t row_count, Amount total_amount) {
    RowErrors errors(write_file(text));
    Result<PayoutFile> file = read_payout_file({.profile = profile,
                                                .currency = currency,
                                                .row_count = row_count,
                                                .total_amount = total_amount,
                                                .sender = sender,
                                                .account_count = 100},
                                               errors);
    row_errors.clear();
    for (const RowError& row : errors.list_errors())
      row_errors.emplace_back(row.line_number, row.error.code.get_name());
    return file;
  }

  /// Returns "KEY>RECIPIENT:AMOUNT" for each row, or "error CODE: MESSAGE".
  std::string read_rows(const std::string& text, uint32_t row_count, Amount total_amount) {
    const auto file = read_file(text, row_count, total_amount);
    if (!file) return fmt::format("error {}: {}", file.error().code, file.error().message);
    std::vector<std::string> rows;
    file->rows.visit_rows(
        [&](const PayoutRow& row) { rows.push_back(fmt::format("{}>{}:{}", row.key, row.recipient, row.amount)); });
    return fmt::to_string(fmt::join(rows, " "));
  }

  /// Returns the amounts, or the error message.
  std::string read_legs(const std::string& text) const {
    RowErrors errors(write_file(text));
    const auto legs = read_legs_file(errors).and_then(
        [&](const LegsFile& file) { return convert_legs(errors, file, 0, [&](const LegRow&) { return currency; }); });
    if (!legs) return legs.error().message;
    std::string amounts;
    for (const Leg& leg : *legs) amounts += fmt::format("{};", leg.amount);
    return amounts;
  }

  TemporaryDirectory directory;
  PayoutProfile profile{.allows_plain_ids = true};
  Currency currency = usd;
  AccountId sender = 1;
  std::vector<std::pair<uint64_t, std::string>> row_errors;
};

TEST_F(PayoutFileTest, ReadsOrdinaryFiles) {
  profile.ignored_texts = {"Payroll in \"Euro Logistics\"", "Prepared by: RM"};
  for (const char* text : {
           "id,recipient,amount\na,42,1234.5\nb,2,3\n",
           ("\xEF\xBB\xBFPayroll in \"Euro Logistics\";;\r\n2;1.237,50\r\n\r\nAmount;RECIPIENT; Id ;Currency\r\n"
            "1.234,50;PL-0000000042-1135;a;usd\r\n;;\r\n3,00;2.0; b \r\n1.237,50;;Total\r\n"),
           "id\trecipient\tamount\treference\na\t42\t$1,234.50\tx\nb\t2\t3.000\n\tTotal\t$1,237.50\nPrepared by: RM\n",
           "id|recipient|amount\na|42|1 234,50 USD\nb|2|3\n",
           "\"id\",\"recipient\",\"amount\"\n\"a\",\"42\",\"1'234.50\"\nb,2,3.0",
       }) {
    EXPECT_EQ(read_rows(text, 2, 123750), "a>42:123450 b>2:300") << text;
  }
}

TEST_F(PayoutFileTest, DeclaredTotalSelectsTheDecimalSeparator) {
  currency = kwd;
  const std::string text = "id;recipient;amount\na;2;1.234\n";
  EXPECT_EQ(read_rows(text, 1, 1234), "a>2:1234");
  EXPECT_EQ(read_rows(text, 1, 1234000), "a>2:1234000");
  EXPECT_THAT(read_rows(text, 1, 12340), StartsWith("error control_mismatch"));
  profile.decimal_separator = "point";
  EXPECT_THAT(read_rows(text, 1, 1234000), StartsWith("error control_mismatch"));
}

TEST_F(PayoutFileTest, RefusesTwoReadingsThatMatchAndDiffer) {
  currency = kwd;
  const std::string text = "id;recipient;amount\na;2;1.000\nb;3;1,000\n";
  EXPECT_THAT(read_rows(text, 2, 1001000), HasSubstr("line 2: amount \"1.000\" is ambiguous"));
  profile.decimal_separator = "comma";
  EXPECT_EQ(read_rows(text, 2, 1001000), "a>2:1000000 b>3:1000");
}

TEST_F(PayoutFileTest, RefusesAnotherCountOrTotal) {
  const std::string text = "id,recipient,amount\na,2,5\nb,,6\nc,3,7\n";
  EXPECT_THAT(read_rows(text, 3, 1200), HasSubstr("has 2 rows with the total 12.00, but --count is 3 and --total is "
                                                  "12.00; lines without a recipient: 3"));
  EXPECT_THAT(read_rows(text, 2, 1201), StartsWith("error control_mismatch"));
  EXPECT_THAT(read_rows("id,recipient,amount\na,2,92233720368547758.07\nb,2,92233720368547758.07\nc,2,0.03", 3, 1),
              HasSubstr("above the maximum"));
}

TEST_F(PayoutFileTest, ListsEveryInvalidRow) {
  const std::string rows =
      "a,2,1.50\nb,2,1.23E+15\nc,100,1\nd,pl-0000000042-1136,1\n,2,1\n7,2,1\na,2,1\ne,2,\"1,50\"\nf,2,1,,EUR\n"
      "g,2,1,'=1\nh,2,1,\xFC\ni,x,0\nj,2,1,,,9\nü,2,1.25\nk,2,0.125\n";
  EXPECT_FALSE(read_file("id,recipient,amount,reference,currency\n" + rows, 15, 1));
  EXPECT_THAT(row_errors,
              ElementsAre(Pair(3, "amount_invalid"), Pair(4, "unknown_recipient"), Pair(5, "address_invalid"),
                          Pair(6, "id_invalid"), Pair(7, "id_invalid"), Pair(8, "id_duplicate"),
                          Pair(9, "amount_invalid"), Pair(10, "currency_mismatch"), Pair(11, "reference_invalid"),
                          Pair(12, "reference_invalid"), Pair(13, "address_invalid"), Pair(13, "amount_invalid"),
                          Pair(14, "csv_invalid"), Pair(15, "id_invalid"), Pair(16, "amount_invalid")));
}

TEST_F(PayoutFileTest, RefusesARepeatedIdAcrossChunks) {
  std::string text = "id,recipient,amount\n";
  for (int index = 0; index < 10'000; ++index) text += fmt::format("row-{},2,1\n", index);
  text += "123e4567-e89b-12d3-a456-426614174000,2,1\nROW-5,2,1\nrow-05,2,1\n";
  EXPECT_TRUE(read_file(text, 10'003, 1'000'300));
  EXPECT_THAT(read_rows(text + "row-5,3,1\n123E4567-E89B-12D3-A456-426614174000,2,1\n", 10'005, 1'000'500),
              AllOf(HasSubstr("line 10005: id \"row-5\" is also on line 7"), HasSubstr("also on line 10002")));
}

TEST_F(PayoutFileTest, RefusesIdsThatSpreadsheetsRewrite) {
  for (const std::string& id : std::vector<std::string>{"1002", "00123", "-5", "12.50", "1,234", "1.23E+15", "12e5",
                                                        "31.01.2027", "'=a", "a\tb", "#N/A", std::string(256, 'a')})
    EXPECT_THAT(read_rows("id;recipient;amount\n" + id + ";2;1", 1, 100), StartsWith("error id_invalid")) << id;
  for (const std::string& id : std::vector<std::string>{"2027-0001", "E2E", "e5", "#1002", "=a", std::string(255, 'a')})
    EXPECT_EQ(read_rows("id;recipient;amount\n" + id + ";2;1", 1, 100), id + ">2:100");
}

TEST_F(PayoutFileTest, TemplateGivesDifferentFieldsDifferentKeys) {
  profile.id_template = "salary-{Period}/{employee}";
  const std::string header = "period,Employee,recipient,amount\n";
  EXPECT_EQ(read_rows(header + "2027-01,007/a,2,1", 1, 100), "salary-2027-01/007/a>2:100");
  EXPECT_THAT(read_rows(header + "2027/01,a,2,1", 1, 100), HasSubstr("contains the separator \"/\""));
  for (const char* employee : {"007", "7"})
    EXPECT_EQ(read_rows(header + "2027-01," + employee + ",2,1", 1, 100), "salary-2027-01/7>2:100");
  EXPECT_EQ(read_rows(header + "2027-01,000,2,1", 1, 100), "salary-2027-01/0>2:100");
  EXPECT_THAT(read_rows(header + "2027-01,1234567890123456,2,1", 1, 100), HasSubstr("over 15 digits"));
  EXPECT_THAT(read_rows(header + "2027-01,#REF!,2,1", 1, 100), HasSubstr("error value"));
  EXPECT_THAT(read_rows(header + "2027-01,,2,1", 1, 100), HasSubstr("is empty"));
  EXPECT_THAT(read_rows(header + "2027-01,1.2E+15,2,1", 1, 100), HasSubstr("scientific notation"));
  profile.id_template = "{period}--{employee}";
  EXPECT_THAT(read_rows(header + "a-,b,2,1", 1, 100), HasSubstr("contains the separator"));
  for (const char* text : {"salary", "{period}{employee}", "{period", "a}", "{}", "{{period}}"}) {
    profile.id_template = text;
    EXPECT_THAT(read_rows(header + "a,b,2,1", 1, 100), StartsWith("error usage_invalid")) << text;
  }
}

TEST_F(PayoutFileTest, PlainIdsNeedTheirOption) {
  profile.allows_plain_ids = false;
  EXPECT_EQ(read_rows("id,recipient,amount\na,pl-0000000042-1135,1", 1, 100), "a>42:100");
  EXPECT_THAT(read_rows("id,recipient,amount\na,00000042,1", 1, 100), HasSubstr("--plain-ids"));
}

TEST_F(PayoutFileTest, SelectsOnlyTheNamedColumns) {
  const std::string text = "Invoice,Payee,Net Pay,amount,Ccy\nINV-1,2,5,6,USD\n";
  EXPECT_THAT(read_rows(text, 1, 500), AllOf(StartsWith("error column_missing"), HasSubstr("--column")));
  profile.column_assignments = {"id=invoice", "reference=Invoice", "recipient=Payee", "amount=net pay", "currency=Ccy"};
  EXPECT_THAT(read_rows(text, 1, 500), AllOf(StartsWith("error column_unknown"), HasSubstr("\"amount\"")));
  profile.ignored_columns = {"Amount"};
  EXPECT_EQ(read_rows(text, 1, 500), "INV-1>2:500");
  read_file(text, 1, 500)->rows.visit_rows([](const PayoutRow& row) { EXPECT_EQ(row.reference_text, "INV-1"); });
  profile.column_assignments.emplace_back("reference=Memo");
  EXPECT_THAT(read_rows(text, 1, 500), HasSubstr("lacks \"Memo\""));
  for (const char* assignment : {"amount", "amount=", "sender=From", ""}) {
    profile.column_assignments = {assignment};
    EXPECT_THAT(read_rows(text, 1, 500), StartsWith("error usage_invalid")) << assignment;
  }
}

TEST_F(PayoutFileTest, IgnoredColumnDoesNotHideOneThatDiffersInPunctuation) {
  profile.ignored_columns = {"Amount (%)"};
  EXPECT_THAT(read_rows("id,recipient,Amount (%),Amount,Payment amount\na,2,10,5,7", 1, 500),
              HasSubstr("unknown columns \"Payment amount\""));
  profile.ignored_columns.emplace_back("Payment amount");
  EXPECT_EQ(read_rows("id,recipient,Amount (%),Amount,Payment amount\na,2,10,5,7", 1, 500), "a>2:500");
}

TEST_F(PayoutFileTest, RefusesAUnitOrWalletThatNoKnownWordStates) {
  EXPECT_THAT(read_rows("id,recipient,amount,Asset\na,2,1,BTC", 1, 100), StartsWith("error column_unknown"));
  EXPECT_THAT(read_rows("id,Maksaja,recipient,amount\na,7,2,5", 1, 500), StartsWith("error column_unknown"));
  EXPECT_THAT(read_rows("id,recipient,amount,reference\na,2,12,50 BTC", 1, 1250), StartsWith("error control_mismatch"));
  EXPECT_THAT(read_rows("id;recipient;amount\na;2;12,50 BTC", 1, 1250), StartsWith("error amount_invalid"));
}

TEST_F(PayoutFileTest, RefusesTextThatMayStateAnotherUnit) {
  const std::string table = "id,recipient,amount\na,2,5\n";
  for (const std::string text :
       {"Currency,EUR", "Currency: Euro", "Currency: Sterling", "Amounts in ₦", "Amounts in HK$", "Amounts in cents",
        "Amounts in Rappen", "Figures in hundreds", "Euro payroll", "Payroll (pesos)", "Payroll (Canadian dollars)",
        "Payroll (thousands of USD)", "Payroll $'000", "Payroll kUSD", "Payroll ($m)", "USD x 1000", "USD and GBP"}) {
    EXPECT_THAT(read_rows(fmt::format("{}\n{}", text, table), 1, 500),
                AllOf(StartsWith("error currency_mismatch"), HasSubstr("line 1")))
        << text;
    EXPECT_THAT(read_rows(fmt::format("{}\"{}\"", table, text), 1, 500),
                AllOf(StartsWith("error currency_mismatch"), HasSubstr("line 3")))
        << text;
  }
  for (const std::string text : {"Currency,USD", "Currency: usd", "Amounts in US$", "Payroll January 2027", "sep=,",
                                 "Salaries for March", "Total amount,\"$2,000.00\"", "2027-01-31,,7"})
    EXPECT_EQ(read_rows(fmt::format("{}\n{}", text, table), 1, 500), "a>2:500") << text;
  profile.column_assignments = {"amount=Net (EUR)"};
  EXPECT_THAT(read_rows("id,recipient,Net (EUR)\na,2,5", 1, 500), StartsWith("error currency_mismatch"));
}

TEST_F(PayoutFileTest, RecognizesNumericScalesAndAbbreviationsInATitle) {
  const auto read_title = [&](std::string_view title) {
    return read_rows(fmt::format("\"{}\"\nid,recipient,amount\na,2,5", title), 1, 500);
  };
  for (const char* title :
       {"January 2027 (000s)", "Amounts in 1,000 USD", "USD 1,000s", "Unit: 1000", "Ccy: eur", "in 1 000 USD"})
    EXPECT_THAT(read_title(title), StartsWith("error currency_mismatch")) << title;
  for (const char* title : {"USD/100", "USD 0.01", "10^3", "1e3", "USD ١٠٠٠"})
    EXPECT_THAT(read_title(title), StartsWith("error currency_mismatch")) << title;
  EXPECT_THAT(read_rows("id,recipient,amount,reference\na,2,5\nAmounts in,,,1000", 1, 500), HasSubstr("line 3"));
  EXPECT_EQ(read_rows("id,recipient,amount\na,2,1000\nTotal,,1000", 1, 100000), "a>2:100000");
  currency = {{'C', 'A', 'D'}, 2};
  EXPECT_THAT(read_title("Payroll (U.S. dollars)"), StartsWith("error currency_mismatch"));
}

TEST_F(PayoutFileTest, RecognizesAUnitInAnyCaseOfTheAmountColumn) {
  const auto read_column = [&](const std::string& name) {
    profile.column_assignments = {"amount=" + name};
    return read_rows("id,recipient," + name + "\na,2,5", 1, 500);
  };
  for (const char* name : {"amount_eur", "eur_amount", "AmountEUR", "AmountEur", "amountCents", "amountInCents",
                           "amount_eur_net", "amount_k", "amounteur", "Betrag TEUR"})
    EXPECT_THAT(read_column(name), StartsWith("error currency_mismatch")) << name;
  for (const char* name : {"amount_usd", "Amount ($)", "Net Pay"}) EXPECT_EQ(read_column(name), "a>2:500") << name;
}

TEST_F(PayoutFileTest, UnitThatTheCldrLacksIsRefused) {
  for (const char* title : {"Payroll (Sterling)", "Payroll (RMB)", "USD mn", "Palkat tuhansina", "単位 千円", "\xA3"}) {
    EXPECT_THAT(read_rows(fmt::format("{}\nid,recipient,amount\na,2,5", title), 1, 500),
                StartsWith("error currency_mismatch"))
        << title;
  }
}

TEST_F(PayoutFileTest, NumberInThePositionOfAUnitIsRefused) {
  profile.ignored_texts = {"Currency code"};
  const std::string table = "id,recipient,amount\na,2,5\n";
  for (const char* text : {"Currency: 978", "Currency,,978", "Currency code,,978", "Amounts in,,1000", "Amounts in 0.1",
                           "Currency: SUM", "Currency (payout): 978", "Currency for payments,,978", "Currency\n978"}) {
    for (const std::string& file : {text + ("\n" + table), table + text})
      EXPECT_THAT(read_rows(file, 1, 500), StartsWith("error currency_mismatch")) << file;
  }
  EXPECT_EQ(read_rows("Payroll in March 2027\n" + table + "Total in USD,,5", 1, 500), "a>2:500");
}

TEST_F(PayoutFileTest, NumberThatIsNoDateOrTotalIsRefused) {
  const std::string table = "id,recipient,amount\na,2,5\n";
  for (const char* text :
       {"Amounts in USD 10", "Amounts in USD 50", "Amounts in USD,,10", "USD 10", "USD/10", "10 USD", "USD,,,0.1",
        "Amounts (1/10)", "Amounts 1:10", "USD 10/10", "Total amounts in USD 10", "January 2027 amounts in $10"}) {
    for (const std::string& file : {text + ("\n" + table), table + text})
      EXPECT_THAT(read_rows(file, 1, 500), StartsWith("error currency_mismatch")) << file;
  }
  for (const char* text :
       {"Payroll in USD 2027-01-10", "Payroll 10.01.2027 (USD)", "Payments 1/10/27 10:30",
        "Payroll 10 January 2027 in USD", "\"Salaries for January 10, 2027\"", "Total: USD 10", "Total in USD,,10",
        "Currency,USD,Total,5.00", "Payroll 20270131", "Payroll 202701", "Payroll 01/27", "Payments 1/10/2027 9:30",
        "Payments 2027-01-10 09:30:15.123", "Payroll 1-15 January 2027", "Payroll January 1-15 2027"})
    EXPECT_EQ(read_rows(fmt::format("{}\n{}", text, table), 1, 500), "a>2:500") << text;
  EXPECT_EQ(read_rows(table + "Payroll January,,$5.00", 1, 500), "a>2:500");
}

TEST_F(PayoutFileTest, IgnoredTextAcknowledgesOnlyItsOwnLine) {
  const std::string table = "id,recipient,amount\na,2,5\n";
  for (const std::string text :
       {"Currency code: usd", "All amounts in US dollars", "Salaries paid in March", "Cost center 7", "Total 2 000",
        "Prepared by Mark", "Amounts in U.S. dollars", "Paid in 2000", "Total 1 000 000", "Ccy: usd"}) {
    profile.ignored_texts = {};
    EXPECT_THAT(read_rows(fmt::format("{}\n{}", text, table), 1, 500), HasSubstr("--ignore-text='" + text + "'"));
    profile.ignored_texts = {text};
    EXPECT_EQ(read_rows(fmt::format("{0}\n{1}{0},,5", text, table), 1, 500), "a>2:500");
    for (const char* suffix : {" (000)", ",EUR", ",1000", "\nEUR"})
      EXPECT_THAT(read_rows(fmt::format("{}{}\n{}", text, suffix, table), 1, 500),
                  StartsWith("error currency_mismatch"))
          << suffix;
  }
  profile = load_payout_profile(write_file("plain-ids = true\nignore-text = ['netto']", "profile.toml"),
                                {.column_assignments = {"amount=Netto"}, .ignored_texts = {"Acme  Inc."}})
                .value();
  EXPECT_EQ(read_rows("ACME,Inc.,2027\nid,recipient,Netto\na,2,5\nid,recipient,Netto", 1, 500), "a>2:500");
}

TEST_F(PayoutFileTest, RefusesADateThatASpreadsheetOfAnyLanguageRewrote) {
  profile.id_template = "s:{Period}";
  const auto read_period = [&](const std::string& field) {
    return read_rows("Period;recipient;amount\n" + field + ";2;1", 1, 100);
  };
  for (const std::string field :
       {"Jan 27",          "janv-27",      "janv.-27", "Mrz-27",       "Okt 27",        "ene-27",
        "Sept-27",         "JAN-27",       "sty-27",   "January 2027", "enero de 2027", "31 Jan 2027",
        "31. Januar 2027", "Jan 31, 2027", "27-Jan",   "01.2027",      "1/2027",        "01-2027",
        "2027/01",         "2027.01",      "01/27",    "2027. 01. 31."})
    EXPECT_THAT(read_period(field), HasSubstr("is a date in a spreadsheet's format")) << field;
  for (const std::string field :
       {"1/31/2027 12:00:00 AM", "31-Jan-27 1:00 pm", "31-01-27", "01-31-27", "1/31/27 12:00 a.m."})
    EXPECT_THAT(read_period(field), HasSubstr("is a date in a spreadsheet's format")) << field;
  for (const std::string field : {"2027-01-31 AM", "20-45-77", "12-34-56", "1-2-3"})
    EXPECT_EQ(read_period(field), "s:" + field + ">2:100");
  for (const std::string field : {"2027-01", "2027-01-31", "INV-27", "inv-27", "row-10", "PRO-12", "emp-2027",
                                  "13/2027", "may-1042", "2027-0001"})
    EXPECT_EQ(read_period(field), "s:" + field + ">2:100");
}

TEST_F(PayoutFileTest, RefusesASplitAmountThatLengthensItsRow) {
  const std::string header = "id,recipient,amount,reference\n";
  EXPECT_THAT(read_rows(header + "a,7,1,250.00,", 1, 100), HasSubstr("\"1,250.00\" may be one amount"));
  EXPECT_THAT(read_rows(header + "a,7,12,50,", 1, 1200), HasSubstr("may be one amount"));
  EXPECT_EQ(read_rows(header + "a,7,12.00,50,\nb,7,1,January,", 2, 1300), "a>7:1200 b>7:100");
}

TEST_F(PayoutFileTest, RefusesASplitAmountThatFillsAnOmittedColumn) {
  const std::string header = "id,recipient,amount,reference\n";
  for (const char* rows : {"a,7,1,250\nb,8,5", "b,8,5\na,7,1,250", "a,7,1,50\nb,8,5", "a,7,1,250.00\nb,8,5,100.50"})
    EXPECT_THAT(read_rows(header + rows, 2, 600), HasSubstr("may be one amount")) << rows;
  EXPECT_THAT(read_rows("id,recipient,amount,reference,currency\na,7,1,250", 1, 100), HasSubstr("may be one amount"));
  for (const char* rows : {"a,7,1.00,250\nb,8,5", "a,7,1,250\nb,8,5,", "a,7,1,1002\nb,8,5"})
    EXPECT_EQ(read_rows(header + rows, 2, 600), "a>7:100 b>8:500") << rows;
  profile.ignored_columns = {"gross"};
  EXPECT_EQ(read_rows("id,recipient,amount,gross\na,7,800,950.00", 1, 80000), "a>7:80000");
}

TEST_F(PayoutFileTest, ReferenceThatResemblesAHeaderIsText) {
  const auto file =
      read_file("id,recipient,amount,reference\na,2,1,|id|recipient|amount|sender|attempt|outcome|", 1, 100);
  ASSERT_TRUE(file);
  ASSERT_TRUE(write_payout_results(directory.get_path() / "results.csv", *file));
  EXPECT_TRUE(read_payout_results(directory.get_path() / "results.csv", *file));
}

TEST_F(PayoutFileTest, TotalsRowIsRefusedDespiteControlValuesThatIncludeIt) {
  for (const char* rows : {"a,2,5\nb,3,6\nTotal,42,11", "Summe,42,11\na,2,5\nb,3,6"}) {
    EXPECT_THAT(read_rows(std::string("id,recipient,amount\n") + rows, 3, 2200),
                AllOf(HasSubstr("may be a total"), HasSubstr("pl-0000000042-1135")));
  }
  for (const char* row : {"Total,pl-0000000042-1135,11", "INV-3,42,11"})
    EXPECT_TRUE(read_file(std::string("id,recipient,amount\na,2,5\nb,3,6\n") + row, 3, 2200)) << row;
}

TEST_F(PayoutFileTest, SubtotalsAreRefusedDespiteControlValuesThatIncludeThem) {
  const std::string text = "id,recipient,amount\nI-1,2,5\nI-2,3,6\nSales Total,5,11\nI-3,4,1\nI-4,5,2\nSumme,9,3\n";
  EXPECT_FALSE(read_file(text, 6, 2800));
  EXPECT_THAT(row_errors, ElementsAre(Pair(4, "address_invalid"), Pair(7, "address_invalid")));
  EXPECT_TRUE(read_file("id,recipient,amount\nAna,2,1\nBob,3,1\nEve,4,2\nI-1,5,7\nbonus,5,7", 5, 1800));
}

TEST_F(PayoutFileTest, EveryRowThatMayBeASubtotalIsListed) {
  const std::vector<std::tuple<std::string, Amount, std::vector<uint64_t>>> cases{
      {"a,2,5\nb,3,6\nTotal 2027,8,11", 2200, {4}},
      {"a1,2,5\nb1,3,6\nTotal 2027,8,11\nc1,4,1", 2300, {4}},
      {"Invoice 1,2,5\nInvoice 2,3,6\nSum,8,11\nInvoice 3,4,1", 2300, {4}},
      {"Sales,8,11\na1,2,5\nb1,3,6\nc1,4,1", 2300, {2}},
      {"c1,4,1\na1,2,5\nb1,3,6\nSales,8,11", 2300, {5}},
      {"a1,2,5\nSales,8,5\nb1,3,6\nLegal,9,6", 2200, {3, 5}},
      {"Sales,8,5\na1,2,5\nLegal,9,7\nb1,3,6\nc1,4,1", 2400, {2, 4}},
      {"a1,42,5\nb1,42,6\nTotal,pl-0000000042-1135,11", 2200, {4}},
      {"Total,pl-0000000042-1135,11\na1,42,5\nb1,3,6", 2200, {2}},
      {"a1,42,5\nbonus,pl-0000000042-1135,11\nb1,42,6", 2200, {}},
      {"al9,2,5\nbob,3,5\ncy7,4,5\neve,5,5", 2000, {}},
      {"I-1,2,5\nI-2,3,5\nI-3,4,10\nI-4,5,20", 4000, {}},
  };
  for (const auto& [rows, total, expected_line_numbers] : cases) {
    const auto row_count = static_cast<uint32_t>(std::ranges::count(rows, '\n') + 1);
    EXPECT_EQ(read_file("id,recipient,amount\n" + rows, row_count, total).has_value(), expected_line_numbers.empty())
        << rows;
    std::vector<uint64_t> line_numbers;
    line_numbers.reserve(row_errors.size());
    for (const auto& [line_number, code] : row_errors) line_numbers.push_back(line_number);
    EXPECT_EQ(line_numbers, expected_line_numbers) << rows;
  }
}

TEST_F(PayoutFileTest, IdsWithoutDigitsAreNoLabelsIfSeveralAreNoSums) {
  const std::string text =
      "id,recipient,amount\nanna,2,3\nb1,3,7\nb2,3,5\nb3,42,5\ncarl,pl-0000000042-1135,10\nd1,4,4\ndora,5,4\n"
      "emil,6,1\nfred,7,2\n";
  EXPECT_THAT(read_rows(text, 9, 4100), StartsWith("anna>2:300"));
  EXPECT_FALSE(read_file(text + "g1,2,5\ng2,3,6\nSales,8,11", 12, 6300));
  EXPECT_THAT(row_errors, ElementsAre(Pair(13, "address_invalid")));
}

TEST_F(PayoutFileTest, RowThatEqualsASumAtEveryIndexPassesInASeparateFile) {
  const std::string header = "id,recipient,amount\n";
  const std::string rent_rows = "r-1,42,5\nr-2,42,5\nr-3,42,5\nr-4,42,5\n";
  const std::string deposit_row = "deposit,pl-0000000042-1135,10\n";
  EXPECT_THAT(read_rows(header + rent_rows + deposit_row, 5, 3000), HasSubstr("or to a separate file"));
  EXPECT_TRUE(read_file(header + rent_rows, 4, 2000));
  EXPECT_TRUE(read_file(header + deposit_row, 1, 1000));
}

TEST_F(PayoutFileTest, FirstOrLastRowWithTheSumOfEightOthersIsRefusedWhateverItsId) {
  const auto make_file = [](const auto&... rows) { return (std::string("id,recipient,amount\n") + ... + rows); };
  const std::string first_row = "r-1,2,3\n";
  const std::string other_rows = "r-2,2,1\nr-3,2,1\nr-4,2,1\nr-5,2,1\nr-6,2,1\nr-7,2,1\nr-8,2,1\n";
  for (const std::string row : {"r-9,8,10\n", "Q1-Total,8,10\n", "Total,pl-0000000042-1135,10\n"}) {
    EXPECT_THAT(read_rows(make_file(first_row, other_rows, row), 9, 2000), HasSubstr("line 10: id")) << row;
    EXPECT_THAT(read_rows(make_file(row, first_row, other_rows), 9, 2000), HasSubstr("between two other rows")) << row;
    EXPECT_TRUE(read_file(make_file(first_row, row, other_rows), 9, 2000)) << row;
  }
  EXPECT_TRUE(read_file(make_file(other_rows, "r-9,8,7"), 8, 1400));
}

// Each of these is also a file of intended payments; see journal/bugs/payouts/misread-under-own-control-values.md.
TEST_F(PayoutFileTest, MisreadFileIsRefusedDespiteControlValuesFromTheSameReading) {
  for (const auto& [text, row_count, total] :
       {std::tuple("id,recipient,amount,reference\na,7,1,250", 1, 100),
        {"id,recipient,amount\na1,2,5\nb1,3,6\nSUM-3,8,11", 3, 2200},
        {"id,recipient,amount\na,2,5\nb,3,6\nTotal,pl-0000000042-1135,11", 3, 2200},
        {"id,recipient,amount\nAna,2,5\nBob,3,6\nSales,8,11\nEve,4,1", 4, 2300},
        {"id,recipient,amount\na1,2,5\nSales,8,5\nb1,3,6", 3, 1600}}) {
    const bool is_accepted = read_file(text, row_count, total).has_value();
    expect_known_failure("control values from a misread file confirm the misreading",
                         [&] { EXPECT_FALSE(is_accepted); });
  }
}

TEST_F(PayoutFileTest, RefusesAMalformedRowThatEqualsAnOrdinaryOne) {
  for (const auto& [amount, total] : {std::pair("1,250 Per Month", 125000),
                                      {"1,250 2027-01", 125000},
                                      {"12,50 net", 1250},
                                      {"12,50 EUR#1002", 1250},
                                      {"1,250元整", 125000},
                                      {"1,250", 125000}}) {
    EXPECT_THAT(read_rows(std::string("id,recipient,amount,reference\na,7,") + amount, 1, total),
                StartsWith("error control_mismatch"));
  }
  EXPECT_THAT(read_rows("id;recipient;amount;reference\na;7;5;x\nb;8;1002", 2, 2500),
              StartsWith("error control_mismatch"));
  EXPECT_THAT(read_rows("id,recipient,amount,reference\na,7,5,\"\nb,8,6,\"\n", 2, 1100),
              StartsWith("error control_mismatch"));
}

TEST_F(PayoutFileTest, AcceptsAnOrdinaryRowThatResemblesAMalformedOne) {
  for (const std::string note : {"160 hours", "10 Sterling Road", "2 TOP-UPS", "250", "50 €"})
    EXPECT_EQ(read_rows("id,recipient,amount,reference\na,7,800," + note, 1, 80000), "a>7:80000");
}

TEST_F(PayoutFileTest, RefusesATotalThatEqualsAnOrdinaryRow) {
  const std::string text = "id,recipient,amount\nAna,2,5\nBo,3,6\nCy,4,7\n";
  EXPECT_THAT(read_rows(text + "Yhteensä,8,18", 3, 1800), StartsWith("error id_invalid"));
  EXPECT_THAT(read_rows(text + "Yhteensa,8,18", 3, 1800), StartsWith("error control_mismatch"));
  EXPECT_THAT(read_rows(text + ",8,18", 3, 1800), StartsWith("error id_invalid"));
}

TEST_F(PayoutFileTest, AcceptsOrdinaryTextThatResemblesATotalUnitOrSender) {
  profile.ignored_texts = {"Prepared by: RM"};
  EXPECT_EQ(read_rows("Prepared by: RM\nid,recipient,amount,reference\na,2,5,Total Rewards\nb,2,5,Sales\n"
                      "c,4,10,Chan Wai Sum",
                      3, 2000),
            "a>2:500 b>2:500 c>4:1000");
}

TEST_F(PayoutFileTest, ProfileHasTheOptionsAndTheCommandLineExtendsIt) {
  const auto path = write_file(
      "id = 'e-{No}'\nplain-ids = true\ncolumn = ['amount=Gross', 'recipient=To']\n"
      "ignore-column = ['a, b']\n",
      "profile.toml");
  profile = load_payout_profile(path, {.column_assignments = {"amount=Net"}, .ignored_columns = {"Gross"}}).value();
  EXPECT_EQ(read_rows("No;To;Gross;Net;a, b\n7;2;6;5;x", 1, 500), "e-7>2:500");
  for (const char* text : {"plain_ids = true", "column = 'amount=Net'", "column = [1]", "decimal-separator = ','", "="})
    EXPECT_FALSE(load_payout_profile(write_file(text, "profile.toml"), {})) << text;
}

TEST_F(PayoutFileTest, NumberedCopyHasTheSamePayments) {
  const auto path =
      write_file("Payroll\nRecipient;Amount;Reference\n2;1,50;\"a;\"\"b\"\n3;2\nTotal;3,50\n;3,50\n", "in.csv");
  const std::string copy = add_row_ids(path, {}, "pay-2027").value();
  EXPECT_EQ(read_rows(copy, 2, 350), "pay-2027-1>2:150 pay-2027-2>3:200");
  EXPECT_THAT(copy, HasSubstr("\"a;\"\"b\""));
  EXPECT_THAT(add_row_ids(write_file(copy), {}, "a").error().message, HasSubstr("already has"));
  for (const char* prefix : {"", "=a", "a;", "ü", "1."}) EXPECT_FALSE(add_row_ids(path, {}, prefix)) << prefix;
  for (const char* prefix : {"api-", "2027-01"})
    EXPECT_FALSE(add_row_ids(write_file("recipient,amount\n2,1"), {}, prefix)) << prefix;
}

TEST_F(PayoutFileTest, ResultsNameTheRowsOfOneSender) {
  const std::filesystem::path path = directory.get_path() / "results.csv";
  const auto file = read_file("id,recipient,amount,reference\n=a;@b,2,1,=1+1\nc,3,1,007", 2, 200).value();
  const auto has_state = [](RecordedResult::State state) { return testing::Field(&RecordedResult::state, state); };
  using enum RecordedResult::State;
  EXPECT_THAT(read_payout_results(path, file)->rows, ElementsAre(has_state(absent), has_state(absent)));
  ASSERT_TRUE(write_payout_results(path, file));
  EXPECT_THAT(read_text_file(path).value(),
              AllOf(HasSubstr("\n2,\"'=a;'@b\",2,1.00,USD,'=1+1,unknown,,0,pl-"), HasSubstr(",'007,")));

  const auto edited_file = read_file("id,recipient,amount\nd,3,1\n=a;@b,2,1", 2, 200).value();
  const EarlierResults results = read_payout_results(path, edited_file).value();
  EXPECT_THAT(results.rows, ElementsAre(has_state(absent), has_state(unknown)));
  EXPECT_EQ(results.rows[1].attempt, 0);
  EXPECT_THAT(results.removed_rows, ElementsAre(testing::Field(&RemovedRow::key, "c")));

  sender = 5;
  EXPECT_THAT(read_payout_results(path, read_file("id,recipient,amount\nc,3,1", 1, 100).value()).error().message,
              HasSubstr("the sender is wallet 1, but --from is 5"));
  const auto old_results = write_file("line,recipient,amount,reference,outcome,height,nonce\n2,2,1.00,,applied,5,'9\n");
  EXPECT_EQ(read_payout_results(old_results, file).error().code.get_name(), "results_invalid");
}

TEST_F(PayoutFileTest, LegsHaveOneDecimalSeparatorAndNoOtherColumn) {
  EXPECT_EQ(read_legs("sep=;\nSender;Recipient;Amount;Currency\n1;2;1.234;usd\n2;3;0,5\n"), "123400;50;");
  EXPECT_THAT(read_legs("sender;recipient;amount\n1;2;1.234\n"), HasSubstr("line 2: amount \"1.234\" is ambiguous"));
  EXPECT_THAT(read_legs("sender;recipient;amount\n1;2;1.5\n2;3;1,5\n"), HasSubstr("line 3: amount \"1,5\""));
  EXPECT_THAT(read_legs("In cents\nsender,recipient,amount\n1,2,1\n"), HasSubstr("line 1: the row is above"));
  EXPECT_THAT(read_legs("Amounts (PHP)\nsender,recipient,amount\n1,2,1\n"), HasSubstr("line 1: the row is above"));
  EXPECT_THAT(read_legs("sender,recipient,amount,note\n1,2,1,250\n"), HasSubstr("unknown columns \"note\""));
  EXPECT_THAT(read_legs("1,2,3\nsender,recipient,amount\n1,2,1\n"), HasSubstr("line 1: the row is above the header"));
  EXPECT_THAT(read_legs("sender,recipient,amount,currency\n1,,1\n1,2,0\n1,2,12,50\n"),
              AllOf(HasSubstr("line 2: recipient"), HasSubstr("line 3: amount"), HasSubstr("line 4: currency")));
}

}  // namespace
}  // namespace proofledger
