#include "wallet/reference.hpp"

#include <boost/locale/utf.hpp>

#include "base/hex.hpp"

namespace proofledger {
namespace {

constexpr size_t text_size_max = 1024;
constexpr size_t uuid_size = 36;
constexpr HashDomain reference_domain("proofledger payout reference");

bool is_printable_utf8(std::string_view text, std::string_view allowed_controls) {
  namespace utf = boost::locale::utf;
  for (const char* cursor = text.begin(); cursor != text.end();) {
    const utf::code_point code = utf::utf_traits<char>::decode(cursor, text.end());
    if (code == utf::illegal || code == utf::incomplete) return false;
    const bool is_control = code < 0x20 || (code >= 0x7F && code < 0xA0);
    if (is_control && allowed_controls.find(static_cast<char>(code)) == std::string_view::npos) return false;
  }
  return true;
}

}  // namespace

Result<ClientReference> encode_reference(std::string_view text) {
  if (text.size() > text_size_max) {
    return make_error("reference_invalid", "reference has {} bytes, the limit is {}", text.size(), text_size_max);
  }
  if (!is_printable_utf8(text, "\t\n")) {
    return make_error("reference_invalid", "reference {:?} is not printable UTF-8", std::string(text.substr(0, 40)));
  }
  ClientReference reference;
  if (text.size() <= reference.bytes.size()) {
    std::ranges::copy(text, reference.bytes.begin());
    return reference;
  }
  std::string hex_digits(text);
  if (text.size() == uuid_size) std::erase(hex_digits, '-');
  if (Result<ClientReference> decoded = parse_fixed_hex<ClientReference>(hex_digits)) return decoded;
  const Hash hash = hash_bytes(reference_domain, as_byte_span(text));
  std::copy_n(hash.bytes.begin(), reference.bytes.size(), reference.bytes.begin());
  return reference;
}

std::optional<std::string_view> find_reference_text(const ClientReference& reference) {
  std::string_view text = as_string_view(reference.bytes);
  text = text.substr(0, text.find_last_not_of('\0') + 1);
  return is_printable_utf8(text, "") ? std::optional(text) : std::nullopt;
}

std::string format_reference(const ClientReference& reference) {
  const std::optional<std::string_view> text = find_reference_text(reference);
  return text ? std::string(*text) : format_hex(reference);
}

}  // namespace proofledger
