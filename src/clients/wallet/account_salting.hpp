#pragma once

#include "wallet/wallet.hpp"

namespace proofledger {

/// Changes the salt of every final account, with transactions from `wallet`. Returns the number of accounts. It can be
/// repeated after an error.
Result<uint32_t> salt_all_accounts(Wallet& wallet);

}  // namespace proofledger
