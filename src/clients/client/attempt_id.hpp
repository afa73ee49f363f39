#pragma once

// Tells a payment with a nonce from an equal one. See journal/decisions/clients/client-idempotency-keys.md.

#include "ledger/transaction.hpp"

namespace proofledger {

/// A random value that all transactions of one payment share. The first byte is not significant.
using AttemptId = FixedBytes<8, struct AttemptIdTag>;

/// Who chose the nonce of a transaction. The values are in final transactions, as the top byte of expiry_height.
enum class NonceOrigin : uint8_t { client = 0xA6, caller = 0xA7 };

AttemptId generate_attempt_id();

/// Stores both values in expiry_height, which no chain then reaches. So `transaction` needs an expiry_time_ms.
void set_attempt_id(Transaction& transaction, const AttemptId& attempt_id, NonceOrigin origin);

std::optional<AttemptId> find_attempt_id(const Transaction& transaction);

/// Returns nothing unless `transaction` has an attempt id.
std::optional<NonceOrigin> find_nonce_origin(const Transaction& transaction);

}  // namespace proofledger
