#pragma once

#include "chain/outcome.hpp"
#include "crypto/ed25519.hpp"

namespace proofledger {

/// Returns the key seed of a development wallet. Whoever has `wallet_seed` controls every wallet of the cluster.
KeySeed derive_development_key(const KeySeed& wallet_seed, AccountId account_id);

}  // namespace proofledger
