#include "chain/json_codec.hpp"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <charconv>

namespace proofledger {
namespace {

namespace json = boost::json;

constexpr const char* version_field = "format_version";

void append_indented(std::string& text, const json::value& value, size_t depth) {
  const char* separator = "";
  const auto begin_entry = [&] { text += fmt::format("{}\n{:{}}", std::exchange(separator, ","), "", 2 * depth + 2); };
  if (value.is_object() && !value.get_object().empty()) {
    text += '{';
    for (const auto& entry : value.get_object()) {
      begin_entry();
      text += json::serialize(entry.key()) + ": ";
      append_indented(text, entry.value(), depth + 1);
    }
    text += fmt::format("\n{:{}}}}", "", 2 * depth);
  } else if (value.is_array() && !value.get_array().empty()) {
    text += '[';
    for (const json::value& element : value.get_array()) {
      begin_entry();
      append_indented(text, element, depth + 1);
    }
    text += fmt::format("\n{:{}}]", "", 2 * depth);
  } else {
    text += json::serialize(value);
  }
}

}  // namespace

Result<json::value> parse_json(std::string_view text) {
  json::error_code error;
  json::value value = json::parse(text, error);
  if (error) return make_error("json_invalid", "the text is not valid JSON: {}", error.message());
  return value;
}

std::string format_indented_json(const json::value& json) {
  std::string text;
  append_indented(text, json, 0);
  return text + '\n';
}

std::string format_versioned_json(uint32_t format_version, const json::value& json) {
  json::object object{{version_field, format_version}};
  object.insert(json.as_object().begin(), json.as_object().end());
  return format_indented_json(std::move(object));
}

Result<json::value> parse_versioned_json(uint32_t format_version, std::string_view text) {
  // A parsed value takes about 50 bytes, and its text as few as 2. Each but the first follows one of these characters.
  constexpr ptrdiff_t value_count_max = 1 << 22;
  if (std::ranges::count_if(text, [](char symbol) { return symbol == ',' || symbol == '[' || symbol == '{'; }) >
      value_count_max)
    return make_error("json_invalid", "the text has more than {} JSON values", value_count_max);
  auto value = parse_json(text);
  PROOFLEDGER_RETURN_IF_ERROR(value);
  if (!value->is_object()) return make_json_error("the document", *value, "an object");
  if (const json::value& version = value->get_object()[version_field]; version != format_version) {
    return make_json_error(version_field, version, std::to_string(format_version));
  }
  value->get_object().erase(version_field);
  return value;
}

std::optional<uint64_t> parse_decimal(std::string_view text) {
  uint64_t number = 0;
  const char* end = std::to_address(text.end());
  const auto [last, error] = std::from_chars(std::to_address(text.begin()), end, number);
  if (error != std::errc() || last != end) return {};
  return number;
}

tl::unexpected<Error> make_json_error(const std::string& path, const json::value& json, std::string_view expected) {
  return make_error("json_invalid", "{} is {:.200}, expected {}", path, json::serialize(json), expected);
}

Status JsonCodec<Bytes>::read(const json::value& json, const std::string& path, Bytes& value) {
  if (json.is_string()) {
    if (auto bytes = parse_hex(json.get_string())) {
      value = std::move(*bytes);
      return {};
    }
  }
  return make_json_error(path, json, "a string of hexadecimal digits");
}

}  // namespace proofledger
