#pragma once

#include "producer/settings.hpp"

namespace proofledger {

/// Returns true if the holder frees space by pruning, sharding or offloading, which it can do only while it runs.
inline bool deletes_old_blocks(const ProducerSettings& settings) {
  return settings.retention_block_count != 0 || settings.unsharded_block_count != 0 ||
         settings.objects.local_block_count != 0;
}

}  // namespace proofledger
