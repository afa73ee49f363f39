#pragma once

#include "payout/payout_file.hpp"
#include "wallet/wallet.hpp"

namespace proofledger {

/// Adds an error for each recipient that has another currency than `sender`, by a producer's claim. Returns false if
/// the client's token may not read the recipients.
Result<bool> check_recipient_currencies(Client& client, const PayoutFile& file, const FinalAccount& sender,
                                        RowErrors& errors);

}  // namespace proofledger
