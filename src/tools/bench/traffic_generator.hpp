#pragma once

#include "bench/zipf_sampler.hpp"
#include "ledger/transaction.hpp"

namespace proofledger {

/// A transfer before it has a signature.
struct PlannedTransfer {
  AccountId sender = 0;
  AccountId recipient = 0;
  Amount amount = 0;
  /// With an idempotency key, its number.
  Nonce nonce = 0;
  CurrencyCode currency{};

  bool operator==(const PlannedTransfer&) const = default;
};

/// The reference traffic: every second transfer comes from one wallet, and the other senders and all recipients follow
/// Zipf 0.9 over all wallets. No wallet pays itself.
class TrafficGenerator {
 public:
  /// `wallet_count` is at least 2. Amounts are uniform from 1 to `amount_limit`.
  TrafficGenerator(uint32_t wallet_count, Amount amount_limit, uint64_t seed);

  /// Gives a copy its own draws, among the same busy wallets.
  void reseed_draws(uint64_t index) { generator_.seed(generator_() + index); }
  /// Leaves the nonce and the currency 0.
  PlannedTransfer draw_transfer();
  /// Returns a transfer of the bulk wallet, which is no part of the reference traffic.
  PlannedTransfer draw_bulk_transfer() { return draw_payment(bulk_wallet_); }
  /// Returns the Zipf rank of the last sender that was drawn from that distribution.
  uint32_t get_last_sender_rank() const { return last_sender_rank_; }
  /// Returns about how many Zipf ranks send more than `share` of the reference traffic each.
  uint32_t count_ranks_above(double share) const { return sampler_.count_ranks_above(2 * share); }
  AccountId get_bulk_wallet() const { return bulk_wallet_; }
  AccountId get_hot_wallet() const { return hot_wallet_; }

 private:
  PlannedTransfer draw_payment(AccountId sender);

  std::mt19937_64 generator_;
  ZipfSampler sampler_;
  RankPermutation permutation_;
  AccountId hot_wallet_;
  AccountId bulk_wallet_;
  Amount amount_limit_;
  uint32_t last_sender_rank_ = 0;
  uint64_t transfer_count_ = 0;
};

}  // namespace proofledger
