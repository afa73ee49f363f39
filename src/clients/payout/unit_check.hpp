#pragma once

#include <set>

#include "csv/csv_reader.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {

/// Checks the text around the rows of a file, which could state another currency, a subunit or a scale. It recognizes
/// no unit: a text passes only if it cannot state one, or if --ignore-text names it.
class UnitCheck {
 public:
  UnitCheck(const Currency& currency, const CsvFields& ignored_texts);

  /// Fails with "currency_mismatch". `fields` are those of one line. The one at `amount_index`, if any, is below the
  /// amounts, where any number is a total.
  Status check_fields(std::span<const std::string> fields, std::optional<size_t> amount_index = std::nullopt) const;

 private:
  /// `follows_unit_prefix` carries the state of the last word from one field of a line to the next.
  bool is_neutral_text(std::string_view text, bool is_total, bool& follows_unit_prefix) const;

  Currency currency_;
  AmountParser parser_;
  /// Normalized and case-folded.
  std::set<std::string> ignored_texts_;
};

}  // namespace proofledger
