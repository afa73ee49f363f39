#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.hpp"

namespace proofledger {

/// Returns true for a name such as "Currency Code" or "Währung".
bool is_currency_column_name(std::string_view name);

/// Checks that a column names no other currency than that of the amounts.
class CurrencyColumnCheck {
 public:
  /// `is_declared` is true if the column is known to hold currencies. Otherwise its fields decide that.
  CurrencyColumnCheck(std::string name, std::string_view currency_code, bool is_declared)
      : name_(std::move(name)), currency_code_(currency_code), is_declared_(is_declared) {}

  /// Fails only for a declared column.
  Status add_field(std::string_view field, size_t line_number);
  /// Returns the line number and the error of the first other currency, if most fields are currencies.
  std::optional<std::pair<size_t, Error>> find_mismatch() const;

 private:
  Error describe_mismatch(std::string_view field) const;

  std::string name_;
  std::string currency_code_;
  bool is_declared_;
  /// Positive if the column holds currencies.
  int64_t score_ = 0;
  std::optional<std::pair<size_t, Error>> first_mismatch_;
};

/// Returns true for `currency_code` in any case, and for "source" and "target", which refer to other currency columns.
bool refers_to_currency(std::string_view field, std::string_view currency_code);

}  // namespace proofledger
