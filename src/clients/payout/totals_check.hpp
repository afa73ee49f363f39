#pragma once

// A spreadsheet's totals row can have a label as its id, and a sum, a count or a copy of its neighbour's as its
// recipient. Control values that are computed from the file include such a row.

#include "csv/row_errors.hpp"
#include "payout/row_store.hpp"

namespace proofledger {

/// How much a field of an id resembles a label, in any language.
enum class LabelKind : uint8_t {
  none,
  /// Such as "Total 2027".
  word_and_number,
  /// Such as "Sum" or "Sales Total".
  words,
};

LabelKind classify_label(std::string_view field);

struct RowLabel {
  LabelKind kind = LabelKind::none;
  /// The recipient has a checksum, so it is no sum or count.
  bool has_address = false;
};

/// Adds an error for each row with a label whose amount is the sum of other rows, and for a first or last row with the
/// sum of eight or more. `labels` has one entry for each row.
void report_totals_rows(const RowStore& rows, std::span<const RowLabel> labels, Amount total_amount, RowErrors& errors);

}  // namespace proofledger
