#include "ledger/address.hpp"

#include <charconv>

namespace proofledger {
namespace {

constexpr std::string_view address_prefix = "pl-";
constexpr size_t id_digit_count = 10;
/// The largest four-digit prime. It detects every single-digit error and every transposition of two digits of the id.
constexpr uint64_t checksum_modulus = 9973;

}  // namespace

std::string format_address(AccountId account_id) {
  const uint64_t checksum = (uint64_t{account_id} * 10000 + 1) % checksum_modulus;
  return fmt::format("{}{:0{}}-{:04}", address_prefix, account_id, id_digit_count, checksum);
}

Result<AccountId> parse_address(std::string_view text) {
  const bool has_prefix = text.starts_with(address_prefix);
  const std::string_view digits = has_prefix ? text.substr(address_prefix.size(), id_digit_count) : text;
  const char* const digits_end = digits.data() + digits.size();
  AccountId account_id = 0;
  const auto [parsed_end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), account_id);
  if (error != std::errc() || parsed_end != digits_end) {
    return make_error("address_invalid", "'{:.40}' is neither an address such as {} nor an account id from 0 to {}",
                      text, format_address(42), UINT32_MAX);
  }
  if (has_prefix && text != format_address(account_id)) {
    return make_error("address_invalid", "address '{:.40}' has an incorrect checksum", text);
  }
  return account_id;
}

}  // namespace proofledger
