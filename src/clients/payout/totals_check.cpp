#include "payout/totals_check.hpp"

#include <algorithm>
#include <ranges>

#include "ledger/address.hpp"
#include "payout/payout_file.hpp"

namespace proofledger {
namespace {

bool is_word(std::string_view text) {
  return text.size() >= 3 && !may_be_wallet(text);
}

struct LabelledRow {
  uint64_t line_number = 0;
  std::string key;
  AccountId recipient = 0;
  Amount amount = 0;
  bool has_address = false;
};

/// By line number.
using TotalsErrors = std::map<uint64_t, Error>;

void add_error(const LabelledRow& row, TotalsErrors& errors) {
  const std::string remedy = row.has_address ? "move it away from the rows that it equals"
                                             : "write its recipient as " + format_address(row.recipient);
  errors.try_emplace(
      row.line_number,
      Error{"address_invalid",
            fmt::format("id {:?} has the sum of other rows, so it may be a total; delete the row, or if it is "
                        "a payment, {}",
                        row.key, remedy)});
}

/// Compares each labelled row with the groups of unlabelled rows directly above and below it.
class GroupScan {
 public:
  /// A group has at least `row_count_min` rows.
  GroupScan(size_t row_count_min, TotalsErrors& errors) : row_count_min_(row_count_min), errors_(errors) {}

  void add_unlabelled_row(const PayoutRow& row) {
    if (sums_.size() == 1) first_recipient_ = row.recipient;
    last_recipient_ = row.recipient;
    sums_.push_back(sums_.back() + row.amount);
    if (previous_row_ && sums_.size() > row_count_min_ && sums_.back() == previous_row_->amount)
      report_row(*previous_row_, first_recipient_);
  }

  void add_labelled_row(LabelledRow row) {
    if (sums_.size() > row_count_min_ && row.amount <= sums_.back() &&
        std::ranges::binary_search(std::span(sums_).first(sums_.size() - row_count_min_), sums_.back() - row.amount))
      report_row(row, last_recipient_);
    sums_.resize(1);
    previous_row_ = std::move(row);
  }

 private:
  void report_row(const LabelledRow& row, AccountId adjacent_recipient) {
    if (!row.has_address || row.recipient == adjacent_recipient) add_error(row, errors_);
  }

  size_t row_count_min_;
  TotalsErrors& errors_;
  std::optional<LabelledRow> previous_row_;
  // Of the unlabelled rows since `previous_row_`.
  std::vector<Amount> sums_{0};
  AccountId first_recipient_ = 0;
  AccountId last_recipient_ = 0;
};

/// Rows below `kind_min` count as unlabelled. Returns the sum of the labelled rows.
Amount find_totals(const RowStore& rows, std::span<const RowLabel> labels, LabelKind kind_min, Amount total_amount,
                   size_t row_count_min, TotalsErrors& errors) {
  GroupScan scan(row_count_min, errors);
  Amount labelled_amount = 0;
  auto next_label = labels.begin();
  rows.visit_rows([&](const PayoutRow& row) {
    const RowLabel label = *next_label++;
    if (label.kind < kind_min) return scan.add_unlabelled_row(row);
    LabelledRow labelled_row{row.line_number, row.key, row.recipient, row.amount, label.has_address};
    labelled_amount += row.amount;
    if (!label.has_address && row.amount == total_amount - row.amount) add_error(labelled_row, errors);
    scan.add_labelled_row(std::move(labelled_row));
  });
  return labelled_amount;
}

bool has_unequal_amounts(const RowStore& rows, Amount mean_amount) {
  bool has_other_amount = false;
  rows.visit_rows([&](const PayoutRow& row) { has_other_amount |= row.amount != mean_amount; });
  return has_other_amount;
}

}  // namespace

LabelKind classify_label(std::string_view field) {
  if (is_word(field)) return LabelKind::words;
  const bool has_word = std::ranges::any_of(std::views::split(field, ' '),
                                            [](const auto& part) { return is_word({part.begin(), part.end()}); });
  return has_word ? LabelKind::word_and_number : LabelKind::none;
}

void report_totals_rows(const RowStore& rows, std::span<const RowLabel> labels, Amount total_amount,
                        RowErrors& errors) {
  if (labels.size() < 3) return;
  TotalsErrors totals_errors;
  for (const LabelKind kind : {LabelKind::words, LabelKind::word_and_number}) {
    if (std::ranges::count(labels, kind, &RowLabel::kind) == 0) continue;
    const Amount labelled_amount = find_totals(rows, labels, kind, total_amount, /*row_count_min=*/2, totals_errors);
    // Two equal neighbours are ordinary, unless the file has another total, or the labelled rows repeat all others.
    if (!totals_errors.empty() ||
        (labelled_amount == total_amount - labelled_amount && has_unequal_amounts(rows, total_amount / labels.size())))
      find_totals(rows, labels, kind, total_amount, /*row_count_min=*/1, totals_errors);
  }
  for (const auto& [line_number, error] : totals_errors) errors.add_error(line_number, error);
}

}  // namespace proofledger
