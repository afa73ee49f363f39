#include "payout/status_report.hpp"

#include "files/output_file.hpp"
#include "iso20022/iso_values.hpp"
#include "ledger/address.hpp"
#include "payout/payout_results.hpp"

namespace proofledger {
namespace {

enum class TransferStatus : uint8_t { settled, rejected, pending };
constexpr std::array<std::string_view, 3> status_codes{"ACSC", "RJCT", "PDNG"};

TransferStatus get_transfer_status(const PayoutRowResult& result) {
  if (result.status == RowStatus::unknown) return TransferStatus::pending;
  return result.is_paid() ? TransferStatus::settled : TransferStatus::rejected;
}

/// Returns a code of the external set ExternalStatusReason1Code.
std::string_view get_reason_code(const PayoutRowResult& result) {
  if (result.status == RowStatus::conflict) return "AM05";
  switch (result.outcome) {
    case Outcome::insufficient_funds:
      return "AM04";
    case Outcome::unknown_recipient:
      return "AC03";
    case Outcome::currency_mismatch:
      return "AM03";
    case Outcome::sender_frozen:
    case Outcome::recipient_frozen:
      return "AC06";
    case Outcome::hot_key_limit_reached:
      return "AM14";
    case Outcome::aborted:
    case Outcome::cancelled:
      return "DS02";
    default:
      return "NARR";
  }
}

/// By TransferStatus.
struct StatusCounts {
  std::array<uint32_t, status_codes.size()> counts{};

  std::string_view get_group_code() const {
    if (counts[static_cast<size_t>(TransferStatus::pending)] != 0) return "PDNG";
    if (counts[static_cast<size_t>(TransferStatus::rejected)] == 0) return "ACSC";
    return counts[static_cast<size_t>(TransferStatus::settled)] == 0 ? "RJCT" : "PART";
  }
};

/// Calls visit(row, group_index, index_in_group) in order.
void visit_grouped_rows(const PayoutFile& file, const std::function<void(const PayoutRow&, size_t, uint32_t)>& visit) {
  size_t group_index = 0;
  uint32_t index_in_group = 0;
  file.rows.visit_rows([&](const PayoutRow& row) {
    visit(row, group_index, index_in_group);
    if (++index_in_group != file.message->groups[group_index].transfer_count) return;
    ++group_index;
    index_in_group = 0;
  });
}

Status write_transfer(XmlWriter& writer, const PayoutRow& row, const Currency& currency, bool has_uetr) {
  const TransferStatus status = get_transfer_status(row.result);
  writer.open_element("TxInfAndSts");
  writer.add_element("OrgnlInstrId", row.message_ids.instruction_id);
  writer.add_element("OrgnlEndToEndId", row.message_ids.end_to_end_id);
  if (has_uetr) writer.add_element("OrgnlUETR", row.message_ids.uetr);
  writer.add_element("TxSts", status_codes.at(static_cast<size_t>(status)));
  if (status == TransferStatus::rejected) {
    writer.open_element("StsRsnInf");
    writer.add_element("Rsn/Cd", get_reason_code(row.result));
    writer.add_element("AddtlInf", get_result_name(row.result));
    writer.close_element();
  }
  writer.open_element("OrgnlTxRef");
  PROOFLEDGER_RETURN_IF_ERROR(add_amount_element(writer, "Amt/InstdAmt", row.amount, currency));
  writer.add_element("CdtrAcct/Id/Othr/Id", format_address(row.recipient));
  writer.close_element();
  writer.close_element();
  return {};
}

Status write_message_status(XmlWriter& writer, const PayoutFile& file, const StatusCounts& totals) {
  const Result<std::string> control_sum = format_iso_amount(file.options.total_amount, file.options.currency);
  PROOFLEDGER_RETURN_IF_ERROR(control_sum);
  writer.open_element("OrgnlGrpInfAndSts");
  writer.add_element("OrgnlMsgId", file.message->id);
  writer.add_element("OrgnlMsgNmId", file.message->name);
  writer.add_element("OrgnlNbOfTxs", std::to_string(file.options.row_count));
  writer.add_element("OrgnlCtrlSum", *control_sum);
  writer.add_element("GrpSts", totals.get_group_code());
  for (size_t index = 0; index < status_codes.size(); ++index) {
    if (totals.counts[index] == 0) continue;
    writer.open_element("NbOfTxsPerSts");
    writer.add_element("DtldNbOfTxs", std::to_string(totals.counts[index]));
    writer.add_element("DtldSts", status_codes[index]);
    writer.close_element();
  }
  writer.close_element();
  return {};
}

}  // namespace

Status write_status_report(const std::filesystem::path& path, const PayoutFile& file, std::string_view message_id,
                           std::string_view creation_time) {
  const CreditTransferMessage& message = file.message.value();
  StatusCounts totals;
  std::vector<StatusCounts> group_totals(message.groups.size());
  visit_grouped_rows(file, [&](const PayoutRow& row, size_t group_index, uint32_t) {
    const auto status_index = static_cast<size_t>(get_transfer_status(row.result));
    ++totals.counts[status_index];
    ++group_totals[group_index].counts[status_index];
  });
  const bool is_version_3 = message.name.ends_with(".03");
  return write_output_file(path, [&](std::ostream& output) {
    XmlWriter writer(output, "Document", make_iso_namespace(is_version_3 ? "pain.002.001.03" : "pain.002.001.10"));
    writer.open_element("CstmrPmtStsRpt");
    writer.open_element("GrpHdr");
    writer.add_element("MsgId", message_id);
    writer.add_element("CreDtTm", creation_time);
    writer.close_element();
    Status status = write_message_status(writer, file, totals);
    visit_grouped_rows(file, [&](const PayoutRow& row, size_t group_index, uint32_t index_in_group) {
      if (!status) return;
      const PaymentGroup& group = message.groups[group_index];
      if (index_in_group == 0) {
        writer.open_element("OrgnlPmtInfAndSts");
        writer.add_element("OrgnlPmtInfId", group.id);
        writer.add_element("OrgnlNbOfTxs", std::to_string(group.transfer_count));
        writer.add_element("PmtInfSts", group_totals[group_index].get_group_code());
      }
      status = write_transfer(writer, row, file.options.currency, /*has_uetr=*/!is_version_3);
      if (index_in_group + 1 == group.transfer_count) writer.close_element();
    });
    return status.map([&] { writer.finish_document(); });
  });
}

}  // namespace proofledger
