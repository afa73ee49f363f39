#pragma once

#include "api/messages.hpp"
#include "ids/id_page.hpp"
#include "ledger/executor.hpp"

namespace proofledger {

/// Reads whether nonces and attempts are used.
class NonceStateReader {
 public:
  explicit NonceStateReader(const Executor& executor) : executor_(executor) {}

  /// Throws IdPageError.
  NonceState get_state(const TransactionKey& key) const {
    return key.payment ? executor_.get_attempt_use(key.sender, *key.payment)
                       : executor_.get_nonce_state(key.sender, key.nonce);
  }

  /// Returns nothing if a page of ids cannot be read.
  std::optional<NonceState> find_state(const TransactionKey& key) const try {
    return get_state(key);
  } catch (const IdPageError&) {
    return std::nullopt;
  }

 private:
  const Executor& executor_;
};

}  // namespace proofledger
