#pragma once

// Earlier versions, other programs and other issuers apply a deal without its nonce. One search of a party's statement
// finds those, and runs before every use of an unused nonce.

#include "wallet/deal_nonce.hpp"

namespace proofledger {

/// Returns the next nonce of the deal `transaction`. Fails with "possible_duplicate" if the deal was applied, and with
/// another error if the search is incomplete. `timeout` bounds the search.
Result<Nonce> choose_deal_nonce(Client& client, const Transaction& transaction, Duration timeout);

/// The same search for an atomic transfer without a cosigner, whose nonce is not chosen yet.
Status check_no_equal_deal(Client& client, const Transaction& transaction, Duration timeout);

/// The same checks for a transaction that has its nonce. A used nonce passes, since it cannot execute again. With
/// `is_confirmed`, so does an incomplete search that finds nothing.
Status check_deal(Client& client, const Transaction& transaction, Duration timeout, bool is_confirmed);

}  // namespace proofledger
