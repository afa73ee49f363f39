#pragma once

#include <map>

#include "payout/payout_table.hpp"

namespace proofledger {

/// The row 7,1,250.00 has as many fields as a header with a third column. An amount and the number that starts the next
/// field may be one amount if a comma joins them to a valid one. The text after that number decides what follows.
class SplitAmountCheck {
 public:
  SplitAmountCheck(const Currency& currency, bool has_integer_amounts, RowErrors& errors)
      : currency_(currency), has_integer_amounts_(has_integer_amounts), errors_(errors) {}

  void add_row(const std::string& amount, const std::string& next_field, size_t line_number);
  void finish_file() const;

 private:
  /// What follows the number.
  enum class SuffixKind : uint8_t {
    /// As in "250 EUR" or "250/-". The row is refused.
    unit,
    /// As in "123A" or "20%". The row is accepted.
    name,
    // The row is refused, unless the amounts are declared integers, or an unsplit row has a suffix of the same kind.
    none,
    /// As in "1.", "1.- Wages" or "071***".
    ordinal,
    /// As in "250 net" or "250+VAT".
    words,
  };

  struct TentativeError {
    std::optional<std::pair<uint64_t, Error>> first_occurrence;
    bool is_refuted = false;
  };

  static SuffixKind classify_suffix(std::string_view suffix, bool follows_group);

  const Currency& currency_;
  bool has_integer_amounts_;
  RowErrors& errors_;
  std::map<SuffixKind, TentativeError> tentative_errors_;
};

}  // namespace proofledger
