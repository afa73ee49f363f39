#include "base/assert.hpp"

#include <cstdio>
#include <cstdlib>

namespace proofledger {

void fail_assertion(std::string_view condition, std::string_view message, std::source_location location) {
  fmt::print(stderr, "{}:{}: assertion `{}` failed: {}\n", location.file_name(), location.line(), condition, message);
  std::abort();
}

}  // namespace proofledger
