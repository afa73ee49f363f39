#pragma once

#include "ledger/transaction.hpp"

namespace proofledger {

/// Like sign_transactions() with one key, but no other call makes the same signatures, so the signer can tell its
/// transactions from others with equal fields. Equal transactions of one call get equal signatures.
void sign_transactions_randomized(std::span<Transaction> transactions, const Hash& chain_id, const KeySeed& seed);

}  // namespace proofledger
