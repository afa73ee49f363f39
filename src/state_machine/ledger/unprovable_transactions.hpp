#pragma once

#include "ledger/transaction.hpp"

namespace proofledger {

/// Returns true if `operation` assigns an account key that can never verify, and so would lock the account.
bool assigns_unusable_key(const Operation& operation);

/// Returns the ascending indexes of the transactions that have an invalid signature or assign an unusable key. No
/// prover proves their block. Execution checks neither, so older blocks with such a key still replay.
std::vector<uint32_t> find_unprovable_transactions(std::span<const Transaction> transactions, const Hash& chain_id);

}  // namespace proofledger
