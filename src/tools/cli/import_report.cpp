#include "cli/import_report.hpp"

#include "cli/time_text.hpp"
#include "csv/spreadsheet_row.hpp"
#include "files/output_file.hpp"
#include "ledger/address.hpp"
#include "ledger/effects.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

std::string format_party(std::optional<AccountId> account_id) {
  return account_id ? format_address(*account_id) : "";
}

std::string format_time(const HistoryEntry& entry) {
  return entry.time_ms == 0 ? "" : format_utc_time(entry.time_ms);
}

std::string format_payment_rows(const HistoryEntry& payment, std::optional<uint32_t> payout_number) {
  std::string text;
  const auto append_row = [&](const Posting& posting) {
    append_spreadsheet_row(
        text,
        {format_address(payment.name.sender), payment.name.nonce == no_nonce ? "" : std::to_string(payment.name.nonce),
         std::to_string(payment.height), format_time(payment), operation_kind_names.at(payment.operation.index()),
         format_party(posting.debited_account), format_party(posting.credited_account),
         posting.amount == 0 ? "" : std::to_string(posting.amount),
         format_reference(find_reference(payment.operation).value_or(ClientReference())),
         payout_number ? std::to_string(*payout_number) : ""});
  };
  visit_postings(payment.name.sender, payment.operation, append_row);
  if (text.empty()) append_row({});
  return text;
}

}  // namespace

boost::json::array summarize_old_payouts(const WalletSession& session, std::span<const OldPayout> payouts) {
  boost::json::array summaries;
  for (const OldPayout& payout : payouts) {
    Amount paid_amount = 0;
    for (const HistoryEntry* payment : payout.payments) paid_amount += std::get<Transfer>(payment->operation).amount;
    summaries.push_back({{"number", summaries.size() + 1},
                         {"time", format_time(*payout.first_entry)},
                         {"row_count", payout.row_count},
                         {"paid_row_count", payout.payments.size()},
                         {"paid_amount", session.format_amount(paid_amount)}});
  }
  return summaries;
}

Status check_payout_times(std::span<const PayoutSource> sources, const PayoutTimes& times,
                          std::span<const OldPayout> payouts) {
  const auto get_time = [&](uint32_t number) { return format_time(*payouts[number - 1].first_entry); };
  for (const PayoutSource& source : sources) {
    for (const uint32_t number : source.payout_numbers) {
      const std::string& prefix = times.at(number);
      if (!get_time(number).starts_with(prefix)) {
        return make_error("payout_mismatch", "--payout states that {} first ran at {}, but payout {} began at {}",
                          source.path.string(), prefix, number, get_time(number));
      }
      for (const uint32_t other : list_equal_payouts(source, number, payouts)) {
        if (!get_time(other).starts_with(prefix) || (!prefix.empty() && prefix == get_time(other))) continue;
        return make_error(
            "import_ambiguous",
            "the rows of {0} fit both payout {1} and payout {2}, so a wrong number would mark the wrong "
            "period as paid. Give --payout {1}@TIME={0}, where TIME is when that file first ran by your "
            "own records, in UTC, such as 2027-01 or 2027-01-31T09, and exact enough to exclude payout {2}",
            source.path.string(), number, other);
      }
    }
  }
  return {};
}

Status write_unmatched_file(const std::filesystem::path& path, std::span<const HistoryEntry* const> payments,
                            std::span<const OldPayout> payouts) {
  return write_output_file(path, [&](std::ostream& output) {
    output << "sender,nonce,height,time,kind,debited,credited,minor_units,reference,payout\n";
    for (const HistoryEntry* payment : payments)
      output << format_payment_rows(*payment, find_payout_number(payouts, *payment));
    return Status();
  });
}

}  // namespace proofledger
