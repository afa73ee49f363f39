#pragma once

#include <filesystem>

#include "api/messages.hpp"
#include "chain/epoch_history.hpp"

namespace proofledger {

/// Reads a receipt file, and verifies it against `genesis` with the hand-overs that it contains.
Result<Receipt> load_verified_receipt(const std::filesystem::path& path,
                                      const std::shared_ptr<const ChainContext>& genesis,
                                      const std::optional<PinnedCheckpoint>& checkpoint);

}  // namespace proofledger
