#pragma once

#include "payout/row_store.hpp"

namespace proofledger {

/// The hashes of a sequence of rows; see PayoutFile.
struct RowHashes {
  Hash content_hash;
  Hash sequence_hash;

  /// Every chunk but the last must have RowStore::chunk_row_count rows.
  void append_chunk(const RowHashes& chunk);
};

RowHashes hash_row_chunk(const RowChunk& rows);
/// Returns the hashes of a file whose rows are `transfers`.
RowHashes hash_rows(std::span<const Transfer> transfers);

}  // namespace proofledger
