#pragma once

// Two marks in the signed bytes let a client tell a retry of its transaction from an equal, independent one. The ledger
// gives them no meaning.

#include "client/operation_reference.hpp"
#include "ledger/transaction.hpp"

namespace proofledger {

/// Whether the caller gave the nonce, as every retry does, or the client chose it.
enum class NonceOrigin : uint8_t { caller, client };

/// Returns a height less than 256 above `expiry_height` that encodes `origin`.
Height encode_nonce_origin(Height expiry_height, NonceOrigin origin);

/// Returns true if the caller gave `retry` the sender, nonce and operation of `original`. It may omit a generated
/// reference.
bool is_retry_of(const Transaction& retry, const Transaction& original);

/// Identifies a payment among equal ones with the same nonce: the first bytes of its first attempt's signature.
using AttemptId = FixedBytes<8, struct AttemptIdTag>;

AttemptId get_attempt_id(const Transaction& first_attempt);
/// Returns `retry` with a signature whose salt is `attempt_id`.
Transaction sign_retry(Transaction retry, const Hash& chain_id, const SigningKey& key, const AttemptId& attempt_id);
/// Returns true if sign_retry() has made `transaction` with these arguments. No other key can test that.
bool is_signed_retry(const Transaction& transaction, const Hash& chain_id, const SigningKey& key,
                     const AttemptId& attempt_id);

}  // namespace proofledger
