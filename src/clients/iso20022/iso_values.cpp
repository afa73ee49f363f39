#include "iso20022/iso_values.hpp"

#include <cstring>
#include <ctime>
#include <random>

#include "api/utc_time.hpp"
#include "csv/csv_reader.hpp"
#include "ledger/amount.hpp"

namespace proofledger {
namespace {

constexpr size_t digit_count_max = 18;
constexpr size_t decimal_count_max = 5;

std::string_view remove_trailing_zeros(std::string_view decimal) {
  if (decimal.find('.') == std::string_view::npos) return decimal;
  decimal = decimal.substr(0, decimal.find_last_not_of('0') + 1);
  return decimal.substr(0, decimal.size() - (decimal.ends_with('.') ? 1 : 0));
}

}  // namespace

Result<Amount> parse_iso_amount(std::string_view text, const Currency& currency) {
  const std::string_view number = text.substr(text.starts_with('+') ? 1 : 0);
  if (std::ranges::count(number, '.') <= 1 && number.find_first_of("0123456789") != std::string_view::npos) {
    const std::string decimal = (number.starts_with('.') ? "0" : "") + std::string(remove_trailing_zeros(number));
    if (Result<Amount> amount = parse_amount(decimal, currency.decimal_count)) return amount;
  }
  return make_error("amount_invalid", "{} is no decimal from 0 to {} with a point and at most {} decimals",
                    quote_field(text), format_amount(amount_max, currency.decimal_count), currency.decimal_count);
}

Result<std::string> format_iso_amount(Amount amount, const Currency& currency) {
  std::string text = format_amount(amount, currency.decimal_count);
  const std::string_view significant = remove_trailing_zeros(text);
  const size_t integer_size = std::min(significant.find('.'), significant.size());
  const size_t decimal_count = significant.size() - std::min(integer_size + 1, significant.size());
  if (decimal_count > decimal_count_max || integer_size + decimal_count > digit_count_max) {
    return make_error("amount_too_long", "the amount {} has over the {} digits or {} decimals that ISO 20022 allows",
                      text, digit_count_max, decimal_count_max);
  }
  if (currency.decimal_count > decimal_count_max || text.size() > digit_count_max) text.resize(significant.size());
  return text;
}

Status add_amount_element(XmlWriter& writer, std::string_view path, Amount amount, const Currency& currency) {
  return format_iso_amount(amount, currency).map([&](const std::string& text) {
    writer.add_element(path, text, fmt::format(R"( Ccy="{}")", std::string_view(currency.code.data(), 3)));
  });
}

std::optional<int64_t> parse_iso_time(std::string_view text) {
  // strptime() also takes a short year, and February 30.
  const std::string_view date = text.substr(0, std::string_view("2027-01-31").size());
  if (!parse_utc_time(date)) return std::nullopt;
  const std::string terminated(text);
  std::tm time{.tm_isdst = -1};
  const char* rest = strptime(terminated.c_str(), text.find('T') == std::string_view::npos ? "%F" : "%FT%T", &time);
  if (rest == nullptr) return std::nullopt;
  if (*rest == '.') rest += 1 + std::strspn(rest + 1, "0123456789");
  if (*rest == '\0') return std::mktime(&time);
  rest = strptime(rest, "%z", &time);
  if (rest == nullptr || *rest != '\0') return std::nullopt;
  const int64_t offset_seconds = time.tm_gmtoff;
  return timegm(&time) - offset_seconds;
}

std::string generate_message_id() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

std::string make_iso_namespace(std::string_view message_name) {
  return fmt::format("urn:iso:std:iso:20022:tech:xsd:{}", message_name);
}

}  // namespace proofledger
