#pragma once

// Accounts and transactions at the limits of the ledger's rules and of the decoders.

#include "support/test_ledger.hpp"

namespace proofledger {

/// Returns accounts that have every section, the most signers and the most listed nonce ranges. Account 0 has a full
/// nonce tree with the longest paths instead, and the most reservations.
const std::vector<Account>& get_largest_accounts();

/// Returns signed transactions of account 0 among get_largest_accounts(). For each kind it has the smallest operation,
/// and that which names the most accounts and ids. Each comes with a nonce and with an id, and with no and with the
/// most approvals.
std::vector<Transaction> make_extreme_transactions(const Hash& chain_id);

}  // namespace proofledger
