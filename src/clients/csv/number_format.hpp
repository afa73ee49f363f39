#pragma once

// Turns the numbers of a workbook into the text that its CSV export would have, or says why that is unsafe.

#include <cstdint>
#include <string>
#include <string_view>

namespace proofledger {

/// A spreadsheet keeps this many significant digits.
inline constexpr size_t spreadsheet_digit_count = 15;

enum class CellKind : uint8_t {
  text,
  /// Digits alone, as a CSV export has them in every locale.
  plain_integer,
  /// A decimal with a point and no grouping, then any literal text of its format. An export may have another text.
  formatted_number,
  // No row may read these, since the sheet may show something else.
  localized_date,
  unsupported_format,
  hidden_decimals,
  formatted_text,
  conditional_format,
  hidden_column,
  merged,
  // Nor may a copy have these, whose value is lost.
  rounded_number,
  error_value,
  uncomputed_formula,
  /// An uncomputed formula whose result is a number, as every total that a library writes is.
  uncomputed_total,
};

struct NumberFormat {
  enum class Kind : uint8_t { number, iso_date, iso_month, other_date, unsupported };

  Kind kind = Kind::number;
  /// What a positive number is shown with, such as "$". A symbol with a locale becomes its currency's code.
  std::string label;
  /// The literal text of all sections, any of which may show a number that is not positive or not known.
  std::string all_labels;
  /// "General", "@" or only zeros, which show an integer as its digits.
  bool is_plain = false;
  /// For a format such as "00000".
  size_t padded_digit_count = 0;
  /// The format rounds any further decimals.
  size_t decimal_count_max = SIZE_MAX;
  bool shows_text_unchanged = true;
};

/// The kind `number` has only the formats that show a positive number unscaled: General, or digits with an optional
/// grouping and fraction, beside a label.
NumberFormat parse_number_format(std::string_view code);
/// For a format id that the workbook does not define.
NumberFormat get_builtin_number_format(uint64_t id);

/// Sets `text` to `value`, rounded to the digits that a spreadsheet keeps: 0.1 + 0.2 is 0.3. `value` must be finite.
CellKind format_cell_number(double value, const NumberFormat& format, bool counts_days_from_1904, std::string& text);

}  // namespace proofledger
