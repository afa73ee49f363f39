#include "cli/time_text.hpp"

#include <fmt/chrono.h>

#include <algorithm>

namespace proofledger {

std::string format_utc_time(uint64_t time_ms) {
  constexpr uint64_t year_9999_end = 253'402'300'799;
  // gmtime() would apply the leap seconds of the zone in TZ.
  const std::chrono::sys_seconds time(std::chrono::seconds(std::min(time_ms / 1000, year_9999_end)));
  const auto day = std::chrono::floor<std::chrono::days>(time);
  const std::chrono::year_month_day date(day);
  return fmt::format("{}-{:02}-{:02}T{:%H:%M:%S}Z", static_cast<int>(date.year()), static_cast<unsigned>(date.month()),
                     static_cast<unsigned>(date.day()), time - day);
}

}  // namespace proofledger
