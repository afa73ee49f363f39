#pragma once

#include <cstdint>
#include <vector>

namespace proofledger {

/// The live producers that should not lead.
struct LeaderPreference {
  /// No view of these is requested. Only the first f count, so that honest candidates always remain.
  std::vector<uint32_t> skipped_indexes;
  /// These are replaced if they lead.
  std::vector<uint32_t> slow_indexes;
};

}  // namespace proofledger
