#include "files/credentials.hpp"

#include <algorithm>

namespace proofledger {

bool has_credentials(std::string_view text) {
  constexpr size_t key_digit_count = 64;
  text.remove_prefix(std::min(text.find_first_not_of(" \t\r\n"), text.size()));
  const size_t digit_count = std::min(text.find_first_not_of("0123456789abcdefABCDEF"), text.size());
  const auto contains_text = [&](std::string_view part) { return text.find(part) != std::string_view::npos; };
  return digit_count == key_digit_count || text.starts_with("plt_") || text.starts_with("whsec_") ||
         contains_text("[[store]]") || (text.starts_with("-----BEGIN") && contains_text("PRIVATE KEY-----")) ||
         (text.starts_with('{') && contains_text("\"secret_hash\":"));
}

}  // namespace proofledger
