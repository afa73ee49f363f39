#include "payout/payout_file.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "payout/field_layout.hpp"
#include "payout/row_matching.hpp"
#include "support/known_failure.hpp"
#include "support/temporary_directory.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Result<PayoutFile> read_text(const std::string& text, const Currency& currency = {{'U', 'S', 'D'}, 2},
                             const ColumnMapping& columns = {}) {
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "payout.csv") << text;
  return read_payout_file(directory.get_path() / "payout.csv",
                          {.currency = currency, .account_count = 100, .columns = columns});
}

TEST(PayoutFile, HashesDependOnlyOnTheRows) {
  const PayoutFile file = read_text("recipient,amount,reference\n42,1.50,a\n2,3,\n").value();
  EXPECT_EQ(file.row_count, 2);
  EXPECT_EQ(file.total_amount, 450);
  const PayoutFile resaved =
      read_text("Title\r\nName;Amount;Reference;Recipient;Currency\r\nx;1,5;a;PL-0000000042-1135;usd\r\ny;3,00;;2.0")
          .value();
  EXPECT_EQ(resaved.sequence_hash, file.sequence_hash);
  const PayoutFile sorted = read_text("recipient,amount,reference\n2,3,\n42,1.50,a\n").value();
  EXPECT_EQ(sorted.content_hash, file.content_hash);
  EXPECT_NE(sorted.sequence_hash, file.sequence_hash);
  for (const char* rows : {"42,1.50,b\n2,3,\n", "2,1.50,a\n42,3,\n", "42,1.50,a\n2,3,\n2,3,\n2,3,\n"}) {
    EXPECT_NE(read_text(std::string("recipient,amount,reference\n") + rows)->content_hash, file.content_hash) << rows;
  }
}

TEST(PayoutFile, RefusesAReferenceWithTheApostropheOfAnExport) {
  const auto read_reference = [](const std::string& text) {
    return read_text("recipient,amount,reference\n2,1.50," + text + "\n");
  };
  for (const char* text : {"'0012345", "'1234567890123456", "'=A1", "'-7", "'+44 20", "'@home", "'1e5"}) {
    const Result<PayoutFile> file = read_reference(text);
    ASSERT_FALSE(file) << text;
    EXPECT_THAT(file.error().message, HasSubstr("apostrophe"));
  }
  for (const char* text : {"0012345", "'t Hooft", "'27 bonus", "'7012345", "'"})
    EXPECT_TRUE(read_reference(text)) << text;
  EXPECT_THAT(read_reference("'007").error().message, HasSubstr("27303037000000000000000000000000"));
}

TEST(PayoutFile, ThreeDecimalsNeedAnAmountThatShowsTheSeparator) {
  const Currency kwd{{'K', 'W', 'D'}, 3};
  EXPECT_EQ(read_text("recipient;amount\n1;1.234\n2;0.500\n", kwd).value().total_amount, 1734);
  EXPECT_EQ(read_text("recipient;amount\n1;1,234\n2;1.000,5\n", kwd).value().total_amount, 1001734);
  for (const char* other_rows : {"", "2;7\n", "2;0,5\n", "2;0.5\n3;0,5\n", "2;1.000.000\n"}) {
    EXPECT_THAT(read_text(std::string("recipient;amount\n1;1.234\n") + other_rows, kwd).error().message,
                HasSubstr("line 2: amount \"1.234\" is ambiguous"));
  }
}

TEST(PayoutFile, RefusesInvalidRowsWithTheirLines) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"3,1,,EUR", "currency_mismatch"},
      {"100,1,,", "unknown_recipient"},
      {",3,,", "address_invalid"},
      {"3,3,Grand Total,", "totals_row"},
      {"3,1,M\xFCller,", "reference_invalid"},
      {"3,1,\x1B[0m,", "reference_invalid"},
      {"3,1," + std::string(1025, 'x') + ",", "reference_invalid"},
      {"3,92233720368547758.07,,", "amount_invalid"},
  };
  for (const auto& [row, code] : cases) {
    const Result<PayoutFile> file = read_text("recipient,amount,reference,currency\n1,1,,\n2,2,,USD\n" + row);
    ASSERT_FALSE(file) << row;
    EXPECT_EQ(file.error().code.get_name(), code);
    EXPECT_THAT(file.error().message, HasSubstr("line 4: "));
  }
  EXPECT_EQ(read_text("recipient,amount\n").error().code, ErrorCode("payout_empty"));
}

TEST(PayoutFile, ReadsOtherHeadersAndMappedColumns) {
  const Hash expected_hash = read_text("recipient,amount,reference\n2,1.50,a\n")->content_hash;
  for (const char* text : {
           "Recipient ID,Payment Amount,Currency Code,Reference ID,Note to recipient\n2,1.50,USD,a,b",
           "name,recipient,sourceCurrency,targetCurrency,amountCurrency,amount,paymentReference\nRon,2,USD,usd,target,"
           "1.50,a",
           "Payee,Wallet Address,Amount (USD),Invoice No.\nBOB,2,1.50,a",
           "Payroll in USD\nbeneficiary;amount_usd;End-to-End ID;Address\n2;1,50;a;\"1 Main St; Apt 2\nSpringfield; "
           "IL; US\"",
           "recipient,amount,Amount (EUR),reference,memo\n2,1.50,1.40,a,b",
       }) {
    const Result<PayoutFile> file = read_text(text);
    ASSERT_TRUE(file) << file.error().message;
    EXPECT_EQ(file->content_hash, expected_hash) << text;
  }
  ColumnMapping mapping =
      parse_column_mapping(std::array<std::string, 3>{"recipient=Konto", "amount=net pay", "reference=Zweck"}).value();
  mapping.ignored = {"Home currency"};
  const Currency usd{{'U', 'S', 'D'}, 2};
  EXPECT_EQ(read_text("Konto,amount,Net Pay,Zweck,Home currency\n2,9.00,1.50,a,EUR", usd, mapping).value().content_hash,
            expected_hash);
  EXPECT_THAT(read_text("Konto,Net Pay\n2,1.50", usd, mapping).error().message, HasSubstr("no column \"Zweck\""));
  EXPECT_FALSE(parse_column_mapping(std::array<std::string, 1>{"amount"}));
}

TEST(PayoutFile, RefusesWhatWouldPayAnotherAmount) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"Recipient,Amount,Currency Code\n2,150000,JPY", "currency_mismatch"},
      {"recipient,sourceCurrency,targetCurrency,amountCurrency,amount\n3,USD,PHP,target,1.50", "currency_mismatch"},
      {"recipient,amount,Ccy\n2,1.00,€", "currency_mismatch"},
      {"recipient,amount,Unit\n2,1.00,USD\n3,1.00,JPY", "currency_mismatch"},
      {"recipient,Amount (JPY)\n2,1", "currency_mismatch"},
      {"Amounts in JPY\nrecipient,amount\n2,1", "currency_mismatch"},
      {"Payroll in €\nrecipient,amount\n2,1", "currency_mismatch"},
      {"Payroll in R$\nrecipient,amount\n2,1", "currency_mismatch"},
      {"Amounts in cents\nrecipient,amount\n2,1", "currency_mismatch"},
      {"recipient,amount,Unit\n2,1.00,$\n3,1.00,£", "currency_mismatch"},
      {"recipient,amount_cents\n2,1", "csv_invalid"},
      {"payee,beneficiary,amount\n2,3,1", "csv_invalid"},
      {"recipient,amount,reference\n2,5.00,7\n10,1,250.00", "amount_invalid"},
      {"recipient,amount,note\n10,$1,250", "amount_invalid"},
      {"recipient,amount,reference\n2,5.00,a\n10,12,50", "amount_invalid"},
      {"recipient,amount,reference\n1,1.00,a\n2,2.00,\"\n3,$3,\"\n", "csv_invalid"},
      {"reference,recipient,amount\na,1,1.00\n\",2,2.00\n\",3,3.00\n", "csv_invalid"},
      {"recipient;amount;reference\n2;2.00;\"a\n3;3.00;b\"\n", "csv_invalid"},
  };
  for (const auto& [text, code] : cases) {
    const Result<PayoutFile> file = read_text(text);
    ASSERT_FALSE(file) << text;
    EXPECT_EQ(file.error().code.get_name(), code) << text;
  }
  EXPECT_EQ(read_text("recipient,Net €\n2,1", {{'U', 'S', 'D'}, 2}, {.amount = "Net €"}).error().code,
            ErrorCode("currency_mismatch"));
  EXPECT_TRUE(read_text("Payroll in US$\nrecipient,amount,Unit\n2,1,$"));
  EXPECT_TRUE(read_text("Payroll in R$\nrecipient,amount\n2,1", {{'B', 'R', 'L'}, 2}));
  EXPECT_EQ(read_text("recipient,amount,reference,name\n1,1,250,RON\n2,2,1001,ANN").value().total_amount, 300);
}

void expect_refusals(const std::string& code, std::initializer_list<const char*> texts,
                     const ColumnMapping& mapping = {}) {
  for (const char* text : texts) {
    const Result<PayoutFile> file = read_text(text, {{'U', 'S', 'D'}, 2}, mapping);
    EXPECT_EQ(file ? "ok" : file.error().code.get_name(), code) << text;
  }
}

TEST(PayoutFile, RefusesTwoCandidateColumnsThatDiffer) {
  const std::vector<std::string> amounts{"Amount", "Payment Amount", "Amount (USD)", "Amount to pay", "Amount (US$)"};
  const std::vector<std::string> recipients{"Recipient", "Wallet", "To", "Payee ID", "Address"};
  for (const auto& [names, other_name] : {std::pair(amounts, "recipient"), std::pair(recipients, "amount")}) {
    for (const std::string& first : names) {
      for (const std::string& second : names) {
        const Result<PayoutFile> file = read_text(fmt::format("{};{};{}\n7;7;1\n8;9;1", first, second, other_name));
        EXPECT_THAT(file ? "" : file.error().message, HasSubstr("could both be")) << first << ", " << second;
      }
    }
  }
  expect_refusals("csv_invalid", {"Payee,Ledger,Amount\n17,pl-0000000042-1135,1.00"});
  EXPECT_TRUE(read_text("From,To,Amount,Payment Amount\npl-0000000042-1135,7,1.50,$1.5"));
  EXPECT_TRUE(read_text("Recipient,Wallet Address,Amount\n42,pl-0000000042-1135,1.00"));
}

TEST(PayoutFile, RefusesEverySpellingOfAnotherCurrency) {
  for (const char* currency : {"JPY",
                               "jpy",
                               "Eur",
                               "ALL",
                               "BOB",
                               "₱",
                               "₦",
                               "₿",
                               "HK$",
                               "Euro",
                               "euros",
                               "Japanese yen",
                               "Canadian dollars",
                               "NZ dollar",
                               "HK Dollars",
                               "Jamaican dollar",
                               "New Taiwan Dollar",
                               "CAD dollars",
                               "Fijian dollars",
                               "SA Rand",
                               "Rwanda Franc",
                               "Guinean Franc",
                               "Gibraltar Pound",
                               "Sri Lanka Rupee",
                               "Cayman Islands Dollar",
                               "Great Britain Pound",
                               "cents",
                               "US cents"}) {
    for (const char* pattern :
         {"recipient,amount,Paid in\n2,1,{}", "recipient,amount,Unit\n2,1,-\n3,1,{}\n4,1,USD\n5,1,XYZ",
          "recipient,amount,Währung\n2,1,{}", "Amounts in {}\nrecipient,amount\n2,1",
          "Currency,{}\nrecipient,amount\n2,1", "Payroll ({})\nrecipient,amount\n2,1"}) {
      expect_refusals("currency_mismatch", {fmt::format(fmt::runtime(pattern), currency).c_str()});
    }
  }
}

/// Returns the total of one row of 56 below `title`, or the error message.
std::string read_below_title(const std::string& code, const std::string& title, const ColumnMapping& mapping = {}) {
  const Result<PayoutFile> file =
      read_text(fmt::format("\"{}\"\nrecipient,amount\n2,56", title), {{code[0], code[1], code[2]}, 2}, mapping);
  return file ? std::to_string(file->total_amount) : file.error().message;
}

TEST(PayoutFile, NoSurroundingTextHidesAWordForAnotherUnit) {
  for (const char* word : {"euros",    "Euro",    "eur",  "€",    "ＥＵＲ",    "yen",      "dollars", "Franken",
                           "dólares",  "forints", "zł",   "円",   "thousands", "Millions", "lakhs",   "Tsd",
                           "milliers", "000",     "TEUR", "GBPm", "pence",     "GBp",      "cents"}) {
    for (const char* pattern : {"{}", "Suppliers in Britain - {}", "British {}", "Payroll ({} of pounds)",
                                "GBP {} payroll", "{} in GBP", "Payroll_{}_March", "£'{}", "Sterling: {}."}) {
      const std::string title = fmt::format(fmt::runtime(pattern), word);
      EXPECT_THAT(read_below_title("GBP", title), HasSubstr("--ignore-word")) << title;
    }
  }
}

TEST(PayoutFile, RefusesAbbreviatedScalesAndOtherCountries) {
  for (const char* title :
       {"Payroll $k", "Payroll (USD m)", "Payroll in K", "USD x 1,000", "USD ×1000", "$000s", "in 1000 USD",
        "Unit: 1/100", "1000s", "Minor units", "Dollars (Canadian)", "Canada, $", "Payroll for Australia - dollars",
        "Aussie dollars", "N.Z. dollars", "Paid in won", "Payroll, Brazilian real", "単位：千円"}) {
    EXPECT_THAT(read_below_title("USD", title), HasSubstr("--ignore-word")) << title;
  }
}

TEST(PayoutFile, RefusesADeclaredUnitThatIsUnknown) {
  for (const char* title : {"Amounts in RM", "All figures are in satoshi", "Amounts in local currency", "Currency: XYZ",
                            "Payroll in USD, amounts in dimes", "Payroll - Can$"}) {
    EXPECT_THAT(read_below_title("USD", title), HasSubstr("--ignore-word")) << title;
  }
  for (const char* title : {"Amounts in United States dollars", "Currency: US$", "Page 1 of 100", "Paid in March"})
    EXPECT_EQ(read_below_title("USD", title), "5600") << title;
}

TEST(PayoutFile, OrdinaryTitlesDoNotChangeTheAmounts) {
  for (const char* title : {"Salaries paid in March (Sterling)",
                            "Salaries paid in March (pounds)",
                            "Acme Ltd payroll in GBP",
                            "Suppliers in Turkey",
                            "Suppliers in Turkey - pounds sterling",
                            "UK payroll, £",
                            "Real Estate Partners",
                            "Prepared by Mark Miles",
                            "Approved by Bob",
                            "Status: All",
                            "Top suppliers",
                            "M&S week 12",
                            "Minor repairs",
                            "Exported 2027-01-31T09:30:00.000Z",
                            "Total: £1,000.00",
                            "Total amount 1 000",
                            "Salaires de mars",
                            "*** Draft ***",
                            "Gehälter März 2027",
                            "Nómina de enero",
                            "Sum of payments",
                            "Account 000123",
                            "Зарплата"}) {
    EXPECT_EQ(read_below_title("GBP", title), "5600") << title;
  }
}

TEST(PayoutFile, IgnoredWordOverridesOnlyItsOwnRefusal) {
  EXPECT_THAT(read_below_title("USD", "Euro Logistics"), HasSubstr("--ignore-word \"Euro\""));
  const ColumnMapping mapping{.ignored_words = {"euro"}};
  EXPECT_EQ(read_below_title("USD", "Euro Logistics", mapping), "5600");
  EXPECT_THAT(read_below_title("USD", "Euro Logistics in yen", mapping), HasSubstr("--ignore-word \"yen\""));
  expect_refusals("currency_mismatch", {"recipient,amount,currency\n2,1,Euro"}, mapping);
}

TEST(PayoutFile, RefusesAnotherUnitInTheHeaderOrAColumn) {
  for (const char* name : {"Net (euros)", "Net in thousands", "Net ($k)", "net_try", "Net '000", "net_minor"})
    expect_refusals("currency_mismatch", {fmt::format("recipient,{}\n2,1", name).c_str()}, {.amount = name});
  expect_refusals("currency_mismatch",
                  {"recipient,amount,All amounts in euros\n2,1,", "recipient,amount,Unit\n2,1,USD thousands",
                   "recipient,amount,currency\n2,1,US euros", "recipient,amount,currency\n2,1,USD k"});
  EXPECT_TRUE(read_text("recipient,amount,Size,Manager,Note,Memo 2\n2,1,M,Mark,Refund of a fee of 5 euros,"));
}

TEST(PayoutFile, RefusesAnIntroducedNameOfAnUnknownCountry) {
  expect_refusals(
      "currency_mismatch",
      {"Amounts in Jersey Pound\nrecipient,amount\n2,1", "Currency: Saint Helena Pound\nrecipient,amount\n2,1",
       "recipient,amount,Paid in\n2,1,Jersey Pound", "recipient,amount,paid_in\n2,1,Cook Islands Dollar"});
}

TEST(PayoutFile, QualifierSelectsOneCurrencyOfAName) {
  const Currency php{{'P', 'H', 'P'}, 2};
  EXPECT_TRUE(read_text("recipient,amount,currency\n2,1,Philippine peso", php));
  EXPECT_FALSE(read_text("recipient,amount,currency\n2,1,Mexican peso", php));
  expect_refusals("currency_mismatch",
                  {"recipient,amount,currency\n2,1,?", "Payroll,Jamaican dollars\nrecipient,amount\n2,1"});
}

TEST(PayoutFile, RefusesDittoMarksAroundAShortRow) {
  expect_refusals("csv_invalid", {"recipient,amount,reference,note\n2,5.00,a,\"\n3,6.00,\"\n",
                                  "recipient;amount;reference;note\n2;5.00;a;\"\n3;6.00;\"\n"});
}

TEST(PayoutFile, RefusesSplitAmountsTotalsAndRowsAboveTheHeader) {
  expect_refusals("amount_invalid",
                  {"recipient,amount,reference\n50,12,50\n51,19,9\n52,1,250", "recipient,amount,reference\n51,19,9",
                   "amount,recipient,reference\n12,50,77", "amount,recipient,reference\n3.00,5,a\n12,50,77"});
  expect_refusals("amount_invalid", {"recipient,Net,reference\n50,1,250\n51,20.00,a"}, {.amount = "Net"});
  expect_refusals("totals_row",
                  {"recipient,name,amount\n5,a,1\n6,b,2\n2,Total,3", "recipient,name,amount\n5,a,1\n1,Sum:,1",
                   "recipient,name,amount\n2,TOTAL,3\n5,a,1\n6,b,2"});
  expect_refusals("csv_invalid",
                  {"pl-0000000042-1135,19.99 USD,a\nrecipient,amount,reference\n5,1,b", "7,$5\nrecipient,amount\n5,1"});
  EXPECT_EQ(read_text("recipient,amount,reference\n5,12,50", {{'U', 'S', 'D'}, 2}, {.has_integer_amounts = true})
                .value()
                .total_amount,
            1200);
}

TEST(PayoutFile, RefusesTheTotalOfAnyGroup) {
  expect_refusals("totals_row", {"recipient,amount,note\n1,7,a\n2,2,b\n2,3,c\n2,5,Subtotal\n3,9,d",
                                 "recipient,amount,note\n1,7,a\n2,2,b\n2,2,Acme Total",
                                 "recipient,amount,note\n1,7,a\n2,2,b\n2,3,c\n2,5,Total for Acme",
                                 "recipient,amount,note\n2,11,Batch total\n1,5,a\n2,6,b",
                                 "recipient,amount,note\n1,7,a\n2,11,Subtotal\n2,5,b\n2,6,c"});
  expect_refusals("ok", {"recipient,amount,note\n1,7,a\n2,2,b\n3,2,Total Energies\n4,2,c",
                         "recipient,amount,note\n1,7,Invoice total\n2,2,Invoice total\n3,2,Invoice total"});
}

TEST(PayoutFile, RefusesAnotherSenderOrWalletAndAnAbbreviationBeforeDigits) {
  expect_refusals("csv_invalid", {"sender,recipient,amount\n10,1,5\n12,2,6", "Payee ID,Wallet number,amount\n3,1,5"},
                  {.sender_id = 10});
  expect_refusals("ok", {"sender,recipient,amount\n10,1,5\nAcme,2,$.50", "Payee ID,Wallet No,amount\n3,3,5"},
                  {.sender_id = 10});
  expect_refusals("amount_invalid", {"recipient,amount\n1,USD.50"});
}

TEST(PayoutFile, RefusesASubtotalWithItsGroupsRecipient) {
  for (const char* label :
       {"Subtotal Acme", "Subtotal: Acme", "Total for Acme", "Total Acme", "Zwischensumme", "Gesamtsumme", "Summe Acme",
        "Sum of Acme", "Totaal", "Acme Ergebnis", "Acme Sum", "Somme", "Suma", "Razem"}) {
    for (const char* rows : {"Acme,1,30", "Acme,1,10\nAcme,1,20", "TotalEnergies,1,10\nTotalEnergies,1,20",
                             "Total Energies,1,10\nTotal Energies,1,20"})
      expect_refusals("totals_row", {fmt::format("name,recipient,amount\nBolt,2,7\n{}\n{},1,30", rows, label).c_str()});
  }
  expect_refusals("ok", {"name,recipient,amount\nAcme,1,50\nBolt,2,50\nTotalEnergies,3,100",
                         "name,recipient,amount\nTotal Energies,1,50\nTotal Energies,1,50",
                         "note,recipient,amount\nInvoice 1 total,1,50\nInvoice 2 total,2,50",
                         "note,recipient,amount\nFee,1,50\nInvoice total,2,50",
                         "name,recipient,amount\nAcme,1,50\nAcme,1,50\nAcme,1,100",
                         "name,recipient,amount\nTotal Energies,1,50\nTotal Energies,1,50\nTotal Energies,1,100",
                         "name,recipient,amount\nAna,1,50\nBo,3,50\nSuma Rao,2,100"});
}

TEST(PayoutFile, RefusesASubtotalThatIsNotTheSumOfItsNeighbours) {
  expect_refusals("totals_row", {"name,recipient,amount\nAcme,1,10\nBolt,2,7\nAcme,1,20\nCole,3,4\nTotal Acme,1,30",
                                 "name,recipient,amount\nAcme,1,10\nAcme,1,20\nSub-total,1,45",
                                 "name,recipient,amount\nAcme,1,10\nBolt,2,20\nTotalDue,3,30"});
}

TEST(PayoutFile, RefusesATotalWithoutAKnownLabel) {
  expect_refusals("totals_row", {"name,recipient,amount\nBolt,5,1\nAcme,2,5\nAcme,2,6\nΣ,2,11",
                                 "name,recipient,amount\nAcme,2,5\nAcme,2,6\n,2,11",
                                 "name,recipient,amount\nAna,5,5\nBo,6,6\nCy,7,7\nYhteensä,3,18"});
}

TEST(PayoutFile, RefusesALabelledTotalOfItsOwnRecipient) {
  expect_refusals("totals_row",
                  {"name,recipient,amount\nTotal Wine,2,1\nA,3,7\nTotal Wine,2,2\nB,4,9\nTotal Wine Total,2,3",
                   "name,recipient,amount\nTotal Acme,2,30\nAcme,2,10\nAcme,2,20\nBolt,4,9",
                   "name,recipient,amount\nAcme,2,10\nAcme,2,20\nTotal,2,25"});
  expect_refusals("ok", {"name,recipient,amount\nTotal Wine,2,1\nA,3,7\nTotal Wine,2,2\nB,4,9\nTotal Wine,2,3",
                         "name,recipient,amount\nTotal Wine,2,30\nAcme,3,10\nAcme,3,20\nBolt,4,9",
                         "basis,recipient,amount\nTotal,2,10\nTotal,2,25"});
}

TEST(PayoutFile, RefusesATotalWhoseRowsHaveALabelToo) {
  const std::string name = "Total Quality Logistics International Ltd";
  expect_refusals("totals_row",
                  {fmt::format("name,recipient,amount\n{0},2,10\n{0} Total,2,10", name).c_str(),
                   "reference,name,recipient,amount\nA1,Total Produce,2,1\nA2,Total Produce,2,2\nA3,Acme,3,7\n"
                   "Total due,Total Produce,2,3",
                   "reference,name,recipient,amount\nTotal,Summa Health,2,3\nA1,Summa Health,2,1\n"
                   "A2,Summa Health,2,2\nA3,Acme,3,7"});
}

TEST(PayoutFile, AcceptsRowsOfARecipientWhoseNameIsALabel) {
  expect_refusals("ok", {"name,item,recipient,amount\nTotal,Diesel,2,81\nTotal,Lubricants,2,9",
                         "name,recipient,amount\nSumma Health,2,3\nSumma Health,2,1\nSumma Health,2,2"});
}

TEST(PayoutFile, RefusesAnotherAddressUnderPayingTo) {
  for (const char* name : {"Paying to", "Paying"}) {
    expect_refusals("csv_invalid", {fmt::format("Payee ID,{},amount\n2,pl-0000000042-1135,5", name).c_str()},
                    {.sender_id = 1});
  }
  expect_refusals("ok", {"Payee ID,Paying to wallet,amount\n2,2,5", "Payee ID,Paying wallet,amount\n2,1,5"},
                  {.sender_id = 1});
}

TEST(PayoutFile, RefusesASplitAmountWithADashForItsDecimals) {
  for (const char* amount : {"1,250.-", "1,250.--", "1,250.–"})
    expect_refusals("amount_invalid", {fmt::format("recipient,amount,reference\n2,{}", amount).c_str()});
}

/// Returns a row whose reference has a label if bit 0 of `label_mask` is set, and whose name has one if bit 1 is.
std::string format_supplier_row(unsigned recipient, unsigned amount, unsigned label_mask) {
  return fmt::format("{},{}.00,{},{}\n", recipient, amount, (label_mask & 1) != 0 ? "Total care plan" : "INV-1",
                     (label_mask & 2) != 0 ? "Total Produce" : "Acme");
}

TEST(PayoutFile, NoCombinationOfLabelledPaymentsHidesATotalOrIsRefused) {
  for (unsigned label_mask = 0; label_mask < 256; ++label_mask) {
    for (const unsigned recipient_step : {0U, 1U}) {
      const std::string prefix = "recipient,amount,reference,name\n" + format_supplier_row(7, 20, label_mask);
      std::string group;
      for (unsigned index = 1; index <= 3; ++index)
        group += format_supplier_row(7 + index * recipient_step, 200U >> index, label_mask >> (2 * index));
      expect_refusals("ok", {(prefix + group).c_str()});
      for (const char* total : {"7,175.00,Batch total,\n", "7,175.00,Total February,Total Produce\n"}) {
        expect_refusals("totals_row", {fmt::format("{}{}{}", prefix, total, group).c_str(),
                                       fmt::format("{}{}{}", prefix, group, total).c_str()});
      }
    }
  }
}

TEST(PayoutFile, EqualLabelsInDifferentColumnsAreDistinct) {
  expect_refusals("totals_row", {"recipient,amount,reference,name\n8,5.00,INV-2,Acme\n7,100.00,Fuel,Total\n"
                                 "7,50.00,Oil,Total\n7,150.00,Total,"});
}

TEST(PayoutFile, RefusesASplitAmountWithAnyTerminator) {
  const std::array marks{"", ".", "/", "=", "-", "–", "—", "−", "*", ":", " /", ". "};
  for (const char* first : marks) {
    for (const char* second : marks) {
      const auto format_file = [&](const char* fields) {
        return fmt::format("recipient,amount,reference\n7,{}{}{}\n8,10.00,INV-2", fields, first, second);
      };
      expect_refusals("amount_invalid", {format_file("1,250").c_str(), format_file("12,50").c_str()});
      expect_refusals("ok", {format_file("1.00,250").c_str(), format_file("1,2500").c_str()});
    }
  }
}

TEST(PayoutFile, RefusesAThousandsGroupBeforeAWordUnlessTheColumnHasSuchValues) {
  const char* text = "recipient,amount,reference\n7,1,250 net\n8,10.00,1002";
  expect_refusals("amount_invalid", {text});
  expect_refusals("ok", {text}, {.has_integer_amounts = true});
  expect_refusals("ok", {"recipient,amount,note\n7,900,250 chairs\n8,10.50,2 chairs"});
  for (const char* note : {"20%", "100 %", "100 Main Street", "123A", "101-B", "12月", "1/2", "250-17", "1st", "18+",
                           "1.-15. Jan", "5 000"})
    expect_refusals("ok", {fmt::format("recipient,amount,note\n7,500,{}", note).c_str()});
}

TEST(PayoutFile, RefusesAShortRowOnlyIfItHasASecondReading) {
  for (const char delimiter : {';', '\t', '|'}) {
    const auto expect_code = [&](const std::string& code, std::string text) {
      std::ranges::replace(text, ';', delimiter);
      expect_refusals(code, {text.c_str()});
    };
    for (const std::string text :
         {"id;recipient;amount;reference\n8;20;1002", "recipient;hours;amount;reference\n8;20.00;1002",
          "id;amount;recipient;reference\n20.00;8;12", "name;id;recipient;amount;reference\nAna;8;20;1002"}) {
      expect_code("csv_invalid", text);
      expect_code("ok", text + ";");
    }
    for (const char* text : {"recipient;amount;reference;note\n8;20", "name;recipient;amount;reference\nAna;8;20",
                             "recipient;name;amount;reference\n8;Ana;20", "id;name;recipient;amount;note\n1;Ana;8;20",
                             "id;recipient;amount;reference\n1;pl-0000000042-1135;20"})
      expect_code("ok", text);
  }
}

TEST(PayoutFile, ATrailingDelimiterDoesNotHideAShortRow) {
  expect_refusals("csv_invalid",
                  {"id;recipient;amount;reference;\n8;20;1002;", "id;recipient;amount;reference;;\n8;20;1002;;",
                   "|id|recipient|amount|reference|\n|8|20|1002|"});
  expect_refusals("ok", {"id;recipient;amount;reference;\n1;8;20;;", "id;recipient;amount;reference;\n1;8;20;1002",
                         "recipient;amount;reference;\n8;20;"});
}

TEST(PayoutFile, RefusesASplitAmountWithTextAfterItsTerminator) {
  for (const char* amount : {"1,250/- only", "1,250/= only", "1,250.- Fr."})
    expect_refusals("amount_invalid", {fmt::format("recipient,amount,reference\n7,{}", amount).c_str()});
  expect_refusals("ok", {"recipient,amount,reference\n7,500,123/A", "recipient,amount,reference\n7,1.00,250/- only"});
}

TEST(PayoutFile, IntegerAmountsAcceptsAnOrdinalOrAMaskedNumber) {
  expect_refusals("ok", {"recipient,amount,pos\n7,800,1.", "recipient,amount,phone\n7,800,071*******"},
                  {.has_integer_amounts = true});
  expect_refusals("amount_invalid", {"recipient,amount,reference\n7,1,250/="}, {.has_integer_amounts = true});
}

TEST(PayoutFile, AcceptsAnOrdinaryRowThatResemblesAMalformedOne) {
  for (const char* text : {"recipient,amount,note\n7,800,160 hours", "recipient,amount,street\n7,800,10 Sterling Road",
                           "recipient,amount,pos\n7,800,1.", "id;recipient;amount;reference;\n1;8;20;",
                           "recipient,amount,note\n7,100,2 TOP-UPS"}) {
    const bool is_accepted = read_text(text).has_value();
    expect_known_failure("the row has a second reading", [&] { EXPECT_TRUE(is_accepted) << text; });
  }
}

TEST(PayoutFile, AcceptsARowWhoseSecondReadingIsExcluded) {
  expect_refusals("ok", {"recipient,amount,note\n7,100.00,2 TOP-UPS"});
  expect_refusals("ok", {"recipient,amount,note\n7,800,160 hours\n8,400.00,80 hours",
                         "recipient,amount,note\n7,800,160 hours\n8,400.50,37.5 hours",
                         "recipient,amount,street\n7,800,120 Broadway\n8,400.50,17 Broadway",
                         "recipient,amount,pos\n7,800,1.\n9,20.50,2.",
                         "date;recipient;amount;reference\n20270109;8;20,50", "Payee,Account,amount\n2,6100,5"});
  expect_refusals("amount_invalid",
                  {"recipient,amount,note\n7,1,250 net\n8,2,500 INV-5", "recipient,amount,note\n7,1,250.\n8,12,50."});
  expect_refusals("csv_invalid", {"Payee ID,Wallet number,amount\n2,6100,5", "Payee ID,Account No,amount\n7,2,5"});
  EXPECT_FALSE(read_text("recipient,amount,note\n7,1,250 net\n8,12,50 net", {{'K', 'W', 'D'}, 3}));
}

TEST(PayoutFile, OnlyAnUnsplitRowWithTheSameSuffixRefutesASplit) {
  for (const auto& [row, other_row] : {std::pair("1,250 net", "12,50 net"),
                                       {"1,250 net", "800,15 Jan"},
                                       {"900,250 chairs", "10.50,2 desks"},
                                       {"1,250 net", "800.00,15 Jan"},
                                       {"1,250 net", "800,2027 bonus"},
                                       {"1,250 per month", "8.00,3 per box"},
                                       {"1,250.", "8.00,071***"},
                                       {"800,160 hours", "400,80 hours"},
                                       {"800,120 Broadway", "400.50,17 Main Street"}}) {
    for (const std::string& text : {fmt::format("recipient,amount,note\n7,{}\n8,{}", row, other_row),
                                    fmt::format("recipient,amount,note\n8,{}\n7,{}", other_row, row)}) {
      expect_refusals("amount_invalid", {text.c_str()});
      expect_refusals("ok", {text.c_str()}, {.has_integer_amounts = true});
    }
  }
}

TEST(PayoutFile, RefusesASplitAmountAfterManyDistinctSuffixes) {
  std::string text = "recipient,amount,note\n";
  for (int index = 0; index < 5000; ++index) text += fmt::format("8,3.00,2 items of order {}\n", index);
  expect_refusals("ok", {(text + "7,1,250\n7,2.00,251").c_str()});
  expect_refusals("amount_invalid", {(text + "7,1,250 net").c_str()});
}

TEST(PayoutFile, FurtherTextDoesNotHideASplitAmount) {
  for (const char* remark : {" INV-5", " + 19% VAT", " (2 invoices)", " per hour", "/h"}) {
    for (const char* amount : {"1,250.00", "$1,250.00", "12,50 USD", "12,50 €", "12,50€", "12,50 US dollars",
                               "12,50 RM", "12,50 Fr.", "1,250 USD", "1,250/-"}) {
      const std::string text = fmt::format("recipient,amount,note\n7,{}{}", amount, remark);
      expect_refusals("amount_invalid", {text.c_str()});
      expect_refusals("amount_invalid", {text.c_str()}, {.has_integer_amounts = true});
    }
    expect_refusals("amount_invalid", {fmt::format("recipient,amount,note\n7,1,250{}", remark).c_str()});
  }
}

TEST(PayoutFile, PunctuationDoesNotHideASplitAmount) {
  const auto format_file = [](const char* fields) { return fmt::format("recipient,amount,note\n7,{}", fields); };
  for (const char* fields : {"12,50 EUR-Miete", "12,50EUR-Miete", "12,50 Euro\u2013Miete", "12,50 €-Miete",
                             "12,50 EUR. Danke", "12,50 USD_2027", "12,50€2027"})
    expect_refusals("amount_invalid", {format_file(fields).c_str()});
  for (const char* fields : {"1,250 #1002", "1,250 - 2 invoices", "1,250 / 2 months", "1,250 @ 5%", "1,250 [1002]"}) {
    expect_refusals("amount_invalid", {format_file(fields).c_str()});
    expect_refusals("ok", {format_file(fields).c_str()}, {.has_integer_amounts = true});
  }
  for (const char* fields :
       {"12.00,50 EUR-Miete", "1.00,250 #1002", "800,12 #1002", "800,12-PHP-001", "800,123 / 2027", "800,100 - 200",
        "800,100 % paid", "800,2 T-Shirts", "800,2 K-Mart cards", "800,12 Ft. Myers Road", "800,15 Mar. 2027",
        "800,2 $50 vouchers", "800,3 all-day passes", "800,2 top-ups", "800,12 M.G. Road"})
    expect_refusals("ok", {format_file(fields).c_str()});
}

TEST(PayoutFile, AcceptsADateAddressOrIdentifierAfterAnIntegerAmount) {
  for (const char* note : {"15 Mar 2027", "1.-15. Jan", "15.01.2027", "123.45.67", "12 St John Street",
                           "250 Park Avenue", "12 N Main St", "12 S Main St", "2 x 5 m cable", "5 m cable", "1 of 3",
                           "2 new chairs", "40 km by car", "12cad4f0", "555 123 4567", "123/2027", "100% paid"})
    expect_refusals("ok", {fmt::format("recipient,amount,note\n7,800,{}", note).c_str()});
}

TEST(PayoutFile, RefusesAShortRowWithAMistypedRecipient) {
  expect_refusals("csv_invalid", {"id;recipient;amount;reference\n1;7;10;1\n5000;20;1002",
                                  "id;amount;recipient;reference\n20.00;5000;12"});
}

TEST(PayoutFile, RefusesAShortRowIfOnlyTheRowsEndInADelimiter) {
  for (const auto& [rows, line] : {std::pair("1;7;10;1001;\n8;20;1002;", "line 3"),
                                   {"8;20;1002;\n1;7;10;1001;", "line 2"},
                                   {"1;7;10;1001;;\n8;20;1002;;", "line 3"}}) {
    const Result<PayoutFile> file = read_text(std::string("id;recipient;amount;reference\n") + rows);
    EXPECT_THAT(file ? "" : file.error().message, HasSubstr(fmt::format("{}: expected 4 fields, got 3", line)));
  }
  expect_refusals(
      "ok", {"id;recipient;amount;reference\n1;7;10;1001;\n2;8;20;;",
             "id;recipient;amount;reference\n1;7;10;1001\n2;8;20;", "recipient;amount;reference\n7;10;A;\n8;20;"});
}

TEST(PayoutFile, RefusesAShortRowWhoseAmountFitsALaterColumn) {
  expect_refusals(
      "csv_invalid",
      {"recipient;amount;reference\n7;10,00;1001\n8;1002", "recipient;amount;reference\n8;1002\n7;10;1001",
       "recipient;amount;reference\n8;1002;\n7;10;1001;", "recipient;amount;note;reference\n7;10;a;1001\n8;1002"});
  expect_refusals("ok",
                  {"recipient;amount;reference\n7;10;1001\n8;1002;", "recipient;amount;reference\n7;10;1001\n8;1002,00",
                   "recipient;amount;reference\n7;10;1001\n8;20", "recipient;amount;reference\n7;10;A-01\n8;1002",
                   "recipient;amount;note;reference\n7;10;a;1001\n8;1002;b"});
}

TEST(PayoutFile, RefusesASplitAmountWithTextAfterAnyTerminator) {
  for (const char* amount : {"1,250.\u2013 Fr.", "1,250 /- only", "1,250 per month", "1,250/month", "1,250+VAT",
                             "1,250 (net)", "1,250\u00A0net", "1,250 for week 12"})
    expect_refusals("amount_invalid", {fmt::format("recipient,amount,note\n7,{}", amount).c_str(),
                                       fmt::format("recipient,amount,reference\n7,{}", amount).c_str()});
}

TEST(PayoutFile, IntegerAmountsAcceptsANumberedNote) {
  expect_refusals("ok", {"recipient,amount,reference\n7,800,1.- Sueldo", "recipient,amount,note\n7,800,250 per month"},
                  {.has_integer_amounts = true});
}

TEST(PayoutFile, RefusesATotalWithTheLabelOfThePreviousRow) {
  expect_refusals(
      "totals_row",
      {"recipient,amount,reference,name\n7,600.00,INV-2,Bo\n7,100.00,Rent,Total Produce\n7,700.00,,Total Produce"});
  expect_refusals("ok", {"recipient,amount,reference,name\n7,100.00,Rent,Total Produce\n7,100.00,,Total Produce"});
}

TEST(PayoutFile, RefusesAMalformedRowThatEqualsAnOrdinaryOne) {
  for (const char* text : {"recipient,amount,note\n7,1,250 Per Month", "recipient,amount,note\n7,12,50 net",
                           "recipient,amount,note\n7,1,250 2027-01", "recipient,amount,reference\n7,1,250\n8,800,1002",
                           "recipient;amount;reference\n8;1002", "recipient,amount,note\n7,12,50 EUR#1002",
                           "recipient,amount,note\n7,1,250元整"}) {
    const bool is_accepted = read_text(text).has_value();
    expect_known_failure("the row has a valid reading", [&] { EXPECT_FALSE(is_accepted) << text; });
  }
}

TEST(PayoutFile, AcceptsASumThatHasItsOwnRecipientOrTheSameText) {
  expect_refusals("ok", {"name,recipient,amount,type\nAna,2,5,Weekly\nBo,3,5,Weekly\nCy,4,10,Lump sum",
                         "name,recipient,amount\nAna,2,5\nBo,3,5\nDim Sum House,4,10",
                         "recipient,amount,reference\n2,5,INV-1\n2,5,INV-2\n2,10,INV-3\n2,20,INV-4",
                         "recipient,amount,reference\n2,5,Salary\n2,5,Bonus\n2,10,Expenses"});
}

TEST(PayoutFile, RefusesATotalWithAnUnknownLabelAndItsOwnRecipient) {
  const std::string rows = "name,recipient,amount\nAna,2,5\nBo,3,6\nCy,4,7\n";
  expect_refusals("totals_row", {(rows + "Yhteensä,9,18").c_str(), (rows + "Di,5,1\nEd,6,2\nYhteensä,1,21").c_str()});
  expect_refusals("ok", {(rows + "Di,5,1\nEd,6,2\nFay,1,21").c_str()}, {.payment_lines = {7}});
  expect_refusals("ok", {(rows + "Di,5,1\nEd,6,2\nFay,1,21\nGus,8,3").c_str()});
}

TEST(PayoutFile, RefusesATotalThatEqualsAnOrdinaryRow) {
  const bool is_accepted = read_text("name,recipient,amount\nAna,2,5\nBo,3,6\nCy,4,7\nYhteensä,8,18").has_value();
  expect_known_failure("such a totals row cannot be distinguished from a payment", [&] { EXPECT_FALSE(is_accepted); });
}

TEST(PayoutFile, AcceptsOrdinaryTextThatResemblesATotalUnitOrSender) {
  for (const char* text :
       {"name,recipient,amount\nAna,2,5\nBo,3,5\nChan Wai Sum,4,10", "Prepared by: RM\nrecipient,amount\n2,5",
        "Payee,Account,amount\n2,61,5", "department,recipient,amount\nTotal Rewards,2,5\nSales,2,5"}) {
    const bool is_accepted = read_text(text).has_value();
    expect_known_failure("ambiguous text needs an option", [&] { EXPECT_TRUE(is_accepted) << text; });
  }
}

TEST(PayoutFile, RefusesAUnitOrWalletThatNoKnownWordStates) {
  for (const char* text : {"recipient,amount,Asset\n2,1,BTC", "recipient,amount,reference\n2,12,50 BTC",
                           "Maksaja,recipient,amount\n7,2,5"}) {
    const bool is_accepted = read_text(text, {{'U', 'S', 'D'}, 2}, {.sender_id = 1}).has_value();
    expect_known_failure("an unknown column or word is ignored", [&] { EXPECT_FALSE(is_accepted) << text; });
  }
}

TEST(PayoutFile, RefusesAnUnknownAbbreviationInThePositionOfAUnit) {
  for (const char* unit : {"RM", "Rp", "KSh", "R", "BTC", "USDT", "Грн"}) {
    for (const char* pattern : {"Amounts in: {}", "Amounts in ({})", "Currency {}", "Currency code: {}", "Unit: {}",
                                "All payments in {}", "Betrag in {}", "USD account, paid in {}"}) {
      const std::string title = fmt::format(fmt::runtime(pattern), unit);
      EXPECT_THAT(read_below_title("USD", title), HasSubstr(fmt::format("--ignore-word \"{}\"", unit))) << title;
      EXPECT_EQ(read_below_title("USD", fmt::format(fmt::runtime(pattern), "USD")), "5600") << pattern;
    }
    for (const char* pattern : {"Amount ({})", "Amount {}", "Net pay [{}]", "Net in {}"}) {
      const std::string name = fmt::format(fmt::runtime(pattern), unit);
      expect_refusals("currency_mismatch", {fmt::format("recipient,{}\n2,1", name).c_str()}, {.amount = name});
    }
  }
  for (const char* title : {"Acme LLC", "Payroll (HR)", "PAID IN MAY", "Staff in NY", "AMOUNT DUE", "Paid in Full",
                            "Payroll in Q1", "Team (R)", "Prepared by RM", "Payments in US", "Little Rock, AR"})
    EXPECT_EQ(read_below_title("USD", title), "5600") << title;
  for (const char* name : {"NET PAY", "Pay", "Amount (Net)", "Amount Due", "Pay (June)", "Amount (Q1)", "Amount Sent"})
    expect_refusals("ok", {fmt::format("recipient,{}\n2,1", name).c_str()}, {.amount = name});
}

TEST(PayoutFile, LocalAbbreviationIsTheUnitOfItsOwnCurrency) {
  for (const char* title : {"Payroll (RM)", "Payroll in RM", "Amounts in RM"}) {
    EXPECT_THAT(read_below_title("USD", title), HasSubstr("--ignore-word \"RM\"")) << title;
    EXPECT_EQ(read_below_title("MYR", title), "5600") << title;
  }
  EXPECT_TRUE(read_text("recipient,Amount (KSh)\n2,1", {{'K', 'E', 'S'}, 2}, {.amount = "Amount (KSh)"}));
  EXPECT_TRUE(read_text("recipient,Amount (R)\n2,1", {{'Z', 'A', 'R'}, 2}, {.amount = "Amount (R)"}));
  expect_refusals("currency_mismatch", {"recipient,amount,Paid in\n2,1,RM", "recipient,amount,Unit\n2,1,RM"});
  expect_refusals("ok", {"recipient,amount,Unit\n2,1,KM", "recipient,amount,Approver\n2,1,RM",
                         "recipient,amount,note\n2,12,50 km"});
}

TEST(PayoutFile, RefusesAnAmountColumnOfPercentages) {
  expect_refusals("currency_mismatch", {"recipient,Amount (%)\n1,60", "recipient,amount %\n1,60",
                                        "recipient,% Amount\n1,60", "recipient,Amount in %\n1,60"});
  expect_refusals("currency_mismatch", {"recipient,Bonus (%)\n1,60"}, {.amount = "Bonus"});
  expect_refusals("ok", {"recipient,Total with 19% VAT\n1,60"}, {.amount = "Total with 19% VAT"});
  expect_refusals("ok", {"Bonus of 5%\nrecipient,amount,Tax %,Discount %\n1,60.00,19,"});
}

TEST(PayoutFile, ExactNameSelectsOneOfTwoAmountColumnsThatDifferInPunctuation) {
  const char* text = "recipient,Amount (%),Amount\n1,60,7.00";
  expect_refusals("csv_invalid", {text});
  expect_refusals("csv_invalid", {text, "recipient,amount,amount\n1,60,7"}, {.amount = "amount"});
  const Result<PayoutFile> file = read_text(text, {{'U', 'S', 'D'}, 2}, {.amount = "Amount"});
  ASSERT_TRUE(file) << file.error().message;
  EXPECT_EQ(file->total_amount, 700);
}

TEST(PayoutFile, IgnoredColumnDoesNotHideOneThatDiffersInPunctuation) {
  const Result<PayoutFile> file = read_text("recipient,Amount,Amount (%),Payment amount\n1,5.00,7.00,9.00",
                                            {{'U', 'S', 'D'}, 2}, {.ignored = {"Amount (%)"}});
  const bool pays_other_column = file && file->total_amount == 900;
  expect_known_failure("both columns have the ignored normalized name", [&] { EXPECT_FALSE(pays_other_column); });
}

TEST(PayoutFile, RefusesAnInvalidAddressOfTheSender) {
  expect_refusals("address_invalid",
                  {"to,amount,from\n1,5,pl-0000000042-1136", "to,amount,from\n1,5,PL-0000000043-1135",
                   "to,amount,payer\n1,5,pl-000000042-1135"},
                  {.sender_id = 42});
  expect_refusals("ok", {"to,amount,from\n1,5,pl-0000000042-1135\n2,6,PL-2027-001\n3,7,"}, {.sender_id = 42});
}

TEST(PayoutFile, RefusesAnotherWalletUnderEveryNameOfTheSender) {
  for (const char* name : {"from_account", "sender account", "payer", "source", "debit wallet", "Debtor ID",
                           "Wallet from", "Originator", "Ordering account"}) {
    expect_refusals("csv_invalid", {fmt::format("{},recipient,amount\n7,1,5", name).c_str()}, {.sender_id = 10});
    expect_refusals("ok", {fmt::format("{},recipient,amount\n10,1,5\nAcme,2,6", name).c_str()}, {.sender_id = 10});
  }
  expect_refusals("ok", {"Valid from,Debit,Sender batch id,Source ID,recipient,amount\n2027,5,7,8,1,5"},
                  {.sender_id = 10});
}

TEST(PayoutFile, RefusesASplitAmountWithAnyUnit) {
  for (const char* unit : {" €", "€", " EUR", " euros", " $", " dollars", " RM"})
    expect_refusals("amount_invalid", {fmt::format("recipient,amount,reference\n1,12,50{}", unit).c_str()});
  expect_refusals("ok", {"recipient,amount,reference\n1,12,50 chairs", "recipient,amount,reference\n1,12.00,50 €"});
}

TEST(PayoutFile, RefusesMoreSpellingsOfASplitAmountUnitOrSender) {
  for (const char* amount : {"1,250.00 BTC", "1,250.00 CR", "1,250/-", "12,50 Ft", "12,50 Fr."})
    expect_refusals("amount_invalid", {fmt::format("recipient,amount,reference\n2,{}", amount).c_str()});
  expect_refusals("currency_mismatch", {"recipient,amount,Units\n2,1,RM", "recipient,amount,Denomination\n2,1,KSh"});
  for (const char* name : {"Paying account", "Paid by", "From A/C", "Sender Acc"})
    expect_refusals("csv_invalid", {fmt::format("{},recipient,amount\n7,2,5", name).c_str()}, {.sender_id = 1});
  expect_refusals("ok",
                  {"recipient,amount,note\n2,12,50 ft", "recipient,amount,note\n2,12,10 Jan",
                   "recipient,amount,note\n2,12,37.50 hours", "Paid by,recipient,amount\nAna,2,5"},
                  {.sender_id = 1});
}

TEST(PayoutFile, AccountIdColumnContradictsTheRecipientOnlyWithAnAddress) {
  const PayoutFile file = read_text("Account ID,recipient,amount\n7,1,5").value();
  EXPECT_EQ(file.content_hash, read_text("recipient,amount\n1,5")->content_hash);
  EXPECT_THAT(file.extra_columns.names, ElementsAre("Account ID"));
  expect_refusals("csv_invalid", {"Account ID,recipient,amount\npl-0000000042-1135,1,5"});
}

TEST(PayoutFile, RefusesAnAccountIdThatDiffersFromAPartysId) {
  expect_refusals("csv_invalid", {"Payee ID,Account ID,amount\n7,1,5", "Recipient ID,Account,amount\n7,1,5"});
  expect_refusals("ok", {"Payee ID,Account ID,amount\n1,1,5", "Wallet,Account ID,amount\n7,1,5"});
  expect_refusals("ok", {"Payee ID,Account ID,amount\n7,1,5"}, {.recipient = "Account ID"});
}

TEST(PayoutFile, ReadsOrdinaryFiles) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"USD", "Period,2027-01-01,2027-01-31\nrecipient,amount\n2,56"},
      {"USD", "Acme Logistics,Paid in all regions,1/31/2027,09:30\nrecipient,amount\n2,56"},
      {"USD", "ALL STAFF,Amounts in US dollars\nrecipient,amount\n2,56"},
      {"USD", "recipient,amount,note\n2,56.00,\"Invoices 1001, 1002,\n1003, 1004\""},
      {"USD", "recipient,amount,Recurrence,Occurrence,Evaluation\n2,56,monthly,first,good"},
      {"USD", "recipient,amount,Name,Manager,Item\n2,56,BOB,Ron,pen"},
      {"USD", "recipient,amount,Name\n2,26,Ana\n3,30,Total"},
      {"USD", "Account Holder,recipient,amount\nWei Dong,2,56"},
      {"USD", "Vendor Name,recipient,amount\nRaheem Sterling,2,56"},
      {"USD", "Payments,1,Total,USD 56.00\nrecipient,amount\n2,56"},
      {"USD", "Amounts in dollars\nrecipient,amount,currency\n2,56,USD dollars"},
      {"GBP", "Amounts in pounds sterling\nrecipient,amount,currency\n2,56,British pound"},
      {"USD", "Amounts in whole dollars\nrecipient,amount\n2,56"},
      {"USD", "Payroll (net dollars)\nrecipient,amount\n2,56"},
      {"USD", "recipient,amount,note\n2,56.00,\"\nThanks, Ana\n\""},
      {"ZAR", "Amounts in SA Rand\nrecipient,amount\n2,56"},
      {"USD", "recipient,Amount (US$)\n2,56"},
      {"EUR", "recipient;amount;Ausführungsdatum\n2;56,00;05.01.2027"},
      {"EUR", "recipient,Amount (€),currency\n2,56,€"},
      {"PHP", "recipient,amount\n2,₱56.00"},
  };
  for (const auto& [code, text] : cases) {
    const Result<PayoutFile> file = read_text(text, {{code[0], code[1], code[2]}, 2});
    EXPECT_EQ(file ? std::to_string(file->total_amount) : file.error().message, "5600") << text;
  }
}

TEST(PayoutFile, KeepsTheDigestsThatPayoutLogsHave) {
  EXPECT_EQ(read_text("recipient,amount,Recurrence\n2,1,usd\n3,1,source").value().extra_columns.digest, 0);
  EXPECT_EQ(read_text("recipient;Amount;Payment Amount\n2;9;3", {{'U', 'S', 'D'}, 2}, {.amount = "Amount"})
                .value()
                .extra_columns.digest,
            read_text("recipient;Amount;Other\n2;9;3").value().extra_columns.digest);
}

TEST(PayoutFile, ListsAndDigestsExtraColumns) {
  const ExtraColumns january = read_text("Name,recipient,amount,Period\nx,2,1.00,Jan").value().extra_columns;
  EXPECT_THAT(january.names, ElementsAre("Name", "Period"));
  EXPECT_EQ(read_text("Month,recipient,amount,Name\nJan,2,1.00,x").value().extra_columns.digest, january.digest);
  EXPECT_NE(read_text("Name,recipient,amount,Period\nx,2,1.00,Feb").value().extra_columns.digest, january.digest);
}

TEST(PayoutFile, LayoutDigestCoversTheRowAndColumnOfEachExtraField) {
  const auto compute_digest = [](const std::string& text) { return compute_layout_digest(read_text(text).value()); };
  const PayoutSelection selection{
      .payout = {{.numeral_grouping = compute_digest("recipient,amount,month,week\n2,1.00,1,2\n3,5.00,1,3")}}};
  const auto is_accepted = [&](const std::string& text) {
    return check_layout_digest(selection, compute_digest(text)).has_value();
  };
  EXPECT_TRUE(is_accepted("Week;amount;recipient;MONTH;note\n3;5;3;1;\n2;1,00;2;1;"));
  EXPECT_FALSE(is_accepted("recipient,amount,month,week\n2,1.00,2,1\n3,5.00,3,1"));
  EXPECT_FALSE(is_accepted("recipient,amount,month,week\n2,1.00,1,3\n3,5.00,1,2"));
  EXPECT_EQ(compute_digest("recipient,amount,note\n2,1.00,"), 0);
}

TEST(PayoutFile, LayoutDigestDistinguishesCrossedFieldsOfEqualRows) {
  const auto compute_digest = [](int first_week, int second_week) {
    return compute_layout_digest(
        read_text(fmt::format("recipient,amount,month,week\n2,1.00,jan,{}\n2,1.00,feb,{}", first_week, second_week))
            .value());
  };
  for (int week = 1; week < 10; ++week) EXPECT_NE(compute_digest(week, week + 1), compute_digest(week + 1, week));
}

TEST(RowMatching, EachTransferPaysOneEqualRowAcrossChunks) {
  std::string text = "recipient,amount\n";
  for (size_t index = 0; index < RowStore::chunk_row_count; ++index) text += "1,1\n";
  PayoutFile file = read_text(text + "2,2\n2,2\n3,3\n1,1\n").value();
  const ClientReference reference = default_row_reference;
  std::vector<PaidTransfer> transfers{{{2, 200, reference}, 9}, {{3, 301, reference}, 8}, {{4, 400, reference}, 7}};
  for (Nonce nonce = 10; nonce <= 10 + RowStore::chunk_row_count; ++nonce)
    transfers.push_back({{1, 100, reference}, nonce});
  std::ranges::reverse(transfers);

  const RowMatch match = match_rows(file.rows, transfers);
  EXPECT_EQ(match.unpaid_row_count, 2);
  EXPECT_EQ(match.unpaid_amount, 500);
  std::vector<Nonce> nonces;
  for (const PayoutRow& row : file.rows.read_chunk(1)) nonces.push_back(row.result.nonce);
  EXPECT_THAT(nonces, ElementsAre(9, 0, 0, 10 + RowStore::chunk_row_count));
  EXPECT_THAT(match.surplus_transfers,
              ElementsAre(testing::Field(&PaidTransfer::nonce, 8), testing::Field(&PaidTransfer::nonce, 7)));
}

}  // namespace
}  // namespace proofledger
