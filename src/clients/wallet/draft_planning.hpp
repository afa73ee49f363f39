#pragma once

// Chooses the nonce and the expiry height of a draft. A deal is an operation with a cosigner and a reference of its
// caller. Its content determines its default sender and nonce, so that all drafts of it together execute at most once.

#include "client/payment.hpp"
#include "wallet/wallet.hpp"

namespace proofledger {

/// Returns the unsigned transaction for `request`. Without request.nonce, it takes an unused nonce that no command but
/// another draft takes, and fails with "possible_duplicate" for a deal that has been applied.
Result<Transaction> plan_draft(Wallet& sender, const OperationRequest& request);

/// Returns true for a deal with another sender or nonce than its default, which can execute besides another draft.
bool may_repeat_deal(const Transaction& transaction);

}  // namespace proofledger
