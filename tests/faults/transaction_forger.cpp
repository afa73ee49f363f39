#include "availability/messages.hpp"
#include "faults/faults.hpp"
#include "faults/forwarding_transport.hpp"

namespace proofledger {
namespace {

constexpr Duration forgery_interval = 300ms;

/// The forged transaction is a client's with another nonce, so only its signature keeps it from being applied.
class TransactionForger final : public ForwardingTransport {
 public:
  /// Returns nothing if no transaction of the batch is suitable.
  using Forgery = std::optional<Transaction> (*)(const Batch&);

  TransactionForger(const FaultContext& context, Forgery forge_transaction)
      : ForwardingTransport(context.runtime.transport),
        context_(context),
        identity_key_(context.key_seed),
        forge_transaction_(forge_transaction) {
    context_.runtime.scheduler.schedule_periodic(forgery_interval, [this] { send_forged_batch(); });
  }

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (channel == Channel::bulk && !forged_transaction_) {
      const auto lane_batch = decode_alternative<BulkMessage, LaneBatch>(*message);
      if (lane_batch) forged_transaction_ = forge_transaction_(lane_batch->batch);
    }
    return ForwardingTransport::send(peer, channel, std::move(message));
  }

 private:
  void send_forged_batch() {
    if (!forged_transaction_) return;
    const Transaction transaction = *std::exchange(forged_transaction_, std::nullopt);
    const LanePosition position{.producer_index = context_.self.index,
                                .incarnation = context_.runtime.random.draw_uint64()};
    const BatchPtr batch = seal_batch(context_.chain.chain_id, identity_key_, position, {transaction});
    const SharedBytes message = encode_shared<BulkMessage>(LaneBatch{.batch = batch->batch});
    for (uint32_t index = 0; index < context_.chain.get_member_count(NodeRole::producer); ++index) {
      if (index != context_.self.index) ForwardingTransport::send(make_producer_id(index), Channel::bulk, message);
    }
  }

  FaultContext context_;
  SigningKey identity_key_;
  Forgery forge_transaction_;
  std::optional<Transaction> forged_transaction_;
};

}  // namespace

std::unique_ptr<Transport> create_transaction_forger(const FaultContext& context) {
  return std::make_unique<TransactionForger>(context, [](const Batch& batch) {
    Transaction transaction = batch.transactions.at(0);
    transaction.nonce ^= Nonce{1} << 40;
    return std::optional(transaction);
  });
}

std::unique_ptr<Transport> create_supply_forger(const FaultContext& context) {
  return std::make_unique<TransactionForger>(context, [](const Batch& batch) -> std::optional<Transaction> {
    for (Transaction transaction : batch.transactions) {
      const auto* issuance = find_kind<Issue>(transaction.operation);
      if (issuance == nullptr) continue;
      Issue forged = *issuance;
      forged.amount += 1'000'000;
      transaction.operation = forged;
      transaction.nonce ^= Nonce{1} << 40;
      return transaction;
    }
    return std::nullopt;
  });
}

}  // namespace proofledger
