#pragma once

#include "cli/wallet_session.hpp"
#include "wallet/transaction_draft.hpp"

namespace proofledger {

/// Returns the key of an account from a verified proof, or nothing if the token may not read it.
Result<std::optional<PublicKey>> find_readable_key(const WalletConnection& connection, AccountId account_id);

/// Describes all that the signers of `draft` agree to. Amounts are in minor units if `connection` is null.
Result<CommandOutput> review_transaction(const TransactionDraft& draft, const WalletConnection* connection);

/// Returns true for a redemption or a cosigned atomic transfer with a caller's reference. Version 0.2.1 executed such
/// an operation once without a key, and programs may still rely on that.
bool is_deal(AccountId sender, const Operation& operation);

}  // namespace proofledger
