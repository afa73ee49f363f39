#pragma once

#include <compare>
#include <cstdint>
#include <string>

#include "base/result.hpp"

namespace proofledger {

/// Names the versions MAJOR.MINOR.x of the programs, which share one protocol.
struct ReleaseNumber {
  uint32_t major_version = 0;
  uint32_t minor_version = 0;

  auto operator<=>(const ReleaseNumber&) const = default;
};

/// The release of a membership that names none. Earlier versions could not switch releases.
inline constexpr ReleaseNumber initial_release{0, 3};

std::string format_release(ReleaseNumber release);
/// Accepts only the result of format_release(), such as "0.4". Fails with "release_invalid".
Result<ReleaseNumber> parse_release(std::string_view text);
/// Returns the release of this program.
ReleaseNumber get_own_release();

}  // namespace proofledger
