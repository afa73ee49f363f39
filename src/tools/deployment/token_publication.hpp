#pragma once

#include "access/token_registry.hpp"
#include "chain/chain_context.hpp"

namespace proofledger {

/// By the names of the holders. Those that did not answer are in none.
struct PublicationReport {
  /// They have stored the registry, and pass it on.
  std::vector<std::string> updated_holders;
  /// They have a later version, or one from which the registry does not descend.
  std::vector<std::string> diverged_holders;
  /// Their own files have no seal, or another authority.
  std::vector<std::string> unsealed_holders;
};

/// Sends a sealed registry to the holders of `chain`, or those at `producer_addresses` if that is not empty. Blocks
/// until all have answered, or for two seconds and the time that the upload takes.
Result<PublicationReport> publish_registry(const ChainContext& chain,
                                           const std::vector<std::string>& producer_addresses,
                                           const TokenRegistry& registry);

}  // namespace proofledger
