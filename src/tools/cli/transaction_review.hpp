#pragma once

#include "cli/wallet_session.hpp"
#include "wallet/transaction_draft.hpp"

namespace proofledger {

/// Returns true if `key`, with the approvals of `transaction`, may pay from `account`, which has `account_id`.
bool is_signer_authorized(const Transaction& transaction, AccountId account_id, const PublicKey& key,
                          const Account& account);

/// Describes all that the signers of `draft` agree to. Amounts are in minor units if `connection` is null.
Result<CommandOutput> review_transaction(const TransactionDraft& draft, const WalletConnection* connection);

/// Returns true for a redemption or a cosigned atomic transfer with a caller's reference. Version 0.2.1 executed such
/// an operation once without a key, and programs may still rely on that.
bool is_deal(AccountId sender, const Operation& operation);

}  // namespace proofledger
