#pragma once

#include <string_view>

namespace proofledger {

/// Returns the version in the project's CMakeLists.txt, such as "0.1.0".
std::string_view get_version();

}  // namespace proofledger
