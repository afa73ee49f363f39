#pragma once

#include "client/client.hpp"

namespace proofledger {

/// Chooses an unused nonce of `sender` by the median of the claims of up to three producers. `conflict_count` is the
/// number of nonces that the caller has lost to other transactions in a row.
Result<Nonce> choose_nonce(Client& client, AccountId sender, unsigned conflict_count);

}  // namespace proofledger
