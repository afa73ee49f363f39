#include "client/transient_error.hpp"

#include <algorithm>
#include <array>

namespace proofledger {

bool is_transient_error(const Error& error) {
  constexpr auto names = std::to_array<std::string_view>({PROOFLEDGER_RETRYABLE_CODES});
  return std::ranges::count(names, error.code.get_name()) != 0;
}

}  // namespace proofledger
