#pragma once

// Versions up to 0.2.1 recorded their payouts in the sender's own nonces. Those entries remain in its history.

#include "ledger/account.hpp"

namespace proofledger {

inline constexpr NonceRange payout_log_nonces{Nonce{1} << 63, (Nonce{1} << 63) + (Nonce{1} << 32) - 1};

/// Returns true for a transfer with a nonce of the log to the id that no account can have. Its amount is not money.
inline bool is_log_entry(Nonce nonce, const Operation& operation) {
  const auto* transfer = std::get_if<Transfer>(&operation);
  return transfer != nullptr && transfer->recipient == UINT32_MAX && nonce >= payout_log_nonces.first &&
         nonce <= payout_log_nonces.last;
}

}  // namespace proofledger
