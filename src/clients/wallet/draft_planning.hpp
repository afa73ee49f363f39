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

/// Returns the sender of the first leg. A deal's own nonce instead belongs to its lowest sender, in any order of legs.
AccountId choose_default_sender(const AtomicTransfer& transfer, std::optional<Nonce> nonce, bool is_draft);

/// Each sender has its own nonces. Fails with "possible_duplicate" if `transaction` is a redemption with a reference
/// and a nonce that plan_draft() chose, and another issuer has applied it. The same holds for an atomic transfer with
/// its default sender and nonce that was applied with others. With `may_be_retry`, a used nonce passes.
Status check_earlier_deals(Client& client, const Transaction& transaction, Duration timeout, bool may_be_retry = true);

/// Waits for the pending transactions of `wallet`, and calls `visit` for each entry of its statement.
Status scan_whole_statement(Wallet& wallet, const std::function<void(const OutcomeEntry&)>& visit);

/// Returns the block count of `validity` at 1.5 times the rate of 32 blocks that took `sample_duration_ms`.
Height extrapolate_block_count(Duration validity, uint64_t sample_duration_ms);

}  // namespace proofledger
