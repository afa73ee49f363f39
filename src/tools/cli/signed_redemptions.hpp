#pragma once

// Each issuer has its own nonces, so the ledger cannot exclude two issuers' transactions of one redemption. The
// redeemed wallet's signer therefore records what it signs, and signs for one issuer at a time.

#include "cli/wallet_session.hpp"

namespace proofledger {

/// Durably records the issuer and nonce of `transaction` if it is a redemption with a reference. Fails with
/// "possible_duplicate" if the record has another issuer's nonce, unless a receipt shows that it did not apply the
/// redemption. `connection` is null for an offline signer.
Status record_signed_redemption(const ConnectionOptions& options, const WalletConnection* connection,
                                const Hash& chain_id, const Transaction& transaction);

}  // namespace proofledger
