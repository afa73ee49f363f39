#include "iso20022/bank_statement.hpp"

#include "ledger/address.hpp"

namespace proofledger {
namespace {

constexpr size_t remittance_length_max = 140;

std::string get_date(const std::string& utc_time) {
  return utc_time.substr(0, utc_time.find('T'));
}

/// Removes the first remittance_length_max characters of UTF-8.
std::string_view take_remittance_line(std::string_view& text) {
  size_t size = 0;
  for (size_t length = 0; size < text.size(); ++size) {
    if ((text[size] & 0xC0) != 0x80 && length++ == remittance_length_max) break;
  }
  const std::string_view line = text.substr(0, size);
  text.remove_prefix(size);
  return line;
}

}  // namespace

BankStatementWriter::BankStatementWriter(std::ostream& output, BankStatementHeader header)
    : header_(std::move(header)),
      writer_(output, "Document", make_iso_namespace(fmt::format("camt.053.001.{:02}", header_.version))) {}

Status BankStatementWriter::write_header() {
  writer_.open_element("BkToCstmrStmt");
  writer_.open_element("GrpHdr");
  writer_.add_element("MsgId", header_.message_id);
  writer_.add_element("CreDtTm", header_.creation_time);
  writer_.close_element();
  writer_.open_element("Stmt");
  writer_.add_element("Id", header_.statement_id);
  writer_.add_element("CreDtTm", header_.creation_time);
  writer_.open_element("FrToDt");
  writer_.add_element("FrDtTm", header_.first_time);
  writer_.add_element("ToDtTm", header_.last_time);
  writer_.close_element();
  writer_.open_element("Acct");
  writer_.add_element("Id/Othr/Id", format_address(header_.account_id));
  writer_.add_element("Ccy", {header_.currency.code.data(), header_.currency.code.size()});
  writer_.close_element();
  PROOFLEDGER_RETURN_IF_ERROR(write_balance("OPBD", header_.opening_balance, header_.first_time));
  return write_balance("CLBD", header_.closing_balance, header_.last_time);
}

Status BankStatementWriter::write_balance(std::string_view code, Amount amount, const std::string& time) {
  writer_.open_element("Bal");
  writer_.add_element("Tp/CdOrPrtry/Cd", code);
  PROOFLEDGER_RETURN_IF_ERROR(add_amount_element(writer_, "Amt", amount, header_.currency));
  writer_.add_element("CdtDbtInd", "CRDT");
  writer_.add_element("Dt/Dt", get_date(time));
  writer_.close_element();
  return {};
}

Status BankStatementWriter::write_entry(const BankStatementEntry& entry) {
  const bool is_version_2 = header_.version == 2;
  const std::string_view direction = entry.is_credit ? "CRDT" : "DBIT";
  writer_.open_element("Ntry");
  PROOFLEDGER_RETURN_IF_ERROR(add_amount_element(writer_, "Amt", entry.amount, header_.currency));
  writer_.add_element("CdtDbtInd", direction);
  writer_.add_element(is_version_2 ? "Sts" : "Sts/Cd", "BOOK");
  writer_.add_element("BookgDt/DtTm", entry.time);
  writer_.add_element("ValDt/Dt", get_date(entry.time));
  writer_.add_element("AcctSvcrRef", entry.entry_reference);
  writer_.open_element("BkTxCd");
  // A received or an issued credit transfer, within one institution's books.
  writer_.open_element("Domn");
  writer_.add_element("Cd", "PMNT");
  writer_.open_element("Fmly");
  writer_.add_element("Cd", entry.is_credit ? "RCDT" : "ICDT");
  writer_.add_element("SubFmlyCd", "BOOK");
  writer_.close_element();
  writer_.close_element();
  writer_.add_element("Prtry/Cd", entry.kind);
  writer_.close_element();

  writer_.open_element("NtryDtls/TxDtls");
  writer_.add_element("Refs/EndToEndId", entry.end_to_end_id.empty() ? "NOTPROVIDED" : entry.end_to_end_id);
  PROOFLEDGER_RETURN_IF_ERROR(
      add_amount_element(writer_, is_version_2 ? "AmtDtls/TxAmt/Amt" : "Amt", entry.amount, header_.currency));
  if (!is_version_2) writer_.add_element("CdtDbtInd", direction);
  if (entry.counterparty) {
    writer_.add_element(entry.is_credit ? "RltdPties/DbtrAcct/Id/Othr/Id" : "RltdPties/CdtrAcct/Id/Othr/Id",
                        format_address(*entry.counterparty));
  }
  if (std::string_view text = entry.remittance_text; !text.empty()) {
    writer_.open_element("RmtInf");
    while (!text.empty()) writer_.add_element("Ustrd", take_remittance_line(text));
    writer_.close_element();
  }
  writer_.add_element("AddtlTxInf", entry.additional_text);
  writer_.close_element();
  writer_.close_element();
  return {};
}

}  // namespace proofledger
