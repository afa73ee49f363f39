#include "api/consumed_keys.hpp"

#include "base/hex.hpp"

namespace proofledger {

std::string format_transaction_key(const TransactionKey& key) {
  if (!key.payment) return fmt::format("nonce {} of sender {}", key.nonce, key.sender);
  return fmt::format("attempt {} of id {} of account {}", key.payment->attempt, format_hex(key.payment->id),
                     key.sender);
}

}  // namespace proofledger
