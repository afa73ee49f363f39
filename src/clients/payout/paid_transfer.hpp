#pragma once

#include "wallet/wallet.hpp"

namespace proofledger {

/// An applied transfer, from a verified receipt.
struct PaidTransfer {
  Transfer transfer;
  Nonce nonce = 0;
  Height height = 0;
};

inline std::optional<PaidTransfer> find_paid_transfer(const FinalTransaction& consumer) {
  const auto* transfer = std::get_if<Transfer>(&consumer.transaction.operation);
  if (transfer == nullptr || consumer.outcome != Outcome::applied) return std::nullopt;
  return PaidTransfer{*transfer, consumer.transaction.nonce, consumer.height};
}

}  // namespace proofledger
