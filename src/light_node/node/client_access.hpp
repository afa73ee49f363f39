#pragma once

#include "chain/chain_context.hpp"
#include "net/https_context.hpp"
#include "node/config.hpp"

namespace proofledger {

/// Fails if `config` allows anonymous clients while this node or any producer has an address other than loopback.
Status check_anonymous_access(const NodeConfig& config, const ChainContext& chain);

/// Reads the certificate and the key that `config` names. Returns null if it names none.
Result<HttpsContext> load_https_context(const NodeConfig& config);

}  // namespace proofledger
