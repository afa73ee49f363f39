#pragma once

// A local copy of a prefix of the payout log, which saves one look-up for each earlier payout. Losing it costs only
// time.

#include <filesystem>

#include "payout/cache_anchor.hpp"
#include "payout/payout_log.hpp"

namespace proofledger {

/// Creates `directory`, if it is missing, with access for its owner only. Ignores failures.
void create_cache_directory(const std::filesystem::path& directory);

struct LogCache {
  /// Empty disables the cache.
  std::filesystem::path directory;
  Hash chain_id;
  AccountId sender = 0;

  /// Returns an empty log if the file is missing or damaged, or is of another chain.
  Result<PayoutLog> load_log(const AnchorVerifier& verify_anchor) const;
  /// Ignores failures.
  void save_log(const PayoutLog& log, const CacheAnchor& anchor) const;
};

}  // namespace proofledger
