#include "base/version.hpp"

namespace proofledger {

std::string_view get_version() {
  return PROOFLEDGER_VERSION;
}

}  // namespace proofledger
