#include "history/last_chunks.hpp"

namespace proofledger {

// The index reads only forward, so a range with too many chunks is bisected, and its upper half is read first.
std::vector<ChunkLocation> list_last_chunks(const OutcomeIndex& index, const PostingRange& range,
                                            uint32_t last_chunk_index, size_t count_max) {
  const ChunkLocation last_chunk{range.last_height, last_chunk_index};
  std::vector<ChunkLocation> result;
  std::vector<PostingRange> stack{range};
  while (!stack.empty() && result.size() < count_max) {
    const PostingRange part = stack.back();
    stack.pop_back();
    const bool is_divisible = part.first.height < part.last_height;
    const std::vector<ChunkLocation> chunks = index.list_chunks(part, is_divisible ? count_max + 1 : SIZE_MAX);
    if (is_divisible && chunks.size() > count_max) {
      const Height middle = part.first.height + ((part.last_height - part.first.height) / 2);
      stack.push_back({part.account_id, part.first, middle});
      stack.push_back({part.account_id, {middle + 1, 0}, part.last_height});
      continue;
    }
    for (auto chunk = chunks.rbegin(); chunk != chunks.rend() && result.size() < count_max; ++chunk) {
      if (*chunk <= last_chunk) result.push_back(*chunk);
    }
  }
  return result;
}

}  // namespace proofledger
