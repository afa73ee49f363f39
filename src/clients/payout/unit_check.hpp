#pragma once

#include <set>

#include "csv/csv_reader.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {

/// Checks the text around the rows of a file, which could state another currency, a subunit or a scale. It recognizes
/// no unit: a text passes only if it cannot state one, or if --ignore-text names it.
class UnitCheck {
 public:
  /// `total_amount` is the declared sum of the rows.
  UnitCheck(const Currency& currency, Amount total_amount, const CsvFields& ignored_texts);

  /// Fails with "currency_mismatch". `fields` are those of one line. The one at `amount_index`, if any, is below the
  /// amounts, where any number is a total.
  Status check_fields(std::span<const std::string> fields, std::optional<size_t> amount_index = std::nullopt) const;

 private:
  /// The words of a line that determine what its numbers may be.
  struct LineContext {
    /// The state of the last word, which carries over from one field to the next.
    bool follows_unit_prefix = false;
    bool has_unit_prefix = false;
    bool has_currency = false;
    bool has_total_word = false;

    /// Returns true if a number that is no date cannot be a unit. `is_amount` means that it fills its field.
    bool admits_number(bool is_amount, bool is_in_amount_column) const;
  };

  bool is_neutral_text(std::string_view text, bool is_total, LineContext& context) const;

  Currency currency_;
  Amount total_amount_;
  AmountParser parser_;
  /// Normalized and case-folded.
  std::set<std::string> ignored_texts_;
};

}  // namespace proofledger
