#pragma once

// Two marks in the signed bytes let a client tell a retry of its transaction from an equal, independent one. The ledger
// gives them no meaning.

#include "ledger/transaction.hpp"

namespace proofledger {

/// Returns nothing for a kind that has no reference.
std::optional<ClientReference> find_reference(const Operation& operation);
/// Returns a kind without a reference unchanged.
Operation replace_reference(const Operation& operation, const ClientReference& reference);

/// Returns a random reference for a new operation whose caller gave none. Its prefix is in no text.
ClientReference generate_reference();
/// Returns true if `operation` has a reference that is neither zero nor from generate_reference().
bool has_caller_reference(const Operation& operation);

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
