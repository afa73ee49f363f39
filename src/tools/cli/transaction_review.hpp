#pragma once

#include "cli/wallet_session.hpp"
#include "wallet/transaction_draft.hpp"

namespace proofledger {

/// Describes all that the signers of `draft` agree to. An amount has a currency only if `connection`, which may be
/// null, proves that of one of its wallets.
Result<CommandOutput> review_transaction(const TransactionDraft& draft, const WalletConnection* connection);

}  // namespace proofledger
