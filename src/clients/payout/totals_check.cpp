#include "payout/totals_check.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "ledger/address.hpp"
#include "payout/payout_file.hpp"

namespace proofledger {
namespace {

/// With more labelled rows that equal no sum, words are ordinary in the file's ids, and a sum is likely a coincidence.
constexpr size_t ordinary_label_count_max = 2;
/// A payment seldom equals the sum of this many others by chance, even if all amounts are round.
constexpr size_t grand_total_row_count_min = 8;

/// The groups of adjacent rows that a labelled row is compared with.
enum class GroupRule : uint8_t {
  /// All unlabelled rows since the previous label, if they are two or more. An address exempts the row.
  since_previous_label,
  two_or_more_rows,
  one_or_more_rows,
};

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

Error make_totals_error(const std::string& key, std::string_view remedy) {
  return {"address_invalid",
          fmt::format("id {:?} has the sum of other rows, so it may be a total; delete the row, or if it is "
                      "a payment, {}",
                      key, remedy)};
}

void add_error(const LabelledRow& row, TotalsErrors& errors) {
  const std::string remedy = row.has_address ? "move it away from the rows that it equals, or to a separate file"
                                             : "write its recipient as " + format_address(row.recipient);
  errors.try_emplace(row.line_number, make_totals_error(row.key, remedy));
}

/// Compares each labelled row with the groups of unlabelled rows directly above and below it.
class GroupScan {
 public:
  GroupScan(GroupRule rule, TotalsErrors& errors) : rule_(rule), errors_(errors) {}

  void add_unlabelled_row(const PayoutRow& row) {
    if (sums_.size() == 1) first_recipient_ = row.recipient;
    last_recipient_ = row.recipient;
    sums_.push_back(sums_.back() + row.amount);
    if (previous_row_ && sums_.size() > row_count_min_ && sums_.back() == previous_row_->amount)
      report_row(*previous_row_, first_recipient_);
  }

  void add_labelled_row(LabelledRow row) {
    const bool is_group_sum =
        sums_.size() > row_count_min_ && row.amount <= sums_.back() &&
        std::ranges::binary_search(std::span(sums_).first(sums_.size() - row_count_min_), sums_.back() - row.amount);
    const bool equals_whole_group = row.amount == sums_.back();
    sums_.resize(1);
    if (rule_ == GroupRule::since_previous_label) {
      if (is_group_sum && equals_whole_group && !row.has_address) add_error(row, errors_);
      return;
    }
    if (is_group_sum) report_row(row, last_recipient_);
    previous_row_ = std::move(row);
  }

 private:
  void report_row(const LabelledRow& row, AccountId adjacent_recipient) {
    if (!row.has_address || row.recipient == adjacent_recipient) add_error(row, errors_);
  }

  GroupRule rule_;
  size_t row_count_min_ = rule_ == GroupRule::one_or_more_rows ? 1 : 2;
  TotalsErrors& errors_;
  std::optional<LabelledRow> previous_row_;
  // Of the unlabelled rows since `previous_row_`.
  std::vector<Amount> sums_{0};
  AccountId first_recipient_ = 0;
  AccountId last_recipient_ = 0;
};

/// Rows below `kind_min` count as unlabelled. Returns the sum of the labelled rows.
Amount find_totals(const RowStore& rows, std::span<const RowLabel> labels, LabelKind kind_min, Amount total_amount,
                   GroupRule rule, TotalsErrors& errors) {
  GroupScan scan(rule, errors);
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

/// Needs no label, which `add-ids` replaces by an ordinary id.
void find_grand_total(const RowStore& rows, Amount total_amount, TotalsErrors& errors) {
  for (const PayoutRow& row : {rows.read_chunk(0).front(), rows.read_chunk(rows.get_chunk_count() - 1).back()}) {
    if (row.amount == total_amount - row.amount)
      errors.try_emplace(row.line_number, make_totals_error(row.key, "move it between two other rows"));
  }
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
  if (labels.size() > grand_total_row_count_min) find_grand_total(rows, total_amount, totals_errors);
  for (const LabelKind kind : {LabelKind::words, LabelKind::word_and_number}) {
    if (std::ranges::count(labels, kind, &RowLabel::kind) == 0) continue;
    TotalsErrors kind_errors;
    const Amount labelled_amount =
        find_totals(rows, labels, kind, total_amount, GroupRule::two_or_more_rows, kind_errors);
    // Two equal neighbours are ordinary, unless the file has another total, or the labelled rows repeat all others.
    if (!totals_errors.empty() || !kind_errors.empty() ||
        (labelled_amount == total_amount - labelled_amount && has_unequal_amounts(rows, total_amount / labels.size())))
      find_totals(rows, labels, kind, total_amount, GroupRule::one_or_more_rows, kind_errors);
    const auto labelled_row_count =
        std::ranges::count_if(labels, [&](const RowLabel& label) { return label.kind >= kind; });
    if (std::cmp_less_equal(labelled_row_count, kind_errors.size() + ordinary_label_count_max)) {
      totals_errors.merge(kind_errors);
    } else {
      find_totals(rows, labels, kind, total_amount, GroupRule::since_previous_label, totals_errors);
    }
  }
  for (const auto& [line_number, error] : totals_errors) errors.add_error(line_number, error);
}

}  // namespace proofledger
