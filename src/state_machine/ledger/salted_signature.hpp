#pragma once

#include "crypto/ed25519_salted.hpp"
#include "ledger/transaction.hpp"

namespace proofledger {

/// sign_transaction() with sign_with_salt(), so the holder of `key` can test whether a transaction has `salt`.
void sign_transaction_with_salt(Transaction& transaction, const Hash& chain_id, const SigningKey& key,
                                const SignatureSalt& salt);

}  // namespace proofledger
