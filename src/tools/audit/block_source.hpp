#pragma once

#include "client/client.hpp"

namespace proofledger {

/// Where a replay reads final blocks from. Thread-safe.
class BlockSource {
 public:
  virtual ~BlockSource() = default;

  /// Returns one or more headers from `first_height` on, whose finality certificate has been verified.
  virtual Result<std::vector<BlockHeader>> fetch_final_headers(Height first_height) = 0;
  /// Returns unverified data from the holder `producer_index` or, without it, from any holder.
  virtual Result<BlockData> fetch_block(Height height, std::optional<uint32_t> producer_index) = 0;
  /// Returns the indexes of the holders in the latest known epoch.
  virtual std::vector<uint32_t> list_holders() const = 0;
};

/// Reads from the holders of a running chain, with failover.
Result<std::unique_ptr<BlockSource>> connect_block_source(std::shared_ptr<const ChainContext> chain,
                                                          ClientOptions options);

/// Returns the highest height that a holder reports as final. Holders that are down or paused cost a short timeout.
/// Only the addresses of `endpoints` are used.
Result<Height> fetch_finalized_height(const std::shared_ptr<const ChainContext>& chain, const ClientOptions& endpoints,
                                      bool requires_readiness = true);

}  // namespace proofledger
