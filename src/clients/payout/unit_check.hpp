#pragma once

#include <set>

#include "payout/spreadsheet_amount.hpp"

namespace proofledger {

/// Finds what a title may say about the unit of a file's amounts. Text can only refuse a file, and selects no reading.
class UnitCheck {
 public:
  explicit UnitCheck(const Currency& currency) : currency_(currency), parser_(currency) {}

  /// Returns the first word of `text` that may state another currency, a subunit or a scale.
  std::optional<std::string> find_other_unit(std::string_view text, bool is_column_name);

 private:
  struct Word;

  static std::vector<Word> split_words(std::string_view text, bool splits_camel_case = false);
  void load_currencies();
  bool is_own_currency(const Word& word) const;
  bool is_other_unit(const Word& word, const Word& previous) const;

  Currency currency_;
  AmountParser parser_;
  // From the Unicode CLDR. Names are English and case-folded.
  std::set<std::string> codes_;
  std::set<std::string> own_words_;
  /// Of other currencies: "euro", "pesos", and pairs such as "canadian dollar".
  std::set<std::string> other_names_;
};

}  // namespace proofledger
