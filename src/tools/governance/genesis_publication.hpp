#pragma once

#include "governance/genesis_assembly.hpp"

namespace proofledger {

/// Returns the sibling of `public_directory` with the suffix "-private", which is for holders and auditors only.
std::filesystem::path get_private_genesis_directory(const std::filesystem::path& public_directory);

/// Assembles the genesis in the private directory, because its accounts have every wallet's key and balance, and copies
/// only the genesis file into `public_directory`. Replaces no genesis.
Result<std::shared_ptr<const ChainContext>> publish_genesis(const GenesisParts& parts,
                                                            const std::filesystem::path& public_directory);

}  // namespace proofledger
