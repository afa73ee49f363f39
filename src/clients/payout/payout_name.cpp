#include "payout/payout_name.hpp"

#include <locale>

#include "crypto/hash.hpp"

namespace proofledger {
namespace {

constexpr HashDomain name_domain("proofledger payout name");

}  // namespace

std::string normalize_payout_name(const std::string& name) {
  const std::locale& locale = std::locale::classic();
  std::string normalized;
  bool follows_separator = false;
  for (const char character : name) {
    const bool is_separator = std::string_view(" \t\r\n-_./").find(character) != std::string_view::npos;
    if (std::exchange(follows_separator, is_separator) && std::isdigit(character, locale) && !normalized.empty() &&
        std::isdigit(normalized.back(), locale)) {
      normalized += '-';
    }
    if (!is_separator) normalized += std::tolower(character, locale);
  }
  return normalized.empty() ? name : normalized;
}

PayoutKey compute_name_key(const std::string& name) {
  return truncate_hash<PayoutKey>(hash_values(name_domain, name));
}

PayoutKey resolve_name_key(const PayoutLog& log, const std::string& name) {
  const PayoutKey verbatim_key = compute_name_key(name);
  return log.find_payout(verbatim_key).empty() ? compute_name_key(normalize_payout_name(name)) : verbatim_key;
}

}  // namespace proofledger
