#include "ledger/amount.hpp"

#include <algorithm>
#include <charconv>

namespace proofledger {
namespace {

bool is_digit_sequence(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char digit) { return digit >= '0' && digit <= '9'; });
}

}  // namespace

Result<Amount> parse_amount(std::string_view text, uint8_t decimal_count) {
  const size_t point_offset = text.find('.');
  const bool has_point = point_offset != std::string_view::npos;
  const std::string_view integer_part = text.substr(0, point_offset);
  const std::string_view fraction = has_point ? text.substr(point_offset + 1) : std::string_view();
  if (!is_digit_sequence(integer_part) || (has_point && !is_digit_sequence(fraction))) {
    return make_error("amount_invalid", "amount '{:.40}' is not an unsigned decimal number such as 12.50", text);
  }
  if (fraction.size() > decimal_count) {
    return make_error("amount_invalid", "amount '{:.40}' has {} decimals, but the currency has {}", text,
                      fraction.size(), decimal_count);
  }
  const std::string digits = fmt::format("{}{:0<{}}", integer_part, fraction, size_t{decimal_count});
  Amount amount = 0;
  if (std::from_chars(digits.data(), digits.data() + digits.size(), amount).ec != std::errc() || amount > amount_max) {
    return make_error("amount_invalid", "amount '{:.40}' exceeds the maximum {}", text,
                      format_amount(amount_max, decimal_count));
  }
  return amount;
}

std::string format_amount(Amount amount, uint8_t decimal_count) {
  std::string text = fmt::format("{:0{}}", amount, decimal_count + 1);
  if (decimal_count > 0) text.insert(text.size() - decimal_count, 1, '.');
  return text;
}

}  // namespace proofledger
