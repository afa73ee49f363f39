#pragma once

// The file that marks a replica's copy of a chain as lost. Its value is an optional finality proof of a lost header.

#include "storage/record_log.hpp"

namespace proofledger {

inline constexpr std::string_view abandoned_marker_name = "abandoned";
inline constexpr FileFormat abandoned_marker_format{{'P', 'L', 'A', 'B', 'A', 'N', 'D', 'N'}, 1};

}  // namespace proofledger
