#pragma once

// The rows of the outcome index that locate nonces. A run is a row by itself, unless its batch has several runs of that
// sender in one page of nonces. Those share a row, so a busy sender's cost does not depend on the order of its nonces.

#include "history/block_summary.hpp"

namespace proofledger {

inline constexpr Nonce index_page_nonce_count = 256;

/// A run inside a page.
struct PageEntry {
  uint8_t first_offset = 0;
  /// The number of further nonces.
  uint8_t nonce_distance = 0;
  uint16_t chunk_index = 0;
  /// From the run's height to the highest one of its row.
  uint16_t height_distance = 0;

  bool contains_offset(uint64_t offset) const {
    return offset >= first_offset && offset - first_offset <= nonce_distance;
  }
};

struct PageRow {
  AccountId sender = 0;
  uint64_t page_index = 0;
  Height last_height = 0;
  std::vector<PageEntry> entries;

  /// `nonce` must be in the page.
  std::optional<ChunkLocation> find_chunk(Nonce nonce) const;
};

/// Both lists are ascending by sender and nonce.
struct NonceRows {
  std::vector<NonceRun> runs;
  std::vector<PageRow> pages;
};

/// `blocks` are at most 65,536 consecutive blocks.
NonceRows build_nonce_rows(std::span<const BlockSummaryPtr> blocks);

}  // namespace proofledger
