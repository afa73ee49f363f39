#pragma once

#include "payout/payout_file.hpp"
#include "wallet/wallet.hpp"

namespace proofledger {

/// Fails with the line numbers of the recipients that have another currency than `currency`, by a producer's claim.
/// Returns false if the client's token may not read the recipients.
Result<bool> check_recipient_currencies(Client& client, const PayoutFile& file, const FinalAccount& sender);

}  // namespace proofledger
