#include "availability/messages.hpp"
#include "faults/faults.hpp"
#include "faults/head_extender.hpp"
#include "faults/temporary_silence.hpp"

namespace proofledger {
namespace {

constexpr Duration honest_duration = 1s;
/// Long enough for the other holders to fetch the block and to certify it.
constexpr Duration serving_duration = 700ms;
/// Finite, because a producer that sends nothing never becomes ready.
constexpr Duration silence_duration = 5s;

class OversizedBatchOrderer final : public ForwardingTransport {
 public:
  explicit OversizedBatchOrderer(const FaultContext& context)
      : ForwardingTransport(context.runtime.transport), context_(context) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    const TimePoint now = context_.runtime.scheduler.get_time();
    if (block_ && now >= order_time_ + serving_duration + silence_duration) {
      block_ = nullptr;
      order_time_ = TimePoint::max();
    }
    if (block_ && now >= order_time_ + serving_duration) return get_silent_send_result(channel);
    if (channel != Channel::ordering) return ForwardingTransport::send(peer, channel, std::move(message));
    if (block_ && has_alternative_tag<OrderingMessage, BlockOrder>(*message)) return true;
    extender_.observe_message(*message);
    if (auto status = decode_alternative<OrderingMessage, HolderStatus>(*message); status && status->head) {
      order_time_ = std::min(order_time_, now + honest_duration);
      if (!block_ && now >= order_time_) block_ = create_oversized_block(*status->head);
      if (block_) {
        status->head = block_->block->get_key();
        status->durable_height = status->head->height;
      }
      message = encode_shared<OrderingMessage>(std::move(*status));
    }
    return ForwardingTransport::send(peer, channel, std::move(message));
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (!block_ || channel != Channel::ordering || !has_alternative_tag<OrderingMessage, BlockRequest>(message)) {
      return ForwardingTransport::on_message(peer, channel, message);
    }
    send(peer, Channel::bulk,
         encode_shared<BulkMessage>(BlockResponse{block_->get_manifest(), {block_->extract_batches().front()->batch}}));
    return {};
  }

 private:
  OrderedBlockPtr create_oversized_block(const BlockKey& parent) const {
    const SigningKey key(context_.key_seed);
    Transaction transaction;
    sign_transaction(transaction, context_.chain.chain_id, key);
    std::vector transactions(batch_transaction_count_max + 1, transaction);
    ++transactions.back().nonce;
    const BatchPtr batch =
        seal_batch(context_.chain.chain_id, key, {.producer_index = context_.self.index}, std::move(transactions));
    return extender_.create_child(parent, context_.runtime.scheduler.get_wall_time_ms(), std::array{batch});
  }

  FaultContext context_;
  HeadExtender extender_{context_.chain.genesis};
  TimePoint order_time_ = TimePoint::max();
  OrderedBlockPtr block_;
};

}  // namespace

std::unique_ptr<Transport> create_oversized_batch_orderer(const FaultContext& context) {
  return std::make_unique<OversizedBatchOrderer>(context);
}

}  // namespace proofledger
