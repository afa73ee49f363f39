#pragma once

#include <boost/container/small_vector.hpp>

#include "wallet/wallet.hpp"

namespace proofledger {

/// An applied transfer, or a leg of an applied atomic transfer.
struct PaidTransfer {
  Transfer transfer;
  Nonce nonce = 0;
  Height height = 0;
  /// 0 for a plain transfer.
  uint16_t leg_index = 0;
  /// The wallet that `nonce` belongs to, for a cosigned leg. Only such a payment has no verified receipt.
  std::optional<AccountId> foreign_sender;

  bool operator==(const PaidTransfer&) const = default;
};

using PaidTransfers = boost::container::small_vector<PaidTransfer, 1>;

/// Returns what `consumer` has paid from the account of its sender.
inline PaidTransfers list_paid_transfers(const FinalTransaction& consumer) {
  PaidTransfers transfers;
  if (consumer.outcome != Outcome::applied) return transfers;
  const Transaction& transaction = consumer.transaction;
  if (const auto* transfer = std::get_if<Transfer>(&transaction.operation)) {
    transfers.push_back({*transfer, transaction.nonce, consumer.height});
  } else if (const auto* atomic = find_kind<AtomicTransfer>(transaction.operation)) {
    for (size_t index = 0; index < atomic->legs.size(); ++index) {
      const Leg& leg = atomic->legs[index];
      if (leg.sender != transaction.sender) continue;
      transfers.push_back({{leg.recipient, leg.amount, atomic->reference},
                           transaction.nonce,
                           consumer.height,
                           static_cast<uint16_t>(index)});
    }
  }
  return transfers;
}

}  // namespace proofledger
