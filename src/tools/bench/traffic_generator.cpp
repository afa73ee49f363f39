#include "bench/traffic_generator.hpp"

namespace proofledger {
namespace {

constexpr double zipf_exponent = 0.9;

}  // namespace

TrafficGenerator::TrafficGenerator(uint32_t wallet_count, Amount amount_limit, uint64_t seed)
    : generator_(seed),
      sampler_(wallet_count, zipf_exponent),
      permutation_(wallet_count, generator_),
      hot_wallet_(static_cast<AccountId>(generator_() % wallet_count)),
      bulk_wallet_((hot_wallet_ + 1) % wallet_count),
      amount_limit_(amount_limit) {}

PlannedTransfer TrafficGenerator::draw_transfer() {
  if (transfer_count_++ % 2 == 0) return draw_payment(hot_wallet_);
  last_sender_rank_ = sampler_.draw_rank(generator_);
  return draw_payment(permutation_.get_index(last_sender_rank_));
}

PlannedTransfer TrafficGenerator::draw_payment(AccountId sender) {
  PlannedTransfer transfer{.sender = sender};
  do {
    transfer.recipient = permutation_.get_index(sampler_.draw_rank(generator_));
  } while (transfer.recipient == transfer.sender);
  transfer.amount = 1 + generator_() % amount_limit_;
  return transfer;
}

}  // namespace proofledger
