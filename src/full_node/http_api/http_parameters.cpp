#include "http_api/http_parameters.hpp"

#include "api/utc_time.hpp"
#include "chain/json_codec.hpp"
#include "ledger/address.hpp"

namespace proofledger {
namespace {

constexpr uint64_t timeout_ms_max = 25'000;
constexpr uint32_t default_limit = 100;
constexpr std::string_view date_example = "2027-01-31";
constexpr uint64_t day_ms = 86'400'000;

std::optional<KnownBlock> parse_known_block(std::string_view text) {
  const size_t separator_offset = text.find('-');
  const auto height = parse_decimal(text.substr(0, separator_offset));
  const std::string_view hash_prefix = text.substr(separator_offset + 1);
  if (separator_offset == std::string_view::npos || !height || !is_hash_prefix(hash_prefix)) return std::nullopt;
  return KnownBlock{*height, std::string(hash_prefix)};
}

template <typename Value>
std::optional<Value> parse_fixed_bytes(std::string_view text) {
  const auto value = read_json<Value>(boost::json::value(text), "value");
  return value ? std::optional(*value) : std::nullopt;
}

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

AccountId HttpParameters::parse_account_id(std::string_view name, std::string_view text) {
  const Result<AccountId> account_id = parse_address(text);
  if (!account_id) {
    reject_value(name, text, fmt::format("an integer from 0 to {}, or an address with a correct checksum", UINT32_MAX));
  }
  return account_id.value_or(0);
}

AccountId HttpParameters::take_path_account_id(std::string_view name) {
  return parse_account_id(name, path_values_.at(next_path_index_++));
}

std::optional<AccountId> HttpParameters::take_account_id(const std::string& name) {
  const auto text = take_text(name);
  if (!text) return std::nullopt;
  return parse_account_id(name, *text);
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

RangeBound HttpParameters::parse_range_bound(const std::string& name, std::string text) {
  if (name.ends_with("_height")) return {RangeBound::Unit::height, parse_number(name, text, 0, UINT64_MAX)};
  // An unescaped + arrives as a space.
  std::ranges::replace(text, ' ', '+');
  const auto time_ms = parse_utc_time(text);
  if (name != "through_date") {
    if (!time_ms) reject_value(name, text, "a UTC time such as 2027-01-31 or 2027-01-31T12:00:00Z");
    return {RangeBound::Unit::time_ms, time_ms.value_or(0)};
  }
  if (!time_ms || text.size() != date_example.size())
    reject_value(name, text, fmt::format("a UTC date such as {}", date_example));
  return {RangeBound::Unit::time_ms, time_ms.value_or(0) + day_ms};
}

std::optional<RangeBound> HttpParameters::take_range_bound(std::initializer_list<std::string> names) {
  std::optional<RangeBound> bound;
  std::string_view bound_name;
  for (const std::string& name : names) {
    const auto text = take_text(name);
    if (!text) continue;
    if (bound) reject_value(name, *text, fmt::format("no value together with {}", bound_name));
    bound = parse_range_bound(name, *text);
    bound_name = name;
  }
  return bound;
}

std::optional<RangeBound> HttpParameters::take_range_start() {
  return take_range_bound({"from_height", "from_time"});
}

std::optional<RangeBound> HttpParameters::take_range_end() {
  return take_range_bound({"to_height", "through_date", "before_time", "to_time"});
}

template <typename Value>
std::optional<Value> HttpParameters::take_value(const std::string& name,
                                                std::optional<Value> (*parse)(std::string_view),
                                                std::string_view expected) {
  const auto text = take_text(name);
  if (!text) return std::nullopt;
  std::optional<Value> value = parse(*text);
  if (!value) reject_value(name, *text, expected);
  return value;
}

std::optional<StreamCursor> HttpParameters::take_stream_cursor() {
  return take_value("cursor", parse_stream_cursor, "the resume_cursor of an earlier page");
}

std::optional<StatementPageCursor> HttpParameters::take_statement_cursor() {
  return take_value("cursor", parse_statement_cursor, "the next_cursor of an earlier page");
}

std::optional<KnownBlock> HttpParameters::take_known_block() {
  return take_value("known_block", parse_known_block, "a height, a hyphen and 16 lowercase hexadecimal digits");
}

std::optional<Hash> HttpParameters::take_challenge() {
  return take_value("challenge", parse_fixed_bytes<Hash>, "64 hexadecimal digits");
}

PaymentId HttpParameters::take_payment_id(const Hash& chain_id, AccountId account_id,
                                          const std::optional<std::string>& key) {
  const auto id = take_value("id", parse_fixed_bytes<PaymentId>, "56 hexadecimal digits");
  if (id.has_value() == key.has_value()) reject_value("key", "", "exactly one of key and id");
  if (!key) return id.value_or(PaymentId());
  const Result<PaymentId> derived_id = derive_payment_id(chain_id, account_id, *key);
  if (!derived_id && status_) status_ = make_error("parameter_invalid", "key: {}", derived_id.error().message);
  return derived_id.value_or(PaymentId());
}

std::optional<Operation> HttpParameters::take_transfer() {
  const auto recipient = take_account_id("recipient");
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

}  // namespace proofledger
