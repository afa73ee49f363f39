#pragma once

#include "history/outcome_index.hpp"

namespace proofledger {

/// Like OutcomeIndex::list_chunks(), but returns the last `count_max` chunks, descending. In the block at
/// `range.last_height`, it ignores those above `last_chunk_index`.
std::vector<ChunkLocation> list_last_chunks(const OutcomeIndex& index, const PostingRange& range,
                                            uint32_t last_chunk_index, size_t count_max);

}  // namespace proofledger
