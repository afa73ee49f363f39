#pragma once

// Sends the rows of a file in concurrent chunks.

#include <functional>

#include "client/payment_attempts.hpp"

namespace proofledger {

struct ChunkOutcome {
  uint32_t finished_row_count = 0;
  std::optional<Error> error;

  /// Returns true if `result` has a receipt.
  bool add_result(std::string_view key, const PaymentResult& result);
};

/// Calls `send_chunk` with each index, on any thread, and starts no further one after an error. It repeats all chunks
/// after a timeout, as long as a row has become final, so `send_chunk` must skip those. `on_progress` receives their
/// number.
Status send_chunks(size_t chunk_count, const std::function<ChunkOutcome(size_t)>& send_chunk,
                   const std::function<void(uint32_t)>& on_progress);

}  // namespace proofledger
