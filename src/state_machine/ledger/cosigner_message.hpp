#pragma once

#include "ledger/transaction.hpp"

namespace proofledger {

/// Returns what `account_id` signs for the transaction with the compute_cosigned_digest() `digest`. Without the id, a
/// signature would also authorize debits of other accounts that have the same key.
inline Hash compute_cosigner_message(const Hash& digest, AccountId account_id) {
  static constexpr HashDomain cosigner_domain("proofledger cosigner");
  return hash_values(cosigner_domain, digest, account_id);
}

}  // namespace proofledger
