#include "csv/title_check.hpp"

#include <unicode/ucurr.h>

#include <boost/algorithm/string/split.hpp>
#include <vector>

namespace proofledger {
namespace {

constexpr UDate start_of_2020_ms = 1'577'836'800'000;

bool is_currency_code(const std::string& word) {
  if (word.size() != 3) return false;
  UErrorCode error = U_ZERO_ERROR;
  return ucurr_isAvailable(std::u16string(word.begin(), word.end()).c_str(), start_of_2020_ms, U_DATE_MAX, &error) != 0;
}

}  // namespace

Status check_title(std::span<const std::string> title, std::span<const std::string> currency_codes) {
  for (const std::string& field : title) {
    std::vector<std::string> words;
    boost::split(words, field, [](uint8_t byte) { return byte < 0x80 && std::isalpha(byte) == 0; });
    for (const std::string& word : words) {
      if (is_currency_code(word) && std::ranges::count(currency_codes, word) == 0) {
        return make_error("currency_mismatch", "the title names the currency {}, expected {}", word,
                          fmt::join(currency_codes, " or "));
      }
    }
  }
  return {};
}

}  // namespace proofledger
