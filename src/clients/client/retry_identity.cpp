#include "client/retry_identity.hpp"

#include <algorithm>

#include "ledger/salted_signature.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

// Final transactions have these values, so a retry by a later version depends on them.
constexpr Height origin_modulus = 256;
constexpr Height caller_origin_residue = 165;

}  // namespace

Height encode_nonce_origin(Height expiry_height, NonceOrigin origin) {
  expiry_height = std::min(expiry_height, UINT64_MAX - origin_modulus);
  const Height distance = (caller_origin_residue + origin_modulus - (expiry_height % origin_modulus)) % origin_modulus;
  if (origin == NonceOrigin::caller) return expiry_height + distance;
  return expiry_height + (distance == 0 ? 1 : 0);
}

bool is_retry_of(const Transaction& retry, const Transaction& original) {
  if (retry.expiry_height % origin_modulus != caller_origin_residue || retry.sender != original.sender ||
      retry.nonce != original.nonce) {
    return false;
  }
  return is_same_operation(retry.operation, original.operation) ||
         (!has_caller_reference(original.operation) &&
          is_same_operation(retry.operation, replace_reference(original.operation, {})));
}

AttemptId get_attempt_id(const Transaction& first_attempt) {
  AttemptId attempt_id;
  std::copy_n(first_attempt.signature.bytes.begin(), attempt_id.bytes.size(), attempt_id.bytes.begin());
  return attempt_id;
}

Transaction sign_retry(Transaction retry, const Hash& chain_id, const SigningKey& key, const AttemptId& attempt_id) {
  SignatureSalt salt;
  std::ranges::copy(attempt_id.bytes, salt.bytes.begin());
  sign_transaction_with_salt(retry, chain_id, key, salt);
  return retry;
}

bool is_signed_retry(const Transaction& transaction, const Hash& chain_id, const SigningKey& key,
                     const AttemptId& attempt_id) {
  return transaction == sign_retry(transaction, chain_id, key, attempt_id);
}

}  // namespace proofledger
