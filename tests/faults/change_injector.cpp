#include "api/messages.hpp"
#include "availability/messages.hpp"
#include "faults/faults.hpp"
#include "faults/head_extender.hpp"

namespace proofledger {
namespace {

/// Skips admission for the first membership change that a client submits. A follower sends it in a batch of its lane,
/// and a leader announces a block with it as its head for the rest of the view.
class ChangeInjector final : public ForwardingTransport {
 public:
  explicit ChangeInjector(const FaultContext& context)
      : ForwardingTransport(context.runtime.transport), context_(context) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (channel != Channel::ordering) return ForwardingTransport::send(peer, channel, std::move(message));
    if (block_ && has_alternative_tag<OrderingMessage, BlockOrder>(*message)) return true;
    extender_.observe_message(*message);
    if (auto status = decode_alternative<OrderingMessage, HolderStatus>(*message); status && batch_) {
      if (!status->head) {
        block_ = nullptr;
        send(peer, Channel::bulk, encode_shared<BulkMessage>(LaneBatch{.batch = batch_->batch}));
      } else if (!std::exchange(has_ordered_, true)) {
        block_ =
            extender_.create_child(*status->head, context_.runtime.scheduler.get_wall_time_ms(), std::array{batch_});
      }
      if (block_) {
        status->head = block_->block->get_key();
        status->durable_height = status->head->height;
        message = encode_shared<OrderingMessage>(std::move(*status));
      }
    }
    return ForwardingTransport::send(peer, channel, std::move(message));
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (channel == Channel::client && !batch_) seal_submitted_change(message);
    // A new leader's first head is a block of its predecessor.
    if (channel == Channel::ordering && !block_) extender_.observe_message(message);
    if (block_ && channel == Channel::ordering && has_alternative_tag<OrderingMessage, BlockRequest>(message)) {
      send(peer, Channel::bulk, encode_shared<BulkMessage>(BlockResponse{block_->get_manifest(), {batch_->batch}}));
    }
    return ForwardingTransport::on_message(peer, channel, message);
  }

 private:
  void seal_submitted_change(ByteSpan message) {
    const auto request = decode_alternative<ClientRequest, SubmitRequest>(message);
    if (!request) return;
    for (const Transaction& transaction : request->transactions) {
      if (find_membership_change(transaction) == nullptr) continue;
      batch_ = seal_batch(context_.chain.chain_id, SigningKey(context_.key_seed),
                          {.producer_index = context_.self.index}, {transaction});
    }
  }

  FaultContext context_;
  HeadExtender extender_{context_.chain.genesis};
  BatchPtr batch_;
  bool has_ordered_ = false;
  OrderedBlockPtr block_;
};

}  // namespace

std::unique_ptr<Transport> create_change_injector(const FaultContext& context) {
  return std::make_unique<ChangeInjector>(context);
}

}  // namespace proofledger
