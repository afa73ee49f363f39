#pragma once

#include "history/block_store.hpp"
#include "history/outcome_index.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// Makes get_stored_finality(header_store) cover every height that any other file in `data_directory` shows as final,
/// and keeps a copy of the newest certificate with the blocks. Call it before the stores are used. Blocking.
Status attach_finality_evidence(FileSystem& file_system, const std::filesystem::path& data_directory,
                                const Hash& chain_id, const BlockStore& block_store, const OutcomeIndex& outcome_index,
                                HeaderStore& header_store);

}  // namespace proofledger
