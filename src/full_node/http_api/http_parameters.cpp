#include "http_api/http_parameters.hpp"

#include <boost/algorithm/string/split.hpp>

#include "api/utc_time.hpp"
#include "chain/json_codec.hpp"

namespace proofledger {
namespace {

constexpr uint64_t timeout_ms_max = 25'000;
constexpr uint32_t default_limit = 100;

}  // namespace

uint64_t HttpParameters::parse_number(std::string_view name, std::string_view text, uint64_t minimum,
                                      uint64_t maximum) {
  const auto number = parse_decimal(text);
  if (number && *number >= minimum && *number <= maximum) return *number;
  reject_value(name, text, fmt::format("an integer from {} to {}", minimum, maximum));
  return minimum;
}

uint64_t HttpParameters::take_path_number(std::string_view name, uint64_t maximum) {
  return parse_number(name, path_values_.at(next_path_index_++), 0, maximum);
}

std::optional<std::string> HttpParameters::take_text(const std::string& name) {
  auto entry = query_.extract(name);
  if (!entry) return std::nullopt;
  return std::move(entry.mapped());
}

std::optional<uint64_t> HttpParameters::take_number(const std::string& name, uint64_t minimum, uint64_t maximum) {
  const auto text = take_text(name);
  if (!text) return std::nullopt;
  return parse_number(name, *text, minimum, maximum);
}

bool HttpParameters::take_boolean(const std::string& name) {
  const std::string text = take_text(name).value_or("false");
  if (text != "true" && text != "false") reject_value(name, text, "true or false");
  return text == "true";
}

bool HttpParameters::take_is_descending() {
  const std::string text = take_text("order").value_or("ascending");
  if (text != "ascending" && text != "descending") reject_value("order", text, "ascending or descending");
  return text == "descending";
}

uint32_t HttpParameters::take_limit() {
  return static_cast<uint32_t>(take_number("limit", 1, page_entry_count_max).value_or(default_limit));
}

Duration HttpParameters::take_timeout(Duration default_timeout) {
  const auto timeout_ms = take_number("timeout_ms", 0, timeout_ms_max);
  return timeout_ms ? std::chrono::milliseconds(*timeout_ms) : default_timeout;
}

std::optional<RangeBound> HttpParameters::take_range_bound(const std::string& prefix) {
  const auto height = take_number(prefix + "_height");
  const auto text = take_text(prefix + "_time");
  if (!text) return height ? std::optional(RangeBound{RangeBound::Unit::height, *height}) : std::nullopt;
  if (height) reject_value(prefix + "_time", *text, fmt::format("no value together with {}_height", prefix));
  const auto time_ms = parse_utc_time(*text);
  if (!time_ms) reject_value(prefix + "_time", *text, "a UTC time such as 2027-01-31 or 2027-01-31T12:00:00Z");
  return RangeBound{RangeBound::Unit::time_ms, time_ms.value_or(0)};
}

std::optional<std::pair<OutcomePosition, std::string>> HttpParameters::take_cursor(size_t field_count_min) {
  const auto text = take_text("cursor");
  if (!text) return std::nullopt;
  std::vector<std::string> fields;
  boost::split(fields, *text, [](char character) { return character == '-'; });
  if (fields.size() < field_count_min || fields.size() > 3 || fields.back().empty())
    reject_value("cursor", *text, "the next_cursor of an earlier page");
  fields.resize(3);
  const OutcomePosition position{parse_number("the height of cursor", fields[0], 1, UINT64_MAX),
                                 static_cast<uint32_t>(parse_number("the index of cursor", fields[1], 0, UINT32_MAX))};
  return std::pair(position, fields[2]);
}

StreamCursor HttpParameters::take_stream_cursor() {
  const auto cursor = take_cursor(2);
  if (!cursor) return {};
  const auto& [position, hash_prefix] = *cursor;
  if (!hash_prefix.empty() && (hash_prefix.size() != cursor_hash_digit_count ||
                               hash_prefix.find_first_not_of("0123456789abcdef") != std::string::npos)) {
    reject_value("the hash of cursor", hash_prefix,
                 fmt::format("{} lowercase hexadecimal digits", cursor_hash_digit_count));
  }
  return {position, hash_prefix};
}

std::optional<StatementCursor> HttpParameters::take_statement_cursor() {
  const auto cursor = take_cursor(3);
  if (!cursor) return std::nullopt;
  return StatementCursor{cursor->first, parse_number("the last height of cursor", cursor->second, 0, UINT64_MAX)};
}

std::optional<Operation> HttpParameters::take_transfer() {
  const auto recipient = take_uint32("recipient");
  const auto amount = take_number("amount");
  const auto text = take_text("reference");
  if (!recipient && !amount && !text) return std::nullopt;
  if (!recipient || !amount || !text) {
    reject_value("one of recipient, amount and reference", "", "all three or none");
    return std::nullopt;
  }
  const auto reference = read_json<ClientReference>(boost::json::value(*text), "reference");
  if (!reference) reject_value("reference", *text, "32 hexadecimal digits");
  return Transfer{*recipient, *amount, reference.value_or(ClientReference())};
}

void HttpParameters::reject_value(std::string_view name, std::string_view value, std::string_view expected) {
  if (status_) status_ = make_error("parameter_invalid", "{:.60} is \"{:.40}\", expected {}", name, value, expected);
}

Status HttpParameters::finish() {
  if (!query_.empty()) reject_value(query_.begin()->first, query_.begin()->second, "no parameter of that name");
  return status_;
}

std::string format_cursor(const OutcomePosition& position) {
  return fmt::format("{}-{}", position.height, position.index);
}

std::string format_cursor(const StatementCursor& cursor) {
  return fmt::format("{}-{}", format_cursor(cursor.position), cursor.last_height);
}

}  // namespace proofledger
