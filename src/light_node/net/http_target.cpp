#include "net/http_target.hpp"

#include <algorithm>

#include "base/hex.hpp"

namespace proofledger {
namespace {

/// Removes the text up to and including the first `separator`, and returns the part before it.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view head = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), head.size() + 1));
  return head;
}

Result<std::string> decode_percent_escapes(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      decoded += text[index];
      continue;
    }
    const auto bytes = parse_hex(text.substr(index + 1, 2));
    if (!bytes || bytes->size() != 1)
      return make_error("target_invalid", "the request target has a malformed % escape");
    decoded += as_string_view(*bytes);
    index += 2;
  }
  return decoded;
}

}  // namespace

Result<HttpRequest> parse_request_target(std::string_view target) {
  if (!target.starts_with('/')) return make_error("target_invalid", "the request target does not start with /");
  auto path = decode_percent_escapes(take_until(target, '?'));
  PROOFLEDGER_RETURN_IF_ERROR(path);
  HttpRequest request{.path = std::move(*path)};
  while (!target.empty()) {
    std::string_view parameter = take_until(target, '&');
    const auto name = decode_percent_escapes(take_until(parameter, '='));
    // Form encoders write a space as +.
    std::string encoded_value(parameter);
    std::ranges::replace(encoded_value, '+', ' ');
    const auto value = decode_percent_escapes(encoded_value);
    PROOFLEDGER_RETURN_IF_ERROR(name);
    PROOFLEDGER_RETURN_IF_ERROR(value);
    if (!name->empty() && !request.query.emplace(*name, *value).second) {
      return make_error("target_invalid", "the query parameter {} occurs more than once", *name);
    }
  }
  return request;
}

}  // namespace proofledger
