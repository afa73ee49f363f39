#pragma once

#include "api/messages.hpp"
#include "ledger/executor.hpp"

namespace proofledger {

/// Reads whether nonces and attempts are used.
class NonceStateReader {
 public:
  explicit NonceStateReader(const Executor& executor) : executor_(executor) {}

  NonceState get_state(const TransactionKey& key) const {
    return key.payment ? executor_.get_attempt_use(key.sender, *key.payment)
                       : executor_.get_nonce_state(key.sender, key.nonce);
  }

 private:
  const Executor& executor_;
};

}  // namespace proofledger
