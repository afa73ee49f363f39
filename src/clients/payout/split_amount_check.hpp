#pragma once

#include <map>

#include "csv/amount_suffix.hpp"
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
  struct TentativeError {
    std::optional<std::pair<uint64_t, Error>> first_occurrence;
    bool is_refuted = false;
  };

  /// Returns nullptr if `suffix` is new and tentative_errors_ is full.
  TentativeError* find_or_add_error(std::string_view suffix);

  const Currency& currency_;
  bool has_integer_amounts_;
  RowErrors& errors_;
  /// By the text after the number. The empty suffix always has an entry.
  std::map<std::string, TentativeError, std::less<>> tentative_errors_{{"", TentativeError{}}};
};

}  // namespace proofledger
