#pragma once

#include "api/messages.hpp"
#include "ledger/executor.hpp"

namespace proofledger {

class NonceStateReader {
 public:
  explicit NonceStateReader(const Executor& executor) : executor_(executor) {}

  NonceState get_state(const TransactionKey& key) const { return executor_.get_nonce_state(key.sender, key.nonce); }

 private:
  const Executor& executor_;
};

}  // namespace proofledger
