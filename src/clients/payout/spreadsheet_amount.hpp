#pragma once

#include <optional>

#include "chain/genesis.hpp"
#include "ledger/transaction.hpp"

namespace proofledger {

inline std::string_view get_currency_code(const Currency& currency) {
  return {currency.code.data(), currency.code.size()};
}

/// Accepts digits alone, groups of three, and the Indian groups of two before a last group of three.
bool has_valid_groups(std::string_view integer_part, char decimal_separator);

struct AmountReading {
  /// Errors have the code "amount_invalid".
  Result<Amount> amount;
  /// False if the text is no number with that decimal separator, whatever the currency's decimal count.
  bool is_well_formed = false;
};

/// Parses the amounts of one currency as spreadsheets format them.
class AmountParser {
 public:
  explicit AmountParser(const Currency& currency);

  /// `decimal_separator` is '.' or ','. Digits may be grouped by the other of the two, by spaces or by apostrophes, and
  /// the currency's code or symbol may precede or follow them. Never rounds. After numeric_cell_marker, the separator
  /// is a point.
  AmountReading read_amount(std::string_view text, char decimal_separator) const;
  /// Fails with "currency_mismatch" unless the field of a currency column is empty, or the code or a symbol.
  Status check_currency(std::string_view field) const;
  /// Returns true for the currency's code and its symbols.
  bool names_currency(std::string_view text) const;

 private:
  Result<std::string> extract_number(std::string_view text) const;
  Result<Amount> read_numeric_cell(std::string_view text) const;

  Currency currency_;
  std::vector<std::string> symbols_;
};

/// Reads all amounts of a file with a decimal point and with a decimal comma, to choose one of them for the whole file.
class DecimalSurvey {
 public:
  /// Returns the amount under a decimal point, or 0.
  Amount add_amount(const AmountParser& parser, std::string_view text, uint64_t line_number);
  /// `later` covers later lines.
  void merge_from(const DecimalSurvey& later);

  /// Returns nothing if an amount is invalid under `decimal_separator`, or if the sum exceeds amount_max.
  std::optional<Amount> compute_total(char decimal_separator) const;
  /// Returns the separator that yields `declared_total`, or without one, that makes every text a number. If neither
  /// does, it returns the one with fewer errors. Fails with "amount_invalid" if both do and an amount differs.
  Result<char> choose_separator(std::optional<Amount> declared_total) const;

 private:
  struct Tally {
    uint64_t malformed_count = 0;
    uint64_t invalid_count = 0;
    /// Saturates above amount_max.
    Amount total = 0;

    void merge_from(const Tally& other);
  };

  Tally point_;
  Tally comma_;
  /// The line number and text of the first amount with two different readings.
  std::optional<std::pair<uint64_t, std::string>> first_ambiguity_;
};

}  // namespace proofledger
