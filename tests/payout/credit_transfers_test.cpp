#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <fstream>

#include "files/text_file.hpp"
#include "iso20022/iso_values.hpp"
#include "payout/status_report.hpp"
#include "support/corporate_files.hpp"
#include "support/temporary_directory.hpp"

namespace proofledger {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

constexpr std::string_view sample_rows = "E-1>42:123450:Rent <May> E-2>3:200:RF18539007547034 E-3>3:300:";

std::string edit_sample(const std::string& old_text, const std::string& new_text) {
  EXPECT_THAT(sample_credit_transfers, HasSubstr(old_text));
  return boost::replace_first_copy(std::string(sample_credit_transfers), old_text, new_text);
}

class CreditTransfersTest : public testing::Test {
 protected:
  Result<PayoutFile> read_file(std::string_view text) const {
    RowErrors errors(directory.get_path() / "payout.xml");
    std::ofstream(errors.get_path()) << text;
    return read_payout_file(options, errors);
  }

  /// Returns "KEY>RECIPIENT:AMOUNT:REFERENCE" for each row, or the error's message.
  std::string read_rows(std::string_view text) const {
    const Result<PayoutFile> file = read_file(text);
    if (!file) return file.error().message;
    std::vector<std::string> rows;
    file->rows.visit_rows([&](const PayoutRow& row) {
      rows.push_back(fmt::format("{}>{}:{}:{}", row.key, row.recipient, row.amount, row.reference_text));
    });
    return fmt::to_string(fmt::join(rows, " "));
  }

  /// Returns the report without its indentation.
  std::string write_report(std::string_view text, const std::array<PayoutRowResult, 3>& results) const {
    PayoutFile file = read_file(text).value();
    size_t index = 0;
    file.rows.update_rows([&](PayoutRow& row) {
      row.result = results.at(index++);
      return true;
    });
    const std::filesystem::path path = directory.get_path() / "report.xml";
    EXPECT_TRUE(write_status_report(path, file, "R-1", "2027-01-31T12:00:00Z"));
    std::string report = read_text_file(path).value();
    std::erase_if(report, [](char byte) { return byte == ' ' || byte == '\n'; });
    return report;
  }

  TemporaryDirectory directory;
  PayoutFileOptions options{
      .currency = {{'U', 'S', 'D'}, 2}, .sender = 2, .is_count_declared = false, .is_total_declared = false};
};

TEST_F(CreditTransfersTest, MessageSuppliesIdsAndControlValues) {
  EXPECT_EQ(read_rows(sample_credit_transfers), sample_rows);
  const PayoutFile file = read_file(sample_credit_transfers).value();
  EXPECT_EQ(file.options.row_count, 3U);
  EXPECT_EQ(file.options.total_amount, 123950U);
  EXPECT_EQ(file.message.value().execution_time, 1'769'853'600);
}

TEST_F(CreditTransfersTest, AcceptsOtherFormsOfTheSameMessage) {
  std::string prefixed = edit_sample("xmlns=", "xmlns:p=");
  boost::replace_all(prefixed, "<", "<p:");
  boost::replace_all(prefixed, "<p:/", "</p:");
  boost::replace_all(prefixed, "<p:?", "<?");
  std::string utf16 = "\xFF\xFE";
  for (const char byte : edit_sample("UTF-8", "UTF-16")) utf16 += {byte, '\0'};
  for (const std::string& text :
       {prefixed, utf16, "\xEF\xBB\xBF" + std::string(sample_credit_transfers),
        edit_sample("urn:iso:std:iso:20022:tech:xsd:pain.001.001.09", "http://bank.example/pain.001.001.03.ch.02.xsd"),
        edit_sample("<Dt>2026-01-31Z</Dt>", "2026-01-31"), edit_sample("1234.50<", "<![CDATA[12]]>34<!-- -->.50<"),
        edit_sample("<RmtInf>", "<SplmtryData><Amt><InstdAmt Ccy='EUR'>9</InstdAmt></Amt></SplmtryData><RmtInf>")}) {
    EXPECT_EQ(read_rows(text), sample_rows);
  }
  EXPECT_THAT(read_rows(boost::replace_first_copy(edit_sample("UTF-8", "windows-1252"), "Rent", "\x80")),
              HasSubstr("€ <May>"));
}

TEST_F(CreditTransfersTest, AcceptsAnIdThatResemblesADate) {
  for (const std::string key : {"12/2027", "api-7"})
    EXPECT_THAT(read_rows(edit_sample("E-1", key)), testing::StartsWith(key + ">42:123450"));
}

TEST_F(CreditTransfersTest, RefusesWhatCouldPayWrongly) {
  const std::vector<std::array<std::string, 3>> cases{
      {"<NbOfTxs>3", "<NbOfTxs>4", "line 3: NbOfTxs is \"4\", but the message has 3 transfers"},
      {"<NbOfTxs>3</NbOfTxs>", "", "NbOfTxs is missing"},
      {"1239.5", "1239.51", "CtrlSum is 1239.51, but the amounts of the message add up to 1239.50"},
      {"1234.500", "1234", "line 4: CtrlSum is 1234, but the amounts of this PmtInf"},
      {"<CtrlSum>1239.5</CtrlSum>", "", "--total is required"},
      {"1234.50<", "1,234.50<", "line 6: InstdAmt \"1,234.50\" is no decimal"},
      {"1234.50<", "1234.501<", "at most 2 decimals"},
      {"1234.50<", "1<a/>234.50<", "InstdAmt is missing"},
      {"</InstdAmt>", "</InstdAmt><InstdAmt Ccy='USD'>1</InstdAmt>", "InstdAmt occurs twice"},
      {"</InstdAmt>", "</InstdAmt><EqvtAmt/>", "asks for a currency exchange"},
      {"Ccy=\"USD\"", "Ccy=\"EUR\"", "Ccy is \"EUR\", expected USD"},
      {"Ccy=\"USD\"", "", "Ccy is \"\""},
      {"pl-0000000002-0055", "pl-0000000003-0082", "but --from is pl-0000000002-0055"},
      {"pl-0000000042-1135", "pl-0000000043-1135", "incorrect checksum"},
      {"pl-0000000042-1135", "42", "give --plain-ids"},
      {"<Othr><Id>pl-0000000042-1135</Id></Othr>", "<IBAN>DE02120300000000202051</IBAN>",
       "expected a wallet's address"},
      {"E-2", "E-1", "line 11: id \"E-1\" is also on line 6"},
      {"E-1", "NOTPROVIDED", "identifies no payment"},
      {"E-1", "Not Provided", "identifies no payment"},
      {"Ccy=\"USD\"", "xmlns:o='urn:o' o:Ccy='USD' Ccy='EUR'", "Ccy is \"EUR\""},
      {"</DbtrAcct>", "<Ccy>EUR</Ccy></DbtrAcct>", "DbtrAcct/Ccy is \"EUR\""},
      {"</CdtrAcct>", "<Ccy>EUR</Ccy></CdtrAcct>", "CdtrAcct/Ccy is \"EUR\""},
      {"2026-01-31Z", "27-01-31", "expected a date"},
      {"2026-01-31Z", "2026-02-30", "expected a date"},
      {"E-1", "1042", "--id 'invoice-{EndToEndId}'"},
      {"E-1", std::string(36, 'E'), "has over 35 characters"},
      {"-42d3-", "-12d3-", "no version 4 UUID"},
      {"TRF", "CHK", "expected TRF"},
      {"2026-01-31Z", "31.01.2026", "expected a date"},
      {"<RmtInf>", "<InstrForCdtrAgt><Cd>HOLD</Cd></InstrForCdtrAgt><RmtInf>", "instructions InstrForCdtrAgt"},
      {"pain.001.001.09", "pain.008.001.02", "is no pain.001 message"},
      {"</Document>", "", "invalid XML"},
      {"<Document", "<!DOCTYPE Document [<!ENTITY a \"1\">]><Document", "has a DOCTYPE"},
  };
  for (const auto& [old_text, new_text, message] : cases)
    EXPECT_THAT(read_rows(edit_sample(old_text, new_text)), HasSubstr(message));
}

TEST_F(CreditTransfersTest, DeclaredControlValuesMustMatchToo) {
  options.is_total_declared = true;
  options.total_amount = 123951;
  EXPECT_THAT(read_rows(sample_credit_transfers), HasSubstr("--count is 3 and --total is 1239.51"));
  options.total_amount = 123950;
  EXPECT_EQ(read_rows(edit_sample("<CtrlSum>1239.5</CtrlSum>", "")), sample_rows);
}

TEST_F(CreditTransfersTest, OptionsSelectOtherIds) {
  options.profile = {.ignored_columns = {"InstrForDbtrAgt"}, .id_template = "{PmtInfId}/{InstrId}"};
  EXPECT_THAT(read_rows(edit_sample("<RmtInf>", "<InstrForDbtrAgt>x</InstrForDbtrAgt><RmtInf>")),
              AllOf(HasSubstr("G-1/I-1>42"), HasSubstr("G-2/I-3>3")));
  options.profile = {.column_assignments = {"reference=EndToEndId"}, .id_template = "erp-{EndToEndId}"};
  EXPECT_THAT(read_rows(edit_sample("E-1", "12345678901234567890")),
              HasSubstr("erp-12345678901234567890>42:123450:12345678901234567890"));
  options.profile = {.id_template = "{MsgId}"};
  EXPECT_THAT(read_rows(sample_credit_transfers), HasSubstr("has no column \"MsgId\""));
}

TEST_F(CreditTransfersTest, ReportRejectsOnlyWhatIsProvenUnpaid) {
  const PayoutRowResult paid{RowStatus::finalized};
  const PayoutRowResult failed{RowStatus::finalized, Outcome::recipient_frozen};
  EXPECT_THAT(
      write_report(sample_credit_transfers, {paid, failed, {RowStatus::conflict}}),
      AllOf(HasSubstr("pain.002.001.10"), HasSubstr("<OrgnlMsgId>M&amp;1</OrgnlMsgId>"), HasSubstr("<GrpSts>PART"),
            HasSubstr("G-1</OrgnlPmtInfId><OrgnlNbOfTxs>1</OrgnlNbOfTxs><PmtInfSts>ACSC"),
            HasSubstr("G-2</OrgnlPmtInfId><OrgnlNbOfTxs>2</OrgnlNbOfTxs><PmtInfSts>RJCT"),
            HasSubstr("426614174000</OrgnlUETR><TxSts>ACSC"),
            HasSubstr("E-2</OrgnlEndToEndId><TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC06"),
            HasSubstr("E-3</OrgnlEndToEndId><TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AM05")));
  EXPECT_THAT(write_report(edit_sample("001.09", "001.03"), {paid, paid, {}}),
              AllOf(HasSubstr("pain.002.001.03"), HasSubstr("<GrpSts>PDNG"),
                    HasSubstr("E-3</OrgnlEndToEndId><TxSts>PDNG"), Not(HasSubstr("RJCT")), Not(HasSubstr("UETR"))));
}

TEST(IsoValues, AmountIsExactOrRefused) {
  EXPECT_EQ(format_iso_amount(1'000, {{}, 2}).value(), "10.00");
  EXPECT_EQ(format_iso_amount(150'000'000, {{}, 8}).value(), "1.5");
  EXPECT_EQ(format_iso_amount(1, {{}, 8}).error().code.get_name(), "amount_too_long");
  EXPECT_EQ(format_iso_amount(amount_max, {{}, 2}).error().code.get_name(), "amount_too_long");
}

}  // namespace
}  // namespace proofledger
