#pragma once

#include "availability/messages.hpp"
#include "faults/forwarding_transport.hpp"

namespace proofledger {

/// Creates blocks that the holders' FinalityGuard accepts on top of a leader's head.
class HeadExtender {
 public:
  explicit HeadExtender(const Genesis& genesis)
      : head_{.timestamp_ms = UINT64_MAX, .certified_account_count = genesis.account_count} {}

  /// Call it with each message on Channel::ordering that the leader sends while its head may move.
  void observe_message(ByteSpan message) {
    if (const auto order = decode_alternative<OrderingMessage, BlockOrder>(message)) head_ = order->manifest.descriptor;
  }

  /// `parent` is the head or one of these blocks. Their active time does not pass the head's.
  OrderedBlockPtr create_child(const BlockKey& parent, uint64_t timestamp_ms, std::span<const BatchPtr> batches) const {
    return create_block(parent, timestamp_ms, batches, current_rules_version, head_.certified_account_count,
                        head_.paused_ms + timestamp_ms - std::min(timestamp_ms, head_.timestamp_ms));
  }

 private:
  BlockDescriptor head_;
};

}  // namespace proofledger
