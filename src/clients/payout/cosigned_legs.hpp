#pragma once

// A leg that a wallet pays in another wallet's atomic transfer has none of its nonces, so only its statement shows it.

#include <filesystem>

#include "payout/anchored_file.hpp"
#include "payout/paid_transfer.hpp"

namespace proofledger {

/// The cosigned legs in the blocks from first_height to below end_height.
struct CosignedLegRange {
  Height first_height = 0;
  Height end_height = 0;
  std::vector<PaidTransfer> legs;
};

class CosignedLegs {
 public:
  /// An empty `cache_directory` disables the cache.
  CosignedLegs(Wallet& wallet, AnchorSource& anchors, const std::filesystem::path& cache_directory);

  /// Returns at least the legs from `first_height` to the wallet's observed height.
  Result<std::vector<PaidTransfer>> fetch_legs(Height first_height);

 private:
  /// Saves the part up to the latest anchor.
  void save_range(CosignedLegRange range) const;

  Wallet& wallet_;
  AnchorSource& anchors_;
  AnchoredFile<CosignedLegRange> cache_;
  CosignedLegRange range_;
};

/// Returns the legs from `first_height` to below `end_height`, except those of lost or pruned blocks. Uses no cache.
Result<std::vector<PaidTransfer>> fetch_available_legs(Wallet& wallet, Height first_height, Height end_height);

}  // namespace proofledger
