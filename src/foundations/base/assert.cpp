#include "base/assert.hpp"

#include <cstdlib>

#include "base/fatal_message.hpp"

namespace proofledger {

void fail_assertion(std::string_view condition, std::string_view message, std::source_location location) {
  write_fatal_message(
      fmt::format("{}:{}: assertion `{}` failed: {}\n", location.file_name(), location.line(), condition, message));
  std::abort();
}

}  // namespace proofledger
