#pragma once

#include "base/time.hpp"
#include "bench/load_options.hpp"
#include "bench/traffic_generator.hpp"

namespace proofledger {

/// A wallet is a light sender if it sends at most this many transfers a second on average, at the highest rate.
inline constexpr double light_sender_rate_max = 10;

/// What the result of a generated transfer must carry.
struct TransferTag {
  Duration scheduled_time{};
  bool is_sender_heavy = false;

  uint64_t encode_tag() const { return static_cast<uint64_t>(scheduled_time.count()) * 2 + (is_sender_heavy ? 1 : 0); }
  static TransferTag decode_tag(uint64_t tag) { return {Duration(tag / 2), tag % 2 == 1}; }
};

struct DrawnTransfer {
  PlannedTransfer transfer;
  TransferTag tag;
  /// False for a transfer of the hot or the bulk wallet that another shard sends.
  bool is_local = false;
};

/// One shard's view of the traffic that all shards draw from the same seed. An ordinary sender belongs to one shard.
/// The shards take turns with the transfers of the hot and the bulk wallet.
class ShardTraffic {
 public:
  static constexpr uint64_t blocks_per_second = 4;

  ShardTraffic(TrafficGenerator traffic, const LoadOptions& options);

  /// Draws the next block of the schedule, by ascending time. Returns the local transfers and all of the hot and the
  /// bulk wallet: every shard allocates all of their nonces, so that the shards agree on them.
  std::vector<DrawnTransfer> draw_block();
  uint64_t get_block_count() const { return options_.second_count * blocks_per_second; }
  AccountId get_hot_wallet() const { return traffic_.get_hot_wallet(); }

 private:
  void release_burst(Duration time, std::vector<DrawnTransfer>& output);

  TrafficGenerator traffic_;
  LoadOptions options_;
  /// The senders of lower ranks are heavy.
  uint32_t light_rank_min_;
  uint64_t block_index_ = 0;
  uint64_t shared_count_ = 0;
  std::vector<DrawnTransfer> burst_;
  Duration burst_time_{};
};

}  // namespace proofledger
