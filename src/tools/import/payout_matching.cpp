#include "import/payout_matching.hpp"

#include "base/assert.hpp"
#include "ledger/address.hpp"
#include "ledger/amount.hpp"
#include "ledger/effects.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

/// What a row pays.
struct RowContent {
  AccountId recipient = 0;
  Amount amount = 0;
  /// Zeros if the payer gave none.
  ClientReference reference;

  auto operator<=>(const RowContent&) const = default;
};

RowContent make_content(const Transfer& transfer) {
  // Old payouts signed this text for a row without a reference.
  static const ClientReference default_reference = encode_reference("payout").value();
  const bool has_reference = has_caller_reference(transfer) && transfer.reference != default_reference;
  return {transfer.recipient, transfer.amount, has_reference ? transfer.reference : ClientReference()};
}

/// Returns one element for a transfer, and one for each leg that debits `account_id`.
std::vector<RowContent> list_debits(const HistoryEntry& entry, AccountId account_id) {
  std::vector<RowContent> debits;
  visit_postings(entry.name.sender, entry.operation, [&](const Posting& posting) {
    if (!entry.is_applied() || posting.debited_account != account_id || !posting.credited_account) return;
    debits.push_back(
        make_content({*posting.credited_account, posting.amount, find_reference(entry.operation).value()}));
  });
  return debits;
}

struct UnpaidRow {
  uint64_t line_number = 0;
  std::string key;
  PaymentId id;
};

/// Equal rows are in the order of the file. They are interchangeable, so a payment takes the first.
using UnpaidRows = std::multimap<RowContent, UnpaidRow>;

class PayoutMatcher {
 public:
  PayoutMatcher(std::span<const PayoutSource> sources, std::span<const OldPayout> payouts, const WalletHistory& history,
                KeyMatches& matches)
      : sources_(sources), payouts_(payouts), history_(history), matches_(matches) {}

  Status match_source(const PayoutSource& source) {
    UnpaidRows rows = list_unpaid_rows(source);
    for (const uint32_t number : source.payout_numbers) {
      if (number > payouts_.size()) {
        return make_error("payout_mismatch", "--payout names payout {}, but wallet {} has {} payouts", number,
                          history_.account_id, payouts_.size());
      }
      for (const HistoryEntry* payment : payouts_[number - 1].payments) {
        if (!match_payment(*payment, rows)) return describe_missing_row(source, number, *payment);
      }
    }
    for (const uint32_t number : source.payout_numbers) {
      for (const HistoryEntry* payment : payouts_[number - 1].skipped_payments) {
        if (std::holds_alternative<Transfer>(payment->operation)) match_payment(*payment, rows);
      }
    }
    return {};
  }

  /// Follows match_source() of all sources.
  Status check_unpaid_rows(const PayoutSource& source, bool allows_repeats) const {
    UnpaidRows rows = list_unpaid_rows(source);
    RowErrors errors(source.path);
    // Before version 0.2.1, --skip-paid counted the payments of other files too, and left no record.
    const std::set<uint32_t>& numbers = source.payout_numbers;
    const bool are_rows_logged =
        !numbers.empty() && rows.size() <= payouts_[*numbers.rbegin() - 1].open_row_count &&
        std::ranges::all_of(numbers, [&](uint32_t number) { return payouts_[number - 1].records_skips; });
    const auto report_equal_rows = [&](const HistoryEntry& payment, std::string_view remedy) {
      for (const RowContent& debit : list_debits(payment, history_.account_id)) {
        const auto [first, end] = rows.equal_range(debit);
        if (first == end || (are_rows_logged && has_row(payment))) continue;
        for (const auto& [content, row] : std::ranges::subrange(first, end)) {
          errors.add_error(row.line_number, {"import_ambiguous", fmt::format("id {:?} equals {}. {}", row.key,
                                                                             describe_payment(payment), remedy)});
        }
        rows.erase(first, end);
      }
    };
    for (const uint32_t number : source.payout_numbers) {
      for (const HistoryEntry* payment : payouts_[number - 1].skipped_payments)
        report_equal_rows(*payment, "That paid the row, but has another key or several legs, so remove the row");
    }
    if (allows_repeats) return errors.get_status();
    for (const auto& [name, entry] : history_.entries) {
      report_equal_rows(entry,
                        "If that paid the row, name its payout in --payout or its nonce in --keys, give the row the id "
                        "that it has in another file, or remove it; "
                        "if the row is still due, give --allow-repeats");
    }
    return errors.get_status();
  }

 private:
  UnpaidRows list_unpaid_rows(const PayoutSource& source) const {
    UnpaidRows rows;
    source.file.rows.visit_rows([&](const PayoutRow& row) {
      if (matches_.get_originals().contains(row.id)) return;
      rows.emplace(make_content({row.recipient, row.amount, row.reference}),
                   UnpaidRow{row.line_number, row.key, row.id});
    });
    return rows;
  }

  /// Returns false if the transfer `payment` has no id, and no row is left for it.
  bool match_payment(const HistoryEntry& payment, UnpaidRows& rows) {
    if (matches_.find_id(payment.name) != nullptr) return true;
    const auto [row, end] = rows.equal_range(make_content(std::get<Transfer>(payment.operation)));
    if (row == end) return false;
    const Status status = matches_.add_match({row->second.id, payment.name}, row->second.key);
    PROOFLEDGER_ASSERT(status, "an unpaid row or a payment without an id has a match");
    rows.erase(row);
    return true;
  }

  bool has_row(const HistoryEntry& payment) const {
    const PaymentId* id = matches_.find_id(payment.name);
    return id != nullptr && std::ranges::any_of(sources_, [&](const PayoutSource& source) {
             return source.file.index.find_row(*id).has_value();
           });
  }

  std::string describe_payment(const HistoryEntry& payment) const {
    const std::optional<uint32_t> number = find_payout_number(payouts_, payment);
    return describe_original(payment.name) + (number ? fmt::format(" in payout {}", *number) : "");
  }

  static Status describe_missing_row(const PayoutSource& source, uint32_t number, const HistoryEntry& payment) {
    const RowContent content = make_content(std::get<Transfer>(payment.operation));
    return make_error(
        "payout_mismatch",
        "payout {} has paid {} to {} with the reference {:?} and {}, but {} has no row left for it. Check "
        "the payout's number and the reference column, or restore the row",
        number, format_amount(content.amount, source.file.options.currency.decimal_count),
        format_address(content.recipient), format_reference(content.reference), describe_original(payment.name),
        source.path.string());
  }

  std::span<const PayoutSource> sources_;
  std::span<const OldPayout> payouts_;
  const WalletHistory& history_;
  KeyMatches& matches_;
};

}  // namespace

Status match_payouts(std::span<const PayoutSource> sources, std::span<const OldPayout> payouts,
                     const WalletHistory& history, bool allows_repeats, KeyMatches& matches) {
  PayoutMatcher matcher(sources, payouts, history, matches);
  for (const PayoutSource& source : sources) PROOFLEDGER_RETURN_IF_ERROR(matcher.match_source(source));
  for (const PayoutSource& source : sources)
    PROOFLEDGER_RETURN_IF_ERROR(matcher.check_unpaid_rows(source, allows_repeats));
  return {};
}

std::vector<uint32_t> list_equal_payouts(const PayoutSource& source, uint32_t number,
                                         std::span<const OldPayout> payouts) {
  std::vector<RowContent> rows;
  source.file.rows.visit_rows(
      [&](const PayoutRow& row) { rows.push_back(make_content({row.recipient, row.amount, row.reference})); });
  std::ranges::sort(rows);
  std::vector<uint32_t> numbers;
  for (uint32_t other = 1; other <= payouts.size(); ++other) {
    const OldPayout& payout = payouts[other - 1];
    if (source.payout_numbers.contains(other) || payout.row_count != payouts[number - 1].row_count) continue;
    std::vector<RowContent> payments(payout.payments.size());
    std::ranges::transform(payout.payments, payments.begin(), [](const HistoryEntry* payment) {
      return make_content(std::get<Transfer>(payment->operation));
    });
    std::ranges::sort(payments);
    if (std::ranges::includes(rows, payments)) numbers.push_back(other);
  }
  return numbers;
}

}  // namespace proofledger
