#include "api/utc_time.hpp"

#include <algorithm>
#include <chrono>
#include <string>

#include "chain/json_codec.hpp"

namespace proofledger {

std::optional<uint64_t> parse_utc_time(std::string_view text) {
  // Each 0 stands for a digit. The shorter forms are completed from it.
  constexpr std::string_view pattern = "0000-00-00T00:00:00.000Z";
  constexpr std::string_view zero_offset = "+00:00";
  std::string full(text);
  if (full.ends_with(zero_offset)) full.replace(full.size() - zero_offset.size(), zero_offset.size(), "Z");
  if (full.size() == 10) full += pattern.substr(10);
  if (full.size() == 20) full.insert(19, pattern.substr(19, 4));
  const auto matches = [](char actual, char expected) {
    return expected == '0' ? actual >= '0' && actual <= '9' : actual == expected;
  };
  if (!std::ranges::equal(full, pattern, matches)) return {};

  const auto read_field = [&](size_t offset, size_t size) {
    return static_cast<int>(parse_decimal(std::string_view(full).substr(offset, size)).value_or(0));
  };
  const auto date = std::chrono::year(read_field(0, 4)) / read_field(5, 2) / read_field(8, 2);
  const std::chrono::hours hours(read_field(11, 2));
  const std::chrono::minutes minutes(read_field(14, 2));
  const std::chrono::seconds seconds(read_field(17, 2));
  if (!date.ok() || read_field(0, 4) < 1970 || hours.count() > 23 || minutes.count() > 59 || seconds.count() > 59) {
    return {};
  }
  const auto time =
      std::chrono::sys_days(date) + hours + minutes + seconds + std::chrono::milliseconds(read_field(20, 3));
  return time.time_since_epoch().count();
}

}  // namespace proofledger
