#include "bench/shard_traffic.hpp"

namespace proofledger {

uint64_t hash_nonce_run(AccountId sender, uint64_t sequence) {
  return ((sender + sequence) * 0xD6E8FEB86659FD93ULL) >> 32;
}

std::vector<DrawnTransfer> ShardTraffic::draw_transfers(uint64_t count) {
  std::vector<DrawnTransfer> transfers;
  for (const uint64_t end_index = drawn_count_ + count; drawn_count_ < end_index; ++drawn_count_) {
    const PlannedTransfer transfer = traffic_.draw_transfer();
    const bool is_hot = transfer.sender == traffic_.get_hot_wallet();
    // The low bits of the hash select a client within the shard.
    const bool is_local = shard_.contains(hash_nonce_run(transfer.sender, is_hot ? hot_count_++ : 0) >> 8);
    if (is_local || is_hot) transfers.push_back({transfer, drawn_count_, is_local});
  }
  return transfers;
}

}  // namespace proofledger
