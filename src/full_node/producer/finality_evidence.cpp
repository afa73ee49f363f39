#include "producer/finality_evidence.hpp"

#include "storage/finality_copy.hpp"
#include "storage/stored_finality.hpp"

namespace proofledger {

Status attach_finality_evidence(FileSystem& file_system, const std::filesystem::path& data_directory,
                                const Hash& chain_id, const BlockStore& block_store, const OutcomeIndex& outcome_index,
                                HeaderStore& header_store) {
  const Height header_height = get_stored_finality(header_store).height;
  const StoredFinality stored = scan_node_finality(file_system, data_directory);
  // The start may discard the index, so its height goes into the file.
  Height height_min = outcome_index.get_indexed_height();
  // If the copy is lost with the headers, nothing tells the final blocks from the pending ones.
  if (!read_finality_copy(file_system, data_directory) &&
      (header_height == 0 || header_height < std::max(stored.height, height_min))) {
    for (auto keys = block_store.list_next_blocks(height_min + 1); !keys.empty();
         keys = block_store.list_next_blocks(height_min + 1)) {
      height_min = keys.back().height;
    }
  }
  auto file = FinalityCopyFile::open(file_system, data_directory, chain_id, height_min);
  PROOFLEDGER_RETURN_IF_ERROR(file);
  attach_finality_copy(header_store, std::move(*file), stored.height);
  return {};
}

}  // namespace proofledger
