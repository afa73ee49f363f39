#pragma once

// Chooses the nonce and the expiry height of a draft.

#include "client/payment.hpp"
#include "wallet/wallet.hpp"

namespace proofledger {

/// Returns the unsigned transaction for `request`. Without request.nonce and request.choose_nonce, it takes an unused
/// nonce that no command but another draft or a deal takes.
Result<Transaction> plan_draft(Wallet& sender, const OperationRequest& request);

/// Returns the block count of `validity` at 1.5 times the rate of 32 blocks that took `sample_duration_ms`.
Height extrapolate_block_count(Duration validity, uint64_t sample_duration_ms);

}  // namespace proofledger
