#pragma once

#include "cli/wallet_session.hpp"
#include "wallet/transaction_draft.hpp"

namespace proofledger {

/// Returns the key of an account from a verified proof, or nothing if the token may not read it.
Result<std::optional<PublicKey>> find_readable_key(const WalletConnection& connection, AccountId account_id);

/// Describes all that the signers of `draft` agree to. An amount has a currency only if `connection`, which may be
/// null, proves that of one of its wallets.
Result<CommandOutput> review_transaction(const TransactionDraft& draft, const WalletConnection* connection);

}  // namespace proofledger
